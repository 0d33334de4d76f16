package dev.shunter.planner.race;

import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanSample;
import dev.shunter.planner.Decision;
import dev.shunter.planner.race.Run.Result;
import dev.shunter.planner.race.Run.Role;
import dev.shunter.planner.race.Run.Status;
import dev.shunter.planner.search.PhysicalPlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the ended runs of a race into samples for the history of its class. */
final class RaceSamples {
  private RaceSamples() {}

  /**
   * Lists the samples that the end of {@code run} makes available. That of {@code paired} is a
   * pair, which needs the end of the incumbent too.
   */
  static List<PlanSample> listSamples(
      Decision decision, Run run, Result result, Run incumbent, @Nullable Run paired) {
    List<PlanSample> samples = new ArrayList<>(1);
    if (result.status() != Status.FAILED
        && (run.getRole() == Role.INCUMBENT || isInformativeHedge(decision, run, result))) {
      samples.add(createSample(decision, run, result, null));
    }
    if (run.getRole() != Role.HEDGE
        && paired != null
        && paired.result instanceof Result own
        && incumbent.result instanceof Result rival
        && own.status() != Status.FAILED) {
      boolean isComparable =
          rival.status() == Status.COMPLETED
              || (own.status() == Status.COMPLETED && own.elapsedNanos() < rival.elapsedNanos());
      // A plan that cannot complete must not look fast for having failed early.
      long failureNanos =
          (long) (PlanHistory.SLOWDOWN_BOUND * Math.max(rival.costNanos(), rival.elapsedNanos()))
              + paired.warmUpNanos;
      samples.add(
          createSample(
              decision,
              paired,
              own.status() == Status.PLAN_FAILED ? own.withMinimum(failureNanos) : own,
              isComparable ? estimateFullRun(decision, rival) : null));
    }
    return samples;
  }

  /** An incumbent that was cut off before its measured mean is assumed to need that mean. */
  private static Result estimateFullRun(Decision decision, Result incumbent) {
    return incumbent.status() == Status.CUT_OFF && decision.reason() == Decision.Reason.BEST_KNOWN
        ? incumbent.withMinimum((long) decision.getExpectedNanos())
        : incumbent;
  }

  /** A hedge that is cut off soon after a late start says nothing about its plan. */
  private static boolean isInformativeHedge(Decision decision, Run run, Result result) {
    return run.getRole() == Role.HEDGE
        && (result.status() == Status.COMPLETED
            || run.startNanos < decision.getExpectedNanos()
            || run.startNanos + result.elapsedNanos() >= run.lateNanos);
  }

  private static PlanSample createSample(
      Decision decision, Run run, Result result, @Nullable Result rival) {
    // A plan that was abandoned before its class had any history must not become the incumbent.
    PhysicalPlan plan =
        decision.reason() == Decision.Reason.PREDICTED ? result.lastPlan() : run.getPlan();
    return new PlanSample(
        decision.subject().templateId(),
        decision.subject().classKey(),
        plan.getPlanId(),
        plan.getRecipe(),
        result.costNanos(),
        result.elapsedNanos(),
        result.logLoad(),
        result.status() != Status.COMPLETED,
        rival == null ? 0 : decision.plan().getPlanId(),
        rival == null ? 0 : rival.costNanos(),
        rival == null ? 0 : rival.elapsedNanos());
  }
}
