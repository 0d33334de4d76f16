package dev.shunter.core.number;

import static dev.shunter.core.error.SqlState.FEATURE_NOT_SUPPORTED;
import static dev.shunter.core.error.SqlState.NUMERIC_VALUE_OUT_OF_RANGE;
import static dev.shunter.core.number.NonFiniteNumerics.apply;
import static dev.shunter.core.number.NonFiniteNumerics.isFinite;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Input, rounding and arithmetic of numeric, with PostgreSQL's result scales. */
public final class Numerics {
  public static final int MAXIMUM_SCALE = 16_383;

  /** Any number of this many digits fits a long. */
  public static final int MAXIMUM_LONG_PRECISION = 18;

  static final int MAXIMUM_INTEGER_DIGIT_COUNT = 131_072;
  static final int MINIMUM_SIGNIFICANT_DIGIT_COUNT = 16;
  static final int MAXIMUM_RESULT_SCALE = 1000;
  private static final Pattern SYNTAX =
      Pattern.compile(
          "[+-]?(?:\\d(?:_?\\d)*+(?:\\.(?:\\d(?:_?\\d)*+)?)?|\\.\\d(?:_?\\d)*+)(?:[eE][+-]?\\d(?:_?\\d)*+)?");
  private static final Pattern NON_FINITE_SYNTAX = Pattern.compile("(?i)nan|[+-]?inf(?:inity)?");
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(19).toArray();

  private Numerics() {}

  /** Returns 10 to the power of {@code exponent}, from 0 to 18. */
  public static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  public static BigDecimal parse(String text) {
    String word = Texts.trimWhitespace(text);
    if (word.length() > MAXIMUM_INTEGER_DIGIT_COUNT + MAXIMUM_SCALE + 2) {
      throw createOverflowError();
    }
    if (isPlainDecimal(word) || SYNTAX.matcher(word).matches()) {
      try {
        return normalize(BigDigits.parseDecimal(word.replace("_", "")));
      } catch (NumberFormatException | ArithmeticException _) {
        throw createOverflowError();
      }
    }
    BigInteger integer = Integers.parseUnbounded(word);
    if (integer != null) {
      return normalize(new BigDecimal(integer));
    }
    if (!NON_FINITE_SYNTAX.matcher(word).matches()) {
      throw Types.createSyntaxError(Type.NUMERIC, text);
    }
    return word.equalsIgnoreCase("nan")
        ? NonFiniteNumerics.NAN
        : word.startsWith("-") ? NonFiniteNumerics.NEGATIVE_INFINITY : NonFiniteNumerics.INFINITY;
  }

  private static boolean isPlainDecimal(String text) {
    int end = Texts.skipInteger(text);
    return end > 0
        && (text.startsWith(".", end) ? Texts.skipDigits(text, end + 1) : end) == text.length();
  }

  public static String format(BigDecimal value) {
    return isFinite(value)
        ? BigDigits.formatDecimal(value)
        : Double.toString(NonFiniteNumerics.toDouble(value));
  }

  static SqlException createOverflowError() {
    return new SqlException(NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
  }

  /** Checks the range of the type and replaces a negative scale with 0. */
  public static BigDecimal normalize(BigDecimal value) {
    if (value.scale() > MAXIMUM_SCALE
        || (value.signum() != 0
            && (long) value.precision() - value.scale() > MAXIMUM_INTEGER_DIGIT_COUNT)) {
      throw createOverflowError();
    }
    return value.scale() < 0 ? value.setScale(0) : value;
  }

  /** Converts with 15 significant digits, or 6 for real. */
  public static BigDecimal convertFloat(double value, boolean isReal) {
    if (!Double.isFinite(value)) {
      return NonFiniteNumerics.fromDouble(value);
    }
    return normalize(
        new BigDecimal(value, new MathContext(isReal ? 6 : 15, RoundingMode.HALF_EVEN))
            .stripTrailingZeros());
  }

  /** Casts to {@code numeric(precision, scale)}. */
  public static BigDecimal constrain(BigDecimal value, int precision, int scale) {
    if (NonFiniteNumerics.isNan(value)) {
      return value;
    }
    BigDecimal rounded = isFinite(value) ? value.setScale(scale, RoundingMode.HALF_UP) : value;
    if (rounded.precision() > precision && rounded.signum() != 0) {
      throw new SqlException(NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
          .withHint(
              "A field with precision %d, scale %d must round to an absolute value less than 10^%d."
                  .formatted(precision, scale, precision - scale));
    }
    return rounded;
  }

  public static BigDecimal round(BigDecimal value, long scale, RoundingMode mode) {
    return !isFinite(value)
        ? value
        : normalize(
            value.setScale(
                Math.clamp(scale, -MAXIMUM_INTEGER_DIGIT_COUNT - 1, MAXIMUM_SCALE), mode));
  }

  /** Rounds halfway cases away from zero. */
  public static long roundToInteger(BigDecimal value, TypeKind kind) {
    if (!isFinite(value)) {
      throw new SqlException(
          FEATURE_NOT_SUPPORTED, "cannot convert " + format(value) + " to " + Type.of(kind));
    }
    try {
      return Integers.checkRange(value.setScale(0, RoundingMode.HALF_UP).longValueExact(), kind);
    } catch (ArithmeticException _) {
      throw Integers.createRangeError(kind);
    }
  }

  public static BigDecimal add(BigDecimal left, BigDecimal right) {
    return apply(left, right, (first, second) -> normalize(first.add(second)), Double::sum);
  }

  public static BigDecimal negate(BigDecimal value) {
    return apply(value, BigDecimal::negate, number -> -number);
  }

  public static BigDecimal multiply(BigDecimal left, BigDecimal right) {
    return apply(left, right, Numerics::multiplyFinite, (first, second) -> first * second);
  }

  private static BigDecimal multiplyFinite(BigDecimal left, BigDecimal right) {
    BigDecimal product = left.multiply(right);
    return normalize(
        product.setScale(Math.min(product.scale(), MAXIMUM_SCALE), RoundingMode.HALF_UP));
  }

  public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    return apply(
        dividend,
        divisor,
        (left, right) ->
            normalize(
                left.divide(
                    checkDivisor(right), selectDivisionScale(left, right), RoundingMode.HALF_UP)),
        Floats::divide);
  }

  public static BigDecimal divideTruncating(BigDecimal dividend, BigDecimal divisor) {
    return apply(
        dividend,
        divisor,
        (left, right) -> normalize(left.divide(checkDivisor(right), 0, RoundingMode.DOWN)),
        Floats::divide);
  }

  public static BigDecimal computeRemainder(BigDecimal dividend, BigDecimal divisor) {
    BigDecimal quotient = divideTruncating(dividend, divisor);
    if (!isFinite(quotient)) {
      return NonFiniteNumerics.NAN;
    }
    return isFinite(divisor) ? dividend.subtract(quotient.multiply(divisor)) : dividend;
  }

  private static BigDecimal checkDivisor(BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw Integers.createDivisionByZeroError();
    }
    return divisor;
  }

  /** Gives the quotient at least 16 significant digits, estimated in base 10,000. */
  public static int selectDivisionScale(BigDecimal dividend, BigDecimal divisor) {
    int quotientWeight = getWeight(dividend) - getWeight(divisor);
    if (getLeadingGroup(dividend) <= getLeadingGroup(divisor)) {
      quotientWeight--;
    }
    return selectScale(
        MINIMUM_SIGNIFICANT_DIGIT_COUNT - quotientWeight * 4,
        Math.max(dividend.scale(), divisor.scale()));
  }

  static int selectScale(long scaleForPrecision, int inputScale) {
    return Math.clamp(Math.max(scaleForPrecision, inputScale), 0, MAXIMUM_RESULT_SCALE);
  }

  /** Returns the exponent of the leading base-10,000 digit. */
  static int getWeight(BigDecimal value) {
    return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, 4);
  }

  static int getLeadingGroup(BigDecimal value) {
    int droppedDigitCount = value.scale() + 4 * getWeight(value);
    if (value.precision() < POWERS_OF_TEN.length
        && droppedDigitCount >= 0
        && droppedDigitCount < POWERS_OF_TEN.length) {
      return (int)
          Math.abs(
              value.scaleByPowerOfTen(value.scale()).longValue()
                  / POWERS_OF_TEN[droppedDigitCount]);
    }
    return Math.abs(value.scaleByPowerOfTen(-4 * getWeight(value)).intValue());
  }
}
