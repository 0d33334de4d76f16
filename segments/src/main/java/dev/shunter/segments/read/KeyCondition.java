package dev.shunter.segments.read;

import com.google.common.math.LongMath;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.KeyRanges;
import dev.shunter.segments.chunk.SearchKeys;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct of a scan's filter that restricts the search keys of one column.
 *
 * @param operand has no column references; an array if {@code isArray}
 * @param conversion from the operand's values to the column's keys
 */
record KeyCondition(
    int columnIndex,
    ComparisonOperator operator,
    Expression operand,
    boolean isArray,
    Conversion conversion) {
  private static final long DAY_MICROSECONDS = TimeUnit.DAYS.toMicros(1);

  /** A key lies within {@code tolerance} of the operand's key divided by {@code divisor}. */
  enum Conversion {
    EXACT(1, 0),
    HASH(1, 0),
    /** The tolerance covers every time zone. */
    TIMESTAMP_TO_DATE(DAY_MICROSECONDS, 8),
    TIME_ZONE(1, 7 * DAY_MICROSECONDS);

    private final long divisor;
    private final long tolerance;

    Conversion(long divisor, long tolerance) {
      this.divisor = divisor;
      this.tolerance = tolerance;
    }
  }

  static @Nullable KeyCondition findCondition(PlanNode.Scan scan, Expression conjunct) {
    return switch (conjunct) {
      case Expression.Comparison(var operator, var left, var right) ->
          Expressions.collectColumns(right).isEmpty()
              ? findCondition(scan, left, operator, right, false)
              : findCondition(scan, right, operator.swapOperands(), left, false);
      case Expression.ArrayComparison(var operator, boolean isAll, var value, var array)
          when operator == ComparisonOperator.EQUAL && !isAll ->
          findCondition(scan, value, operator, array, true);
      default -> null;
    };
  }

  /** Returns the column whose search key {@code expression} has. */
  static @Nullable Column findColumn(Expression expression) {
    return switch (expression) {
      case Expression.ColumnReference(Column column) -> column;
      case Expression.Cast(var operand, Type type)
          when type.kind() == TypeKind.BIGINT && Types.isInteger(operand.type()) ->
          findColumn(operand);
      default -> null;
    };
  }

  /** Tests whether the constraint selects exactly the rows that the conjunct does. */
  boolean isExact() {
    return conversion == Conversion.EXACT;
  }

  Constraint createConstraint(EvaluationContext context) {
    Object value = ExpressionCompiler.evaluateConstant(operand, context);
    return new Constraint(
        columnIndex,
        value == null
            ? KeyRanges.NONE
            : isArray ? collectKeys((List<?>) value) : createRange(value),
        value == null || conversion != Conversion.HASH
            ? null
            : isArray ? (List<?>) value : List.of(value));
  }

  private static @Nullable KeyCondition findCondition(
      PlanNode.Scan scan,
      Expression value,
      ComparisonOperator operator,
      Expression operand,
      boolean isArray) {
    Type operandType = isArray ? operand.type().getElementType() : operand.type();
    boolean isSupported =
        switch (operator) {
          case EQUAL -> true;
          case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> SearchKeys.isOrdered(operandType);
          default -> false;
        };
    if (!isSupported
        || !SearchKeys.areComparable(value.type(), operandType)
        || !Expressions.collectColumns(operand).isEmpty()
        || ExpressionProperties.isVolatile(operand)) {
      return null;
    }
    Conversion conversion = SearchKeys.isOrdered(operandType) ? Conversion.EXACT : Conversion.HASH;
    Column column = findColumn(value);
    if (!isArray
        && value instanceof Expression.Cast(Expression.ColumnReference(Column source), Type type)
        && findTimeConversion(source.type(), type) instanceof Conversion timeConversion) {
      column = source;
      conversion = timeConversion;
    }
    return column == null
        ? null
        : new KeyCondition(
            scan.columnIndexes().get(scan.columns().indexOf(column)),
            operator,
            operand,
            isArray,
            conversion);
  }

  private static @Nullable Conversion findTimeConversion(Type columnType, Type castType) {
    if (castType.kind() != TypeKind.TIMESTAMP && castType.kind() != TypeKind.TIMESTAMPTZ) {
      return null;
    }
    return switch (columnType.kind()) {
      case DATE -> Conversion.TIMESTAMP_TO_DATE;
      case TIMESTAMP, TIMESTAMPTZ -> Conversion.TIME_ZONE;
      default -> null;
    };
  }

  private static KeyRanges collectKeys(List<?> values) {
    long[] keys = new long[values.size()];
    int count = 0;
    for (Object value : values) {
      if (value != null) {
        keys[count++] = SearchKeys.computeKey(value);
      }
    }
    return KeyRanges.createFromKeys(keys, count);
  }

  private KeyRanges createRange(Object value) {
    long key = SearchKeys.computeKey(value);
    if (isExact() && operator == ComparisonOperator.LESS) {
      return key == Long.MIN_VALUE
          ? KeyRanges.NONE
          : KeyRanges.createRange(Long.MIN_VALUE, key - 1);
    }
    if (isExact() && operator == ComparisonOperator.GREATER) {
      return key == Long.MAX_VALUE
          ? KeyRanges.NONE
          : KeyRanges.createRange(key + 1, Long.MAX_VALUE);
    }
    boolean isInfinite = key == Long.MIN_VALUE || key == Long.MAX_VALUE;
    long converted = isInfinite ? key : Math.floorDiv(key, conversion.divisor);
    long low = LongMath.saturatedSubtract(converted, conversion.tolerance);
    long high = LongMath.saturatedAdd(converted, conversion.tolerance);
    return switch (operator) {
      case LESS, LESS_OR_EQUAL -> KeyRanges.createRange(Long.MIN_VALUE, high);
      case GREATER, GREATER_OR_EQUAL -> KeyRanges.createRange(low, Long.MAX_VALUE);
      default -> KeyRanges.createRange(low, high);
    };
  }
}
