package dev.shunter.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The measured plans of one query class.
 *
 * @param plans the best-known plan, followed by its challengers
 * @param referenceLogCost the best-known plan's cost when its comparisons were made
 * @param driftCount how often that cost has moved so far that the comparisons were discarded
 * @param changeCount how often the best-known plan was replaced
 */
public record PlanHistory(
    long templateId,
    List<PlanRecord> plans,
    float referenceLogCost,
    int driftCount,
    long driftTime,
    int changeCount,
    long updateTime)
    implements ModelEntry {

  public static final int MAXIMUM_PLAN_COUNT = 12;
  private static final double MAXIMUM_VALID_LOG_RATIO = Math.log(3);

  public PlanRecord getBestPlan() {
    return plans.getFirst();
  }

  public boolean isFull() {
    return plans.size() >= MAXIMUM_PLAN_COUNT;
  }

  public @Nullable PlanRecord findPlan(long planId) {
    for (PlanRecord plan : plans) {
      if (plan.planId() == planId) {
        return plan;
      }
    }
    return null;
  }

  /** Returns the challenger that was measured fastest, or null if there is none. */
  public @Nullable PlanRecord findRunnerUp() {
    PlanRecord runnerUp = null;
    for (int index = 1; index < plans.size(); index++) {
      if (runnerUp == null || getLogRatio(plans.get(index)) < getLogRatio(runnerUp)) {
        runnerUp = plans.get(index);
      }
    }
    return runnerUp;
  }

  /**
   * Scales the best-known plan's latency by the ratio of the two plans. If only that plan has
   * slowed down, the ratio of their pairs is stale, so the ratio of their own costs limits it.
   */
  public double getExpectedNanos(PlanRecord plan) {
    PlanRecord best = getBestPlan();
    return Math.exp(
        best.logElapsed() + Math.min(getLogRatio(plan), plan.logCost() - best.logCost()));
  }

  private double getLogRatio(PlanRecord plan) {
    return plan.comparison().pairCount() > 0
        ? plan.comparison().mean()
        : plan.logCost() - getBestPlan().logCost();
  }

  /** Tests whether a plan may be served: it is not known to be 3 times slower than the best. */
  public boolean isValidPlan(long planId) {
    PlanRecord plan = findPlan(planId);
    return plan == null || plan.comparison().mean() <= MAXIMUM_VALID_LOG_RATIO;
  }

  @Override
  public double getCostNanos() {
    return Math.exp(getBestPlan().logElapsed());
  }

  @Override
  public boolean isValid() {
    return !plans.isEmpty()
        && Float.isFinite(referenceLogCost)
        && plans.stream()
            .allMatch(
                plan ->
                    Float.isFinite(
                        plan.logCost()
                            + plan.logElapsed()
                            + plan.comparison().mean()
                            + plan.comparison().squaredDeviation()));
  }
}
