package dev.shunter.sql.binder;

import dev.shunter.core.datetime.TimeZones;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.parameter.Constants;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Makes a statement see the effects of its own {@code set_config} calls, or refuses it. */
public final class SettingChanges {
  private static final Set<String> READER_NAMES =
      Set.of("current_setting", "current_schema", "current_schemas", "pg_client_encoding");

  private SettingChanges() {}

  /** Returns {@code plan} with the reads that can follow a change marked as volatile. */
  public static PlanNode applyToPlan(PlanNode plan, BindingContext context) {
    if (!context.hasSettingChange()) {
      return plan;
    }
    SettingOrder.checkPlan(plan, context);
    return markCalls(plan, containsMatch(plan, SettingChanges::readsTimeZone));
  }

  static boolean isRead(ScalarFunction function) {
    return READER_NAMES.contains(function.getName());
  }

  /** Returns {@code function} as a volatile one if it reads a setting. */
  static ScalarFunction markRead(ScalarFunction function) {
    return isRead(function) && !(function instanceof VolatileFunction)
        ? new VolatileFunction(function, (_, _) -> {})
        : function;
  }

  /** Tests whether {@code subquery} reads a setting after a change by the same statement. */
  static boolean readsChangedSetting(PlanNode subquery) {
    return containsMatch(
        subquery, node -> node instanceof Call call && call.function() instanceof VolatileFunction);
  }

  static boolean changesSetting(PlanNode plan) {
    return containsMatch(plan, ExpressionProperties::isSettingChange);
  }

  /** Tests whether {@code plan} can give a setting another value for each of several rows. */
  static boolean changesSettingPerRow(PlanNode plan) {
    List<PlanNode> inputs = Plans.getChildren(plan);
    return (containsMatch(
                PlanExpressions.getOwn(plan),
                node -> ExpressionProperties.isSettingChange(node) && Constants.hasColumns(node))
            && !inputs.stream().allMatch(PlanProperties::hasExactlyOneRow))
        || inputs.stream().anyMatch(SettingChanges::changesSettingPerRow);
  }

  private static PlanNode markCalls(PlanNode plan, boolean readsTimeZone) {
    if (!changesSetting(plan)) {
      return plan;
    }
    return PlanExpressions.mapOwn(
        Plans.mapChildren(plan, input -> markCalls(input, readsTimeZone)),
        expression -> markCalls(expression, readsTimeZone));
  }

  private static Expression markCalls(Expression expression, boolean readsTimeZone) {
    Expression node = Expressions.mapChildren(expression, child -> markCalls(child, readsTimeZone));
    if (!(node instanceof Call(var function, var arguments, var type))) {
      return node;
    }
    return new Call(
        readsTimeZone && ExpressionProperties.isSettingChange(node)
            ? new VolatileFunction(function, SettingChanges::rejectTimeZoneChange)
            : markRead(function),
        arguments,
        type);
  }

  /** Constants and fragments get the time zone before the first row, so none could follow. */
  private static void rejectTimeZoneChange(
      @Nullable Object[] arguments, EvaluationContext context) {
    if (arguments[0] instanceof String name
        && name.equalsIgnoreCase("TimeZone")
        && !(arguments[1] instanceof String zone
            && TimeZones.parse(zone).normalized().equals(context.timeZone().normalized()))) {
      throw SqlException.createUnsupported(
          "changing TimeZone with set_config in a statement whose values depend on the time zone");
    }
  }

  /** An untyped literal is excluded, since PostgreSQL converts it before the statement runs. */
  private static boolean readsTimeZone(Expression node) {
    List<Expression> operands = Expressions.getChildren(node);
    return !operands.isEmpty()
        && !(node instanceof Cast cast && cast.operand().type().kind() == TypeKind.UNKNOWN)
        && (node.type().containsKind(TypeKind.TIMESTAMPTZ)
            || operands.stream().anyMatch(each -> each.type().containsKind(TypeKind.TIMESTAMPTZ)))
        && ExpressionProperties.getVolatility(
                Expressions.mapChildren(node, operand -> new Literal(null, operand.type())))
            == Volatility.STABLE;
  }

  private static boolean containsMatch(PlanNode plan, Predicate<Expression> condition) {
    return containsMatch(PlanExpressions.getAll(plan), condition);
  }

  private static boolean containsMatch(
      List<Expression> expressions, Predicate<Expression> condition) {
    return expressions.stream().anyMatch(each -> Expressions.containsMatch(each, condition));
  }
}
