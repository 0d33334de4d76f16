package dev.shunter.model.training;

import dev.shunter.model.Bounds;
import dev.shunter.model.SiteCosts;
import dev.shunter.model.WorkFeature;
import dev.shunter.model.WorkSummary;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.math3.linear.Array2DRowRealMatrix;
import org.apache.commons.math3.linear.CholeskyDecomposition;
import org.apache.commons.math3.linear.RealMatrix;

/**
 * Fits a site's unit costs to its summaries: Gauss-Newton steps on the logarithms of the costs,
 * with a Gaussian prior and an outlier-resistant loss on the logarithm of the time. Each round
 * starts from the previous round's costs, so a few steps suffice.
 */
final class CostRegression {
  private static final int MAXIMUM_STEP_COUNT = 12;
  private static final double CONVERGED_LOG_STEP = 0.05;
  private static final int STRATUM_CAPACITY = 24;
  private static final double NOISE_VARIANCE = 0.25;
  private static final double OUTLIER_LOG_ERROR = 0.7;
  private static final double IMPLAUSIBLE_LOG_ERROR = 4 * SiteCosts.PRIOR_LOG_DEVIATION;
  private static final double MAXIMUM_LOG_STEP = 1;
  private static final double STALE_WEIGHT = 0.15;
  private static final RealMatrix PRIOR_PRECISION = invertMatrix(createPriorCovariance());

  private CostRegression() {}

  static SiteCosts fitUnitCosts(SiteCosts site, List<WorkSummary> summaries) {
    List<WorkSummary> recent = selectRecent(site, summaries);
    SiteCosts fitted = site;
    for (int step = 0; step < MAXIMUM_STEP_COUNT; step++) {
      float[] before = fitted.unitNanos();
      fitted = takeStep(fitted, recent);
      float[] after = fitted.unitNanos();
      if (IntStream.range(0, WorkFeature.COUNT)
          .allMatch(
              index -> Math.abs(Math.log(after[index] / before[index])) < CONVERGED_LOG_STEP)) {
        break;
      }
    }
    return fitted;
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
    double[][] precision = new double[size][size];
    double[] gradient = new double[size];
    addPrior(site, precision, gradient);
    double[] shares = new double[size];
    for (WorkSummary summary : summaries) {
      double predictedNanos = site.predictNanos(summary.features());
      double error = summary.logNanos() - Math.log(predictedNanos);
      double weight = getWeight(site, summary, error);
      for (int row = 0; row < size; row++) {
        shares[row] = (double) site.unitNanos()[row] * summary.features()[row] / predictedNanos;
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
    return new SiteCosts(
        site.name(), unitNanos, logDeviations, site.logLoad(), site.driftTime(), site.updateTime());
  }

  /**
   * The fixed costs of a site share one unknown factor, and its other costs another. Without that,
   * the operators that a slow engine has not run yet would look like its fastest.
   */
  private static void addPrior(SiteCosts site, double[][] precision, double[] gradient) {
    float[] priorNanos = SiteCosts.createPrior(site.name()).unitNanos();
    for (int row = 0; row < WorkFeature.COUNT; row++) {
      for (int column = 0; column < WorkFeature.COUNT; column++) {
        // Rounding leaves the inverse slightly asymmetric.
        precision[row][column] =
            PRIOR_PRECISION.getEntry(Math.max(row, column), Math.min(row, column));
        gradient[row] +=
            precision[row][column]
                * Math.log((double) priorNanos[column] / site.unitNanos()[column]);
      }
    }
  }

  private static double[][] createPriorCovariance() {
    double[][] covariance = new double[WorkFeature.COUNT][WorkFeature.COUNT];
    double totalVariance = Math.pow(SiteCosts.PRIOR_LOG_DEVIATION, 2);
    double sharedVariance = totalVariance - Math.pow(SiteCosts.UNMEASURED_LOG_DEVIATION, 2);
    for (WorkFeature row : WorkFeature.values()) {
      for (WorkFeature column : WorkFeature.values()) {
        covariance[row.ordinal()][column.ordinal()] =
            row == column ? totalVariance : row.isFixed() == column.isFixed() ? sharedVariance : 0;
      }
    }
    return covariance;
  }

  private static RealMatrix invertMatrix(double[][] matrix) {
    return new CholeskyDecomposition(new Array2DRowRealMatrix(matrix, false))
        .getSolver()
        .getInverse();
  }

  private static double getWeight(SiteCosts site, WorkSummary summary, double error) {
    double evidence = summary.roundCount() / (summary.roundCount() + 1.0);
    double freshness = summary.updateTime() < site.driftTime() ? STALE_WEIGHT : 1;
    // An outlier's influence is bounded, and vanishes once no real unit cost can explain it.
    double plausibility = 1 / (1 + Math.pow(error / IMPLAUSIBLE_LOG_ERROR, 8));
    double robustness = plausibility * Math.min(1, OUTLIER_LOG_ERROR / Math.abs(error));
    return evidence * freshness * robustness / NOISE_VARIANCE;
  }
}
