package dev.shunter.connector.clickhouse.dialect;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;
import static java.util.Objects.requireNonNull;

import dev.shunter.connector.clickhouse.format.ExternalTable;
import dev.shunter.connector.clickhouse.format.NativeReader;
import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.math.BigDecimal;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The canonical forms of ClickHouse's columns and of constants. */
public final class ClickHouseValues {
  static final int MAXIMUM_PRECISION = 76;
  static final String SIGNED_LONG = "Int64";
  private static final String UNSIGNED_LONG = "UInt64";
  private static final String SIGNED_128 = "Int128";

  private ClickHouseValues() {}

  static SqlExpression readColumn(String text, String storageType, Type type) {
    if (isTemporal(type)) {
      return ClickHouseCalendar.readColumn(text, storageType, type);
    }
    NativeType nativeType = NativeType.parse(storageType);
    if (type.kind() == TypeKind.NUMERIC
        && (nativeType.name().endsWith(SIGNED_LONG) || nativeType.name().endsWith(SIGNED_128))) {
      return new SqlExpression(formatDecimal(text, type), type).withStored(text, nativeType.name());
    }
    if (nativeType.name().equals("Decimal")) {
      // ClickHouse enforces only the width of a decimal, and not its declared precision.
      int precision = getWidthPrecision(nativeType.getIntegerArgument(0));
      return new SqlExpression(text, Type.createNumeric(precision, type.scale()));
    }

    if (nativeType.name().endsWith("Int256")) {
      // No Decimal holds 78 digits, so the value travels as text, on which nothing is pushed.
      return new SqlExpression("toString(" + text + ")", Type.createOpaque(nativeType.name()));
    }
    if (isOrderedByStoredForm(type)) {
      return new SqlExpression("toString(" + text + ")", type).withStored(text, storageType);
    }
    String canonical =
        switch (type.kind()) {
          // A Bool stores any byte, such as the sum that a SummingMergeTree computes.
          case BOOLEAN -> "(" + text + " <> 0)";
          case NUMERIC -> formatDecimal(text, type);
          // Only a virtual column of that type is a bigint.
          case BIGINT -> storageType.equals("UInt64") ? "toInt64(" + text + ")" : text;
          case TEXT -> nativeType.name().equals("String") ? text : "toString(" + text + ")";
          case OPAQUE ->
              nativeType.isNullable()
                  ? "if(%1$s IS NULL, NULL, toString(%1$s))".formatted(text)
                  : "toString(" + text + ")";
          case REAL -> nativeType.name().equals("BFloat16") ? "toFloat32(" + text + ")" : text;
          case JSON -> ClickHouseJson.formatJson(text, storageType, 0);
          case ARRAY -> {
            String element =
                formatOutput(
                    readColumn(
                        "_element", nativeType.arguments().getFirst(), type.getElementType()));
            yield "arrayMap(_element -> " + element + ", " + text + ")";
          }
          default -> text;
        };
    SqlExpression value = new SqlExpression(canonical, type);
    return type.kind() == TypeKind.ARRAY || nativeType.name().equals("Map")
        ? value.withStored(text, storageType)
        : value;
  }

  /**
   * Returns {@code value} in a form that no key, partition or statistic is matched with. ClickHouse
   * follows chains of functions with one variable argument, {@code identity} included.
   */
  static String hideFromPruning(String value) {
    return "tupleElement(tuple(%1$s, %1$s), 1)".formatted(value);
  }

  /**
   * Formats a 0 that fails the statement if {@code condition} is true. For a NULL, {@code throwIf}
   * would test the value that is stored beside the null flag.
   */
  static String formatFailure(String condition) {
    return "throwIf(ifNull(" + condition + ", 0))";
  }

  /** Tests whether the canonical form of {@code type} is its text, which only equality can use. */
  static boolean isOrderedByStoredForm(Type type) {
    return type.kind() == TypeKind.ENUM || type.kind() == TypeKind.INET;
  }

  /** Returns the form of {@code value} that the reader of results decodes. */
  static String formatOutput(SqlExpression value) {
    return isTemporal(value.type())
            || (value.stored() != null && value.stored().storageType().equals(UNSIGNED_LONG))
        ? value.getStoredText()
        : value.text();
  }

  static String formatLiteral(@Nullable Object value, Type type) {
    return switch (value) {
      case null -> "CAST(NULL AS Nullable(" + ExternalTable.formatType(type) + "))";
      // A larger literal would be a UInt64, which has no common type with signed integers.
      case Long integer when integer > Integer.MAX_VALUE -> "toInt64(" + integer + ")";
      case Long integer when integer < 0 -> "(" + integer + ")";
      case Double number when number.isNaN() -> "nan";
      case Double number when number.isInfinite() -> number > 0 ? "inf" : "(-inf)";
      case Double number -> "(" + number + ")";
      case BigDecimal decimal -> formatDecimal("'" + decimal.toPlainString() + "'", type);
      case UUID uuid -> "toUUID('" + uuid + "')";
      case String text -> quoteText(text);
      default -> value.toString();
    };
  }

  /** Formats a constant in the stored type of {@code value}, or returns null if that is inexact. */
  static @Nullable String formatStoredKey(SqlExpression value, Object constant) {
    if (constant instanceof String text) {
      boolean isExact =
          value.getKind() == TypeKind.ENUM
              || (!text.contains("/")
                  && text.contains(":")
                      == requireNonNull(value.stored()).storageType().contains("IPv6"));
      return isExact ? quoteText(text) : null;
    }
    if (constant instanceof BigDecimal decimal) {
      String storageType = requireNonNull(value.stored()).storageType();
      String digits = formatStoredInteger(storageType, decimal);
      // A literal of more than 64 bits would be a float.
      return digits != null && storageType.endsWith(SIGNED_128)
          ? "to" + storageType + "('" + digits + "')"
          : digits;
    }
    return ClickHouseCalendar.formatStoredKey(value, (Long) constant);
  }

  /** Returns the digits of {@code value}, or null unless an integer of that type equals it. */
  static @Nullable String formatStoredInteger(String storageType, BigDecimal value) {
    boolean isUnsigned = storageType.startsWith("U");
    int bitCount = storageType.endsWith(SIGNED_128) ? 2 * Long.SIZE : Long.SIZE;
    boolean isExact =
        (value.signum() >= 0 || !isUnsigned)
            && value.stripTrailingZeros().scale() <= 0
            && value.toBigInteger().bitLength() < bitCount + (isUnsigned ? 1 : 0);
    return isExact ? value.toBigInteger().toString() : null;
  }

  /** Returns the highest precision that has the same width as {@code precision}. */
  static int getWidthPrecision(int precision) {
    return switch (NativeReader.getDecimalWidth(precision)) {
      case 4 -> 9;
      case 8 -> 18;
      case 16 -> 38;
      default -> MAXIMUM_PRECISION;
    };
  }

  static String formatDecimal(String text, Type type) {
    int bitCount = Byte.SIZE * NativeReader.getDecimalWidth(type.precision());
    return "toDecimal" + bitCount + "(" + text + ", " + type.scale() + ")";
  }

  public static boolean isTemporal(Type type) {
    return type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMPTZ;
  }
}
