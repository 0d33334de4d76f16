package dev.shunter.planner.race;

import dev.shunter.model.PlanHistory;
import dev.shunter.planner.Decision;
import dev.shunter.planner.QueryClass;
import dev.shunter.planner.search.BackendOperator;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import dev.shunter.planner.search.StallSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses a plan that is unlikely to stall where the late runs of a query have. Immutable. */
final class HedgeSelector {
  /** The probability that a statement stalls if it shares a late one's main operator or access. */
  private static final double SHARED_STALL_PROBABILITY = 0.8;

  /** A run that exceeded its expected time while it waited for {@code statements}. */
  record LateRun(long planId, List<Statement> statements) {
    List<BackendOperator> listMainOperators() {
      return statements.stream()
          .flatMap(each -> BackendOperator.listOperators(each.remote()).stream().limit(1))
          .distinct()
          .toList();
    }

    LateRun selectStatementsIn(List<String> backends) {
      return new LateRun(
          planId,
          statements.stream().filter(each -> backends.contains(each.remote().backend())).toList());
    }

    boolean isLikelierToStallThan(LateRun other) {
      return getOperatorRank() < other.getOperatorRank();
    }

    private int getOperatorRank() {
      return listMainOperators().stream()
          .mapToInt(operator -> operator.kind().ordinal())
          .min()
          .orElse(Integer.MAX_VALUE);
    }
  }

  /**
   * A plan to run beside the incumbent.
   *
   * @param expectedNanos its latency, without the warm-up of a first run
   * @param stalls what it must keep avoiding if it is planned again while it runs
   */
  record Hedge(Challenger challenger, double expectedNanos, StallSet stalls) {}

  private final Decision decision;
  private final QueryClass queryClass;
  private final List<LateRun> lateRuns;
  private final Predicate<PhysicalPlan> avoidsKnownStalls;

  HedgeSelector(
      Decision decision,
      QueryClass queryClass,
      List<LateRun> lateRuns,
      Predicate<PhysicalPlan> avoidsKnownStalls) {
    this.avoidsKnownStalls = avoidsKnownStalls;
    this.decision = decision;
    this.queryClass = queryClass;
    this.lateRuns = List.copyOf(lateRuns);
  }

  /**
   * Returns the plan with the least expected time per probability of success, or null. It may
   * search, so it must not run on the incumbent's path.
   */
  @Nullable Hedge selectHedge() {
    PlanHistory history = decision.subject().findHistory();
    if (history != null) {
      history.plans().forEach(record -> queryClass.findOrBuildPlan(decision.subject(), record));
    }
    List<Statement> statements =
        lateRuns.stream().flatMap(run -> run.statements().stream()).toList();
    StallSet operators = createStallSet(statements, true);
    Set<StallSet> searches = new LinkedHashSet<>(List.of(operators));
    searches.add(createStallSet(statements, false));
    // A statement may only be waiting for another, or for a worker that a stalled one occupies.
    statements.forEach(statement -> searches.add(createStallSet(List.of(statement), true)));
    searches.remove(StallSet.EMPTY);
    List<PhysicalPlan> plans = new ArrayList<>(queryClass.listPlans());
    for (StallSet stalls : searches) {
      if (plans.stream()
          .anyMatch(
              plan ->
                  estimateSuccess(plan) == 1
                      && Challenger.create(decision, plan).logRatio()
                          < Math.log(RaceTiming.LATE_RATIO))) {
        // A search would delay the hedge by more than it could gain.
        break;
      }
      if (queryClass.findPlanWithout(decision.subject(), stalls) instanceof PhysicalPlan plan) {
        plans.add(plan);
      }
    }
    Hedge best = null;
    double bestRank = Double.POSITIVE_INFINITY;
    for (PhysicalPlan plan : plans) {
      Challenger challenger = Challenger.create(decision, plan);
      double nanos = decision.getExpectedNanos() * Math.exp(challenger.logRatio());
      double rank =
          (nanos + challenger.getWarmUpNanos() / RaceTiming.LATE_RATIO) / estimateSuccess(plan);
      if (rank < bestRank) {
        best =
            new Hedge(
                challenger,
                nanos,
                operators.matchesAnyStatement(plan) ? StallSet.EMPTY : operators);
        bestRank = rank;
      }
    }
    return best;
  }

  /** Returns the probability that a plan avoids the stalled statement of every late run. */
  private double estimateSuccess(PhysicalPlan plan) {
    double probability = avoidsKnownStalls.test(plan) ? 1 : 0;
    for (LateRun run : lateRuns) {
      probability *=
          run.planId() == plan.getPlanId()
              ? 0
              : run.statements().stream()
                  .mapToDouble(late -> estimateAvoidance(plan, late))
                  .average()
                  .orElse(1);
    }
    return probability;
  }

  private static double estimateAvoidance(PhysicalPlan plan, Statement late) {
    if (plan.getStatements().stream()
        .anyMatch(each -> each.work().shape() == late.work().shape())) {
      return 0;
    }
    return createStallSet(List.of(late), true).matchesAnyStatement(plan)
        ? 1 - SHARED_STALL_PROBABILITY
        : 1;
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
