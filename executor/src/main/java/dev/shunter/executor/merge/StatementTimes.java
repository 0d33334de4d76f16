package dev.shunter.executor.merge;

import java.time.Duration;

/**
 * The durations of the statements that one merger could combine. They decide whether merging pays.
 * Thread-safe.
 */
final class StatementTimes {
  private static final double SMOOTHING = 0.1;

  /** Merging is judged after this many statements, or once they have taken this long in total. */
  private static final int TRIAL_STATEMENT_COUNT = 16;

  private static final long TRIAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long FIRST_SUSPENSION_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long LONGEST_SUSPENSION_NANOS = Duration.ofMinutes(10).toNanos();

  private double meanSingleNanos;
  private int trialCount;
  private long trialNanos;
  private boolean hasTrialGained;
  private long suspensionNanos = FIRST_SUSPENSION_NANOS;
  private volatile long resumptionNanos = System.nanoTime();

  /** Tests whether executions with different values may be merged at present. */
  boolean isMergingAllowed(long nowNanos) {
    return nowNanos - resumptionNanos >= 0;
  }

  /** Records a statement that served {@code lookupCount} distinct executions. */
  synchronized void recordStatement(long nanos, int lookupCount) {
    if (lookupCount == 1) {
      meanSingleNanos += meanSingleNanos == 0 ? nanos : SMOOTHING * (nanos - meanSingleNanos);
    } else if (meanSingleNanos > 0) {
      evaluateMergeBenefit(nanos, lookupCount);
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
  private void evaluateMergeBenefit(long nanos, int lookupCount) {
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
