package dev.shunter.connector.clickhouse.dialect;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's comparisons in ClickHouse, where NaN is unordered and UUIDs sort differently. */
final class ClickHouseComparisons {
  private ClickHouseComparisons() {}

  /** If only one operand is constant, it is {@code right}. */
  static String formatComparison(
      ComparisonOperator operator, SqlExpression left, SqlExpression right) {
    if (operator == ComparisonOperator.DISTINCT) {
      return "(NOT " + formatComparison(ComparisonOperator.NOT_DISTINCT, left, right) + ")";
    }
    if (operator == ComparisonOperator.NOT_DISTINCT) {
      return "coalesce(%s, %s IS NULL AND %s IS NULL)"
          .formatted(
              formatComparison(ComparisonOperator.EQUAL, left, right),
              left.getStoredText(),
              right.getStoredText());
    }
    if (Types.isFloat(left.type())) {
      return formatFloatComparison(operator, left.text(), right.text());
    }
    String stored = formatStoredComparison(operator, left, right);
    if (stored != null) {
      return stored;
    }
    if (left.getKind() == TypeKind.NUMERIC
        && left.type().scale() != right.type().scale()
        && !(right.constant() != null && right.constant().value() == null)) {
      return formatDecimalComparison(operator, left, right);
    }
    requireSupport(
        !ClickHouseValues.isOrderedByStoredForm(left.type())
            || operator == ComparisonOperator.EQUAL
            || operator == ComparisonOperator.NOT_EQUAL,
        "the order of computed enums or addresses");
    return left.getKind() == TypeKind.UUID && operator != ComparisonOperator.EQUAL
        ? joinOperands("toString(" + left.text() + ")", operator, "toString(" + right.text() + ")")
        : joinOperands(left.text(), operator, right.text());
  }

  private static @Nullable String formatStoredComparison(
      ComparisonOperator operator, SqlExpression left, SqlExpression right) {
    if (left.stored() == null || left.getKind() == TypeKind.INTERVAL) {
      return null;
    }
    if (right.stored() != null
        && !ClickHouseCalendar.isKeyOperand(left)
        && !ClickHouseCalendar.isKeyOperand(right)
        && NativeType.unmarkKeyOperand(right.stored().storageType())
            .equals(NativeType.unmarkKeyOperand(left.stored().storageType()))) {
      return joinOperands(left.stored().text(), operator, right.stored().text());
    }
    if (right.constant() == null) {
      return null;
    }
    return switch (right.constant().value()) {
      case null ->
          joinOperands(
              left.stored().text(), operator, right.constant().isKnown() ? "NULL" : right.text());
      case Long constant -> ClickHouseCalendar.formatStoredComparison(operator, left, constant);
      case Object constant -> {
        String key = ClickHouseValues.formatStoredKey(left, constant);
        yield key == null ? null : joinOperands(left.stored().text(), operator, key);
      }
    };
  }

  /** ClickHouse aligns the scales in the width of the operands, and ignores an overflow. */
  private static String formatDecimalComparison(
      ComparisonOperator operator, SqlExpression left, SqlExpression right) {
    if (right.constant() != null && right.constant().value() instanceof BigDecimal constant) {
      BigDecimal floor = constant.setScale(left.type().scale(), RoundingMode.FLOOR);
      ComparisonOperator floorOperator =
          floor.compareTo(constant) == 0 ? operator : findFloorOperator(operator);
      if (floorOperator != null && floor.precision() <= left.type().precision()) {
        return joinOperands(
            left.text(), floorOperator, ClickHouseValues.formatLiteral(floor, left.type()));
      }
    }
    int scale = Math.max(left.type().scale(), right.type().scale());
    int precision =
        scale
            + Math.max(
                left.type().precision() - left.type().scale(),
                right.type().precision() - right.type().scale());
    requireSupport(
        precision <= ClickHouseValues.MAXIMUM_PRECISION, "a numeric of more than 76 digits");
    Type type = Type.createNumeric(precision, scale);
    return joinOperands(
        ClickHouseValues.formatDecimal(left.text(), type),
        operator,
        ClickHouseValues.formatDecimal(right.text(), type));
  }

  /** Returns the operator that is equivalent after a constant was rounded down, if there is one. */
  static @Nullable ComparisonOperator findFloorOperator(ComparisonOperator operator) {
    return switch (operator) {
      case LESS, LESS_OR_EQUAL -> ComparisonOperator.LESS_OR_EQUAL;
      case GREATER, GREATER_OR_EQUAL -> ComparisonOperator.GREATER;
      default -> null;
    };
  }

  /** NaN equals itself and exceeds every other value. */
  private static String formatFloatComparison(
      ComparisonOperator operator, String left, String right) {
    return switch (operator) {
      case EQUAL -> "(%1$s = %2$s OR (isNaN(%1$s) AND isNaN(%2$s)))".formatted(left, right);
      case NOT_EQUAL ->
          "(NOT " + formatFloatComparison(ComparisonOperator.EQUAL, left, right) + ")";
      case LESS -> "(%1$s < %2$s OR (isNaN(%2$s) AND NOT isNaN(%1$s)))".formatted(left, right);
      case LESS_OR_EQUAL ->
          "(%1$s <= %2$s OR (isNaN(%2$s) AND %1$s IS NOT NULL))".formatted(left, right);
      default -> formatFloatComparison(operator.swapOperands(), right, left);
    };
  }

  private static String joinOperands(String left, ComparisonOperator operator, String right) {
    return "(" + left + " " + operator.getSymbol() + " " + right + ")";
  }
}
