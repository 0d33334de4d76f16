package dev.shunter.model;

import java.util.List;

/**
 * One measured row count, against the estimate {@code exp(logPrior + sum(coefficient * factor))}.
 *
 * @param isLowerBound whether the operator was stopped before its last row
 */
public record RowSample(float logPrior, List<Term> terms, long rowCount, boolean isLowerBound) {
  /**
   * One {@link Factor} of an estimate.
   *
   * @param isValueSpecific whether the factor belongs to one literal value. There are too many of
   *     those to store, so it is created only if it explains a large error.
   */
  public record Term(long key, float coefficient, float priorVariance, boolean isValueSpecific) {}

  public boolean isValid() {
    return rowCount >= 0
        && Float.isFinite(logPrior)
        && terms.stream()
            .allMatch(
                term -> Bounds.areAmounts(Math.abs(term.coefficient()), term.priorVariance()));
  }
}
