package dev.shunter.server.query.admission;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.model.PlanHistory;
import dev.shunter.planner.Decision;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.server.query.execution.FragmentControls;
import dev.shunter.server.query.execution.QueryRequest;
import dev.shunter.server.query.execution.SessionProfile;
import java.util.Set;

/**
 * What {@link AdmissionControl} needs to know about a planned query.
 *
 * @param costNanos the expected cost on idle backends
 * @param isHeavy whether the query needs a slot of the {@link HeavyQueryQueue}
 */
public record AdmissionRequest(
    String user,
    SessionProfile session,
    double costNanos,
    boolean isHeavy,
    Set<String> backendNames,
    long deadlineNanos,
    CancellationToken cancellation) {
  private static final double HEAVY_MEASURED_NANOS = 300e6;
  private static final double HEAVY_PREDICTED_NANOS = 1500e6;

  public static AdmissionRequest create(
      QueryRequest request, Decision decision, long deadlineNanos) {
    PhysicalPlan plan = decision.plan();
    PlanHistory history =
        decision.subject().valuation().model().histories().find(decision.subject().classKey());
    boolean isMeasured = history != null && !Double.isNaN(decision.bestKnownNanos());
    return new AdmissionRequest(
        request.user(),
        request.session(),
        history == null ? plan.getCostNanos() : Math.exp(history.getBestPlan().logCost()),
        FragmentControls.isHeavy(
            isMeasured ? decision.bestKnownNanos() : plan.getLatencyNanos(),
            plan.getPriorNanos(),
            isMeasured ? HEAVY_MEASURED_NANOS : HEAVY_PREDICTED_NANOS),
        plan.getBackends(),
        deadlineNanos,
        request.cancellation());
  }
}
