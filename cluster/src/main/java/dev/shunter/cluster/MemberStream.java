package dev.shunter.cluster;

/**
 * An ordered, reliable exchange of messages between two members, on a connection of its own.
 * Thread-safe, and no method blocks.
 */
public interface MemberStream extends AutoCloseable {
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
