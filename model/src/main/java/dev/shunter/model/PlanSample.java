package dev.shunter.model;

import java.util.concurrent.TimeUnit;

/**
 * One run of one plan, with its retries.
 *
 * @param costNanos the objective, which combines the latency and the total work at all sites
 * @param logLoad the logarithm of the load factor of the sites, weighted by their share of the work
 * @param isLowerBound whether the run ended without a result
 * @param pairedPlanId the incumbent that ran the same query before it, or 0
 * @param pairedCostNanos the cost of that run, or a lower bound if only this run completed
 * @param pairedElapsedNanos the same for its latency
 */
public record PlanSample(
    long templateId,
    long classKey,
    long planId,
    byte[] placement,
    long costNanos,
    long elapsedNanos,
    float logLoad,
    boolean isLowerBound,
    long pairedPlanId,
    long pairedCostNanos,
    long pairedElapsedNanos) {
  /** The time that a plan's first run may lose to compilation and cold caches in the backends. */
  public static final long WARM_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A run that is overdue at its cut-off is assumed to need as long again. */
  public static final double LOWER_BOUND_LOG_EXCESS = Math.log(2);

  /** Returns the logarithm of the cost, without the load. */
  public double getLogCost() {
    return Math.log(Math.max(1, costNanos)) - logLoad;
  }

  public double getLogElapsed() {
    return Math.log(Math.max(1, elapsedNanos));
  }
}
