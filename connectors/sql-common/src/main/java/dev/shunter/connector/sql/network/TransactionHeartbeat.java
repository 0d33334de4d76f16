package dev.shunter.connector.sql.network;

import dev.shunter.core.concurrent.Timeouts;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Restarts the server's idle timer of one transaction, which ends the transaction of a silent
 * planner and so releases its locks. That timer starts when a result is in the socket's buffer,
 * although the planner may process the result for much longer. Thread-safe.
 */
public final class TransactionHeartbeat {
  /** The upper bound of the server's timeout for an idle transaction. */
  public static final int IDLE_TIMEOUT_MILLIS = 10_000;

  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Sends a message that leaves the results of the connection's user unchanged. */
  @FunctionalInterface
  public interface Sender {
    /** Tests {@code condition} and sends, without a request of the user in between. */
    void sendIf(BooleanSupplier condition) throws IOException;
  }

  private final Sender sender;
  private final long deadlineNanos;
  private long lastSendNanos = System.nanoTime();
  private boolean wasLate;
  private volatile boolean isStopped;
  private @Nullable Future<?> timer;

  /** Sends heartbeats until {@code deadlineNanos}, {@link #stop} or the end of the connection. */
  public TransactionHeartbeat(Sender sender, long deadlineNanos) {
    this.sender = sender;
    this.deadlineNanos = deadlineNanos;
    scheduleHeartbeat();
  }

  /** No heartbeat follows a pipeline that is sent after this call. */
  public synchronized void stop() {
    isStopped = true;
    if (timer != null) {
      timer.cancel(false);
    }
  }

  /** Tests whether this process was silent for so long that the server's timer may have expired. */
  public synchronized boolean wasLate() {
    long silenceNanos = System.nanoTime() - lastSendNanos;
    return wasLate
        || silenceNanos > TimeUnit.MILLISECONDS.toNanos(IDLE_TIMEOUT_MILLIS) - INTERVAL_NANOS;
  }

  /** A virtual thread would queue behind the queries of a saturated planner. */
  private synchronized void scheduleHeartbeat() {
    wasLate = wasLate();
    lastSendNanos = System.nanoTime();
    if (!isStopped && lastSendNanos - deadlineNanos < 0) {
      timer =
          Timeouts.scheduleAction(
              () -> Thread.ofPlatform().name("heartbeat").daemon().start(this::sendHeartbeat),
              INTERVAL_NANOS);
    }
  }

  private void sendHeartbeat() {
    try {
      sender.sendIf(() -> !isStopped);
      scheduleHeartbeat();
    } catch (IOException _) {
      // The connection's user gets the failure at its next read or write.
    }
  }
}
