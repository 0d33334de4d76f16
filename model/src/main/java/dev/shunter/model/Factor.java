package dev.shunter.model;

/**
 * The Gaussian belief about one multiplicative correction to row counts, in natural logarithms. A
 * factor that the model does not hold has mean 0 and the prior variance of its term.
 *
 * @param costMillis the work of the longest execution that has trained the factor
 */
public record Factor(float mean, float variance, long costMillis, long updateTime)
    implements ModelEntry {
  @Override
  public double getCostNanos() {
    return costMillis * 1e6;
  }

  @Override
  public boolean isValid() {
    return Math.abs(mean) <= Bounds.MAXIMUM_LOG && Bounds.areAmounts(variance);
  }
}
