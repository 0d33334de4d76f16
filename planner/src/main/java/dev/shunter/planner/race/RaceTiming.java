package dev.shunter.planner.race;

import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanRecord;
import dev.shunter.model.PlanSample;
import dev.shunter.planner.Decision;
import dev.shunter.planner.QueryClass;
import dev.shunter.planner.race.Run.Role;
import dev.shunter.planner.search.PhysicalPlan;
import java.util.concurrent.TimeUnit;

/** Computes the delays and timeouts of a race, in nanoseconds. */
final class RaceTiming {
  /** A run is late after this many times its expected duration. */
  static final double LATE_RATIO = PlanHistory.SLOWDOWN_BOUND;

  /** Shorter delays are scheduling noise, and cancelling a statement costs more than they do. */
  private static final long SHORTEST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The part of an experiment's timeout that is meant for its warm-up and for queues. */
  private static final long PERMIT_ALLOWANCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private RaceTiming() {}

  static long computePermitTimeout(Decision decision) {
    return (long) (LATE_RATIO * decision.getExpectedNanos() + PERMIT_ALLOWANCE_NANOS);
  }

  /** Lets the slower run of a pair continue, so that the pair measures a ratio, not just a sign. */
  static double computeCutOff(Run loser, long winnerNanos) {
    double ratio = loser.getRole() == Role.INCUMBENT ? LATE_RATIO : PlanHistory.DRIFT_RATIO;
    return loser.startNanos + ratio * winnerNanos + SHORTEST_DELAY_NANOS + loser.warmUpNanos;
  }

  /** Bounds what a hedge that replaces the incumbent costs if the operator has recovered. */
  static double computeLongestDeferral(Run incumbent) {
    return incumbent.lateNanos + PlanSample.WARM_UP_NANOS;
  }

  /**
   * A run that is preempted at time t has then lasted at least 3/4 t, so its plan needs longer than
   * that. If it restarts at 3/2 t, the query takes less than 3 times the plan's own time.
   */
  static double computeEarliestPreemption(Run incumbent, Run hedge) {
    return Math.max(hedge.lateNanos, 4.0 * incumbent.startNanos);
  }

  /** After this time the incumbent restarts even if it cannot be its operator's retest. */
  static double computeLongestSuspension(Run hedge) {
    return LATE_RATIO * LATE_RATIO * hedge.lateNanos;
  }

  static double computeNextCheck(long elapsedNanos) {
    return elapsedNanos + Math.max(SHORTEST_DELAY_NANOS, elapsedNanos / 8.0);
  }

  static double computeRestartTime(long preemptionNanos) {
    return 1.5 * preemptionNanos;
  }

  /**
   * A hedge that starts after twice its own time keeps the bound even if the incumbent never ends.
   * An unmeasured plan counts only if it is predicted to be faster by the whole bound.
   */
  static double computeHedgeDelay(Decision decision, QueryClass queryClass) {
    PlanHistory history = decision.subject().findHistory();
    if (history == null) {
      return LATE_RATIO * decision.getExpectedNanos() + PlanSample.WARM_UP_NANOS;
    }
    double ratio = LATE_RATIO;
    for (PlanRecord record : history.getChallengers()) {
      if (record.runCount() > 0) {
        ratio = Math.min(ratio, (LATE_RATIO - 1) * Math.exp(history.estimateLogRatio(record)));
      }
    }
    if (queryClass.findCheapestPlan() instanceof PhysicalPlan cheapest
        && history.findPlan(cheapest.getPlanId()) == null) {
      double predictedRatio =
          cheapest.getCostNanos()
              / Math.min(decision.plan().getCostNanos(), history.getCostNanos());
      ratio = LATE_RATIO * predictedRatio < 1 ? Math.min(ratio, predictedRatio) : ratio;
    }
    return Math.max(SHORTEST_DELAY_NANOS, ratio * decision.getExpectedNanos());
  }
}
