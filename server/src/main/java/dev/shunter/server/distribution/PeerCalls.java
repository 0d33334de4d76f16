package dev.shunter.server.distribution;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests and responses between members, in chunks. One chunk of a call is in flight at a time,
 * because the connection also carries the replication that every query waits for. Thread-safe.
 */
public final class PeerCalls {
  static final int MAXIMUM_MESSAGE_LENGTH = 32 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(PeerCalls.class);
  private static final int CHUNK_LENGTH = 256 << 10;
  private static final Duration REACHABILITY_INTERVAL = Duration.ofMillis(200);
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(10);

  private enum Kind {
    /** A part of a message, which the receiver acknowledges unless it is the last. */
    CHUNK,
    LAST_CHUNK,
    ACKNOWLEDGEMENT,
    ABORT
  }

  private record Frame(String callId, String sender, boolean isFirst, Kind kind, byte[] bytes) {}

  private final ClusterNode<?> cluster;
  private final String localMember;
  private final String topic;
  private final BiFunction<byte[], CancellationToken, byte[]> service;
  private final Map<String, Call> calls = new ConcurrentHashMap<>();

  public PeerCalls(
      ClusterNode<?> cluster,
      String localMember,
      String topic,
      BiFunction<byte[], CancellationToken, byte[]> service) {
    this.cluster = cluster;
    this.localMember = localMember;
    this.topic = topic;
    this.service = service;
    cluster.registerHandler(
        topic, bytes -> receiveFrame(RecordCodec.decodeRecord(bytes, Frame.class, _ -> null)));
  }

  /** Returns the response of the service on {@code peer}, for which it waits until cancelled. */
  public byte[] callPeer(String peer, byte[] request, CancellationToken cancellation) {
    try (Call call = new Call(UUID.randomUUID().toString(), peer)) {
      cancellation.addListener(call.cancellation::cancel);
      call.sendMessage(request, true);
      return call.receiveMessage(ChronoUnit.YEARS.getDuration());
    }
  }

  private void receiveFrame(Frame frame) {
    if (frame.isFirst()) {
      try (Call call = new Call(frame.callId(), frame.sender())) {
        call.frames.add(frame);
        call.sendMessage(
            service.apply(call.receiveMessage(CHUNK_TIMEOUT), call.cancellation), false);
        call.isAnswered = true;
      } catch (RuntimeException e) {
        LOGGER.debug("A call from member {} failed", frame.sender(), e);
      }
    } else if (calls.get(frame.callId()) instanceof Call call) {
      if (frame.kind() == Kind.ABORT) {
        call.cancellation.cancel(
            new SqlException(
                SqlState.QUERY_CANCELED, "member " + frame.sender() + " ended the call"));
      } else {
        call.frames.add(frame);
      }
    }
  }

  private final class Call implements AutoCloseable {
    final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>();
    final CancellationToken cancellation = new CancellationToken();
    final String id;
    final String peer;

    /** Frames are handled concurrently, so an abort after the response could overtake it. */
    boolean isAnswered;

    Call(String id, String peer) {
      this.id = id;
      this.peer = peer;
      cancellation.addListener(
          _ -> frames.add(new Frame(id, peer, false, Kind.ABORT, new byte[0])));
      calls.put(id, this);
    }

    void sendMessage(byte[] message, boolean isRequest) {
      for (int start = 0; ; start += CHUNK_LENGTH) {
        int end = Math.min(message.length, start + CHUNK_LENGTH);
        sendFrame(
            isRequest && start == 0,
            end == message.length ? Kind.LAST_CHUNK : Kind.CHUNK,
            Arrays.copyOfRange(message, start, end));
        if (end == message.length) {
          return;
        }
        takeFrame(CHUNK_TIMEOUT);
      }
    }

    byte[] receiveMessage(Duration firstTimeout) {
      ByteArrayOutputStream message = new ByteArrayOutputStream();
      for (Frame frame = takeFrame(firstTimeout); ; frame = takeFrame(CHUNK_TIMEOUT)) {
        message.writeBytes(frame.bytes());
        if (frame.kind() == Kind.LAST_CHUNK) {
          return message.toByteArray();
        }
        sendFrame(false, Kind.ACKNOWLEDGEMENT, new byte[0]);
      }
    }

    @Override
    public void close() {
      calls.remove(id);
      if (!isAnswered) {
        sendFrame(false, Kind.ABORT, new byte[0]);
      }
    }

    private void sendFrame(boolean isFirst, Kind kind, byte[] bytes) {
      cluster.sendToMember(
          peer,
          topic,
          RecordCodec.encodeRecord(new Frame(id, localMember, isFirst, kind, bytes), List.of()));
    }

    private Frame takeFrame(Duration timeout) {
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      try {
        do {
          Frame frame = frames.poll(REACHABILITY_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
          cancellation.throwIfCancelled();
          if (frame != null) {
            return frame;
          }
        } while (deadlineNanos - System.nanoTime() > 0
            && cluster.listReachablePeers().contains(peer));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      throw new SqlException(SqlState.IO_ERROR, "member " + peer + " does not respond");
    }
  }
}
