package dev.shunter.segments.load;

import java.time.Duration;

/**
 * Pauses the loads of a table whose copy was reset before they had paid. The pause ends once the
 * misses have cost what was wasted, and after each further such reset twice that. So one bulk
 * change delays little, and a table that keeps changing is loaded only now and then. Not
 * thread-safe.
 */
final class ResetPause {
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMinutes(10).toNanos();

  /** Loads that are always lost take the inverse of this of a connection's time. */
  private static final int PAUSE_RATIO = 10;

  private int resetCount;

  /** The copy's saved time at which the loads since its last reset have paid. */
  private long breakEvenNanos;

  private int earlyResetCount;
  private double remainingMissNanos;
  private long resumptionNanos;

  /** {@code savedNanos} is the time that all hits of the copy have saved so far. */
  void recordLoad(long nanos, long savedNanos) {
    breakEvenNanos = Math.max(breakEvenNanos, savedNanos) + nanos;
  }

  void recordMiss(long nanos) {
    remainingMissNanos -= nanos;
  }

  void updateResetCount(int newResetCount, long savedNanos, long nowNanos) {
    if (resetCount == newResetCount) {
      return;
    }
    resetCount = newResetCount;
    if (breakEvenNanos > savedNanos) {
      long wastedNanos = breakEvenNanos - savedNanos;
      remainingMissNanos = Math.scalb((double) wastedNanos, earlyResetCount++);
      resumptionNanos = nowNanos + Math.min(LONGEST_PAUSE_NANOS, PAUSE_RATIO * wastedNanos);
    } else if (breakEvenNanos > 0) {
      earlyResetCount = 0;
    }
    breakEvenNanos = 0;
  }

  boolean isPaused(long nowNanos) {
    return remainingMissNanos > 0 && nowNanos - resumptionNanos < 0;
  }
}
