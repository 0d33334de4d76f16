package dev.shunter.scheduler.admission;

import java.time.Duration;

/**
 * A concurrency limit that follows the work that completes. While it is active, each start takes
 * one credit, and each completion earns two, less its lateness in the queues for cores and
 * connections. Those queues thus stay short, but not empty. Other waits, such as for a distant
 * backend, never lower the limit. Not thread-safe.
 */
final class AdaptiveLimit {
  private static final long TOLERANCE_NANOS = Duration.ofMillis(20).toNanos();

  private static final double OVERLOAD_CREDIT = 1.25;

  private boolean isActive;
  private double credit;

  /** A query is late, which is above 1, if queues more than double its time, within a tolerance. */
  static double computeLateness(double serviceNanos, double queuedNanos) {
    return queuedNanos / (serviceNanos + TOLERANCE_NANOS);
  }

  /** Limits the concurrency to its present value. */
  void activate() {
    if (!isActive) {
      isActive = true;
      credit = 0;
    }
  }

  void deactivate() {
    isActive = false;
  }

  boolean allowsStart() {
    return !isActive || credit >= 1;
  }

  void recordStart() {
    credit -= credit >= 1 ? 1 : 0;
  }

  /**
   * Lowers the limit at most to half of the concurrency in use, and ends it at twice that.
   *
   * @param isRefusing whether refusals hide the demand, so that the limit stays and rises slowly
   */
  void recordCompletion(double lateness, int runningCount, int waiterCount, boolean isRefusing) {
    credit += Math.min(2 - lateness, isRefusing ? OVERLOAD_CREDIT : 2);
    isActive &= isRefusing || credit <= runningCount + waiterCount;
    credit = Math.clamp(credit, -runningCount / 2.0, runningCount + waiterCount + 1);
  }
}
