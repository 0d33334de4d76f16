package dev.shunter.segments.network;

/**
 * An ordered, reliable exchange of messages of any size with another planner. Thread-safe, and no
 * method blocks or calls a {@link Receiver}.
 */
public interface PeerStream extends AutoCloseable {
  /** Called on a network thread of the stream's service, which it must not block. */
  interface Receiver {
    void receiveMessage(byte[] message);

    /** The last call, after either end has closed the stream or its connection has failed. */
    void handleClose();
  }

  String getPeerName();

  /** Queues {@code message}, which must not change afterwards, unless the stream is closed. */
  void sendMessage(byte[] message);

  /** Returns the bytes that the connection has not accepted yet, which the sender must bound. */
  long getQueuedByteCount();

  /**
   * Runs {@code action} once the earlier messages have left the queue, unless the stream closes.
   */
  void whenDrained(Runnable action);

  /** Returns for how long nothing has arrived. A running peer sends at least every 50 ms. */
  long getSilenceNanos();

  /** Closes both directions, and discards the queued messages. */
  @Override
  void close();
}
