package dev.shunter.core.json.path;

import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.json.JsonParser;
import dev.shunter.core.json.JsonValue;
import dev.shunter.core.json.JsonValue.JsonArray;
import dev.shunter.core.json.JsonValue.JsonLiteral;
import dev.shunter.core.json.JsonValue.JsonNumber;
import dev.shunter.core.json.JsonValue.JsonObject;
import dev.shunter.core.json.JsonValue.JsonString;
import dev.shunter.core.json.Jsonb;
import dev.shunter.core.json.path.PathSyntax.Method;
import dev.shunter.core.number.Numerics;
import dev.shunter.core.type.Type;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The operations on single items of a path. */
final class PathItems {
  private PathItems() {}

  static JsonValue createString(String value) {
    return JsonParser.parse(Jsonb.quote(value));
  }

  static JsonValue createNumber(BigDecimal value) {
    return new JsonNumber(Numerics.format(value));
  }

  /** Null stands for unknown. */
  static JsonValue createBoolean(@Nullable Boolean value) {
    return value == null ? JsonLiteral.NULL : value ? JsonLiteral.TRUE : JsonLiteral.FALSE;
  }

  static List<JsonValue> listChildren(JsonValue item) {
    return switch (item) {
      case JsonArray array -> array.elements();
      case JsonObject object -> object.members().stream().map(Map.Entry::getValue).toList();
      default -> List.of();
    };
  }

  static boolean isScalar(JsonValue item) {
    return !(item instanceof JsonArray || item instanceof JsonObject);
  }

  /** Returns null if the items cannot be compared. */
  static @Nullable Boolean compareItems(String operator, JsonValue left, JsonValue right) {
    boolean isInequality = operator.equals("!=") || operator.equals("<>");
    if (!left.getTypeName().equals(right.getTypeName())) {
      return (left == JsonLiteral.NULL || right == JsonLiteral.NULL) ? isInequality : null;
    }
    if (!isScalar(left)) {
      return null;
    }
    int order = Jsonb.compare(left.getText(), right.getText());
    return isInequality ? order != 0 : operator.contains(order == 0 ? "=" : order < 0 ? "<" : ">");
  }

  static JsonValue computeArithmetic(char operator, BigDecimal left, BigDecimal right) {
    try {
      return createNumber(
          switch (operator) {
            case '+' -> Numerics.add(left, right);
            case '-' -> Numerics.add(left, Numerics.negate(right));
            case '*' -> Numerics.multiply(left, right);
            case '/' -> Numerics.divide(left, right);
            default -> Numerics.computeRemainder(left, right);
          });
    } catch (SqlException error) {
      throw error.getState().getCode().startsWith("22")
          ? new PathException(error.getState(), String.valueOf(error.getMessage()))
          : error;
    }
  }

  /** Applies {@code double}, {@code abs}, {@code floor} or {@code ceiling}. */
  static JsonValue applyNumericMethod(Method method, JsonValue item) {
    if (method == Method.DOUBLE && item instanceof JsonString string) {
      return createNumber(Numerics.convertFloat(parseDouble(string.value()), false));
    }
    if (!(item instanceof JsonNumber number)) {
      throw new PathException(
          SqlState.NON_NUMERIC_SQL_JSON_ITEM,
          "jsonpath item method .%s() can only be applied to a numeric value"
              .formatted(method.name().toLowerCase(Locale.ROOT)));
    }
    if (method == Method.DOUBLE) {
      parseDouble(number.digits());
      return number;
    }
    return createNumber(
        method == Method.ABS
            ? number.getValue().abs()
            : number
                .getValue()
                .setScale(0, method == Method.FLOOR ? RoundingMode.FLOOR : RoundingMode.CEILING));
  }

  private static double parseDouble(String text) {
    try {
      if (TextCodec.parse(Type.DOUBLE, text, ZoneOffset.UTC) instanceof Double value
          && Double.isFinite(value)) {
        return value;
      }
    } catch (SqlException _) {
      // The error below names the method.
    }
    throw new PathException(
        SqlState.NON_NUMERIC_SQL_JSON_ITEM,
        "argument \"" + text + "\" of jsonpath item method .double() is not a finite double");
  }
}
