package dev.shunter.executor.queue;

import java.time.Duration;

/**
 * Tells lasting overload from bursts, after CoDel. Shedding starts when the queue's delay has
 * stayed above the target although statements complete, and the queue is not draining. Arrivals
 * that would wait longer than the target are then refused, which keeps the queue short and the site
 * busy. Not thread-safe.
 */
final class OverloadDetector {
  private static final long TARGET_NANOS = Duration.ofMillis(25).toNanos();
  static final long PERSISTENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** The time without a refusal after which a slow queue counts as a new burst. */
  private static final long RECOVERY_NANOS = PERSISTENCE_NANOS / 3;

  private boolean isDelayed;
  private int peakQueueLength;
  private long delayStartNanos;
  private long sheddingEndNanos;

  OverloadDetector(long nowNanos) {
    sheddingEndNanos = nowNanos;
  }

  void recordCompletion(long nowNanos, long longestWaitNanos, int queueLength) {
    if (!isDelayed) {
      delayStartNanos = nowNanos;
      peakQueueLength = 0;
    }
    peakQueueLength = Math.max(peakQueueLength, queueLength);
    boolean isDraining = 2 * queueLength < peakQueueLength;
    isDelayed = longestWaitNanos > TARGET_NANOS;
    if (isDelayed && !isDraining && nowNanos - delayStartNanos >= PERSISTENCE_NANOS) {
      sheddingEndNanos = nowNanos + RECOVERY_NANOS;
    }
  }

  boolean shouldRefuse(long nowNanos, long expectedWaitNanos) {
    boolean isRefused = nowNanos - sheddingEndNanos < 0 && expectedWaitNanos > TARGET_NANOS;
    if (isRefused) {
      sheddingEndNanos = nowNanos + RECOVERY_NANOS;
    }
    return isRefused;
  }
}
