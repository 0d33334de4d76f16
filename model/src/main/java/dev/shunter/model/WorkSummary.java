package dev.shunter.model;

/**
 * The recent executions of one fragment shape at one size.
 *
 * @param features the mean of each {@link WorkFeature}
 * @param logNanos the mean logarithm of the time, without the site's load
 * @param workShare the mean share of a statement that one query pays for; below 1 if it is shared
 * @param roundCount the number of training rounds that contributed; 1 only after a single execution
 * @param shift the number of consecutive rounds far above (positive) or below the mean
 * @param isAlias whether this is a copy under a coarser key, which the regression must skip
 */
public record WorkSummary(
    long siteKey,
    float[] features,
    float logNanos,
    float workShare,
    int roundCount,
    int shift,
    boolean isAlias,
    long updateTime)
    implements ModelEntry {
  @Override
  public double getCostNanos() {
    return Math.exp(logNanos);
  }

  @Override
  public boolean isValid() {
    return Bounds.areFeatures(features)
        && Bounds.areAmounts(workShare)
        && Math.abs(logNanos) <= Bounds.MAXIMUM_LOG;
  }
}
