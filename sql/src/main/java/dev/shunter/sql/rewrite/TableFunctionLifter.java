package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.algebra.TotalOperators;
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
    return canCommute(input, filter)
        ? Plans.mapChildren(input, child -> liftAboveFilter(filter, child))
        : new Filter(input, filter.predicate());
  }

  private static PlanNode liftAboveJoin(Join join, PlanNode left, PlanNode right) {
    JoinKind kind = join.kind();
    if (kind != JoinKind.FULL && kind != JoinKind.SINGLE && canCommuteWithJoin(left, join, right)) {
      return Plans.mapChildren(left, child -> liftAboveJoin(join, child, right));
    }
    if (kind == JoinKind.INNER && canCommuteWithJoin(right, join, left)) {
      return Plans.mapChildren(right, child -> liftAboveJoin(join, left, child));
    }
    return new Join(kind, left, right, join.condition(), join.mark());
  }

  /** Excludes a cross join, whose inputs a later join may connect through the function's output. */
  private static boolean canCommuteWithJoin(PlanNode node, Join join, PlanNode otherInput) {
    return canCommute(node, join)
        && !PlanExpressions.isCorrelated(otherInput, getGeneratedColumns(node))
        && (PlanExpressions.isCorrelated(otherInput, node.columns())
            ? isInfallible(otherInput)
            : PlanExpressions.getOwn(join).stream()
                .anyMatch(expression -> Predicates.usesAny(expression, node.columns())));
  }

  /** The parent must not fail, since it then also sees the rows that {@code node} removes. */
  private static boolean canCommute(PlanNode node, PlanNode parent) {
    return isLiftable(node)
        && !PlanProperties.isVolatile(node)
        && PlanExpressions.getOwn(parent).stream()
            .allMatch(
                expression ->
                    isTotal(expression)
                        && !Predicates.usesAny(expression, getGeneratedColumns(node)));
  }

  /** Tests for a table function that can fail, or a filter or table function above one. */
  private static boolean isLiftable(PlanNode node) {
    return switch (node) {
      case Expand expand -> !TotalOperators.isTotal(expand) || isLiftable(expand.input());
      case Filter filter -> isLiftable(filter.input());
      default -> false;
    };
  }

  private static List<Column> getGeneratedColumns(PlanNode node) {
    return node.columns().stream()
        .skip(Plans.getChildren(node).getFirst().columns().size())
        .toList();
  }

  private static boolean isTotal(Expression expression) {
    return ExpressionProperties.getFailureMode(expression) == FailureMode.NEVER
        && !ExpressionProperties.isVolatile(expression);
  }

  private static boolean isInfallible(PlanNode plan) {
    return TotalOperators.isTotal(plan)
        && PlanExpressions.getOwn(plan).stream().allMatch(TableFunctionLifter::isTotal)
        && Plans.getChildren(plan).stream().allMatch(TableFunctionLifter::isInfallible);
  }
}
