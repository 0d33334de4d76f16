package dev.shunter.model.training;

import dev.shunter.model.Bounds;
import dev.shunter.model.SiteCosts;
import dev.shunter.model.WorkFeature;
import dev.shunter.model.WorkSummary;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.math3.linear.Array2DRowRealMatrix;
import org.apache.commons.math3.linear.CholeskyDecomposition;
import org.apache.commons.math3.linear.RealMatrix;
import org.apache.commons.math3.util.MathArrays;

/**
 * Fits a site's unit costs to its summaries: Gauss-Newton steps on the logarithms of the costs,
 * with a Gaussian prior and an outlier-resistant loss on the logarithm of the time. Each round
 * starts from the previous round's costs, so a few steps suffice.
 */
final class CostRegression {
  private static final int MAXIMUM_STEP_COUNT = 12;
  private static final double CONVERGED_LOG_STEP = 0.05;
  private static final int STRATUM_CAPACITY = 24;
  private static final double NOISE_VARIANCE = 0.1;
  private static final double OUTLIER_LOG_ERROR = 0.7;
  private static final double IMPLAUSIBLE_LOG_ERROR = 4 * SiteCosts.PRIOR_LOG_DEVIATION;
  private static final double MAXIMUM_LOG_STEP = 1;
  private static final double SHARED_VARIANCE = 4;
  private static final double STALE_WEIGHT = 0.15;

  /** A summary measures a unit cost that has at least this share of its time. */
  private static final double MEASURING_SHARE = 0.1;

  private static final RealMatrix PRIOR_PRECISION = createPriorPrecision();

  private CostRegression() {}

  static SiteCosts fitUnitCosts(SiteCosts site, List<WorkSummary> summaries) {
    List<WorkSummary> recent = selectRecent(site, summaries);
    SiteCosts fitted = descend(site, recent);
    if (isClose(site, fitted) || recent.isEmpty()) {
      return fitted;
    }
    // A cost that is far too low has no share of any prediction and so no gradient, while the fixed
    // costs grow to replace it. A descent from above avoids that local minimum.
    SiteCosts restarted = descend(overestimateCosts(site, recent), recent);
    return computeLoss(restarted, recent) < computeLoss(fitted, recent) ? restarted : fitted;
  }

  private static SiteCosts descend(SiteCosts start, List<WorkSummary> summaries) {
    SiteCosts fitted = start;
    for (int step = 0; step < MAXIMUM_STEP_COUNT; step++) {
      SiteCosts previous = fitted;
      fitted = takeStep(previous, summaries);
      if (isClose(previous, fitted)) {
        break;
      }
    }
    return fitted;
  }

  private static boolean isClose(SiteCosts first, SiteCosts second) {
    return Arrays.stream(computeLogRatios(first, second))
        .allMatch(logRatio -> Math.abs(logRatio) < CONVERGED_LOG_STEP);
  }

  private static double[] computeLogRatios(SiteCosts first, SiteCosts second) {
    return IntStream.range(0, WorkFeature.COUNT)
        .mapToDouble(
            index -> Math.log((double) first.unitNanos()[index] / second.unitNanos()[index]))
        .toArray();
  }

  /** Scales the prior's variable costs until they alone explain the median summary. */
  private static SiteCosts overestimateCosts(SiteCosts site, List<WorkSummary> summaries) {
    float[] unitNanos = SiteCosts.createPrior(site.name()).unitNanos();
    int[] indexes =
        Stream.of(WorkFeature.values())
            .filter(feature -> !feature.isFixed())
            .mapToInt(WorkFeature::ordinal)
            .toArray();
    double scale =
        summaries.stream()
            .mapToDouble(
                summary ->
                    Math.exp(summary.logNanos())
                        / (1
                            + Arrays.stream(indexes)
                                .mapToDouble(
                                    index -> (double) unitNanos[index] * summary.features()[index])
                                .sum()))
            .sorted()
            .toArray()[summaries.size() / 2];
    for (int index : indexes) {
      unitNanos[index] = Bounds.clampCost(unitNanos[index] * scale);
    }
    return site.withUnitCosts(unitNanos, site.logDeviations());
  }

  /** Returns the negative logarithm of the posterior, with Huber's loss up to a bound. */
  private static double computeLoss(SiteCosts site, List<WorkSummary> summaries) {
    double[] logRatios = computeLogRatios(site, SiteCosts.createPrior(site.name()));
    double loss = MathArrays.linearCombination(logRatios, PRIOR_PRECISION.operate(logRatios)) / 2;
    double[] coverage = computeFreshCoverage(site, summaries);
    for (WorkSummary summary : summaries) {
      double error = Math.min(IMPLAUSIBLE_LOG_ERROR, Math.abs(site.computeResidual(summary)));
      double slope = Math.min(error, OUTLIER_LOG_ERROR);
      loss += getWeight(site, summary, coverage, 0) * slope * (error - slope / 2);
    }
    return loss;
  }

  /**
   * Returns the latest summaries of each size and dominant feature, so that a stream of new small
   * statements displaces none of the few large ones that determine the costs per row.
   */
  private static List<WorkSummary> selectRecent(SiteCosts site, List<WorkSummary> summaries) {
    SiteCosts prior = SiteCosts.createPrior(site.name());
    Map<Integer, Integer> stratumSizes = new HashMap<>();
    return summaries.stream()
        .sorted(Comparator.comparingLong(WorkSummary::updateTime).reversed())
        .filter(
            each ->
                stratumSizes.merge(getStratum(prior, each), 1, Integer::sum) <= STRATUM_CAPACITY)
        .toList();
  }

  private static int getStratum(SiteCosts prior, WorkSummary summary) {
    float[] features = summary.features();
    int dominant = 0;
    for (int index = 1; index < features.length; index++) {
      if (features[index] * prior.unitNanos()[index]
          > features[dominant] * prior.unitNanos()[dominant]) {
        dominant = index;
      }
    }
    return (int) Math.log(prior.predictNanos(features)) * WorkFeature.COUNT + dominant;
  }

  private static SiteCosts takeStep(SiteCosts site, List<WorkSummary> summaries) {
    int size = WorkFeature.COUNT;
    double[][] precision = PRIOR_PRECISION.getData();
    double[] gradient =
        PRIOR_PRECISION.operate(computeLogRatios(SiteCosts.createPrior(site.name()), site));
    double[] coverage = computeFreshCoverage(site, summaries);
    for (WorkSummary summary : summaries) {
      double[] shares = computeShares(site, summary);
      double error = site.computeResidual(summary);
      double weight = getWeight(site, summary, coverage, error);
      for (int row = 0; row < size; row++) {
        gradient[row] += weight * shares[row] * error;
        for (int column = 0; column <= row; column++) {
          precision[row][column] += weight * shares[row] * shares[column];
          precision[column][row] = precision[row][column];
        }
      }
    }
    RealMatrix covariance = invertMatrix(precision);
    double[] logSteps = covariance.operate(gradient);
    float[] unitNanos = new float[size];
    float[] logDeviations = new float[size];
    for (int index = 0; index < size; index++) {
      double logStep = Math.clamp(logSteps[index], -MAXIMUM_LOG_STEP, MAXIMUM_LOG_STEP);
      unitNanos[index] = Bounds.clampCost(site.unitNanos()[index] * Math.exp(logStep));
      logDeviations[index] = (float) Math.sqrt(covariance.getEntry(index, index));
    }
    return site.withUnitCosts(unitNanos, logDeviations);
  }

  /**
   * The fixed costs of a site share one unknown factor, and its variable costs another. Without
   * that, the operators that a slow engine has not run yet would look like its fastest.
   */
  private static RealMatrix createPriorPrecision() {
    double[][] covariance = new double[WorkFeature.COUNT][WorkFeature.COUNT];
    for (WorkFeature row : WorkFeature.values()) {
      for (WorkFeature column : WorkFeature.values()) {
        covariance[row.ordinal()][column.ordinal()] =
            row.isFixed() == column.isFixed() ? SHARED_VARIANCE : 0;
      }
      // An engine that joins through indexes has no such cost at all.
      double deviation =
          row == WorkFeature.JOIN_SCANNED_ROW
              ? IMPLAUSIBLE_LOG_ERROR / 2
              : SiteCosts.UNMEASURED_LOG_DEVIATION;
      covariance[row.ordinal()][row.ordinal()] += deviation * deviation;
    }
    // Rounding leaves the inverse slightly asymmetric.
    RealMatrix precision = invertMatrix(covariance);
    return precision.add(precision.transpose()).scalarMultiply(0.5);
  }

  private static RealMatrix invertMatrix(double[][] matrix) {
    return new CholeskyDecomposition(new Array2DRowRealMatrix(matrix, false))
        .getSolver()
        .getInverse();
  }

  /** Returns each feature's share of the additive cost of {@code summary}. */
  private static double[] computeShares(SiteCosts site, WorkSummary summary) {
    double predictedNanos = site.predictNanos(summary.features());
    double[] shares = new double[WorkFeature.COUNT];
    Arrays.setAll(
        shares,
        index -> (double) site.unitNanos()[index] * summary.features()[index] / predictedNanos);
    return shares;
  }

  /** Returns, from 0 to 1, how well each unit cost has been measured since the last drift. */
  private static double[] computeFreshCoverage(SiteCosts site, List<WorkSummary> summaries) {
    double[] coverage = new double[WorkFeature.COUNT];
    for (WorkSummary summary : summaries) {
      if (summary.updateTime() >= site.driftTime()) {
        double[] shares = computeShares(site, summary);
        Arrays.setAll(
            coverage, index -> Math.clamp(shares[index] / MEASURING_SHARE, coverage[index], 1));
      }
    }
    return coverage;
  }

  /**
   * A summary from before the last drift yields to newer ones, but not to the prior, so it loses
   * weight only for the share of its cost that has been measured again.
   */
  private static double computeFreshness(SiteCosts site, WorkSummary summary, double[] coverage) {
    return summary.updateTime() >= site.driftTime()
        ? 1
        : 1
            - (1 - STALE_WEIGHT)
                * MathArrays.linearCombination(computeShares(site, summary), coverage);
  }

  private static double getWeight(
      SiteCosts site, WorkSummary summary, double[] coverage, double error) {
    double evidence = summary.roundCount() / (summary.roundCount() + 1.0);
    double freshness = computeFreshness(site, summary, coverage);
    // An outlier's influence is bounded, and vanishes once no real unit cost can explain it.
    double plausibility = 1 / (1 + Math.pow(error / IMPLAUSIBLE_LOG_ERROR, 16));
    double robustness = plausibility * Math.min(1, OUTLIER_LOG_ERROR / Math.abs(error));
    return evidence * freshness * robustness / NOISE_VARIANCE;
  }
}
