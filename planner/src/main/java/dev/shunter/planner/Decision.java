package dev.shunter.planner;

import dev.shunter.planner.search.PhysicalPlan;
import java.util.List;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * The incumbent of one execution.
 *
 * @param bestKnownNanos the expected latency of the best-known plan; NaN if none was measured
 * @param queryClass null under a diagnostic policy
 * @param search the search for challengers that this execution has started, if any
 */
public record Decision(
    PlanningSubject subject,
    PhysicalPlan plan,
    Reason reason,
    double bestKnownNanos,
    @Nullable QueryClass queryClass,
    @Nullable CompletionStage<?> search) {

  /** Returns the measured latency of the plan, or else the predicted one. */
  public double getExpectedNanos() {
    return Double.isNaN(bestKnownNanos) ? plan.getLatencyNanos() : bestKnownNanos;
  }

  public String describeReason() {
    return plan.isLocal() && reason == Reason.PREDICTED
        ? "copies hold all rows of the query; no plan of this class is measured yet"
        : reason.description;
  }

  /** Replaces the plan by its counterpart in {@code plans}, whose prediction may be newer. */
  public Decision withCurrentPrediction(List<PhysicalPlan> plans) {
    PhysicalPlan current =
        plans.stream()
            .filter(each -> each.getPlanId() == plan.getPlanId())
            .findFirst()
            .orElse(plan);
    return new Decision(subject, current, reason, bestKnownNanos, queryClass, search);
  }

  /** Why the plan was chosen. */
  public enum Reason {
    PREDICTED("lowest predicted cost; no plan of this class is measured yet"),
    BEST_KNOWN(
        "incumbent of this class; an alternative replaces it once paired runs prove it cheaper"),
    FORCED("forced by shunter.policy");

    private final String description;

    Reason(String description) {
      this.description = description;
    }
  }
}
