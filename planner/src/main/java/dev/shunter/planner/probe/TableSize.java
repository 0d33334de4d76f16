package dev.shunter.planner.probe;

import com.google.common.math.Stats;

/**
 * A measured row count.
 *
 * @param logDeviation as {@link dev.shunter.model.TableStatistics#logDeviation}
 */
public record TableSize(long rowCount, float logDeviation) {
  public static TableSize createLowerBound(long rowCount) {
    return new TableSize(rowCount, Float.POSITIVE_INFINITY);
  }

  /** Returns the mean and its standard error, for estimates from different parts of a table. */
  public static TableSize combineEstimates(long[] rowCounts) {
    Stats estimates = Stats.of(rowCounts);
    double error =
        rowCounts.length == 1 ? 0 : Math.sqrt(estimates.sampleVariance() / rowCounts.length);
    return new TableSize(Math.round(estimates.mean()), (float) (error / (1 + estimates.mean())));
  }

  public boolean isLowerBound() {
    return Float.isInfinite(logDeviation);
  }
}
