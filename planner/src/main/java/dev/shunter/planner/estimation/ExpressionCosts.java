package dev.shunter.planner.estimation;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.type.TypeKind;

/**
 * The cost of evaluating an expression once, as a multiple of reading one row. Each site learns the
 * cost of that unit. journal/expression-costs.md has the measurements behind the ratios.
 */
final class ExpressionCosts {
  /** PostgreSQL chooses the scale of each quotient, which takes 128 bits or more. */
  static final double DIVISION_WEIGHT = 6;

  private static final double CALENDAR_WEIGHT = 0.25;
  private static final double TEXT_FUNCTION_WEIGHT = 2;
  private static final double FORMATTING_WEIGHT = 8;

  /** A series in arbitrary precision. */
  private static final double NUMERIC_SERIES_WEIGHT = 200;

  private ExpressionCosts() {}

  /** Returns 0 for comparisons and fixed-width arithmetic, which the row's own cost includes. */
  static double computeWeight(Expression expression) {
    double weight = expression instanceof Call call ? getCallWeight(call) : 0;
    for (Expression operand : Expressions.getChildren(expression)) {
      weight += computeWeight(operand);
    }
    return weight;
  }

  static int countDivisions(Expression expression) {
    int count = expression instanceof Call call && isDivision(call) ? 1 : 0;
    for (Expression operand : Expressions.getChildren(expression)) {
      count += countDivisions(operand);
    }
    return count;
  }

  /** Tests whether {@code call} ends in a division of numerics. */
  static boolean isExactAverage(AggregateCall call) {
    return call.output().type().kind() == TypeKind.NUMERIC
        && call.function().getName().equals("avg");
  }

  private static boolean isDivision(Call call) {
    return call.type().kind() == TypeKind.NUMERIC && call.function().getName().equals("/");
  }

  private static double getCallWeight(Call call) {
    return switch (call.function().getName()) {
      case "/", "%", "mod" -> call.type().kind() == TypeKind.NUMERIC ? DIVISION_WEIGHT : 0;
      case "ln", "log", "log10", "exp", "power", "pow", "^", "sqrt" ->
          call.type().kind() == TypeKind.NUMERIC ? NUMERIC_SERIES_WEIGHT : 1;
      case "to_char", "to_date", "to_timestamp", "to_number", "format", "md5" -> FORMATTING_WEIGHT;
      case "extract", "date_part", "date_trunc", "timezone" -> CALENDAR_WEIGHT;
      default ->
          call.arguments().stream().anyMatch(each -> each.type().kind() == TypeKind.TEXT)
              ? TEXT_FUNCTION_WEIGHT
              : 0;
    };
  }
}
