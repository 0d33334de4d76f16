package dev.shunter.core.number;

import static dev.shunter.core.error.SqlState.DIVISION_BY_ZERO;
import static dev.shunter.core.error.SqlState.NUMERIC_VALUE_OUT_OF_RANGE;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Input and checked arithmetic of smallint, integer and bigint. */
public final class Integers {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "([+-]?)(?:0[xX]((?:_?\\p{XDigit})++)|0[oO]((?:_?[0-7])++)|0[bB]((?:_?[01])++)|(\\d(?:_?\\d)*+))");
  private static final Pattern OID_SYNTAX =
      Pattern.compile("([+-]?)(?:0[xX]\\p{XDigit}++|(0[0-7]*+)|[1-9]\\d*+)");
  private static final int[] RADIX_BY_GROUP = {0, 0, 16, 8, 2, 10};
  private static final long MAXIMUM_OID = 0xffff_ffffL;

  private Integers() {}

  public static long parse(String text, Type type) {
    int length = text.length();
    if (length > 0
        && length <= Numerics.MAXIMUM_LONG_PRECISION
        && Texts.skipInteger(text) == length) {
      long value = Long.parseLong(text);
      if (isInRange(value, type.kind())) {
        return value;
      }
    }
    Matcher matcher = SYNTAX.matcher(Texts.trimWhitespace(text));
    if (matcher.lookingAt()) {
      int group = findDigitGroup(matcher);
      try {
        long value =
            checkRange(
                Long.parseLong(
                    matcher.group(1) + matcher.group(group).replace("_", ""),
                    RADIX_BY_GROUP[group]),
                type.kind());
        if (matcher.end() == matcher.regionEnd()) {
          return value;
        }
      } catch (NumberFormatException | SqlException e) {
        throw new SqlException(
            NUMERIC_VALUE_OUT_OF_RANGE,
            "value \"" + text + "\" is out of range for type " + type,
            e);
      }
    }
    throw Types.createSyntaxError(type, text);
  }

  /** Parses an integer of any size in any supported radix, or returns null. */
  static @Nullable BigInteger parseUnbounded(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    int group = findDigitGroup(matcher);
    return BigDigits.parseInteger(
        matcher.group(1) + matcher.group(group).replace("_", ""), RADIX_BY_GROUP[group]);
  }

  private static int findDigitGroup(Matcher matcher) {
    int group = 2;
    while (matcher.start(group) < 0) {
      group++;
    }
    return group;
  }

  /** Unlike an integer, an OID is octal if it starts with 0, and has no underscores. */
  public static long parseObjectIdentifier(String text) {
    Matcher matcher = OID_SYNTAX.matcher(Texts.trimWhitespace(text));
    if (!matcher.matches()) {
      throw Types.createSyntaxError(Type.OID, text);
    }
    long value =
        parse(
            matcher.group(2) == null ? text : matcher.group(1) + "0o" + matcher.group(2), Type.OID);
    return convertToObjectIdentifier(
        value, value == (int) value ? TypeKind.INTEGER : TypeKind.BIGINT);
  }

  /** Reinterprets a negative 32-bit value as unsigned; a bigint must be in range. */
  public static long convertToObjectIdentifier(long value, TypeKind source) {
    if (source == TypeKind.BIGINT && (value < 0 || value > MAXIMUM_OID)) {
      throw new SqlException(NUMERIC_VALUE_OUT_OF_RANGE, "OID out of range");
    }
    return value & MAXIMUM_OID;
  }

  public static long checkRange(long value, TypeKind kind) {
    if (!isInRange(value, kind)) {
      throw createRangeError(kind);
    }
    return value;
  }

  public static boolean isInRange(long value, TypeKind kind) {
    return (kind != TypeKind.INTEGER || value == (int) value)
        && (kind != TypeKind.SMALLINT || value == (short) value);
  }

  public static SqlException createRangeError(TypeKind kind) {
    return new SqlException(NUMERIC_VALUE_OUT_OF_RANGE, kind.getSqlName() + " out of range");
  }

  public static SqlException createDivisionByZeroError() {
    return new SqlException(DIVISION_BY_ZERO, "division by zero");
  }

  public static long add(long left, long right, TypeKind kind) {
    long sum = left + right;
    if (((left ^ sum) & (right ^ sum)) < 0) {
      throw createRangeError(kind);
    }
    return checkRange(sum, kind);
  }

  public static long subtract(long left, long right, TypeKind kind) {
    long difference = left - right;
    if (((left ^ right) & (left ^ difference)) < 0) {
      throw createRangeError(kind);
    }
    return checkRange(difference, kind);
  }

  public static long multiply(long left, long right, TypeKind kind) {
    long product = left * right;
    if (Math.multiplyHigh(left, right) != product >> 63) {
      throw createRangeError(kind);
    }
    return checkRange(product, kind);
  }

  public static long divide(long left, long right, TypeKind kind) {
    if (right == 0) {
      throw createDivisionByZeroError();
    }
    return right == -1 ? subtract(0, left, kind) : left / right;
  }

  public static long computeRemainder(long left, long right) {
    if (right == 0) {
      throw createDivisionByZeroError();
    }
    return left % right;
  }
}
