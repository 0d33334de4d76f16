package dev.shunter.executor.queue;

/**
 * The number of short statements that may run at once. It settles where half of them take twice the
 * median time at low concurrency, so that a backlog waits in the queue, where it is ordered and
 * shared, and not in the backend. Not thread-safe.
 */
final class ConcurrencyLimit {
  /** The lowest limit, and the concurrency up to which a statement updates the baseline. */
  static final int MINIMUM = 4;

  private static final double TOLERATED_SLOWDOWN = 2;

  /** The change per statement of the limit, and the relative change of a quantile. */
  private static final double STEP = 0.1;

  private double baselineNanos = 1e7;
  private double lowerQuartileNanos = 1e7;
  private double limit = 2 * MINIMUM;

  /** Returns the duration within which a quarter of the recent short-lane requests ended. */
  double getLowerQuartileNanos() {
    return lowerQuartileNanos;
  }

  void recordDuration(long nanos) {
    lowerQuartileNanos *= Math.pow(1 + STEP, nanos + 1 > lowerQuartileNanos ? 2 : -6);
  }

  boolean allowsAnother(int runningCount) {
    return runningCount < limit;
  }

  /** Records a completed statement that was one of {@code runningCount} when it started. */
  void recordStatement(long nanos, int runningCount) {
    if (nanos > TOLERATED_SLOWDOWN * baselineNanos) {
      limit = Math.max(MINIMUM, limit - STEP);
    } else if (limit < 2 * (runningCount + MINIMUM)) {
      // A limit far above the concurrency in use is untested, and would take long to come down.
      limit += STEP;
    }
    boolean isUncontended = runningCount <= MINIMUM;
    if (nanos + 1 < baselineNanos) {
      baselineNanos /= 1 + (isUncontended ? STEP : STEP * STEP);
    } else if (isUncontended) {
      baselineNanos *= 1 + STEP;
    }
  }
}
