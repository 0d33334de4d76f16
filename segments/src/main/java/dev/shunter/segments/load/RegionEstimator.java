package dev.shunter.segments.load;

import com.google.common.math.DoubleMath;
import dev.shunter.core.connector.UnloadedDuration;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.segments.chunk.SearchKeys;
import dev.shunter.segments.table.Region;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Learns from loads the size and cost of the regions on one column of a table, or of the whole
 * table, and chooses their width. Not thread-safe.
 */
final class RegionEstimator {
  private static final double PRIOR_NANOS_PER_ROW = 1500;

  /** An open range is first assumed to have as many rows as this many buckets. */
  private static final int OPEN_RANGE_BUCKET_COUNT = 8;

  /** The width changes only by at least this power of two, since that discards recorded demand. */
  private static final int MINIMUM_SHIFT_CHANGE = 2;

  private static final int MAXIMUM_SHIFT_INCREASE = 7;
  private static final int MAXIMUM_DURATION_INCREASE = 4;
  private static final int MAXIMUM_SHIFT = 56;
  private static final long SHORTEST_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMinutes(10).toNanos();

  /** Loads that fail or are lost take at most the inverse of this of a connection's time. */
  private static final int PAUSE_RATIO = 10;

  private final int targetRowCount;
  private final boolean hasRanges;
  private final UnloadedDuration fixedDuration = new UnloadedDuration();
  private int shift;
  private double keyCount;
  private double rangeRowCount;
  private double timedRowCount;
  private double loadNanos;

  /** The factor by which failed loads have raised the duration. A lock can cause them too. */
  private double failureRatio = 1;

  private long pauseNanos;
  private long resumptionNanos = System.nanoTime();

  /** {@code type} is that of the column, or null for the whole table. */
  RegionEstimator(@Nullable Type type, int targetRowCount) {
    this.targetRowCount = targetRowCount;
    hasRanges = type == null || SearchKeys.isOrdered(type);
    // One day or integer, or about an hour.
    shift =
        type == null || !hasRanges || type.kind() == TypeKind.DATE || Types.isInteger(type)
            ? 0
            : 32;
  }

  /** Returns the binary logarithm of a bucket's width. */
  int getShift() {
    return shift;
  }

  boolean hasMeasuredDensity() {
    return hasRanges ? rangeRowCount >= targetRowCount / 2.0 : keyCount > 0;
  }

  /** Estimates the rows of a range, which may exceed those of the table. */
  double estimateRowCount(Region region) {
    if (region.low() == Long.MIN_VALUE || region.high() == Long.MAX_VALUE) {
      return (double) OPEN_RANGE_BUCKET_COUNT * targetRowCount;
    }
    return countKeys(region)
        * (keyCount > 0 ? rangeRowCount / keyCount : Math.scalb((double) targetRowCount, -shift));
  }

  double getNanosPerRow() {
    return failureRatio
        * (loadNanos + PRIOR_NANOS_PER_ROW * 4 * targetRowCount)
        / (timedRowCount + 4.0 * targetRowCount);
  }

  /**
   * Records the rows of a region, and returns whether the width of buckets has changed.
   *
   * @param bucketRowCount the rows that a bucket should have
   */
  boolean recordRowCount(Region region, double rowCount, double bucketRowCount) {
    if (region.low() == Long.MIN_VALUE
        || region.high() == Long.MAX_VALUE
        || (rowCount == 0 && (shift > 0 || hasMeasuredDensity()))) {
      return false;
    }
    keyCount += countKeys(region);
    rangeRowCount += Math.max(1, rowCount);
    if (!hasRanges) {
      return false;
    }
    int bestShift =
        Math.clamp(
            Math.round(DoubleMath.log2(bucketRowCount * keyCount / rangeRowCount)),
            0,
            Math.min(MAXIMUM_SHIFT, shift + MAXIMUM_SHIFT_INCREASE));
    boolean isChanged = Math.abs(bestShift - shift) >= MINIMUM_SHIFT_CHANGE;
    shift = isChanged ? bestShift : shift;
    return isChanged;
  }

  /** Records a load. Earlier ones lose weight, since they may have run on a cold process. */
  void recordDuration(double rowCount, long nanos) {
    timedRowCount = timedRowCount / 2 + rowCount;
    loadNanos = loadNanos / 2 + nanos;
    failureRatio = 1;
  }

  /** Returns what the shortest recent load took beyond the prior time of its rows, or 0. */
  long getFixedNanos() {
    return fixedDuration.getNanos();
  }

  /** Records the duration of any load, however few rows it had. */
  void recordFixedDuration(long rowCount, long nanos) {
    fixedDuration.addSample(Math.max(1, nanos - (long) (rowCount * PRIOR_NANOS_PER_ROW)));
  }

  /** Records a load that was unfinished after {@code ratio} times its expected duration. */
  void raiseDuration(double ratio) {
    failureRatio *= Math.clamp(ratio, 1, MAXIMUM_DURATION_INCREASE);
  }

  /** Multiplies what failed loads have added to the duration by {@code factor}. */
  void decayFailures(double factor) {
    failureRatio = 1 + factor * (failureRatio - 1);
  }

  boolean isPaused() {
    return System.nanoTime() - resumptionNanos < 0;
  }

  /** Pauses loads, for twice as long if the last pause ended recently. */
  void pauseAfterFailure(long wastedNanos) {
    long nowNanos = System.nanoTime();
    boolean isRepeated = nowNanos - resumptionNanos < PAUSE_RATIO * pauseNanos;
    pauseNanos =
        Math.clamp(
            Math.max(wastedNanos, isRepeated ? 2 * pauseNanos : 0),
            SHORTEST_PAUSE_NANOS,
            LONGEST_PAUSE_NANOS);
    resumptionNanos = nowNanos + pauseNanos;
  }

  private static double countKeys(Region region) {
    return Math.max(1, (double) region.high() - region.low() + 1);
  }
}
