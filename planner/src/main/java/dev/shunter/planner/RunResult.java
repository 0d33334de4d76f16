package dev.shunter.planner;

import dev.shunter.model.PlanSample;
import dev.shunter.planner.search.PhysicalPlan;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of one plan's run, with its retries and without its waits in queues.
 *
 * @param lastPlan differs from the plan that started if the query was planned again
 */
public record RunResult(
    Status status, PhysicalPlan lastPlan, long costNanos, long elapsedNanos, float logLoad) {
  /** How a run ended. */
  public enum Status {
    COMPLETED,
    /** It was cancelled or timed out, so its time is a lower bound. */
    CUT_OFF,
    /** It failed for a reason that another plan may avoid, such as a row cap or a lost snapshot. */
    PLAN_FAILED,
    /** It failed for a reason that says nothing about its cost, such as an outage. */
    FAILED
  }

  public RunResult withMinimum(long nanos) {
    return new RunResult(
        status, lastPlan, Math.max(nanos, costNanos), Math.max(nanos, elapsedNanos), logLoad);
  }

  public RunResult withLastPlan(PhysicalPlan plan) {
    return new RunResult(status, plan, costNanos, elapsedNanos, logLoad);
  }

  /** Returns the part of this cumulative result that followed {@code earlier}. */
  public RunResult subtractResult(RunResult earlier) {
    return new RunResult(
        status,
        lastPlan,
        Math.max(1, costNanos - earlier.costNanos),
        Math.max(1, elapsedNanos - earlier.elapsedNanos),
        logLoad);
  }

  /** Creates the sample of {@code plan}; {@code rival} is the incumbent's run of the same query. */
  public PlanSample createSample(Decision decision, PhysicalPlan plan, @Nullable RunResult rival) {
    // A plan that was abandoned before its class had any history must not become the incumbent.
    PhysicalPlan sampled = decision.reason() == Decision.Reason.PREDICTED ? lastPlan : plan;
    return new PlanSample(
        decision.subject().templateId(),
        decision.subject().classKey(),
        sampled.getPlanId(),
        sampled.getRecipe(),
        costNanos,
        elapsedNanos,
        logLoad,
        status != Status.COMPLETED,
        rival == null ? 0 : decision.plan().getPlanId(),
        rival == null ? 0 : rival.costNanos,
        rival == null ? 0 : rival.elapsedNanos);
  }
}
