package dev.shunter.planner.fallback;

import static java.util.Objects.requireNonNull;

import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanRecord;
import dev.shunter.model.PlanSample;
import dev.shunter.planner.Decision;
import dev.shunter.planner.QueryClass;
import dev.shunter.planner.search.BackendOperator;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import dev.shunter.planner.search.StallSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses a plan that avoids the statements in which a query has timed out. */
final class FallbackSelector {
  /**
   * A plan to run instead of the incumbent.
   *
   * @param stalls what it must keep avoiding if it is planned again while it runs
   */
  record Fallback(PhysicalPlan plan, double expectedNanos, StallSet stalls) {}

  private FallbackSelector() {}

  /**
   * Returns the fastest plan without the main operators of {@code lateStatements}. If that takes
   * over {@code limitNanos}, a plan that only accesses their tables differently is eligible too.
   * May search.
   */
  static @Nullable Fallback selectFallback(
      Decision decision,
      List<Statement> lateStatements,
      Predicate<PhysicalPlan> isEligible,
      double limitNanos) {
    QueryClass queryClass = requireNonNull(decision.queryClass());
    List<PhysicalPlan> plans = queryClass.buildKnownPlans(decision.subject());
    Fallback best = null;
    for (boolean usesOperators : new boolean[] {true, false}) {
      StallSet stalls = createStallSet(lateStatements, usesOperators);
      if (queryClass.findPlanWithout(decision.subject(), stalls) instanceof PhysicalPlan plan) {
        plans.add(plan);
      }
      for (PhysicalPlan plan : plans) {
        double nanos = estimateNanos(decision, plan);
        if ((best == null || nanos < best.expectedNanos)
            && !plan.isLocal()
            && isEligible.test(plan)
            && !stalls.matchesAnyStatement(plan)) {
          best = new Fallback(plan, nanos, stalls);
        }
      }
      if ((best == null ? Double.POSITIVE_INFINITY : best.expectedNanos) <= limitNanos) {
        break;
      }
    }
    return best;
  }

  /** A plan that is fast only because it is parallel counts with its cost, since it adds load. */
  private static double estimateNanos(Decision decision, PhysicalPlan plan) {
    double predictedNanos = Math.max(plan.getLatencyNanos(), plan.getCostNanos());
    if (!(decision.subject().findHistory() instanceof PlanHistory history)
        || !(history.findPlan(plan.getPlanId()) instanceof PlanRecord record)) {
      return predictedNanos;
    }
    double logNanos = Math.max(record.logElapsed(), record.logCost());
    return record.runCount() > 0
        ? Math.exp(logNanos)
        : Math.max(predictedNanos, Math.exp(logNanos + PlanSample.LOWER_BOUND_LOG_EXCESS));
  }

  /** Describes each statement by its access, or with {@code usesOperators} its main operator. */
  private static StallSet createStallSet(List<Statement> statements, boolean usesOperators) {
    Set<Long> accessShapes = new HashSet<>();
    Set<BackendOperator> operators = new HashSet<>();
    for (Statement statement : statements) {
      List<BackendOperator> used = BackendOperator.listOperators(statement.remote());
      if (usesOperators && !used.isEmpty()) {
        operators.add(used.getFirst());
      } else {
        accessShapes.add(statement.work().accessShape());
      }
    }
    return new StallSet(accessShapes, operators);
  }
}
