package dev.shunter.model;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The operator costs of one backend instance, or of Shunter's own executor.
 *
 * @param unitNanos the cost of one unit of each {@link WorkFeature}
 * @param logDeviations the standard deviation of the logarithm of each unit cost
 * @param logLoad the logarithm of the slowdown that all the site's statements share at present
 * @param driftTime when a well-known fragment last changed its speed; older summaries are stale
 */
public record SiteCosts(
    String name,
    float[] unitNanos,
    float[] logDeviations,
    float logLoad,
    SiteTraffic traffic,
    long driftTime,
    long updateTime)
    implements ModelEntry {

  /** The site name of Shunter's own executor, which cannot collide with a schema name. */
  public static final String CENTRAL = "(shunter)";

  public static final float PRIOR_LOG_DEVIATION = 1.5f;

  /** What remains of that for a unit cost without measurements, once the others are known. */
  public static final float UNMEASURED_LOG_DEVIATION = 1.1f;

  private static final double CENTRAL_STATEMENT_NANOS = 20_000;
  private static final double CENTRAL_SPEEDUP = 2;

  /** A complex statement compiles for up to this multiple of the median. */
  private static final double COMPILE_TIME_SPREAD = 2;

  public static SiteCosts createPrior(String name) {
    float[] unitNanos = new float[WorkFeature.COUNT];
    for (WorkFeature feature : WorkFeature.values()) {
      double nanos = feature.getPriorNanos();
      if (name.equals(CENTRAL)) {
        nanos =
            feature == WorkFeature.STATEMENT ? CENTRAL_STATEMENT_NANOS : nanos / CENTRAL_SPEEDUP;
      }
      unitNanos[feature.ordinal()] = (float) nanos;
    }
    float[] logDeviations = new float[WorkFeature.COUNT];
    Arrays.fill(logDeviations, PRIOR_LOG_DEVIATION);
    return new SiteCosts(name, unitNanos, logDeviations, 0, SiteTraffic.NONE, 0, 0);
  }

  public SiteCosts withUnitCosts(float[] newUnitNanos, float[] newLogDeviations) {
    return new SiteCosts(
        name, newUnitNanos, newLogDeviations, logLoad, traffic, driftTime, updateTime);
  }

  /** Returns the additive cost of {@code features}, without the load. */
  public double predictNanos(float[] features) {
    double nanos = 0;
    for (int index = 0; index < features.length; index++) {
      nanos += (double) unitNanos[index] * features[index];
    }
    return nanos;
  }

  /**
   * Returns the logarithm of a summary's time over its additive cost. Compilation explains some
   * excess of a shape that has run only once.
   */
  public double computeResidual(WorkSummary summary) {
    double predictedNanos = predictNanos(summary.features());
    double nanos = Math.exp(summary.logNanos());
    double excusedNanos =
        summary.roundCount() == 1 ? COMPILE_TIME_SPREAD * traffic.compileNanos() : 0;
    return Math.log(
        Math.min(nanos, Math.max(predictedNanos, nanos - excusedNanos)) / predictedNanos);
  }

  @Override
  public double getCostNanos() {
    return 0;
  }

  @Override
  public boolean isValid() {
    return Bounds.areFeatures(unitNanos)
        && Bounds.areAmounts(logDeviations)
        && traffic.isValid()
        && Math.abs(logLoad) <= Bounds.MAXIMUM_LOG
        && IntStream.range(0, unitNanos.length).allMatch(index -> unitNanos[index] > 0);
  }
}
