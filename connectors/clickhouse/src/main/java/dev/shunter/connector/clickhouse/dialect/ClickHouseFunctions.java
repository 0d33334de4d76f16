package dev.shunter.connector.clickhouse.dialect;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;
import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;
import static java.util.Map.entry;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlText;
import dev.shunter.core.type.Types;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions of text, floats, arrays and maps that ClickHouse evaluates exactly. */
final class ClickHouseFunctions {
  /** The types whose text and equality are the same in both engines. */
  private static final Pattern PLAIN_TYPE = Pattern.compile("String|Int(8|16|32|64)|UInt(8|16|32)");

  /** ClickHouse knows the case pairs that Unicode 17 added, and the reference does not. */
  private static final String HAS_NEWER_CASE_PAIR =
      "match(#0, '[\\\\x{a7ce}-\\\\x{a7d5}\\\\x{16ea0}-\\\\x{16ed3}]')";

  /** By signature, the functions that are exact for any arguments. */
  static final Map<String, String> TEMPLATES =
      Map.ofEntries(
          entry("||(text,text)", "concat(#0, #1)"),
          entry("length(text)", "toInt32(lengthUTF8(#0))"),
          entry("char_length(text)", "toInt32(lengthUTF8(#0))"),
          entry("octet_length(text)", "toInt32(length(#0))"),
          // ClickHouse applies Unicode's full case mapping, which differs from the simple one for
          // these two letters in lower case, and where it adds letters in upper case.
          entry(
              "lower(text)",
              "lowerUTF8(replaceAll(replaceAll(substring(#0, 1 + throwIf("
                  + HAS_NEWER_CASE_PAIR
                  + ")), 'İ', 'i'), 'Σ', 'σ'))"),
          entry(
              "upper(text)",
              "substring(upperUTF8(#0), 1 + throwIf(lengthUTF8(upperUTF8(#0)) <> lengthUTF8(#0) OR "
                  + HAS_NEWER_CASE_PAIR
                  + "))"),
          entry("round(float8)", "round(#0)"),
          entry("reverse(text)", "reverseUTF8(#0)"),
          entry("md5(text)", "lower(hex(MD5(#0)))"),
          entry("btrim(text)", "trimBoth(#0)"),
          entry("ltrim(text)", "trimLeft(#0)"),
          entry("rtrim(text)", "trimRight(#0)"),
          entry("left(text,int)", "leftUTF8(#0, #1)"),
          entry("right(text,int)", "rightUTF8(#0, #1)"),
          entry("strpos(text,text)", "toInt32(positionUTF8(#0, #1))"),
          entry("position(text,text)", "toInt32(positionUTF8(#0, #1))"),
          entry("starts_with(text,text)", "startsWith(#0, #1)"),
          entry("replace(text,text,text)", "replaceAll(#0, #1, #2)"),
          entry("substring_in_range(text,int)", "substringUTF8(#0, #1)"),
          entry("substring_in_range(text,int,int)", "substringUTF8(#0, #1, #2)"));

  private ClickHouseFunctions() {}

  /** Returns null for any other function. */
  static @Nullable String findCall(String name, List<SqlExpression> arguments) {
    return switch (SqlText.formatSignature(name, arguments)) {
      case "~(text,text)",
          "~*(text,text)",
          "!~(text,text)",
          "!~*(text,text)",
          "regexp_like(text,text)" -> {
        String match =
            readConstant(arguments.getLast(), false) instanceof String pattern
                ? ClickHouseRegexes.formatMatch(
                    arguments.getFirst().text(), pattern, name.endsWith("*"))
                : SqlText.expandTemplate("match(#0, #1)", arguments);
        yield name.startsWith("!") ? "(NOT " + match + ")" : match;
      }
      case "split_part(text,text,int)" -> {
        requireSupport(
            !readConstant(arguments.get(1), ",").equals("")
                && !readConstant(arguments.get(2), 1L).equals(0L),
            "this part");
        yield SqlText.expandTemplate(
            "if(#0 IS NULL, NULL, splitByString(#1, assumeNotNull(#0))[#2])", arguments);
      }
      default -> arguments.isEmpty() ? null : findPolymorphicCall(name, arguments);
    };
  }

  /** Formats {@code value = ANY (array)} for an array column. */
  static String formatAnyEquals(SqlExpression value, SqlExpression array) {
    boolean hasNullableElements = getPlainElementType(array).isNullable();
    String element = Types.isInteger(value.type()) ? "toInt64(" + value.text() + ")" : value.text();
    return (hasNullableElements || value.constant() == null || value.isNullConstant()
            ? "multiIf(empty(%1$s), 0, %2$s IS NULL, NULL, has(%1$s, assumeNotNull(%2$s)), 1, has(%1$s, NULL), NULL, 0)"
            : "has(%1$s, %2$s)")
        .formatted(formatPlainArray(array), element);
  }

  private static @Nullable String findPolymorphicCall(String name, List<SqlExpression> arguments) {
    SqlExpression first = arguments.getFirst();
    SqlExpression last = arguments.getLast();
    return switch (name) {
      case "concat" -> {
        requireSupport(
            arguments.stream()
                .allMatch(value -> Types.isString(value.type()) || Types.isInteger(value.type())),
            "concat of this type");
        yield arguments.stream()
            .map(value -> "ifNull(toString(" + value.text() + "), '')")
            .collect(joining(", ", "concat('', ", ")"));
      }
      case "cardinality" -> {
        getStoredType(first, "Array");
        yield "toInt32(length(" + first.getStoredText() + "))";
      }
      case "@>", "&&" -> {
        // These functions compare the value that is stored beneath a NULL.
        String array =
            (getPlainElementType(first).isNullable()
                    ? "arrayFilter(_element -> _element IS NOT NULL, %s)"
                    : "%s")
                .formatted(formatPlainArray(first));
        List<?> elements = (List<?>) readConstant(last, List.of());
        requireSupport(elements.stream().allMatch(Objects::nonNull), "a NULL element");
        yield elements.stream()
            .map(
                element ->
                    element instanceof String text ? quoteText(text) : "toInt64(" + element + ")")
            .collect(
                joining(", ", (name.equals("&&") ? "hasAny(" : "hasAll(") + array + ", [", "])"));
      }
      case "->>" -> {
        List<NativeType> types =
            getStoredType(first, "Map").arguments().stream().map(NativeType::parse).toList();
        requireSupport(
            Types.isString(last.type())
                && types.getFirst().name().equals("String")
                && (types.getLast().name().equals("UInt64")
                    || PLAIN_TYPE.matcher(types.getLast().name()).matches()),
            "a field of this map");
        // Among duplicate keys, PostgreSQL takes the last and ClickHouse's subscript the first.
        yield "toString(arrayLastOrNull((_value, _key) -> _key = %2$s, mapValues(%1$s), mapKeys(%1$s)))"
            .formatted(first.getStoredText(), last.text());
      }
      default -> null;
    };
  }

  /**
   * Decodes the dictionary of LowCardinality elements, in which {@code has} misses the type's
   * default value and wraps an integer around.
   */
  private static String formatPlainArray(SqlExpression array) {
    NativeType type = getPlainElementType(array);
    if (!type.isLowCardinality()) {
      return array.getStoredText();
    }
    String typeName = type.isNullable() ? "Nullable(" + type.name() + ")" : type.name();
    return "CAST(%s, 'Array(%s)')".formatted(array.getStoredText(), typeName);
  }

  private static NativeType getPlainElementType(SqlExpression array) {
    NativeType type = getStoredType(array, "Array").getElementType();
    requireSupport(PLAIN_TYPE.matcher(type.name()).matches(), "a search in an array of this type");
    return type;
  }

  private static NativeType getStoredType(SqlExpression value, String expectedName) {
    NativeType type = NativeType.parse(value.stored() == null ? "" : value.stored().storageType());
    requireSupport(
        type.name().equals(expectedName), "an operand that is no column of type " + expectedName);
    return type;
  }

  /** Returns a constant that must not be NULL; while its value is unknown, {@code placeholder}. */
  private static Object readConstant(SqlExpression operand, Object placeholder) {
    requireSupport(
        operand.constant() != null && !operand.isNullConstant(),
        "an operand that is NULL or not constant");
    return Objects.requireNonNullElse(requireNonNull(operand.constant()).value(), placeholder);
  }
}
