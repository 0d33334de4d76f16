package dev.shunter.sql.rewrite;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.Laziness;
import dev.shunter.sql.algebra.LazyEvaluation;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.ViewBarriers;
import dev.shunter.sql.lexer.SqlLimit;
import org.jspecify.annotations.Nullable;

/**
 * Brings a bound plan into the normal form that the planner relies on:
 *
 * <ul>
 *   <li>No input uses columns of another, except through the parameters of an Apply.
 *   <li>Subexpressions without columns are literals or parameters.
 *   <li>Each conjunct that cannot fail is directly above its scan or in the lowest join that has
 *       its columns. One that can fail is above all joins of its block.
 *   <li>Projections are directly below the operator that needs them, or at the top.
 *   <li>A limit is directly above its sort.
 *   <li>Scans list only the columns that are used.
 * </ul>
 *
 * <p>Joins keep the order of the text; their order and placement are the planner's decisions.
 */
public final class PlanNormalizer {
  /**
   * Two equivalent plans, between which the planner chooses.
   *
   * @param perRowPlan searches an index for each outer row of a subquery; null if no subquery
   *     allows that
   */
  public record NormalForms(PlanNode plan, @Nullable PlanNode perRowPlan) {}

  private PlanNormalizer() {}

  /**
   * Returns normalized plans with the output columns of {@code bound}.
   *
   * @param hasFixedOffset whether the session's time zone has the same offset at all times
   */
  public static NormalForms normalizePlan(
      PlanNode bound, PlanFactory factory, boolean hasFixedOffset) {
    PlanNode plan = ConstantHoister.hoistConstants(bound, factory.getParameters());
    if (factory.getLaziness().includes(Laziness.OVERFLOWS)) {
      plan = AggregateOverflows.deferOverflows(plan, factory);
      plan = PlanExpressions.mapAll(plan, LazyEvaluation::holdOverflows);
    }
    plan = liftExpressions(new ColumnPruner(false).pruneColumns(plan), factory);
    checkDepth(plan, 1);
    if (ViewBarriers.containsBarrier(plan)) {
      plan = ViewPatterns.validatePatterns(plan, factory.getParameters());
      // A second run has no side effects, although its deferred constants count as volatile.
      if (factory.getLaziness() == Laziness.HIDDEN_ROWS) {
        plan = LateColumnReads.deferReads(plan, factory);
      } else if (PlanProperties.hasSideEffects(plan)) {
        // Such a query gets no second run, so its filters must not decide which rows are decoded.
        plan = ViewBarriers.closeBarriers(plan);
      }
      plan = liftExpressions(ViewBarriers.removeUnneededBarriers(plan), factory);
    }
    // Filters and limits go first, because a domain join copies the left input as it is then.
    plan = FilterPushdown.pushFilters(JoinSimplifier.simplifyJoins(plan));
    plan = ScalarSubqueryLifter.liftSubqueries(JoinSimplifier.createAntiJoins(plan, factory));
    plan = LimitPushdown.pushLimits(plan, factory);
    return new NormalForms(
        finishPlan(Decorrelator.decorrelate(plan, factory, false), factory, hasFixedOffset),
        Decorrelator.hasIndexSearch(plan)
            ? finishPlan(Decorrelator.decorrelate(plan, factory, true), factory, hasFixedOffset)
            : null);
  }

  private static PlanNode finishPlan(
      PlanNode decorrelated, PlanFactory factory, boolean hasFixedOffset) {
    PlanNode plan = liftExpressions(decorrelated, factory);
    plan = CastUnwrapper.unwrapCasts(JoinSimplifier.simplifyJoins(plan), factory, hasFixedOffset);
    plan = TableFunctionLifter.liftTableFunctions(plan);
    plan = FilterPushdown.pushFilters(ProjectionLifter.liftProjections(plan));
    plan = WindowTopN.limitWindows(plan, factory.getParameters());
    plan = new ColumnPruner(true).pruneColumns(ConstantHoister.hoistMergedConstants(plan, factory));
    return factory.getLaziness() == Laziness.NONE ? plan : LazyEvaluation.fixJoinOrder(plan);
  }

  /** Lifting can combine constants of different blocks into new constant expressions. */
  private static PlanNode liftExpressions(PlanNode plan, PlanFactory factory) {
    return ConstantHoister.hoistMergedConstants(ProjectionLifter.liftProjections(plan), factory);
  }

  private static void checkDepth(PlanNode node, int depth) {
    SqlLimit.NESTING_DEPTH.checkCount(depth);
    Plans.getChildren(node).forEach(child -> checkDepth(child, depth + 1));
  }
}
