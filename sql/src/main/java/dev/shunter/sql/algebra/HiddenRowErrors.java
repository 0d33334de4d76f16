package dev.shunter.sql.algebra;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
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
        isBelowCondition || node instanceof Filter || node instanceof Join || node instanceof Apply;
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
        && scan.columns().stream().noneMatch(column -> handle.canDecodingFail(column.type()));
  }

  /** Tests whether an operator of {@code view} can fail on a row that a condition rejects. */
  static boolean canEvaluationFail(PlanNode view) {
    return canEvaluationFail(view, false);
  }

  private static boolean canEvaluationFail(PlanNode node, boolean isBelowCondition) {
    boolean seesHiddenRows =
        isBelowCondition
            || node instanceof Filter
            || (node instanceof Join join && rejectsRows(join.kind()))
            || (node instanceof Apply apply && rejectsRows(apply.kind()));
    boolean canOperatorFail =
        switch (node) {
          case Join join ->
              isBelowCondition
                  && join.kind() == JoinKind.SINGLE
                  && !PlanProperties.matchesAtMostOnce(join.right(), join.condition());
          case Apply apply -> isBelowCondition && apply.kind() == JoinKind.SINGLE;
          // The planner can aggregate an input of a join.
          case Aggregate aggregate ->
              (isBelowCondition || containsJoin(aggregate))
                  && aggregate.calls().stream().anyMatch(HiddenRowErrors::canAggregateFail);
          case Window window ->
              isBelowCondition
                  && !window.calls().stream()
                      .allMatch(call -> INFALLIBLE_FUNCTIONS.contains(call.name()));
          case Expand _ -> isBelowCondition;
          default -> false;
        };
    return canOperatorFail
        || (seesHiddenRows
            && PlanExpressions.getOwn(node).stream()
                .anyMatch(each -> ExpressionProperties.getFailureMode(each) != FailureMode.NEVER))
        || Plans.getChildren(node).stream()
            .anyMatch(child -> canEvaluationFail(child, seesHiddenRows));
  }

  private static boolean rejectsRows(JoinKind kind) {
    return kind != JoinKind.SINGLE && kind != JoinKind.MARK;
  }

  private static boolean containsJoin(PlanNode plan) {
    return plan instanceof Join
        || Plans.getChildren(plan).stream().anyMatch(HiddenRowErrors::containsJoin);
  }

  static boolean canAggregateFail(AggregateCall call) {
    String name = call.function().getName();
    if (!name.equals("sum") && !name.equals("avg")) {
      return !INFALLIBLE_FUNCTIONS.contains(name);
    }
    Type type = call.arguments().getFirst().type();
    return !Types.isInteger(type)
        && !(type.kind() == TypeKind.NUMERIC && type.precision() != Type.UNCONSTRAINED);
  }
}
