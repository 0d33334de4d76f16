package dev.shunter.segments.table;

import dev.shunter.core.concurrent.Timeouts;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Runs an action at a deadline, or earlier if some work makes no progress. Thread-safe. */
final class StallTimer implements AutoCloseable {
  private final Runnable action;
  private final long timeoutNanos;
  private final long deadlineNanos;
  private volatile long progressNanos = System.nanoTime();
  private @Nullable Future<?> nextCheck;
  private boolean isClosed;

  /** {@code action} must not block. {@code deadlineNanos} is a {@link System#nanoTime}. */
  StallTimer(Runnable action, long timeoutNanos, long deadlineNanos) {
    this.action = action;
    this.timeoutNanos = timeoutNanos;
    this.deadlineNanos = deadlineNanos;
    checkProgress();
  }

  void recordProgress() {
    progressNanos = System.nanoTime();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (nextCheck != null) {
      nextCheck.cancel(false);
    }
  }

  private synchronized void checkProgress() {
    if (isClosed) {
      return;
    }
    long nowNanos = System.nanoTime();
    long delayNanos = Math.min(deadlineNanos - nowNanos, progressNanos - nowNanos + timeoutNanos);
    nextCheck = Timeouts.scheduleAction(delayNanos > 0 ? this::checkProgress : action, delayNanos);
  }
}
