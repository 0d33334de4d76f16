package dev.shunter.core.conversion;

import static dev.shunter.core.error.SqlState.INVALID_PARAMETER_VALUE;
import static dev.shunter.core.error.SqlState.NULL_VALUE_NOT_ALLOWED;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.json.Jsonb;
import dev.shunter.core.number.NonFiniteNumerics;
import dev.shunter.core.number.Numerics;
import dev.shunter.core.text.TextJoiner;
import dev.shunter.core.type.NamedFieldList;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts SQL values to JSON text, as {@code to_json} does. */
public final class JsonWriter {
  private JsonWriter() {}

  public static String format(Type type, @Nullable Object value, EvaluationContext context) {
    if (value == null) {
      return "null";
    }
    return switch (type.kind()) {
      case BOOLEAN, JSON, JSONB, SMALLINT, INTEGER, BIGINT -> value.toString();
      case OPAQUE -> throw Types.createOpaqueError(type, "conversion to JSON");
      case NUMERIC -> {
        String text = Numerics.format((BigDecimal) value);
        yield NonFiniteNumerics.isFinite((BigDecimal) value) ? text : Jsonb.quote(text);
      }
      case ARRAY, RECORD -> {
        boolean isArray = type.kind() == TypeKind.ARRAY;
        TextJoiner parts = new TextJoiner(",", isArray ? "[" : "{", isArray ? "]" : "}");
        List<String> names =
            isArray ? List.of() : NamedFieldList.getFieldNames(type, (List<?>) value);
        int index = 0;
        for (Object element : (List<?>) value) {
          parts.add(
              (isArray ? "" : Jsonb.quote(names.get(index)) + ":")
                  + format(type.getComponentType(index++), element, context));
        }
        yield parts.toString();
      }
      default -> {
        String text = Casts.formatValue(type, value, context);
        if (type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ) {
          text = text.replaceFirst(" ", "T").replaceFirst("([+-]\\d\\d)( BC)?$", "$1:00$2");
        }
        yield value instanceof Double number && Double.isFinite(number) ? text : Jsonb.quote(text);
      }
    };
  }

  /** Formats a scalar as an object key. The two JSON types report a NULL key differently. */
  public static String formatKey(
      Type type, @Nullable Object value, boolean isBinary, EvaluationContext context) {
    if (value == null) {
      throw new SqlException(
          isBinary ? INVALID_PARAMETER_VALUE : NULL_VALUE_NOT_ALLOWED,
          "null value not allowed for object key");
    }
    if (value instanceof List || type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB) {
      throw new SqlException(
          INVALID_PARAMETER_VALUE, "key value must be scalar, not array, composite, or json");
    }
    String text = format(type, value, context);
    return text.startsWith("\"") ? text : '"' + text + '"';
  }
}
