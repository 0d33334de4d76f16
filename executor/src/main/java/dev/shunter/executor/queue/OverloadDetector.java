package dev.shunter.executor.queue;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Tells lasting overload from a busy site, a burst and a cold start. Shedding starts when a backlog
 * has persisted although statements complete, and is not draining. Arrivals that would wait are
 * then refused, which keeps the queue short and the site busy. Not thread-safe.
 */
final class OverloadDetector {
  /** A backlog in the queue is answered late, which takes as long again as it took to form. */
  private static final long QUEUE_PERSISTENCE_NANOS = Duration.ofSeconds(2).toNanos();

  /** Refusals clear a backlog in the client at once, so they can begin later. */
  private static final long POOL_PERSISTENCE_NANOS = Duration.ofSeconds(5).toNanos();

  /** Bounds a recovery that cannot end, because the load also exceeds a warm site's capacity. */
  static final long RECOVERY_PERSISTENCE_NANOS = Duration.ofSeconds(30).toNanos();

  private static final long TARGET_WAIT_NANOS = Duration.ofMillis(25).toNanos();
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long BACKLOG_WAIT_NANOS = INTERVAL_NANOS / 2;

  private final BooleanSupplier isRecovering;
  private boolean hasBacklog;
  private int peakQueueLength;
  private long backlogStartNanos;
  private long lastRecoveryNanos;
  private boolean isShedding;
  private long intervalStartNanos;
  private int arrivalCount;
  private int refusalCount;

  OverloadDetector(BooleanSupplier isRecovering) {
    this.isRecovering = isRecovering;
  }

  /**
   * Records the state of the queue at the end of a statement.
   *
   * @param isPoolExhausted whether the backlog may be in a client, where its wait cannot be seen
   */
  void recordCompletion(
      long nowNanos, long longestWaitNanos, int queueLength, boolean isPoolExhausted) {
    if (!hasBacklog) {
      backlogStartNanos = nowNanos;
      peakQueueLength = 0;
    }
    if (!hasBacklog || isRecovering.getAsBoolean()) {
      lastRecoveryNanos = nowNanos;
    }
    peakQueueLength = Math.max(peakQueueLength, queueLength);
    boolean isDraining = 2 * queueLength < peakQueueLength;
    boolean isQueueLong = longestWaitNanos > BACKLOG_WAIT_NANOS;
    boolean hasPersisted =
        nowNanos - lastRecoveryNanos
                >= (isQueueLong ? QUEUE_PERSISTENCE_NANOS : POOL_PERSISTENCE_NANOS)
            || nowNanos - backlogStartNanos >= RECOVERY_PERSISTENCE_NANOS;
    hasBacklog = isQueueLong || (isPoolExhausted && longestWaitNanos > TARGET_WAIT_NANOS);
    if (hasBacklog && hasPersisted && !isDraining) {
      startInterval(nowNanos, true);
    }
  }

  boolean shouldRefuse(long nowNanos, long expectedWaitNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      // Random arrivals overflow so short a queue even below the site's capacity.
      startInterval(
          nowNanos, 10 * refusalCount > arrivalCount && elapsedNanos < 2 * INTERVAL_NANOS);
    }
    boolean isRefused = isShedding && expectedWaitNanos > TARGET_WAIT_NANOS;
    arrivalCount++;
    refusalCount += isRefused ? 1 : 0;
    return isRefused;
  }

  boolean isShedding() {
    return isShedding;
  }

  private void startInterval(long nowNanos, boolean shouldShed) {
    isShedding = shouldShed;
    intervalStartNanos = nowNanos;
    arrivalCount = 0;
    refusalCount = 0;
  }
}
