package dev.shunter.model.training;

import dev.shunter.model.Bounds;
import dev.shunter.model.Factor;
import dev.shunter.model.Model;
import dev.shunter.model.RowSample;
import dev.shunter.model.RowSample.Term;
import java.util.List;
import java.util.Map;

/**
 * Updates cardinality factors with a diagonal Kalman filter: the error of an estimate is divided
 * among its factors in proportion to their variances, so the least known factor absorbs most.
 */
public final class CardinalityTrainer {
  private static final double NOISE_VARIANCE = 0.15;

  /** The share of its prior variance that a factor keeps, so that it can follow drift. */
  private static final double VARIANCE_FLOOR_SHARE = 0.02;

  /** An operator that was stopped is assumed to have had this many times its rows. */
  private static final double LOWER_BOUND_MULTIPLIER = 8;

  /** Stands for no rows in the running query; other executions of its class may have some. */
  private static final double MEASURED_EMPTY_ROW_COUNT = 0.05;

  private static final double SIGNIFICANT_LOG_ERROR = Math.log(4);
  private static final double SIGNIFICANT_LOG_ROW_COUNT = Math.log(100);

  private final Model model;
  private final Map<Long, Factor> updates;
  private final long time;

  /** Creates a trainer that reads {@code updates} before {@code model}, and writes to it. */
  public CardinalityTrainer(Model model, Map<Long, Factor> updates, long time) {
    this.model = model;
    this.updates = updates;
    this.time = time;
  }

  /** Adds a sample of an execution whose work at all sites took {@code costMillis}. */
  public void addSample(RowSample sample, long costMillis) {
    updateFactors(sample, costMillis, false);
  }

  /**
   * Adds a sample of the running query, which is certain for that query whatever the model has seen
   * before. The error goes to the factors that are least certain a priori, and that the query has
   * not measured yet.
   *
   * @return the logarithm of the ratio of the row count to its estimate
   */
  public double addOverridingSample(RowSample sample) {
    return updateFactors(sample, 0, true);
  }

  /** Returns the variance of the logarithm of a row count before {@code sample} is added. */
  public double predictVariance(RowSample sample) {
    double variance = getNoiseVariance(sample);
    for (Term term : sample.terms()) {
      variance += term.coefficient() * term.coefficient() * getFactor(term).variance();
    }
    return variance;
  }

  private static double getNoiseVariance(RowSample sample) {
    return NOISE_VARIANCE + 1 / (1.0 + sample.rowCount());
  }

  private double updateFactors(RowSample sample, long costMillis, boolean isOverriding) {
    if (!sample.isValid()) {
      return 0;
    }
    List<Term> terms = sample.terms();
    Factor[] factors = new Factor[terms.size()];
    double logEstimate = sample.logPrior();
    double totalVariance = isOverriding ? 0 : getNoiseVariance(sample);
    for (int index = 0; index < factors.length; index++) {
      Term term = terms.get(index);
      Factor known = getFactor(term);
      boolean isMeasured = !sample.isLowerBound() && updates.containsKey(term.key());
      factors[index] =
          isOverriding
              ? new Factor(
                  known.mean(),
                  (float) (term.priorVariance() * (isMeasured ? VARIANCE_FLOOR_SHARE : 1)),
                  known.costMillis(),
                  time)
              : known;
      logEstimate += term.coefficient() * factors[index].mean();
      totalVariance += term.coefficient() * term.coefficient() * factors[index].variance();
    }
    double logRowCount =
        Math.log(Math.max(isOverriding ? MEASURED_EMPTY_ROW_COUNT : 0.5, sample.rowCount()));
    if (sample.isLowerBound()) {
      if (logRowCount <= logEstimate || sample.rowCount() == 0) {
        return 0;
      }
      logRowCount += Math.log(LOWER_BOUND_MULTIPLIER);
    } else if (sample.rowCount() == 0 && logEstimate < (isOverriding ? logRowCount : 0)) {
      return 0;
    }
    double error = logRowCount - logEstimate;
    boolean isSignificant =
        isOverriding
            || (Math.abs(error) > SIGNIFICANT_LOG_ERROR
                && Math.max(logRowCount, logEstimate) > SIGNIFICANT_LOG_ROW_COUNT);
    for (int index = 0; index < factors.length; index++) {
      Term term = terms.get(index);
      Factor factor = factors[index];
      if (term.isValueSpecific() && factor.updateTime() == 0 && !isSignificant) {
        continue;
      }
      double gain = factor.variance() * term.coefficient() / totalVariance;
      double variance =
          Math.max(
              VARIANCE_FLOOR_SHARE * term.priorVariance(),
              factor.variance() * (1 - gain * term.coefficient()));
      double mean =
          Math.clamp(factor.mean() + gain * error, -Bounds.MAXIMUM_LOG, Bounds.MAXIMUM_LOG);
      updates.put(
          term.key(),
          new Factor(
              (float) mean, (float) variance, Math.max(costMillis, factor.costMillis()), time));
    }
    return error;
  }

  private Factor getFactor(Term term) {
    Factor factor = updates.get(term.key());
    if (factor == null) {
      factor = model.factors().find(term.key());
    }
    return factor == null ? new Factor(0, term.priorVariance(), 0, 0) : factor;
  }
}
