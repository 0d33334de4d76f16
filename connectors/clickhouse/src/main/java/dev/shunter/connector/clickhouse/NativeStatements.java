package dev.shunter.connector.clickhouse;

import dev.shunter.connector.clickhouse.format.Quoting;
import dev.shunter.connector.clickhouse.http.Query;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.NativeFragment;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.connector.NativeRowWriter;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.BatchSink;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs a native query in one HTTP request, which has no session, under {@code readonly}. */
final class NativeStatements {
  /** The default of {@code http_max_field_value_size}. */
  private static final int MAXIMUM_PARAMETER_LENGTH = 128 << 10;

  /** Increments a counter in Keeper, whatever the value of {@code readonly} is. */
  private static final String COUNTER_FUNCTION = "generateSerialID";

  /** The escapes of a quoted name that stand for a letter, or for nothing. */
  private static final Pattern NAME_ESCAPE = Pattern.compile("\\\\(?:x(\\p{XDigit}{2})|N)");

  private NativeStatements() {}

  static void runQuery(
      QueryRunner runner, NativeFragment fragment, FragmentArguments arguments, BatchSink sink) {
    NativeQuery query = fragment.query();
    if (!runner.getSettings().isReadOnly()) {
      throw NativeQuery.createFailure(
          SqlState.FDW_ERROR, query.backend(), "the user's profile forbids readonly = 1");
    }
    String parameters = formatParameters(query, query.getArgumentValues(arguments.context()));
    if (decodeEscapes(query.text() + parameters).contains(COUNTER_FUNCTION)) {
      throw query.createSideEffectError(COUNTER_FUNCTION);
    }
    String text =
        "SELECT %s FROM (%s) AS q"
            .formatted(
                query.columns().stream()
                    .map(NativeStatements::formatColumn)
                    .collect(Collectors.joining(", ")),
                query.getSubqueryText());
    NativeRowWriter writer = new NativeRowWriter(fragment, arguments.context(), sink);
    runner.runQuery(
        new Query(
            text,
            List.of(),
            Collections.nCopies(query.columns().size(), Type.TEXT),
            Integer.MAX_VALUE,
            false,
            parameters),
        writer::appendRows);
    writer.finish();
  }

  private static String decodeEscapes(String text) {
    return NAME_ESCAPE
        .matcher(text)
        .replaceAll(
            escape ->
                escape.group(1) instanceof String digits
                    ? Matcher.quoteReplacement(Character.toString(Integer.parseInt(digits, 16)))
                    : "");
  }

  private static String formatColumn(TableColumn column) {
    String value = "q." + Quoting.quoteName(column.name());
    Type type = column.type();
    return "toJSONString(%s)"
        .formatted(
            type.kind() == TypeKind.ARRAY
                ? "arrayMap(x -> %s, %s)".formatted(formatScalar("x", type.getElementType()), value)
                : formatScalar(value, type));
  }

  /**
   * Unlike {@code toJSONString}, {@code toString} keeps NaN and the infinities. It returns '' for
   * the NULL of a Dynamic or Variant, and omits the unit of an interval, which its type names.
   */
  private static String formatScalar(String value, Type type) {
    return (switch (type.kind()) {
          case JSON, JSONB -> "%s";
          case TIMESTAMPTZ -> "concat(toString(toDateTime64(%s, 6, 'UTC')), 'Z')";
          case BYTEA -> "concat('\\\\x', hex(%s))";
          case INTERVAL ->
              "if(isNull(%1$s), NULL, concat(toString(%1$s), ' ',"
                  + " extract(toTypeName(%1$s), 'Interval([A-Za-z]+)')))";
          default -> "if(isNull(%1$s), NULL, toString(%1$s))";
        })
        .formatted(value);
  }

  private static String formatParameters(NativeQuery query, List<@Nullable Object> values) {
    StringBuilder parameters = new StringBuilder();
    for (int index = 0; index < values.size(); index++) {
      Type type = query.arguments().get(index).type();
      String text =
          switch (values.get(index)) {
            case null -> "\\N";
            case List<?> elements when type.kind() == TypeKind.ARRAY ->
                elements.stream()
                    .map(element -> formatElement(query, type.getElementType(), element))
                    .collect(Collectors.joining(",", "[", "]"));
            case Object value -> formatValue(query, type, value).replace("\\", "\\\\");
          };
      parameters
          .append("&param_p" + (index + 1) + "=")
          .append(
              URLEncoder.encode(
                  text.replace("\t", "\\t").replace("\n", "\\n"), StandardCharsets.UTF_8));
    }
    if (parameters.length() > MAXIMUM_PARAMETER_LENGTH) {
      throw NativeQuery.createFailure(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          query.backend(),
          "its URL-encoded parameters exceed " + MAXIMUM_PARAMETER_LENGTH + " bytes");
    }
    return parameters.toString();
  }

  private static String formatElement(NativeQuery query, Type type, @Nullable Object element) {
    if (element == null) {
      return "NULL";
    }
    String text = formatValue(query, type, element);
    return switch (type.kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC -> text;
      default -> Quoting.quoteText(text);
    };
  }

  private static String formatValue(NativeQuery query, Type type, Object value) {
    return switch (type.kind()) {
      case BOOLEAN -> value.toString();
      case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC, DATE, TIMESTAMP, UUID, TEXT, VARCHAR ->
          TextCodec.format(type, value, ZoneOffset.UTC);
      case TIMESTAMPTZ -> TextCodec.format(Type.TIMESTAMP, value, ZoneOffset.UTC);
      default -> throw query.createUnsupportedArgument(type);
    };
  }
}
