package dev.shunter.executor.merge;

import java.time.Duration;
import java.util.Arrays;

/**
 * The durations of the statements that one merger could combine. They decide how long executions
 * gather, and whether merging pays at all. Thread-safe.
 */
final class StatementTimes {
  /** Up to this multiple of its lowest duration, a statement is taken to have met no queue. */
  private static final double UNCONTENDED_RATIO = 3;

  /** Executions gather for this multiple of the queueing delay. */
  private static final double GATHER_RATIO = 5;

  /** Gathering for this multiple of a statement's duration keeps a query within the 3x bound. */
  private static final double LONGEST_GATHER_RATIO = 1.5;

  /** A queueing delay that was measured longer ago says nothing about the present load. */
  private static final long DELAY_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

  static final long LONGEST_GATHER_NANOS = Duration.ofMillis(50).toNanos();

  private static final double SMOOTHING = 0.1;

  /** One pause, such as a garbage collection, counts as at most this multiple of the usual time. */
  private static final double OUTLIER_RATIO = 3;

  /** Lets the lowest duration follow a lasting change within some thousand statements. */
  private static final double FLOOR_GROWTH = 1.0005;

  /** Statements are compared with those whose size has the same logarithm to the base 4. */
  private static final int SIZE_CLASS_COUNT = 8;

  /** Merging is judged after this many statements, or once they have taken this long in total. */
  private static final int TRIAL_STATEMENT_COUNT = 16;

  private static final long TRIAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long FIRST_SUSPENSION_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long LONGEST_SUSPENSION_NANOS = Duration.ofMinutes(10).toNanos();

  private final double[] floorNanos = new double[SIZE_CLASS_COUNT];
  private double meanExcessNanos;
  private double meanSingleNanos;
  private int trialCount;
  private long trialNanos;
  private boolean hasTrialGained;
  private long suspensionNanos = FIRST_SUSPENSION_NANOS;
  private volatile long resumptionNanos = System.nanoTime();
  private volatile long gatherNanos;
  private volatile long lastStatementNanos;

  StatementTimes() {
    Arrays.fill(floorNanos, Double.POSITIVE_INFINITY);
  }

  /** Returns how long executions should gather: 0 unless statements are delayed by load. */
  long getGatherNanos(long nowNanos) {
    return nowNanos - lastStatementNanos < DELAY_LIFETIME_NANOS ? gatherNanos : 0;
  }

  /** Tests whether executions with different values may be merged at present. */
  boolean isMergingAllowed(long nowNanos) {
    return nowNanos - resumptionNanos >= 0;
  }

  /** Records a statement that served {@code lookupCount} distinct executions. */
  synchronized void recordStatement(long nanos, long rowCount, int lookupCount) {
    int sizeClass =
        Math.min(
            SIZE_CLASS_COUNT - 1,
            (Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(rowCount, lookupCount))) / 2);
    double floor = Math.min(floorNanos[sizeClass] * FLOOR_GROWTH, nanos);
    floorNanos[sizeClass] = floor;
    double excessNanos =
        Math.min(
            nanos - UNCONTENDED_RATIO * floor,
            OUTLIER_RATIO * (Math.max(0, meanExcessNanos) + floor));
    meanExcessNanos += SMOOTHING * (excessNanos - meanExcessNanos);
    gatherNanos =
        Math.clamp(
            (long) Math.min(GATHER_RATIO * meanExcessNanos, LONGEST_GATHER_RATIO * nanos),
            0,
            LONGEST_GATHER_NANOS);
    lastStatementNanos = System.nanoTime();
    if (lookupCount == 1) {
      meanSingleNanos += meanSingleNanos == 0 ? nanos : SMOOTHING * (nanos - meanSingleNanos);
    } else if (meanSingleNanos > 0) {
      judgeMerging(nanos, lookupCount);
    }
  }

  /** Merges only identical executions for a time, which doubles with every suspension. */
  synchronized void suspendMerging() {
    long nowNanos = System.nanoTime();
    if (isMergingAllowed(nowNanos)) {
      resumptionNanos = nowNanos + suspensionNanos;
      suspensionNanos = Math.min(2 * suspensionNanos, LONGEST_SUSPENSION_NANOS);
    }
  }

  /**
   * Load slows any statement, so merging fails its trial only if not one merged statement was
   * faster than its parts. That is the case when the merged form cannot use an index.
   */
  private void judgeMerging(long nanos, int lookupCount) {
    hasTrialGained |= nanos < meanSingleNanos * lookupCount;
    trialNanos += nanos;
    if (++trialCount < TRIAL_STATEMENT_COUNT && trialNanos < TRIAL_NANOS) {
      return;
    }
    if (hasTrialGained) {
      suspensionNanos = Math.max(FIRST_SUSPENSION_NANOS, suspensionNanos / 2);
    } else {
      suspendMerging();
    }
    trialCount = 0;
    trialNanos = 0;
    hasTrialGained = false;
  }
}
