package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.type.Type;
import dev.shunter.sql.algebra.ColumnMapper;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.algebra.ViewBarriers;
import dev.shunter.sql.parameter.Constants;
import java.util.List;

/**
 * Repeats a limit, with its sort, in the inputs of a union and in the preserved input of a join.
 */
public final class LimitPushdown {
  private static final Literal NO_ROW_COUNT = new Literal(null, Type.BIGINT);

  private LimitPushdown() {}

  /** Returns the first {@code count} rows of a normalized plan, again in normal form. */
  public static PlanNode limitRows(PlanNode plan, Expression count) {
    return switch (plan) {
      case Project project -> new Project(limitRows(project.input(), count), project.assignments());
      case With with ->
          new With(with.relationId(), with.definition(), limitRows(with.body(), count));
      default -> new Limit(limitInputs(plan, count), count, NO_ROW_COUNT, List.of());
    };
  }

  static PlanNode pushLimits(PlanNode plan, PlanFactory factory) {
    PlanNode node = Plans.mapChildren(plan, child -> pushLimits(child, factory));
    if (node instanceof Limit(var input, var count, var offset, var tieKeys)
        && tieKeys.isEmpty()
        && !ViewBarriers.isBarrier(node)
        && !Constants.isNullLiteral(count)
        && Constants.isValue(count)
        && Constants.isValue(offset)) {
      Expression end = factory.getParameters().deriveValue(computeEndRow(count, offset, factory));
      return new Limit(limitInputs(input, end), count, offset, tieKeys);
    }
    return node;
  }

  /** Returns {@code offset + count} without overflow; NULL if there is no upper bound. */
  static Expression computeEndRow(Expression count, Expression offset, PlanFactory factory) {
    if (Constants.isNullLiteral(offset)) {
      return count;
    }
    Expression skipped = new Coalesce(List.of(offset, Constants.createBigint(0)), Type.BIGINT);
    return Predicates.createGuarded(
        Predicates.conjoin(isAddable(count), isAddable(skipped)),
        factory.createCall("+", count, skipped));
  }

  private static Expression isAddable(Expression value) {
    return Predicates.conjoin(
        new Comparison(ComparisonOperator.GREATER_OR_EQUAL, value, Constants.createBigint(0)),
        new Comparison(ComparisonOperator.LESS, value, Constants.createBigint(Long.MAX_VALUE / 2)));
  }

  /** Returns a plan with the same first {@code count} rows as {@code plan}. */
  private static PlanNode limitInputs(PlanNode plan, Expression count) {
    return plan instanceof Sort(var input, var keys)
        ? new Sort(limitInputs(input, keys, count), keys)
        : limitInputs(plan, List.of(), count);
  }

  private static PlanNode limitInputs(PlanNode plan, List<SortKey> keys, Expression count) {
    if (plan instanceof Union(var inputs, var columns)) {
      return new Union(
          inputs.stream()
              .map(
                  input ->
                      limitInOrder(
                          input,
                          ColumnMapper.renameSortKeys(keys, columns, input.columns()),
                          count))
              .toList(),
          columns);
    }
    if (plan instanceof Join join && canLimitLeft(join, keys)) {
      PlanNode left = join.left();
      PlanNode limited =
          left instanceof Join inner && canLimitLeft(inner, keys)
              ? limitInputs(left, keys, count)
              : limitInOrder(left, keys, count);
      return new Join(join.kind(), limited, join.right(), join.condition(), join.mark());
    }
    return plan;
  }

  private static boolean canLimitLeft(Join join, List<SortKey> keys) {
    return (Nodes.preservesLeft(join.kind()) || PlanProperties.keepsLeftRowsOnce(join))
        && join.left().columns().containsAll(Nodes.getKeyColumns(keys));
  }

  static PlanNode limitInOrder(PlanNode input, List<SortKey> keys, Expression count) {
    return limitRows(keys.isEmpty() ? input : new Sort(input, keys), count);
  }
}
