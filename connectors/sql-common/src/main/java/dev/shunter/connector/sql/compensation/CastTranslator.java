package dev.shunter.connector.sql.compensation;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.sql.IntegerRange;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlText;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.List;

/** The casts that a compensating dialect evaluates exactly. None parses text. */
record CastTranslator(CompensatingDialect dialect) {
  /** Up to this precision, an unscaled value and its divisor are both exact doubles. */
  private static final int EXACT_DOUBLE_PRECISION = 15;

  SqlExpression translateCast(SqlExpression operand, Type type) {
    requireSupport(
        type.precision() == Type.UNCONSTRAINED || type.kind() == TypeKind.NUMERIC, "a modifier");
    if (Types.isString(type)
        && (operand.getKind() == TypeKind.ENUM || operand.getKind() == TypeKind.OPAQUE)) {
      return new SqlExpression(operand.text(), type);
    }
    Decimals decimals = dialect.getDecimals();
    ZoneTranslator zone = dialect.getSessionZone();
    String conversion = SqlText.getFamilyName(operand.type()) + ">" + SqlText.getFamilyName(type);
    return switch (conversion) {
      case "text>text", "bool>bool", "date>date", "float8>float8", "uuid>uuid" ->
          operand.withType(type);
      case "timestamp>timestamp", "timestamptz>timestamptz" -> operand.withType(type);
      case "int>int" ->
          IntegerRange.getDigitCount(type) >= IntegerRange.getDigitCount(operand.type())
              ? dialect.widenInteger(operand, type)
              : castValue(operand, type);
      case "bool>int", "int>float8", "float4>float8", "int>text", "uuid>text" ->
          castValue(operand, type);
      case "float8>int" ->
          castValue(dialect.translateCall("round", List.of(operand), Type.DOUBLE), type);
      case "int>numeric" -> applyModifiers(dialect.convertToNumeric(operand), type);
      case "numeric>numeric" -> applyModifiers(operand, type);
      case "numeric>int" -> castValue(decimals.roundValue(operand, 0), type);
      case "numeric>float8" -> {
        SqlExpression restricted = dialect.restrictToDeclaredType(operand);
        requireSupport(restricted.type().precision() <= EXACT_DOUBLE_PRECISION, conversion);
        yield castValue(restricted, type);
      }
      case "timestamp>timestamptz" -> zone.convertToInstant(operand);
      case "timestamptz>timestamp" -> zone.convertToLocal(operand);
      case "date>timestamp", "timestamp>date" -> dialect.getCalendar().convertValue(operand, type);
      case "date>timestamptz" -> zone.convertToInstant(translateCast(operand, Type.TIMESTAMP));
      case "timestamptz>date" -> translateCast(zone.convertToLocal(operand), type);
      default -> throw new UnsupportedPushdownException("the cast " + conversion);
    };
  }

  private SqlExpression castValue(SqlExpression operand, Type type) {
    return new SqlExpression(dialect.formatCast(operand.text(), type), type);
  }

  private SqlExpression applyModifiers(SqlExpression value, Type type) {
    if (type.precision() == Type.UNCONSTRAINED) {
      return value;
    }
    requireSupport(type.scale() >= 0, "a negative scale");
    SqlExpression rounded =
        dialect.getDecimals().roundValue(dialect.restrictToDeclaredType(value), type.scale());
    requireSupport(rounded.type().precision() <= type.precision(), "a numeric that may overflow");
    return rounded;
  }
}
