package dev.shunter.model.training;

import dev.shunter.model.Bounds;
import dev.shunter.model.SiteCosts;
import dev.shunter.model.WorkFeature;
import dev.shunter.model.WorkSummary;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of one unit cost that explains why some of a site's statement shapes changed their speed
 * while others did not. It carries the change over to the shapes that have not run since, whose old
 * measurements would otherwise override the model.
 *
 * @param site the costs from before the change
 * @param factor the new unit cost over the old one
 */
record OperatorDrift(SiteCosts site, int featureIndex, double factor) {
  /** A shape counts as evidence of a change, or of none, for this long after it ran. */
  private static final long CHANGED_MILLIS = 30_000;

  private static final long UNCHANGED_MILLIS = 1_000;
  private static final double MAXIMUM_FACTOR = 100;

  /** A shape that is not marked as changed may still have changed by less than the threshold. */
  private static final double UNCHANGED_WEIGHT = 0.1;

  private static final double MAXIMUM_UNEXPLAINED_SHARE = 0.3;

  /**
   * Returns the best explanation, or null if no other shape changed or no single unit cost fits.
   *
   * @param drifted the old summary of a shape whose time has changed by {@code logRatio}
   * @param others the site's other summaries
   */
  static @Nullable OperatorDrift findCause(
      SiteCosts site,
      WorkSummary drifted,
      double logRatio,
      Collection<WorkSummary> others,
      long time) {
    List<WorkSummary> changed =
        others.stream()
            .filter(each -> !each.isAlias() && each.shift() * logRatio > 0)
            .filter(each -> time - each.updateTime() < CHANGED_MILLIS)
            .toList();
    List<WorkSummary> unchanged =
        others.stream()
            .filter(each -> !each.isAlias() && each.shift() == 0)
            .filter(each -> each.roundCount() >= CostTrainer.ESTABLISHED_ROUND_COUNT)
            .filter(each -> time - each.updateTime() < UNCHANGED_MILLIS)
            .toList();
    OperatorDrift best = null;
    double bestLoss = MAXIMUM_UNEXPLAINED_SHARE * changed.size() * logRatio * logRatio;
    for (int index = 0; index < WorkFeature.COUNT; index++) {
      double factor = 1 + Math.expm1(logRatio) / getShare(site, index, drifted);
      if (factor > MAXIMUM_FACTOR || factor < 0) {
        continue;
      }
      OperatorDrift candidate =
          new OperatorDrift(site, index, Math.max(factor, 1 / MAXIMUM_FACTOR));
      double loss = 0;
      for (WorkSummary summary : changed) {
        loss += Math.pow(candidate.computeLogRatio(summary) - logRatio, 2);
      }
      for (WorkSummary summary : unchanged) {
        double error = Math.abs(candidate.computeLogRatio(summary));
        loss += (error > CostTrainer.DRIFT_LOG_RATIO ? 1 : UNCHANGED_WEIGHT) * error * error;
      }
      if (loss < bestLoss) {
        best = candidate;
        bestLoss = loss;
      }
    }
    return best;
  }

  /** Returns the logarithm of the factor by which the change multiplies a shape's time. */
  double computeLogRatio(WorkSummary summary) {
    return Math.log1p((factor - 1) * getShare(site, featureIndex, summary));
  }

  WorkSummary rescaleSummary(WorkSummary summary) {
    return new WorkSummary(
        summary.siteKey(),
        summary.features(),
        (float) (summary.logNanos() + computeLogRatio(summary)),
        summary.workShare(),
        summary.roundCount(),
        0,
        summary.isAlias(),
        summary.updateTime());
  }

  float[] rescaleUnitCosts() {
    float[] unitNanos = site.unitNanos().clone();
    unitNanos[featureIndex] = Bounds.clampCost(unitNanos[featureIndex] * factor);
    return unitNanos;
  }

  private static double getShare(SiteCosts site, int featureIndex, WorkSummary summary) {
    return (double) site.unitNanos()[featureIndex]
        * summary.features()[featureIndex]
        / site.predictNanos(summary.features());
  }
}
