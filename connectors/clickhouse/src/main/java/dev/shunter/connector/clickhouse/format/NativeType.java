package dev.shunter.connector.clickhouse.format;

import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A parsed ClickHouse type name, without the wrappers that do not change the values.
 *
 * @param name such as {@code Decimal}
 * @param arguments such as {@code 12} and {@code 2}
 */
public record NativeType(
    String name, List<String> arguments, boolean isNullable, boolean isLowCardinality) {
  private static final int MICROSECOND_PRECISION = 6;
  private static final String KEY_OPERAND_PREFIX = "KeyOperand(";
  private static final Pattern STRING_LITERAL = Pattern.compile("'((?:[^'\\\\]++|\\\\.)*+)'");

  public static NativeType parse(String text) {
    int open = text.indexOf('(');
    if (open < 0) {
      return new NativeType(text, List.of(), text.equals("Dynamic"), false);
    }
    String name = text.substring(0, open);
    List<String> arguments = splitArguments(text.substring(open + 1, text.length() - 1));
    return switch (name) {
      case "Nullable" -> parse(arguments.getFirst()).wrapType(true, false);
      case "LowCardinality" -> parse(arguments.getFirst()).wrapType(false, true);
      case "SimpleAggregateFunction", "KeyOperand" -> parse(arguments.getLast());
      default ->
          new NativeType(name, arguments, name.equals("Variant") || name.equals("Dynamic"), false);
    };
  }

  /** Marks the type of a column that may be the operand of a key expression that wraps around. */
  public static String markKeyOperand(String typeName) {
    return KEY_OPERAND_PREFIX + typeName + ")";
  }

  public static boolean isKeyOperand(String storageType) {
    return storageType.startsWith(KEY_OPERAND_PREFIX);
  }

  public static String unmarkKeyOperand(String storageType) {
    return isKeyOperand(storageType)
        ? storageType.substring(KEY_OPERAND_PREFIX.length(), storageType.length() - 1)
        : storageType;
  }

  /** Returns the values of the string literals in {@code text}. */
  public static List<String> listStringLiterals(String text) {
    return STRING_LITERAL
        .matcher(text)
        .results()
        .map(literal -> literal.group(1).translateEscapes())
        .toList();
  }

  /**
   * Splits at the commas outside parentheses and quotes, up to an unmatched closing parenthesis.
   */
  public static List<String> splitArguments(String text) {
    List<String> parts = new ArrayList<>();
    int depth = 0;
    int start = 0;
    char quote = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (quote != 0) {
        index += character == '\\' ? 1 : 0;
        quote = character == quote ? 0 : quote;
      } else if (character == '\'' || character == '`') {
        quote = character;
      } else if (character == ')' && depth == 0) {
        parts.add(text.substring(start, index).strip());
        return parts;
      } else if (character == '(' || character == ')') {
        depth += character == '(' ? 1 : -1;
      } else if (character == ',' && depth == 0) {
        parts.add(text.substring(start, index).strip());
        start = index + 1;
      }
    }
    parts.add(text.substring(start).strip());
    return parts;
  }

  public int getIntegerArgument(int index) {
    return Integer.parseInt(arguments.get(index));
  }

  public NativeType getElementType() {
    return parse(arguments.getFirst());
  }

  public boolean isDate() {
    return name.equals("Date") || name.equals("Date32");
  }

  /**
   * Returns the microseconds per stored unit of a temporal type, or 0 if there is no such number.
   */
  public long getUnitMicroseconds() {
    return switch (name) {
      case "Date", "Date32" -> 86_400_000_000L;
      case "DateTime" -> 1_000_000;
      case "DateTime64" ->
          getIntegerArgument(0) > MICROSECOND_PRECISION
              ? 0
              : Math.powExact(10L, MICROSECOND_PRECISION - getIntegerArgument(0));
      default -> 0;
    };
  }

  /**
   * Returns the type under which clients see a column. What has no counterpart is JSON if it is
   * structured, and otherwise opaque.
   *
   * @param isLocalTime whether a DateTime holds a local time as if it were UTC, and not an instant
   * @param enumOrigin the backend, table and column, since each column declares its own enum
   */
  public Type toSqlType(boolean isLocalTime, List<String> enumOrigin) {
    return switch (name) {
      case "Bool" -> Type.BOOLEAN;
      case "Int8", "UInt8", "Int16" -> Type.SMALLINT;
      case "UInt16", "Int32" -> Type.INTEGER;
      case "UInt32", "Int64" -> Type.BIGINT;
      case "UInt64" -> Type.createNumeric(20, 0);
      case "Int128", "UInt128" -> Type.createNumeric(39, 0);
      case "Int256", "UInt256" -> Type.createNumeric(78, 0);
      case "Float32", "BFloat16" -> Type.REAL;
      case "Float64" -> Type.DOUBLE;
      case "Decimal" -> Type.createNumeric(getIntegerArgument(0), getIntegerArgument(1));
      case "Date", "Date32" -> Type.DATE;
      case "DateTime", "DateTime64" -> isLocalTime ? Type.TIMESTAMP : Type.TIMESTAMPTZ;
      case "String", "FixedString", "Nothing" -> Type.TEXT;
      case "IPv4", "IPv6" -> Type.INET;
      // ClickHouse lists the labels in the order of their numbers.
      case "Enum8", "Enum16" ->
          Type.createEnum(
              name.toLowerCase(Locale.ROOT),
              listStringLiterals(String.join(",", arguments)),
              enumOrigin);
      case "UUID" -> Type.UUID;
      case "Array" -> {
        Type element = getElementType().toSqlType(isLocalTime, enumOrigin);
        boolean isNested = element.kind() == TypeKind.ARRAY || element.kind() == TypeKind.JSON;
        yield isNested ? Type.JSON : Type.createArray(element);
      }
      case "Map", "Tuple", "Nested", "JSON", "Point", "Ring", "Polygon" -> Type.JSON;
      case "MultiPolygon", "LineString", "MultiLineString" -> Type.JSON;
      default -> Type.createOpaque(name.toLowerCase(Locale.ROOT));
    };
  }

  NativeType withoutWrappers() {
    return new NativeType(name, arguments, false, false);
  }

  private NativeType wrapType(boolean addsNull, boolean addsDictionary) {
    return new NativeType(
        name, arguments, isNullable || addsNull, isLowCardinality || addsDictionary);
  }
}
