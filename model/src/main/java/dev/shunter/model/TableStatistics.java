package dev.shunter.model;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What Shunter's own probes found in a table.
 *
 * @param logDeviation the standard deviation of the logarithm of {@code rowCount}; infinite if that
 *     is only a lower bound
 * @param epoch increases when the row count drifts, which retires the table's query classes
 * @param epochRowCount the row count at the start of the epoch
 * @param epochTime the time at which the epoch started
 * @param countMillis the duration of the last measurement of {@code rowCount}, which sets the
 *     interval to the next one
 * @param columnTime the time at which {@code columns} were measured
 */
public record TableStatistics(
    String name,
    long rowCount,
    float logDeviation,
    int epoch,
    long epochRowCount,
    long epochTime,
    long countMillis,
    List<ColumnStatistics> columns,
    long columnTime,
    long updateTime)
    implements ModelEntry {

  /**
   * The distribution of one column.
   *
   * @param minimum the lowest value of a numeric or temporal column, or NaN if it is unknown
   * @param frequentHashes the keyed hashes of the most frequent values, in ascending order
   * @param frequentFractions the share of the table's rows for each of {@code frequentHashes}
   * @param isClustered whether the values follow the storage order
   * @param histogram the share of the values below each of equally spaced points from {@code
   *     minimum} to {@code maximum}; empty if they are taken to be uniform
   */
  public record ColumnStatistics(
      long nameHash,
      double distinctCount,
      float nullFraction,
      double minimum,
      double maximum,
      long[] frequentHashes,
      float[] frequentFractions,
      boolean isClustered,
      float[] histogram) {

    private boolean isValid() {
      return Bounds.areAmounts((float) distinctCount, nullFraction)
          && Bounds.areAmounts(frequentFractions)
          && Bounds.areAmounts(histogram);
    }

    /** Returns the share of the values below a position from 0 to 1 in the column's range. */
    public double getShareBelow(double position) {
      if (histogram.length == 0) {
        return position;
      }
      double scaled = position * (histogram.length - 1);
      int index = Math.min((int) scaled, histogram.length - 2);
      return histogram[index] + (scaled - index) * (histogram[index + 1] - histogram[index]);
    }

    /** Returns the share of rows that hold a frequent value, or NaN for any other value. */
    public double findFraction(long valueHash) {
      int index = Arrays.binarySearch(frequentHashes, valueHash);
      return index < 0 ? Double.NaN : frequentFractions[index];
    }
  }

  public boolean isLowerBound() {
    return Float.isInfinite(logDeviation);
  }

  public @Nullable ColumnStatistics findColumn(long nameHash) {
    for (ColumnStatistics column : columns) {
      if (column.nameHash() == nameHash) {
        return column;
      }
    }
    return null;
  }

  @Override
  public double getCostNanos() {
    return countMillis * 1e6;
  }

  @Override
  public boolean isValid() {
    return rowCount >= 0
        && logDeviation >= 0
        && epochRowCount >= 0
        && columns.stream().allMatch(ColumnStatistics::isValid);
  }
}
