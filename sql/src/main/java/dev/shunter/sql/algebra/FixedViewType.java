package dev.shunter.sql.algebra;

import dev.shunter.core.error.ViewTypeException;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.number.NonFiniteNumerics;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Converts a value of a widened column, without loss, to the {@code type} that the column had when
 * a view was created. See journal/bugs/LIM14-hidden-rows-change-a-type.md.
 */
public record FixedViewType(String viewName, Type type) implements ScalarFunction {
  /**
   * Makes the null tests and the comparisons of numbers read the widened column itself. They have
   * the same result for a value that fits, and do not fail on a hidden row whose value does not.
   */
  public static Expression unwrapComparisons(Expression root) {
    Expression expression = Expressions.mapChildren(root, FixedViewType::unwrapComparisons);
    return switch (expression) {
      case IsNull(Call call) when call.function() instanceof FixedViewType ->
          new IsNull(call.arguments().getFirst());
      case Comparison(var operator, var left, var right)
          when findCommonType(left, right) instanceof Type common ->
          new Comparison(operator, widenNumber(left, common), widenNumber(right, common));
      case ArrayComparison(var operator, var isAll, var value, var array)
          when findCommonType(value, value) instanceof Type common ->
          new ArrayComparison(
              operator,
              isAll,
              widenNumber(value, common),
              PlanFactory.convertType(array, Type.createArray(common)));
      default -> expression;
    };
  }

  /** Returns null unless an operand is a converted number. */
  private static @Nullable Type findCommonType(Expression left, Expression right) {
    if (unwrapNumber(left).equals(left) && unwrapNumber(right).equals(right)) {
      return null;
    }
    return Types.isFloat(left.type())
            || Types.isFloat(unwrapNumber(left).type())
            || Types.isFloat(unwrapNumber(right).type())
        ? Type.DOUBLE
        : Type.NUMERIC;
  }

  private static Expression widenNumber(Expression number, Type common) {
    return PlanFactory.convertType(unwrapNumber(number), common);
  }

  /** Returns {@code value} itself unless it is a converted number, or an implicit cast of one. */
  private static Expression unwrapNumber(Expression value) {
    Expression operand =
        value instanceof Cast(var inner, var target)
                && (target.equals(Type.NUMERIC) || target.equals(Type.DOUBLE))
            ? inner
            : value;
    return operand instanceof Call(FixedViewType _, var arguments, var result)
            && result.equals(Type.BIGINT)
        ? arguments.getFirst()
        : value;
  }

  @Override
  public String getName() {
    return "fixed_view_type";
  }

  @Override
  public boolean isStrict() {
    return true;
  }

  @Override
  public Volatility getVolatility() {
    return Volatility.IMMUTABLE;
  }

  @Override
  public FailureMode getFailureMode() {
    return FailureMode.DOMAIN;
  }

  @Override
  public @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context) {
    try {
      return narrowValue(arguments[0]);
    } catch (ArithmeticException | NumberFormatException _) {
      throw new ViewTypeException(viewName, type.toString());
    }
  }

  private @Nullable Object narrowValue(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case List<?> elements -> elements.stream().map(this::narrowValue).toList();
      case Double number -> new BigDecimal(number).longValueExact();
      case BigDecimal number when NonFiniteNumerics.isFinite(number) -> number.longValueExact();
      case byte[] bytes when bytes.length == 2 * Long.BYTES -> {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        yield new UUID(buffer.getLong(), buffer.getLong());
      }
      default -> throw new ViewTypeException(viewName, type.toString());
    };
  }
}
