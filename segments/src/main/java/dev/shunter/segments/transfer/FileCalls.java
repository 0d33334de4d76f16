package dev.shunter.segments.transfer;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.shunter.segments.network.PeerNetwork;
import dev.shunter.segments.network.PeerStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;

/**
 * Concurrent requests and their responses, on one stream to each peer that only files use.
 * Thread-safe, and no method blocks.
 */
final class FileCalls {
  /** The response of a peer that cannot serve a request, or cannot be reached. */
  static final byte[] REFUSAL = {};

  private static final String SERVICE = "copy-files";
  private static final long SILENCE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long REDIAL_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private final class Connection implements PeerStream.Receiver {
    final String peer;
    final Map<Long, CompletableFuture<byte[]>> responsesByCallId = new ConcurrentHashMap<>();
    final PeerStream stream;

    Connection(String peer) {
      this.peer = peer;
      stream = network.openStream(peer, SERVICE, this);
    }

    @Override
    public void receiveMessage(byte[] message) {
      if (responsesByCallId.remove(Longs.fromByteArray(message))
          instanceof CompletableFuture<byte[]> response) {
        response.complete(removeCallId(message));
      }
    }

    @Override
    public void handleClose() {
      synchronized (FileCalls.this) {
        connections.remove(peer, this);
      }
      refuseCalls();
    }

    void refuseCalls() {
      responsesByCallId.values().removeIf(response -> response.complete(REFUSAL));
    }
  }

  private final PeerNetwork network;
  private final Map<String, Connection> connections = new HashMap<>();
  private final AtomicLong lastCallId = new AtomicLong();
  private boolean isClosed;

  FileCalls(PeerNetwork network) {
    this.network = network;
  }

  /** {@code handler} gets a peer's name and request. It must not block, nor its result fail. */
  void startServer(BiFunction<String, byte[], CompletableFuture<byte[]>> handler) {
    network.registerService(
        SERVICE,
        stream ->
            new PeerStream.Receiver() {
              @Override
              public void receiveMessage(byte[] message) {
                byte[] callId = Arrays.copyOf(message, Long.BYTES);
                var _ =
                    handler
                        .apply(stream.getPeerName(), removeCallId(message))
                        .thenAccept(response -> stream.sendMessage(Bytes.concat(callId, response)));
              }

              @Override
              public void handleClose() {}
            });
  }

  /** The result never fails. */
  synchronized CompletableFuture<byte[]> callPeer(String peer, byte[] request) {
    if (isClosed) {
      return CompletableFuture.completedFuture(REFUSAL);
    }
    Connection connection = connections.computeIfAbsent(peer, Connection::new);
    if (connection.stream.getSilenceNanos() > SILENCE_TIMEOUT_NANOS) {
      return CompletableFuture.completedFuture(REFUSAL);
    }
    long callId = lastCallId.incrementAndGet();
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    connection.responsesByCallId.put(callId, response);
    connection.stream.sendMessage(Bytes.concat(Longs.toByteArray(callId), request));
    return response;
  }

  /** Ends the calls to peers that are paused or cut off. Must be called periodically. */
  void refuseSilentCalls() {
    for (Connection connection : listConnections()) {
      long silenceNanos = connection.stream.getSilenceNanos();
      if (silenceNanos > REDIAL_TIMEOUT_NANOS) {
        connection.stream.close();
      } else if (silenceNanos > SILENCE_TIMEOUT_NANOS) {
        connection.refuseCalls();
      }
    }
  }

  void close() {
    synchronized (this) {
      isClosed = true;
    }
    for (Connection connection : listConnections()) {
      connection.stream.close();
      connection.refuseCalls();
    }
  }

  private synchronized List<Connection> listConnections() {
    return List.copyOf(connections.values());
  }

  private static byte[] removeCallId(byte[] message) {
    return Arrays.copyOfRange(message, Long.BYTES, message.length);
  }
}
