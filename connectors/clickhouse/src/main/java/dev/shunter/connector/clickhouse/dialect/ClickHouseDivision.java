package dev.shunter.connector.clickhouse.dialect;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;
import static java.util.stream.Collectors.joining;

import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.core.type.Type;
import java.math.BigInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * PostgreSQL's division of numerics, in integer arithmetic. PostgreSQL stores a numeric as groups
 * of four digits, and chooses each quotient's scale from the weight and the value of the operands'
 * leading groups. See journal/clickhouse-expressions.md.
 */
final class ClickHouseDivision {
  private static final int GROUP_DIGIT_COUNT = 4;
  private static final int GROUP_BASE = 10_000;
  private static final int SIGNIFICANT_DIGIT_COUNT = 16;

  /** The unscaled quotient is below 2e20, unless an operand's scale determines the result's. */
  private static final int QUOTIENT_DIGIT_COUNT = 21;

  private static final int LONG_PRECISION = 18;
  private static final int INT128_PRECISION = 38;

  /** Exceeds any difference of weights, so that a truncating division rounds it down. */
  private static final int WEIGHT_SHIFT = 100;

  private final SqlExpression dividend;
  private final SqlExpression divisor;
  private final int minimumScale;
  private final int maximumScale;

  /** The number of digits of the dividend after its scaling. */
  private final int numeratorPrecision;

  /** Both operands are multiplied by 10 to this power, so that no exponent is negative. */
  private final int commonExponent;

  /**
   * Creates the division of two operands. If the quotient of their types would need too many
   * digits, it assumes fewer for the larger operand, and fails for a value that has more.
   */
  static ClickHouseDivision create(SqlExpression dividend, SqlExpression divisor) {
    ClickHouseDivision division = new ClickHouseDivision(dividend, divisor);
    if (division.getResultPrecision(division.maximumScale) <= ClickHouseValues.MAXIMUM_PRECISION) {
      return division;
    }
    if (canRemoveDigit(dividend)
        && (!canRemoveDigit(divisor)
            || getIntegerDigitCount(dividend) >= getIntegerDigitCount(divisor))) {
      return create(removeDigit(dividend), divisor);
    }
    return canRemoveDigit(divisor) ? create(dividend, removeDigit(divisor)) : division;
  }

  /** An operand keeps its width, and room for any 64-bit integer. */
  private static boolean canRemoveDigit(SqlExpression value) {
    return value.constant() == null
        && getIntegerDigitCount(value) > LONG_PRECISION + 1
        && value.type().precision() != INT128_PRECISION + 1;
  }

  private static SqlExpression removeDigit(SqlExpression value) {
    return value.withType(Type.createNumeric(value.type().precision() - 1, value.type().scale()));
  }

  private ClickHouseDivision(SqlExpression dividend, SqlExpression divisor) {
    this.dividend = dividend;
    this.divisor = divisor;
    int dividendScale = dividend.type().scale();
    int divisorScale = divisor.type().scale();
    int operandScale = Math.max(dividendScale, divisorScale);
    minimumScale = Math.max(0, selectScale(getMaximumWeight(dividend) - getMinimumWeight(divisor)));
    maximumScale =
        Math.max(
            operandScale, selectScale(getMinimumWeight(dividend) - getMaximumWeight(divisor) - 1));
    commonExponent = Math.max(0, dividendScale - divisorScale - minimumScale);
    numeratorPrecision =
        commonExponent
            + Math.max(
                QUOTIENT_DIGIT_COUNT + divisor.type().precision(),
                getIntegerDigitCount(dividend) + operandScale + divisorScale + 1);
  }

  /** Returns the quotient at the largest scale that any row can need, with its display scale. */
  SqlExpression translateQuotient() {
    Type type = createResultType(maximumScale);
    String units =
        "%s * %s"
            .formatted(
                formatWideInteger(formatQuotientUnits(), type.precision()),
                formatPower(scale -> maximumScale - scale, type.precision()));
    return new SqlExpression(convertUnits(units, type), type).withDisplayScale(formatScale());
  }

  /** Returns the quotient truncated to {@code truncatedScale} digits, which avoids 256 bits. */
  SqlExpression translateTruncatedQuotient(int truncatedScale) {
    Type type = createResultType(truncatedScale);
    int precision =
        Math.max(
            Math.max(QUOTIENT_DIGIT_COUNT + truncatedScale, maximumScale + 1),
            type.precision() + Math.max(dividend.type().scale(), divisor.type().scale()));
    String units =
        "intDiv(%s * %s, %s)"
            .formatted(
                formatWideInteger(formatQuotientUnits(), precision),
                formatWideInteger("'" + BigInteger.TEN.pow(truncatedScale) + "'", precision),
                formatPower(scale -> scale, precision));
    return new SqlExpression(convertUnits(units, type), type);
  }

  /** Formats the quotient times 10 to its scale, rounded half away from zero. */
  private String formatQuotientUnits() {
    int exponent = commonExponent + divisor.type().scale() - dividend.type().scale();
    String denominator = formatWideInteger(formatUnits(divisor), numeratorPrecision);
    if (commonExponent > 0) {
      denominator =
          "(%s * %s)"
              .formatted(
                  denominator,
                  formatWideInteger(
                      "'" + BigInteger.TEN.pow(commonExponent) + "'", numeratorPrecision));
    }
    return "intDiv(%1$s * %2$s + (sign(%3$s) - %6$s) * %4$s, %5$s)"
        .formatted(
            formatWideInteger(formatUnits(dividend), numeratorPrecision),
            formatPower(scale -> scale + exponent, numeratorPrecision),
            dividend.text(),
            formatWideInteger("bitShiftRight(abs(" + denominator + "), 1)", numeratorPrecision),
            denominator,
            ClickHouseValues.formatFailure(
                formatExcessTest(dividend) + " OR " + formatExcessTest(divisor)));
  }

  /**
   * ClickHouse can store more digits than a column declares, which the bounds on scales exclude.
   */
  private static String formatExcessTest(SqlExpression value) {
    int precision = value.type().precision();
    BigInteger limit = BigInteger.TEN.pow(precision);
    return value.constant() != null
        ? "0"
        : "abs(%s) >= %s"
            .formatted(
                formatUnits(value),
                precision <= LONG_PRECISION
                    ? limit
                    : formatWideInteger("'" + limit + "'", precision));
  }

  /**
   * The weight of the quotient is one lower unless the dividend has the greater leading group. The
   * scale for a NULL operand is also within the bounds.
   */
  private String formatScale() {
    return "greatest(%d - %d * intDiv(%s - %s + %d, %d), %s, %s, %d)"
        .formatted(
            selectScale(-WEIGHT_SHIFT),
            GROUP_DIGIT_COUNT,
            formatMagnitude(dividend),
            formatMagnitude(divisor),
            WEIGHT_SHIFT * GROUP_BASE - 1,
            GROUP_BASE,
            dividend.getScaleText(),
            divisor.getScaleText(),
            minimumScale);
  }

  /**
   * Formats 10 to a power that depends on the row's scale. The operands' types rule out the
   * exponents that do not fit {@code precision}.
   */
  private String formatPower(IntFunction<Integer> exponentByScale, int precision) {
    int limit =
        precision <= INT128_PRECISION ? INT128_PRECISION : ClickHouseValues.MAXIMUM_PRECISION;
    return IntStream.rangeClosed(minimumScale, maximumScale)
        .mapToObj(exponentByScale)
        .map(exponent -> exponent <= limit ? BigInteger.TEN.pow(exponent).toString() : "0")
        .collect(
            joining(
                ",",
                "CAST('[",
                "]', 'Array(%s)')[%s - %d + 1]"
                    .formatted(getIntegerTypeName(precision), formatScale(), minimumScale)));
  }

  /** Formats {@code weight * 10000 + leading group}, which is 0 for a zero. */
  private static String formatMagnitude(SqlExpression value) {
    int minimumWeight = getMinimumWeight(value);
    int scale = -GROUP_DIGIT_COUNT * minimumWeight;
    int precision = getIntegerDigitCount(value) + scale;
    String units = formatUnits("abs(" + value.text() + ")", precision, scale);
    if (precision > LONG_PRECISION) {
      return ("if(%1$s = 0, 0, toInt64OrZero(left(toString(%1$s), (length(toString(%1$s)) + 3) %% 4 + 1))"
              + " + (intDiv(length(toString(%1$s)) - 1, 4) - %2$d) * 10000)")
          .formatted(units, -minimumWeight);
    }
    String powers = "1,10000,100000000,1000000000000,10000000000000000";
    return ("(intDiv(%1$s, roundDown(%1$s, CAST('[%2$s]', 'Array(Int64)')))"
            + " + transform(roundDown(%1$s, %3$s), %3$s, CAST('[0,%4$s]', 'Array(Int64)'), toInt64(0)))")
        .formatted(
            units,
            powers,
            "CAST('[0," + powers + "]', 'Array(Int64)')",
            IntStream.rangeClosed(0, LONG_PRECISION / GROUP_DIGIT_COUNT)
                .mapToObj(index -> Integer.toString((minimumWeight + index) * GROUP_BASE))
                .collect(joining(",")));
  }

  /** Formats a numeric's unscaled value. */
  static String formatUnits(SqlExpression value) {
    return formatUnits(value.text(), value.type().precision(), value.type().scale());
  }

  private static String formatUnits(String text, int precision, int scale) {
    int bitCount = precision <= LONG_PRECISION ? Long.SIZE : getWideBitCount(precision);
    return "reinterpretAsInt%1$d(toDecimal%1$d(%2$s, %3$d))".formatted(bitCount, text, scale);
  }

  /** Formats the numeric of {@code type} whose unscaled value is {@code units}. */
  static String convertUnits(String units, Type type) {
    return "(%s * %s)"
        .formatted(
            ClickHouseValues.formatDecimal(units, Type.createNumeric(type.precision(), 0)),
            ClickHouseValues.formatDecimal("'1e-" + type.scale() + "'", type));
  }

  private int getResultPrecision(int scale) {
    return getIntegerDigitCount(dividend) + divisor.type().scale() + scale + 1;
  }

  private Type createResultType(int scale) {
    int precision = getResultPrecision(scale);
    requireSupport(precision <= ClickHouseValues.MAXIMUM_PRECISION, "a quotient of over 76 digits");
    return Type.createNumeric(precision, scale);
  }

  private static String formatWideInteger(String text, int precision) {
    return "to" + getIntegerTypeName(precision) + "(" + text + ")";
  }

  private static String getIntegerTypeName(int precision) {
    return "Int" + getWideBitCount(precision);
  }

  private static int getWideBitCount(int precision) {
    requireSupport(precision <= ClickHouseValues.MAXIMUM_PRECISION, "a quotient of over 76 digits");
    return precision <= INT128_PRECISION ? 128 : 256;
  }

  private static int selectScale(int quotientWeight) {
    return SIGNIFICANT_DIGIT_COUNT - GROUP_DIGIT_COUNT * quotientWeight;
  }

  private static int getMinimumWeight(SqlExpression value) {
    return Math.floorDiv(-value.type().scale(), GROUP_DIGIT_COUNT);
  }

  private static int getMaximumWeight(SqlExpression value) {
    return Math.max(0, getIntegerDigitCount(value) - 1) / GROUP_DIGIT_COUNT;
  }

  private static int getIntegerDigitCount(SqlExpression value) {
    return value.type().precision() - value.type().scale();
  }
}
