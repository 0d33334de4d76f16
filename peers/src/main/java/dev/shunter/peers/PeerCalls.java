package dev.shunter.peers;

import com.google.common.collect.Comparators;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests and responses between members, in chunks. One chunk of a call is in flight at a time,
 * because the connection also carries the replication that every query waits for. Thread-safe.
 */
public final class PeerCalls {
  public static final int MAXIMUM_MESSAGE_LENGTH = 32 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(PeerCalls.class);
  private static final int CHUNK_LENGTH = 256 << 10;
  private static final Duration REACHABILITY_INTERVAL = Duration.ofMillis(200);
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(10);

  /** Answers the requests of peers. */
  @FunctionalInterface
  public interface Service {
    /** A write to {@code response} blocks until the peer has read the preceding chunk. */
    void writeResponse(byte[] request, OutputStream response, CancellationToken cancellation)
        throws IOException;
  }

  /** Consumes a response while it arrives. */
  @FunctionalInterface
  public interface ResponseReader<T> {
    T readResponse(InputStream response) throws IOException;
  }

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
  private final Service service;
  private final Map<String, Call> calls = new ConcurrentHashMap<>();

  public PeerCalls(ClusterNode<?> cluster, String localMember, String topic, Service service) {
    this.cluster = cluster;
    this.localMember = localMember;
    this.topic = topic;
    this.service = service;
    cluster.registerHandler(
        topic, bytes -> receiveFrame(RecordCodec.decodeRecord(bytes, Frame.class, _ -> null)));
  }

  /** Returns the response of the service on {@code peer}, for which it waits until cancelled. */
  public byte[] callPeer(String peer, byte[] request, CancellationToken cancellation) {
    return callPeer(
        peer, request, cancellation, ChronoUnit.YEARS.getDuration(), InputStream::readAllBytes);
  }

  /** Passes the response to {@code reader}, which fails if a chunk takes over {@code timeout}. */
  public <T> T callPeer(
      String peer,
      byte[] request,
      CancellationToken cancellation,
      Duration timeout,
      ResponseReader<T> reader) {
    try (Call call = new Call(UUID.randomUUID().toString(), peer)) {
      cancellation.addListener(call.cancellation::cancel);
      OutputStream output = call.new MessageOutput(true);
      output.write(request);
      output.close();
      return reader.readResponse(call.new MessageInput(timeout));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void receiveFrame(Frame frame) {
    if (frame.isFirst()) {
      try (Call call = new Call(frame.callId(), frame.sender())) {
        call.frames.add(frame);
        byte[] request = call.new MessageInput(CHUNK_TIMEOUT).readAllBytes();
        // After a failure, the response stays open, so that the peer receives an abort.
        OutputStream response = call.new MessageOutput(false);
        service.writeResponse(request, response, call.cancellation);
        response.close();
        call.isAnswered = true;
      } catch (IOException | RuntimeException e) {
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

    /** Sends each full chunk, and the last one when it is closed. */
    final class MessageOutput extends OutputStream {
      private final ByteArrayOutputStream chunk = new ByteArrayOutputStream();
      private boolean isFirstOfCall;

      MessageOutput(boolean isRequest) {
        isFirstOfCall = isRequest;
      }

      @Override
      public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        for (int writtenCount = 0; writtenCount < length; ) {
          if (chunk.size() == CHUNK_LENGTH) {
            sendChunk(Kind.CHUNK);
            takeFrame(CHUNK_TIMEOUT);
          }
          int count = Math.min(length - writtenCount, CHUNK_LENGTH - chunk.size());
          chunk.write(bytes, offset + writtenCount, count);
          writtenCount += count;
        }
      }

      @Override
      public void close() {
        sendChunk(Kind.LAST_CHUNK);
      }

      private void sendChunk(Kind kind) {
        sendFrame(isFirstOfCall, kind, chunk.toByteArray());
        isFirstOfCall = false;
        chunk.reset();
      }
    }

    /** Requests each chunk when it begins to read the preceding one. */
    final class MessageInput extends InputStream {
      private InputStream chunk = InputStream.nullInputStream();
      private Duration timeout;
      private boolean isLastChunk;

      MessageInput(Duration timeout) {
        this.timeout = timeout;
      }

      @Override
      public int read() throws IOException {
        return getChunk().read();
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        return getChunk().read(bytes, offset, length);
      }

      private InputStream getChunk() throws IOException {
        while (chunk.available() == 0 && !isLastChunk) {
          Frame frame = takeFrame(timeout);
          timeout = Comparators.min(timeout, CHUNK_TIMEOUT);
          chunk = new ByteArrayInputStream(frame.bytes());
          isLastChunk = frame.kind() == Kind.LAST_CHUNK;
          if (!isLastChunk) {
            sendFrame(false, Kind.ACKNOWLEDGEMENT, new byte[0]);
          }
        }
        return chunk;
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
