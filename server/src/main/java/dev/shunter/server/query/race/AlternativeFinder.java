package dev.shunter.server.query.race;

import dev.shunter.planner.Alternative;
import dev.shunter.planner.PlanningSubject;
import dev.shunter.planner.QueryClass;
import dev.shunter.planner.search.BackendOperator;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import dev.shunter.planner.search.StallSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses a plan that is unlikely to stall where the running plans of a query have. */
final class AlternativeFinder {
  /** The handicap of a measured plan that uses a late statement's main operator in its backend. */
  private static final double SHARED_OPERATOR_PENALTY = 3;

  private final QueryClass queryClass;
  private final PlanningSubject subject;
  private final Set<Long> lateShapes = new HashSet<>();
  private final StallSet openOperators;
  private final StallSet suspectOperators;
  private final StallSet suspectAccesses;

  /** A plan, and what it must keep avoiding if it is planned again while it runs. */
  record Choice(Alternative alternative, StallSet stalls) {}

  /**
   * Creates a finder.
   *
   * @param lateStatements the statements that the query's late plans are waiting for
   * @param openOperators the operators whose breakers are open
   */
  AlternativeFinder(
      QueryClass queryClass,
      PlanningSubject subject,
      List<Statement> lateStatements,
      Set<BackendOperator> openOperators) {
    this.queryClass = queryClass;
    this.subject = subject;
    Set<Long> accessShapes = new HashSet<>();
    Set<BackendOperator> operators = new HashSet<>(openOperators);
    for (Statement statement : lateStatements) {
      lateShapes.add(statement.work().shape());
      accessShapes.add(statement.work().accessShape());
      BackendOperator.listOperators(statement.remote()).stream().limit(1).forEach(operators::add);
    }
    this.openOperators = new StallSet(Set.of(), openOperators);
    suspectOperators = new StallSet(Set.of(), operators);
    suspectAccesses = new StallSet(accessShapes, openOperators);
  }

  /** Returns the most promising measured plan that has none of the late statements. */
  @Nullable Choice findMeasuredPlan(Predicate<Alternative> isEligible) {
    return queryClass.listMeasuredAlternatives(subject).stream()
        .filter(isEligible)
        .filter(alternative -> avoidsLateStatements(alternative.plan()))
        .min(Comparator.comparingDouble(this::getRankingNanos))
        .map(alternative -> new Choice(alternative, suspectOperators))
        .orElse(null);
  }

  /**
   * Searches for a plan that avoids both the late statements' operators and their way of accessing
   * the tables, or failing that, one of the two.
   *
   * @param mayKeepOperators whether a plan with only another access is acceptable
   * @param mayKeepAccesses whether a plan with only other operators is acceptable
   */
  @Nullable Choice searchPlan(
      Predicate<Alternative> isEligible, boolean mayKeepOperators, boolean mayKeepAccesses) {
    List<StallSet> options = new ArrayList<>();
    options.add(new StallSet(suspectAccesses.accessShapes(), suspectOperators.operators()));
    if (mayKeepAccesses) {
      options.add(suspectOperators);
    }
    if (mayKeepOperators) {
      options.add(suspectAccesses);
    }
    options.removeIf(StallSet.EMPTY::equals);
    for (StallSet stalls : options) {
      Alternative alternative = queryClass.searchAlternative(subject, stalls);
      if (alternative != null
          && isEligible.test(alternative)
          && avoidsLateStatements(alternative.plan())) {
        return new Choice(alternative, stalls);
      }
    }
    return null;
  }

  private boolean avoidsLateStatements(PhysicalPlan plan) {
    return !openOperators.matchesAnyStatement(plan)
        && plan.getStatements().stream()
            .noneMatch(statement -> lateShapes.contains(statement.work().shape()));
  }

  private double getRankingNanos(Alternative alternative) {
    boolean sharesOperator = suspectOperators.matchesAnyStatement(alternative.plan());
    return alternative.expectedNanos() * (sharesOperator ? SHARED_OPERATOR_PENALTY : 1);
  }
}
