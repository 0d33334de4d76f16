package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.LazyEvaluation;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.ViewBarriers;
import dev.shunter.sql.parameter.Constants;

/**
 * Keeps a view's operations on a column and a setting from its hidden rows. The reader chooses the
 * setting, and so the values on which such an operation fails.
 */
final class SettingOperands {
  private SettingOperands() {}

  /** Must run before the constants of {@code plan} are hoisted. */
  static PlanNode holdOperations(PlanNode plan) {
    return ViewBarriers.isBarrier(plan)
        ? PlanExpressions.mapAll(
            plan,
            expression -> LazyEvaluation.holdValues(expression, SettingOperands::canSettingFail))
        : Plans.mapChildren(plan, SettingOperands::holdOperations);
  }

  private static boolean canSettingFail(Expression value) {
    return readsSetting(value)
        && Expressions.containsMatch(
            value,
            node ->
                node instanceof Call call
                    && call.function().getFailureMode() != FailureMode.NEVER
                    && Constants.hasColumns(call)
                    && readsSetting(call));
  }

  private static boolean readsSetting(Expression expression) {
    return Expressions.containsMatch(
        expression,
        node -> node instanceof Call call && call.function().getName().equals("current_setting"));
  }
}
