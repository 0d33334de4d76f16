package dev.shunter.sql.parameter;

import dev.shunter.core.conversion.Casts;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeCategory;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Expressions whose values are known when a template is bound. */
public final class Constants {
  public static final EvaluationContext EMPTY_CONTEXT =
      new EvaluationContext(List.of(), ZoneOffset.UTC, 0, null);

  private static final Set<String> ARITHMETIC_OPERATORS = Set.of("+", "-", "*", "/");

  /** Differs from {@link #EMPTY_CONTEXT} in its time zone, its date and its DateStyle. */
  private static final EvaluationContext SHIFTED_CONTEXT =
      new EvaluationContext(
              List.of(), ZoneOffset.ofHoursMinutes(1, 1), TimeUnit.DAYS.toMicros(7), null)
          .withDayFirst(true);

  private Constants() {}

  public static Literal createBigint(long value) {
    return new Literal(value, Type.BIGINT);
  }

  /**
   * Creates the value of a number or a string of type {@code type} that is written as {@code text}.
   */
  public static Expression createFromText(String text, Type type) {
    if (type.kind() == TypeKind.UNKNOWN || type.equals(Type.TEXT)) {
      return new Literal(text, type);
    }
    return type.equals(Type.INTEGER) || type.equals(Type.BIGINT) || type.equals(Type.NUMERIC)
        ? new Literal(TextCodec.parse(type, text, ZoneOffset.UTC), type)
        : foldLiterals(new Cast(new Literal(text, Type.TEXT), type));
  }

  /** Evaluates {@code expression} if it is cheap, depends on literals only and raises no error. */
  public static Expression foldLiterals(Expression expression) {
    if (expression instanceof Literal
        || Expressions.containsMatch(
            expression,
            node -> node instanceof Parameter || node instanceof ColumnReference || isCostly(node))
        || ExpressionProperties.getVolatility(expression) != Volatility.IMMUTABLE) {
      return expression;
    }
    try {
      return new Literal(
          ExpressionCompiler.evaluateConstant(expression, EMPTY_CONTEXT), expression.type());
    } catch (SqlException _) {
      // The error is raised if and when the expression is evaluated.
      return expression;
    }
  }

  /**
   * Tests whether {@code node} can take much time or memory, which only an execution accounts for.
   */
  static boolean isCostly(Expression node) {
    Type type = node.type().kind() == TypeKind.ARRAY ? node.type().getElementType() : node.type();
    return node instanceof Call call
        ? !ARITHMETIC_OPERATORS.contains(call.function().getName())
        : node instanceof Cast && type.kind() == TypeKind.BPCHAR;
  }

  /**
   * Tests whether two texts are one number or time of {@code type}, in any zone and DateStyle, and
   * on any day.
   */
  static boolean haveSameValue(String first, String second, Type type) {
    if (!Types.isInteger(type)
        && type.kind() != TypeKind.NUMERIC
        && TypeCategory.classify(type) != TypeCategory.DATETIME) {
      return false;
    }
    try {
      return Stream.of(EMPTY_CONTEXT, SHIFTED_CONTEXT)
          .allMatch(
              context ->
                  Objects.equals(
                      Casts.cast(first, Type.UNKNOWN, type, context),
                      Casts.cast(second, Type.UNKNOWN, type, context)));
    } catch (SqlException _) {
      // The error is raised when the literal is bound.
      return false;
    }
  }

  public static boolean hasColumns(Expression expression) {
    return Expressions.containsMatch(expression, ColumnReference.class::isInstance);
  }

  /** Tests whether {@code expression} is a literal or a parameter. */
  public static boolean isValue(Expression expression) {
    return expression instanceof Literal || expression instanceof Parameter;
  }

  public static boolean isNullLiteral(Expression expression) {
    return expression instanceof Literal literal && literal.value() == null;
  }
}
