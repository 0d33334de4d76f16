package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.FallibleOperators;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.algebra.ViewBarriers;
import java.util.List;

/**
 * Behind a view's barrier, moves a table function that can fail above the joins and filters that do
 * not read its output, so that it does not see the rows that they hide.
 */
final class TableFunctionLifter {
  private TableFunctionLifter() {}

  /** Returns an equivalent plan with the same output columns. */
  static PlanNode liftTableFunctions(PlanNode plan) {
    return Plans.mapChildren(
        plan,
        ViewBarriers.isBarrier(plan)
            ? TableFunctionLifter::liftInView
            : TableFunctionLifter::liftTableFunctions);
  }

  private static PlanNode liftInView(PlanNode node) {
    return Plans.selectColumns(liftInJoins(node), node.columns());
  }

  /** May change the order of the columns. */
  private static PlanNode liftInJoins(PlanNode node) {
    return switch (node) {
      case Join join -> liftAboveJoin(join, liftInJoins(join.left()), liftInJoins(join.right()));
      case Filter filter -> liftAboveFilter(filter, liftInJoins(filter.input()));
      default -> Plans.mapChildren(node, TableFunctionLifter::liftInView);
    };
  }

  private static PlanNode liftAboveFilter(Filter filter, PlanNode input) {
    return input instanceof Expand expand && canCommute(expand, filter)
        ? Plans.mapChildren(expand, child -> liftAboveFilter(filter, child))
        : new Filter(input, filter.predicate());
  }

  private static PlanNode liftAboveJoin(Join join, PlanNode left, PlanNode right) {
    JoinKind kind = join.kind();
    if (kind != JoinKind.FULL
        && kind != JoinKind.SINGLE
        && left instanceof Expand expand
        && canCommuteWithJoin(expand, join, right)) {
      return Plans.mapChildren(expand, child -> liftAboveJoin(join, child, right));
    }
    if (kind == JoinKind.INNER
        && right instanceof Expand expand
        && canCommuteWithJoin(expand, join, left)) {
      return Plans.mapChildren(expand, child -> liftAboveJoin(join, left, child));
    }
    return new Join(kind, left, right, join.condition(), join.mark());
  }

  /** Excludes a cross join, whose inputs a later join may connect through the function's output. */
  private static boolean canCommuteWithJoin(Expand expand, Join join, PlanNode otherInput) {
    List<Column> inputColumns = expand.input().columns();
    return canCommute(expand, join)
        && !PlanExpressions.isCorrelated(otherInput, getGeneratedColumns(expand))
        && (PlanExpressions.isCorrelated(otherInput, inputColumns)
            ? isInfallible(otherInput)
            : PlanExpressions.getOwn(join).stream()
                .anyMatch(expression -> Predicates.usesAny(expression, inputColumns)));
  }

  /** The parent must not fail, since it then also sees the rows that generate nothing. */
  private static boolean canCommute(Expand expand, PlanNode parent) {
    List<Column> generatedColumns = getGeneratedColumns(expand);
    return FallibleOperators.canOperatorFail(expand)
        && !PlanProperties.isVolatile(expand)
        && PlanExpressions.getOwn(parent).stream()
            .allMatch(
                expression ->
                    ExpressionProperties.isSafe(expression)
                        && !Predicates.usesAny(expression, generatedColumns));
  }

  private static List<Column> getGeneratedColumns(Expand expand) {
    return expand.columns().stream().skip(expand.input().columns().size()).toList();
  }

  private static boolean isInfallible(PlanNode plan) {
    return !FallibleOperators.canOperatorFail(plan)
        && PlanExpressions.getOwn(plan).stream().allMatch(ExpressionProperties::isSafe)
        && Plans.getChildren(plan).stream().allMatch(TableFunctionLifter::isInfallible);
  }
}
