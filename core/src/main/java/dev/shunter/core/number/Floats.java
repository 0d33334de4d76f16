package dev.shunter.core.number;

import static dev.shunter.core.error.SqlState.NUMERIC_VALUE_OUT_OF_RANGE;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;

/** Input, output and checked arithmetic of real and double precision. */
public final class Floats {
  /** No average of up to 10^13 values below this magnitude overflows in a squared deviation. */
  public static final double SAFE_AVERAGE_MAGNITUDE = 1e140;

  private static final int DOUBLE_DIGIT_COUNT = 15;
  private static final int REAL_DIGIT_COUNT = 6;
  private static final BigDecimal HALF = new BigDecimal("0.5");

  private Floats() {}

  public static double parse(String text, Type type) {
    String word = Texts.trimWhitespace(text);
    boolean isZero = true;
    boolean isInExponent = false;
    // Over these characters, Java's syntax equals PostgreSQL's.
    for (int index = 0; index < word.length(); index++) {
      switch (word.charAt(index)) {
        case '1', '2', '3', '4', '5', '6', '7', '8', '9' -> isZero &= isInExponent;
        case 'e', 'E' -> isInExponent = true;
        case '0', '.', '+', '-' -> {}
        default -> {
          return parseNonFinite(word, text, type);
        }
      }
    }
    try {
      double value =
          type.kind() == TypeKind.REAL ? Float.parseFloat(word) : Double.parseDouble(word);
      return checkParsed(value, isZero, text, type);
    } catch (NumberFormatException _) {
      throw Types.createSyntaxError(type, text);
    }
  }

  private static double parseNonFinite(String word, String text, Type type) {
    return switch (Texts.toLowerCase(word)) {
      case "nan", "+nan", "-nan" -> Double.NaN;
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> throw Types.createSyntaxError(type, text);
    };
  }

  /** Rejects the rounded form of a finite decimal {@code source} that overflowed or underflowed. */
  public static double checkParsed(double value, boolean isSourceZero, Object source, Type type) {
    if (Double.isInfinite(value) || (value == 0 && !isSourceZero)) {
      throw new SqlException(
          NUMERIC_VALUE_OUT_OF_RANGE, "\"" + source + "\" is out of range for type " + type);
    }
    return value;
  }

  /** Returns the shortest text that reads back as {@code value}. */
  public static String format(double value, boolean isReal) {
    String javaText = isReal ? Float.toString((float) value) : Double.toString(value);
    if (!Double.isFinite(value)) {
      return javaText;
    }
    double magnitude = Math.abs(value);
    if (javaText.indexOf('E') < 0 && magnitude < 1e6) {
      return javaText.endsWith(".0") ? javaText.substring(0, javaText.length() - 2) : javaText;
    }
    BigDecimal shortest =
        findShortestDecimal(magnitude, new BigDecimal(javaText).abs().stripTrailingZeros(), isReal);
    String sign = value < 0 ? "-" : "";
    int exponent = shortest.precision() - shortest.scale() - 1;
    if (exponent >= -4 && exponent < (isReal ? REAL_DIGIT_COUNT : DOUBLE_DIGIT_COUNT)) {
      return sign + shortest.toPlainString();
    }
    return sign
        + shortest.scaleByPowerOfTen(-exponent).toPlainString()
        + (exponent < 0 ? "e-" : "e+")
        + (Math.abs(exponent) < 10 ? "0" : "")
        + Math.abs(exponent);
  }

  /**
   * Corrects Java's choice in the two cases where PostgreSQL's differs: Java prints at least two
   * digits, and accepts a decimal that lies exactly halfway between two binary values.
   */
  private static BigDecimal findShortestDecimal(
      double magnitude, BigDecimal javaChoice, boolean isReal) {
    boolean isSubnormal = magnitude < (isReal ? Float.MIN_NORMAL : Double.MIN_NORMAL);
    if (!isSubnormal && magnitude < (isReal ? 0x1p24 : 0x1p53)) {
      return javaChoice;
    }
    BigDecimal exact = new BigDecimal(magnitude);
    double lowerGap =
        magnitude - (isReal ? Math.nextDown((float) magnitude) : Math.nextDown(magnitude));
    double upperGap = isReal ? Math.ulp((float) magnitude) : Math.ulp(magnitude);
    BigDecimal lowerBound = exact.subtract(new BigDecimal(lowerGap).multiply(HALF));
    BigDecimal upperBound = exact.add(new BigDecimal(upperGap).multiply(HALF));
    for (int digitCount = Math.max(1, javaChoice.precision() - 1); ; digitCount++) {
      for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
        BigDecimal candidate = exact.round(new MathContext(digitCount, mode));
        if (candidate.compareTo(lowerBound) > 0 && candidate.compareTo(upperBound) < 0) {
          return candidate.stripTrailingZeros();
        }
      }
    }
  }

  /** Rounds to real precision. */
  public static double narrow(double value) {
    return checkResult((float) value, Double.isInfinite(value), value == 0);
  }

  /** Rounds halfway cases to even. */
  public static long roundToInteger(double value, TypeKind kind) {
    double rounded = Math.rint(value);
    if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
      throw Integers.createRangeError(kind);
    }
    return Integers.checkRange((long) rounded, kind);
  }

  /** Raises 22003 for an infinite or zero {@code result} that the inputs do not justify. */
  public static double checkResult(double result, boolean isInfinityValid, boolean isZeroValid) {
    if (Double.isInfinite(result) && !isInfinityValid) {
      throw new SqlException(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    }
    if (result == 0 && !isZeroValid) {
      throw new SqlException(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow");
    }
    return result;
  }

  public static double add(double left, double right) {
    return checkResult(left + right, Double.isInfinite(left) || Double.isInfinite(right), true);
  }

  public static double multiply(double left, double right) {
    return checkResult(
        left * right, Double.isInfinite(left) || Double.isInfinite(right), left == 0 || right == 0);
  }

  public static double divide(double left, double right) {
    if (right == 0 && !Double.isNaN(left)) {
      throw Integers.createDivisionByZeroError();
    }
    return checkResult(
        left / right, Double.isInfinite(left), left == 0 || Double.isInfinite(right));
  }
}
