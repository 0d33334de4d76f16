package dev.shunter.core.function.builtin;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.FunctionDefinitions;

/** The casts from text through {@code bit(n)} to an integer. */
final class BitStrings {
  private BitStrings() {}

  static void defineAll(FunctionDefinitions fallible) {
    fallible.define(
        "bits_to_int4(text, int4) int4",
        (String text, Long length) -> (int) parseBits(text, length, Integer.SIZE, "integer"));
    fallible.define(
        "bits_to_int8(text, int4) int8",
        (String text, Long length) -> parseBits(text, length, Long.SIZE, "bigint"));
  }

  /** Returns the first {@code length} bits of {@code text}, which is padded with zeros. */
  private static long parseBits(String text, long length, int maximumLength, String typeName) {
    if (length < 1) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "length for type bit must be at least 1");
    }
    boolean isHexadecimal = text.regionMatches(true, 0, "x", 0, 1);
    boolean hasPrefix = isHexadecimal || text.regionMatches(true, 0, "b", 0, 1);
    int digitLength = isHexadecimal ? 4 : 1;
    long bits = 0;
    int freeLength = Long.SIZE;
    for (int character : text.substring(hasPrefix ? 1 : 0).codePoints().toArray()) {
      int digit = character < 128 ? Character.digit(character, 1 << digitLength) : -1;
      if (digit < 0) {
        throw new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION,
            "\"%c\" is not a valid %s digit"
                .formatted(character, isHexadecimal ? "hexadecimal" : "binary"));
      }
      if (freeLength > 0) {
        freeLength -= digitLength;
        bits |= (long) digit << freeLength;
      }
    }
    if (length > maximumLength) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, typeName + " out of range");
    }
    return bits >>> (Long.SIZE - length);
  }
}
