package dev.shunter.executor.queue;

import java.time.Duration;

/**
 * Tells lasting overload from a busy site, a burst and a cold start. Shedding starts when a backlog
 * has persisted although statements complete, and is not draining. Arrivals that would wait are
 * then refused, which keeps the queue short and the site busy. Not thread-safe.
 */
final class OverloadDetector {
  /** A backlog in the queue is answered late, which takes as long again as it took to form. */
  private static final Duration PERSISTENCE = Duration.ofSeconds(2);

  private static final long TARGET_WAIT_NANOS = Duration.ofMillis(25).toNanos();
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long BACKLOG_WAIT_NANOS = INTERVAL_NANOS / 2;

  private boolean hasBacklog;
  private int peakQueueLength;
  private long backlogStartNanos;
  private boolean isShedding;
  private long intervalStartNanos;
  private int arrivalCount;
  private int refusalCount;

  /** Records the state of the queue at the end of a statement. */
  void recordCompletion(long nowNanos, long longestWaitNanos, int queueLength, ClientLoad clients) {
    if (!hasBacklog) {
      backlogStartNanos = nowNanos;
      peakQueueLength = 0;
    }
    peakQueueLength = Math.max(peakQueueLength, queueLength);
    boolean isDraining = 2 * queueLength < peakQueueLength;
    hasBacklog = longestWaitNanos > BACKLOG_WAIT_NANOS;
    if (hasBacklog) {
      clients.extendRecovery(nowNanos);
    }
    if (hasBacklog
        && !isDraining
        && clients.hasPersisted(Duration.ofNanos(nowNanos - backlogStartNanos), PERSISTENCE)) {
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
