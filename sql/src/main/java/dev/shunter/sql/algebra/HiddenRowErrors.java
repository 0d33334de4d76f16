package dev.shunter.sql.algebra;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.math.BigDecimal;
import java.util.Set;

/** Tests whether a view can fail on a row that it hides. */
public final class HiddenRowErrors {
  private static final Set<String> INFALLIBLE_FUNCTIONS =
      Set.of(
          "count",
          "min",
          "max",
          "bool_and",
          "bool_or",
          "every",
          "row_number",
          "rank",
          "dense_rank");

  private static final int MAXIMUM_DECLARED_PRECISION = 1000;

  private HiddenRowErrors() {}

  /** Tests whether a scan of {@code view} can fail on a row that a condition above it rejects. */
  public static boolean canScanFail(PlanNode view) {
    return canScanFail(view, false);
  }

  private static boolean canScanFail(PlanNode node, boolean isBelowCondition) {
    if (ViewBarriers.isBarrier(node) && !ViewBarriers.isOpenBarrier(node)) {
      return false;
    }
    boolean seesHiddenRows =
        isBelowCondition
            || node instanceof Filter
            || node instanceof Join
            || node instanceof Apply
            || node instanceof Expand;
    return switch (node) {
      case Scan scan -> isBelowCondition && !isInfallible(scan);
      // Conditions that all references have can move into the common table's scans.
      case Reference _ -> isBelowCondition;
      default ->
          Plans.getChildren(node).stream().anyMatch(child -> canScanFail(child, seesHiddenRows));
    };
  }

  /** A backend's view can fail on any row, and any value can contradict an inferred type. */
  private static boolean isInfallible(Scan scan) {
    return scan.table().handle() instanceof Table.Stored handle
        && handle.isStored()
        && !(handle instanceof InferredSchema.Handle)
        && !readsGeneratedColumn(scan)
        && scan.columns().stream().noneMatch(column -> handle.canDecodingFail(column.type()));
  }

  /** The expression of a virtual column can raise any error, so no second run follows it. */
  public static boolean readsGeneratedColumn(Scan scan) {
    return scan.table().handle() instanceof Table.InheritanceMember handle
        && scan.columnIndexes().stream()
            .map(index -> scan.table().columns().get(index).name())
            .anyMatch(handle.generatedColumnNames()::contains);
  }

  /** Tests whether an operator of {@code view} can fail on a row that a condition rejects. */
  static boolean canEvaluationFail(PlanNode view) {
    return canEvaluationFail(view, false);
  }

  private static boolean canEvaluationFail(PlanNode node, boolean isBelowCondition) {
    boolean seesHiddenRows =
        isBelowCondition
            || node instanceof Filter
            || node instanceof Expand
            || (node instanceof Join join && rejectsRows(join.kind()))
            || (node instanceof Apply apply && rejectsRows(apply.kind()));
    boolean canOperatorFail =
        switch (node) {
          case Join join ->
              isBelowCondition
                  && join.kind() == JoinKind.SINGLE
                  && !PlanProperties.matchesAtMostOnce(join.right(), join.condition());
          case Apply apply -> isBelowCondition && apply.kind() == JoinKind.SINGLE;
          case Aggregate aggregate ->
              aggregate.calls().stream()
                  // The planner can aggregate an input of a join, except into a list.
                  .filter(
                      call ->
                          isBelowCondition
                              || (containsJoin(aggregate)
                                  && !call.function().getName().endsWith("_agg")))
                  .anyMatch(
                      call -> canAggregateFail(call) && !isBoundedSum(call, aggregate.input()));
          case Window window ->
              isBelowCondition
                  && !window.calls().stream()
                      .allMatch(call -> INFALLIBLE_FUNCTIONS.contains(call.name()));
          case Expand _ -> isBelowCondition;
          default -> false;
        };
    return canOperatorFail
        || (seesHiddenRows
            && PlanExpressions.getOwn(node).stream().anyMatch(HiddenRowErrors::canExpressionFail))
        || Plans.getChildren(node).stream()
            .anyMatch(child -> canEvaluationFail(child, seesHiddenRows));
  }

  private static boolean canExpressionFail(Expression expression) {
    if (ExpressionProperties.getFailureMode(expression) == FailureMode.NEVER
        || isBoundedNumeric(expression)) {
      return false;
    }
    return expression instanceof Call
        || expression instanceof Cast
        || Expressions.getChildren(expression).stream()
            .anyMatch(HiddenRowErrors::canExpressionFail);
  }

  /** Tests for sums and products of numbers with a precision, which stay in numeric's range. */
  private static boolean isBoundedNumeric(Expression expression) {
    Type type = expression.type();
    return switch (expression) {
      case Literal(BigDecimal value, _) ->
          value.precision() + Math.abs(value.scale()) <= MAXIMUM_DECLARED_PRECISION;
      case Cast cast -> type.equals(Type.NUMERIC) && isBoundedNumeric(cast.operand());
      case Call call ->
          type.equals(Type.NUMERIC)
              && Set.of("+", "-", "*").contains(call.function().getName())
              && call.arguments().stream().allMatch(HiddenRowErrors::isBoundedNumeric);
      default -> Expressions.getChildren(expression).isEmpty() && hasBoundedPrecision(type);
    };
  }

  private static boolean isBoundedSum(AggregateCall call, PlanNode input) {
    return isSum(call)
        && input instanceof Project project
        && Nodes.getDefinitions(project).get(call.arguments().getFirst()) instanceof Expression term
        && isBoundedNumeric(term);
  }

  private static boolean rejectsRows(JoinKind kind) {
    return kind != JoinKind.SINGLE && kind != JoinKind.MARK;
  }

  private static boolean containsJoin(PlanNode plan) {
    return plan instanceof Join
        || Plans.getChildren(plan).stream().anyMatch(HiddenRowErrors::containsJoin);
  }

  static boolean canAggregateFail(AggregateCall call) {
    return isSum(call)
        ? !hasBoundedPrecision(call.arguments().getFirst().type())
        : !INFALLIBLE_FUNCTIONS.contains(call.function().getName());
  }

  private static boolean isSum(AggregateCall call) {
    return Set.of("sum", "avg").contains(call.function().getName());
  }

  private static boolean hasBoundedPrecision(Type type) {
    return Types.isInteger(type)
        || (type.kind() == TypeKind.NUMERIC && type.precision() != Type.UNCONSTRAINED);
  }
}
