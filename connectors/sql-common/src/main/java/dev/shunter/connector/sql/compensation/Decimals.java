package dev.shunter.connector.sql.compensation;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.sql.IntegerRange;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlExpression.Constant;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.type.Type;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's numeric arithmetic on fixed-point types. Each result has enough digits for any
 * operands, because engines compute in the width of their operands and may not detect overflow.
 */
record Decimals(CompensatingDialect dialect) {
  /** The digits that fit 32, 64 and 128 bits. */
  private static final int[] WIDTH_PRECISIONS = {9, 18, 38};

  /** Room for the sum of a trillion rows. */
  private static final int SUM_DIGIT_COUNT = 12;

  private static final BigDecimal MAXIMUM_FLOOR_OPERAND =
      BigDecimal.valueOf(19_999_999_999_999_999L);

  Type createType(int integerDigitCount, int scale) {
    int precision = dialect.limitPrecision(Math.max(1, integerDigitCount + scale));
    requireSupport(scale <= precision, "this numeric scale");
    return Type.createNumeric(precision, scale);
  }

  Type getTypeOf(@Nullable BigDecimal value) {
    return value == null
        ? createType(1, 0)
        : createExactType(Math.max(0, value.precision() - value.scale()), value.scale());
  }

  /** Returns the type of a column of numerics, which must all have one scale. */
  Type getCommonType(List<@Nullable Object> values) {
    int scale = -1;
    int integerDigitCount = 0;
    for (Object value : values) {
      if (value instanceof BigDecimal decimal) {
        requireSupport(scale < 0 || scale == decimal.scale(), "numerics of several scales");
        scale = decimal.scale();
        integerDigitCount = Math.max(integerDigitCount, decimal.precision() - scale);
      }
    }
    return createExactType(integerDigitCount, Math.max(0, scale));
  }

  /** Returns {@code value} at the scale of {@code type}, or null if that type cannot hold it. */
  static @Nullable BigDecimal rescaleExactly(BigDecimal value, Type type) {
    BigDecimal rescaled = value.setScale(type.scale(), RoundingMode.DOWN);
    return rescaled.compareTo(value) == 0 && rescaled.precision() <= type.precision()
        ? rescaled
        : null;
  }

  private int getIntegerDigitCount(SqlExpression value) {
    boolean hasExtraDigit = value.constant() == null && dialect.mayExceedPrecision(value.type());
    return getDeclaredDigitCount(value) + (hasExtraDigit ? 1 : 0);
  }

  private static int getDeclaredDigitCount(SqlExpression value) {
    return value.type().precision() - value.type().scale();
  }

  SqlExpression convertInteger(String text, Type integerType) {
    Type type = createType(IntegerRange.getDigitCount(integerType), 0);
    return new SqlExpression(dialect.formatCast(text, type), type);
  }

  List<SqlExpression> unifyValues(List<SqlExpression> values) {
    List<SqlExpression> present = values.stream().filter(value -> !value.isNullConstant()).toList();
    int scale = present.stream().mapToInt(value -> value.type().scale()).max().orElse(0);
    // A value that keeps its scale also keeps its type, or gets at least one more digit.
    ToIntFunction<SqlExpression> digitCounter =
        value ->
            value.type().scale() == scale
                ? getDeclaredDigitCount(value)
                : getIntegerDigitCount(value);
    Type type = createType(present.stream().mapToInt(digitCounter).max().orElse(1), scale);
    return values.stream()
        .map(
            value -> {
              if (value.isNullConstant()) {
                return new SqlExpression(dialect.formatValue(null, type), type);
              }
              String text =
                  value.type().equals(type) ? value.text() : dialect.formatCast(value.text(), type);
              return new SqlExpression(text, type)
                  .withDisplayScale(
                      value.type().scale() == scale ? value.displayScale() : value.getScaleText());
            })
        .toList();
  }

  /** Translates {@code +}, {@code -} or {@code *}. */
  SqlExpression applyOperator(String symbol, SqlExpression left, SqlExpression right) {
    boolean isProduct = symbol.equals("*");
    // The product of two integers of one width fits into twice that width.
    boolean fillsDoubleWidth =
        isProduct
            && left.type().precision() == right.type().precision()
            && dialect.mayExceedPrecision(Type.createNumeric(2 * left.type().precision(), 0));
    int leftDigitCount =
        fillsDoubleWidth ? getDeclaredDigitCount(left) : getIntegerDigitCount(left);
    int rightDigitCount =
        fillsDoubleWidth ? getDeclaredDigitCount(right) : getIntegerDigitCount(right);
    Type type =
        isProduct
            ? createType(
                leftDigitCount + rightDigitCount, left.type().scale() + right.type().scale())
            : createType(
                Math.max(leftDigitCount, rightDigitCount) + 1,
                Math.max(left.type().scale(), right.type().scale()));
    SqlExpression result =
        new SqlExpression(
            "(" + widenValue(left, type) + " " + symbol + " " + widenValue(right, type) + ")",
            type);
    if (left.displayScale() == null && right.displayScale() == null) {
      return result;
    }
    return result.withDisplayScale(
        (isProduct ? "(%s + %s)" : "greatest(%s, %s)")
            .formatted(left.getScaleText(), right.getScaleText()));
  }

  /** Translates {@code -} or {@code abs}, which overflow for the lowest integer of a width. */
  SqlExpression changeSign(String function, SqlExpression value) {
    Type type = createType(getDeclaredDigitCount(value) + 1, value.type().scale());
    return new SqlExpression("(" + function + "(" + widenValue(value, type) + "))", type)
        .withDisplayScale(value.displayScale());
  }

  /** Translates {@code %}, which fails for a zero divisor. */
  SqlExpression computeRemainder(SqlExpression dividend, SqlExpression divisor) {
    List<SqlExpression> operands = unifyValues(List.of(dividend, divisor));
    SqlExpression left = operands.getFirst();
    SqlExpression right = operands.getLast();
    return new SqlExpression(
            dialect.formatGuard(
                right.text() + " = 0 AND " + left.text() + " IS NOT NULL",
                "(" + left.text() + " % " + right.text() + ")"),
            left.type())
        .withDisplayScale(
            dividend.displayScale() == null && divisor.displayScale() == null
                ? null
                : "greatest(%s, %s)".formatted(dividend.getScaleText(), divisor.getScaleText()));
  }

  /** Rounds half away from zero to {@code scale} digits, which is also the display scale. */
  SqlExpression roundValue(SqlExpression value, int scale) {
    return roundValue("round", value, scale);
  }

  /** Rounds with {@code function}, which is floor, ceil or trunc only if {@code scale} is 0. */
  SqlExpression roundValue(String function, SqlExpression value, int scale) {
    boolean isRounded = scale < value.type().scale();
    Type type = createType(getIntegerDigitCount(value) + (isRounded ? 1 : 0), scale);
    String text =
        isRounded
            ? (function + (scale == 0 ? "(%s)" : "(%s, %d)"))
                .formatted(
                    widenValue(value, createType(type.precision() - scale, value.type().scale())),
                    scale)
            : value.text();
    return new SqlExpression(dialect.formatCast(text, type), type);
  }

  /**
   * PostgreSQL rounds a quotient to at least 16 significant digits. While the dividend at the
   * operands' common scale is below 2e16, that never reaches the next integer.
   */
  SqlExpression divideAndFloor(SqlExpression dividend, SqlExpression divisor) {
    dialect.requireScalar(dividend.type());
    Constant constant = CompensatingDialect.requireConstant(divisor);
    BigDecimal value = constant.isKnown() ? (BigDecimal) constant.value() : BigDecimal.ONE;
    if (value == null || value.signum() <= 0) {
      throw new UnsupportedPushdownException("a divisor that is not positive");
    }
    int scale = Math.max(dividend.type().scale(), value.scale());
    requireSupport(
        value.movePointRight(scale).compareTo(MAXIMUM_FLOOR_OPERAND) < 0, "a large divisor");
    SqlExpression factor =
        dialect.translateConstant(Constant.createLiteral(BigDecimal.TEN.pow(scale)), Type.NUMERIC);
    String units = dialect.formatCast(applyOperator("*", dividend, factor).text(), Type.BIGINT);
    long unitCount = value.movePointRight(scale).longValueExact();
    // Adding a multiple of the divisor makes the dividend positive, so that truncation is the
    // floor.
    long shift = MAXIMUM_FLOOR_OPERAND.longValue() / unitCount + 1;
    String positiveUnits =
        dialect.formatGuard(
            "%1$s NOT BETWEEN -%2$s AND %2$s".formatted(units, MAXIMUM_FLOOR_OPERAND),
            "(" + units + " + " + dialect.formatValue(shift * unitCount, Type.BIGINT) + ")");
    String quotient =
        dialect.formatIntegerOperation(
            "/",
            positiveUnits,
            constant.isKnown() ? Long.toString(unitCount) : divisor.text(),
            Type.BIGINT);
    return convertInteger(
        "(" + quotient + " - " + dialect.formatValue(shift, Type.BIGINT) + ")", Type.BIGINT);
  }

  Type getSumType(SqlExpression value) {
    return createType(getIntegerDigitCount(value) + SUM_DIGIT_COUNT, value.type().scale());
  }

  /** Formats {@code value} at its own scale, in the width of {@code resultType}. */
  String widenValue(SqlExpression value, Type resultType) {
    return getWidth(value.type()) >= getWidth(resultType)
        ? value.text()
        : dialect.formatCast(
            value.text(), Type.createNumeric(resultType.precision(), value.type().scale()));
  }

  /** Formats the argument of a sum, which engines accumulate in at least 128 bits. */
  String widenSummand(SqlExpression value) {
    Type sumType = getSumType(value);
    return getWidth(sumType) < WIDTH_PRECISIONS.length ? value.text() : widenValue(value, sumType);
  }

  private Type createExactType(int integerDigitCount, int scale) {
    Type type = createType(integerDigitCount, scale);
    requireSupport(type.precision() >= integerDigitCount + scale, "this numeric precision");
    return type;
  }

  private static int getWidth(Type type) {
    int width = 0;
    while (width < WIDTH_PRECISIONS.length && type.precision() > WIDTH_PRECISIONS[width]) {
      width++;
    }
    return width;
  }
}
