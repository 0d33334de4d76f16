package dev.shunter.server.query.race;

import dev.shunter.model.PlanSample;
import dev.shunter.planner.Decision;
import dev.shunter.planner.Decision.Reason;
import dev.shunter.planner.QueryClass;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.server.query.execution.Attempt;
import dev.shunter.server.query.execution.RunTrace;
import dev.shunter.server.query.race.PlanGuard.Outcome;
import dev.shunter.server.query.race.PlanGuard.Role;
import dev.shunter.server.query.report.QueryLog;
import java.util.List;

/** Decides what the runs of a served query say about the plans of its class. */
public final class PlanEvidence {
  /** A cancelled run is a lower bound only if it took this many times the expected time. */
  private static final double OVERDUE_RATIO = 1.4;

  /** Hedges win single races by chance, so only this many wins in a row count as pairs. */
  private static final int PAIRED_LOSS_COUNT = 3;

  private static final int SLOWDOWN_BOUND = 3;

  private PlanEvidence() {}

  /**
   * Returns the value of {@code shunter.queries.reason}. A fallback counts as a hedge if the
   * reference plan ran for so long without a result that the execution itself proves the bound.
   */
  public static String formatReason(Decision decision, Outcome outcome) {
    return switch (outcome.role()) {
      case FIRST -> QueryLog.formatReason(decision.reason());
      case GUARD -> "guard";
      case HEDGE, FALLBACK ->
          outcome.elapsedNanos() <= SLOWDOWN_BOUND * outcome.referenceNanos()
              ? "hedge"
              : "fallback";
    };
  }

  /** Records the winner of a race in its class, and returns its sample if it is unbiased. */
  public static List<PlanSample> recordWinner(
      Decision decision, Outcome outcome, boolean isCongested) {
    RunTrace trace = outcome.attempt().getTrace();
    // A plan that was abandoned before it had any history is not worth becoming the best-known one.
    if (decision.reason() == Reason.PREDICTED) {
      return List.of(
          trace.createPlanSample(decision.subject(), trace.getLastRun().plan(), false, 0, 0));
    }
    QueryClass queryClass = decision.queryClass();
    if (queryClass != null && decision.reason() == Reason.TRIAL) {
      queryClass.getTrials().recordTrial(outcome.role() == Role.FIRST);
    }
    if (isCongested) {
      return List.of();
    }
    PhysicalPlan plan = outcome.attempt().getFirstPlan();
    if (queryClass != null && outcome.role() == Role.HEDGE) {
      if (queryClass.getTiming().recordLostRace() >= PAIRED_LOSS_COUNT) {
        double slowdown = (double) outcome.elapsedNanos() / Math.max(1, trace.getElapsedNanos());
        return List.of(
            trace.createPlanSample(
                decision.subject(),
                plan,
                false,
                decision.plan().getPlanId(),
                (long) (slowdown * trace.getCostNanos())));
      }
    } else if (queryClass != null
        && outcome.role() == Role.FIRST
        && decision.reason() == Reason.BEST_KNOWN) {
      queryClass.getTiming().recordWonRace(outcome.elapsedNanos());
    }
    // A hedge or a guard runs only when another plan is slow, often for a cause that both share.
    return outcome.isMeasured() && (outcome.role() == Role.HEDGE || outcome.role() == Role.GUARD)
        ? List.of()
        : List.of(trace.createPlanSample(decision.subject(), plan, false, 0, 0));
  }

  /** Returns the lower bound that an attempt without a result gives for the decision's plan. */
  public static List<PlanSample> listLoserSamples(
      Decision decision, Attempt attempt, boolean isCongested) {
    RunTrace trace = attempt.getTrace();
    double ratio = decision.reason() == Reason.TRIAL ? 1 : OVERDUE_RATIO;
    boolean isOverdue =
        attempt.getFirstPlan().equals(decision.plan())
            && !isCongested
            && trace.getElapsedNanos() > ratio * decision.bestKnownNanos();
    return isOverdue
        ? List.of(trace.createPlanSample(decision.subject(), decision.plan(), true, 0, 0))
        : List.of();
  }
}
