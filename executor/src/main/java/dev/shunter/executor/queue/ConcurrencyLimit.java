package dev.shunter.executor.queue;

/**
 * The number of short statements that may run at once. It settles where half of them take twice as
 * long as their kind does at low concurrency, so that a backlog waits in the queue, where it is
 * ordered and shared, and not in the backend. Not thread-safe.
 */
final class ConcurrencyLimit {
  /** The lowest limit, and the concurrency up to which a statement sets its kind's baseline. */
  static final int MINIMUM = 4;

  private static final double TOLERATED_SLOWDOWN = 2;

  /** The change per statement of the limit, and the relative change of a baseline. */
  private static final double STEP = 0.1;

  private static final int KIND_CAPACITY = 2048;

  private final int[] kinds = new int[KIND_CAPACITY];
  private final double[] medianNanos = new double[KIND_CAPACITY];
  private double lowerQuartileNanos = 1e7;
  private double limit = Double.MAX_VALUE;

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

  /**
   * Records a completed statement.
   *
   * @param kind equal for statements that do about the same work
   * @param maximum the limit above which it would have no effect
   */
  void recordStatement(int kind, long nanos, boolean isUncontended, int maximum) {
    int index = Math.floorMod(kind, KIND_CAPACITY);
    if (kinds[index] != kind || medianNanos[index] == 0) {
      kinds[index] = kind;
      medianNanos[index] = (double) nanos;
      return;
    }
    double change = nanos > TOLERATED_SLOWDOWN * medianNanos[index] ? -STEP : STEP;
    limit = Math.max(MINIMUM, Math.min(limit, maximum) + change);
    if (nanos < medianNanos[index]) {
      medianNanos[index] /= 1 + (isUncontended ? STEP : STEP * STEP);
    } else if (isUncontended) {
      medianNanos[index] *= 1 + STEP;
    }
  }
}
