package dev.shunter.connector.lake;

import static java.util.Objects.requireNonNull;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts a file's values to the wider type of their table's column, without changing any. */
final class ExactCast {
  private final Type sourceType;
  private final Type targetType;
  private final CompiledExpression cast;
  private final EvaluationContext context;
  private final String location;

  /** Takes a description of the column and its file for errors. */
  ExactCast(Type sourceType, Type targetType, EvaluationContext context, String location) {
    this.sourceType = sourceType;
    this.targetType = targetType;
    this.context = context;
    this.location = location;
    Column input = new Column(0, "value", sourceType);
    cast =
        ExpressionCompiler.compile(
            new Cast(new ColumnReference(input), targetType), List.of(input));
  }

  /** Converts bounds, which may be rounded because rounding preserves order. */
  Vector convertBounds(Vector bounds) {
    return cast.evaluate(new Batch(List.of(bounds), bounds.size()), context);
  }

  /** Throws HV004 if {@code double precision} cannot hold an integer or a decimal. */
  Vector convertValues(Vector values) {
    Vector converted = convertBounds(values);
    Type scalarType =
        targetType.kind() == TypeKind.ARRAY ? targetType.getElementType() : targetType;
    for (int index = 0; scalarType.kind() == TypeKind.DOUBLE && index < values.size(); index++) {
      requireEqual(values.getValue(index), converted.getValue(index));
    }
    return converted;
  }

  private void requireEqual(@Nullable Object value, @Nullable Object converted) {
    if (value instanceof List<?> elements && converted instanceof List<?> convertedElements) {
      for (int index = 0; index < elements.size(); index++) {
        requireEqual(elements.get(index), convertedElements.get(index));
      }
    } else if (converted instanceof Double number
        && !(value instanceof Double)
        && isRounded(
            value instanceof Long integer
                ? BigDecimal.valueOf(integer)
                : (BigDecimal) requireNonNull(value),
            number)) {
      throw new SqlException(
          SqlState.FDW_INVALID_DATA_TYPE,
          "%s holds a %s value that would be rounded in %s, the type that other files give the column"
              .formatted(location, sourceType, targetType));
    }
  }

  /** An integer must be exact. Few decimal fractions are, so theirs may be the shortest text. */
  private static boolean isRounded(BigDecimal value, double number) {
    return new BigDecimal(number).compareTo(value) != 0
        && (value.stripTrailingZeros().scale() <= 0
            || BigDecimal.valueOf(number).compareTo(value) != 0);
  }
}
