package dev.shunter.core.conversion;

import dev.shunter.core.number.BigDigits;
import dev.shunter.core.number.NonFiniteNumerics;
import dev.shunter.core.number.Numerics;
import dev.shunter.core.type.ByteOutput;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.VectorBuilder;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** The binary form of numeric: digit count, weight, sign and scale, then base-10,000 digits. */
final class BinaryNumeric {
  private static final int BASE = 10_000;
  private static final int BASE_DIGIT_COUNT = 4;
  private static final int HEADER_SIZE = 8;
  private static final int NEGATIVE_SIGN = 0x4000;
  private static final int NAN_SIGN = 0xc000;
  private static final int INFINITY_SIGN = 0xd000;
  private static final int NEGATIVE_INFINITY_SIGN = 0xf000;

  /** PostgreSQL sends this scale with an infinity, and ignores it. */
  private static final int INFINITY_SCALE = 32;

  private static final long MAXIMUM_ALIGNABLE_MAGNITUDE = Long.MAX_VALUE / 1000;

  private BinaryNumeric() {}

  static void write(long unscaledValue, int scale, ByteOutput output) {
    if (unscaledValue > MAXIMUM_ALIGNABLE_MAGNITUDE
        || unscaledValue < -MAXIMUM_ALIGNABLE_MAGNITUDE) {
      write(BigDecimal.valueOf(unscaledValue, scale), output);
      return;
    }
    int fractionGroupCount = Math.ceilDiv(scale, BASE_DIGIT_COUNT);
    long magnitude =
        Math.abs(unscaledValue)
            * Numerics.getPowerOfTen(fractionGroupCount * BASE_DIGIT_COUNT - scale);
    while (magnitude != 0 && magnitude % BASE == 0) {
      magnitude /= BASE;
      fractionGroupCount--;
    }
    int groupCount = 0;
    for (long rest = magnitude; rest != 0; rest /= BASE) {
      groupCount++;
    }
    writeHeader(groupCount, groupCount - fractionGroupCount - 1, unscaledValue < 0, scale, output);
    for (int group = groupCount - 1; group >= 0; group--) {
      output.writeShort(
          (int) (magnitude / Numerics.getPowerOfTen(group * BASE_DIGIT_COUNT) % BASE));
    }
  }

  static void write(BigDecimal value, ByteOutput output) {
    if (!NonFiniteNumerics.isFinite(value)) {
      boolean isNan = NonFiniteNumerics.isNan(value);
      output.writeInt(0);
      output.writeShort(
          isNan ? NAN_SIGN : value.signum() > 0 ? INFINITY_SIGN : NEGATIVE_INFINITY_SIGN);
      output.writeShort(isNan ? 0 : INFINITY_SCALE);
      return;
    }
    int fractionGroupCount = Math.ceilDiv(value.scale(), BASE_DIGIT_COUNT);
    String digits =
        BigDigits.formatDecimal(value.abs().movePointRight(fractionGroupCount * BASE_DIGIT_COUNT));
    digits = "0".repeat(Math.floorMod(-digits.length(), BASE_DIGIT_COUNT)) + digits;
    int end = digits.length();
    while (digits.startsWith("0000", end - BASE_DIGIT_COUNT)) {
      end -= BASE_DIGIT_COUNT;
    }
    writeHeader(
        end / BASE_DIGIT_COUNT,
        digits.length() / BASE_DIGIT_COUNT - fractionGroupCount - 1,
        value.signum() < 0,
        value.scale(),
        output);
    for (int start = 0; start < end; start += BASE_DIGIT_COUNT) {
      output.writeShort(Integer.parseInt(digits, start, start + BASE_DIGIT_COUNT, 10));
    }
  }

  private static void writeHeader(
      int groupCount, int weight, boolean isNegative, int scale, ByteOutput output) {
    output.writeShort(groupCount);
    output.writeShort(groupCount == 0 ? 0 : weight);
    output.writeShort(isNegative ? NEGATIVE_SIGN : 0);
    output.writeShort(scale);
  }

  static void read(byte[] bytes, int offset, int length, VectorBuilder output) {
    if (length < HEADER_SIZE || length != HEADER_SIZE + 2 * readUnsignedShort(bytes, offset)) {
      throw BinaryCodec.createFormatError(Type.NUMERIC);
    }
    int groupCount = readUnsignedShort(bytes, offset);
    int weight = (short) readUnsignedShort(bytes, offset + 2);
    int sign = readUnsignedShort(bytes, offset + 4);
    int scale = readUnsignedShort(bytes, offset + 6);
    if (sign == NAN_SIGN || sign == INFINITY_SIGN || sign == NEGATIVE_INFINITY_SIGN) {
      output.appendValue(
          sign == NAN_SIGN
              ? NonFiniteNumerics.NAN
              : sign == INFINITY_SIGN
                  ? NonFiniteNumerics.INFINITY
                  : NonFiniteNumerics.NEGATIVE_INFINITY);
      return;
    }
    if ((sign != 0 && sign != NEGATIVE_SIGN) || scale > Numerics.MAXIMUM_SCALE) {
      throw BinaryCodec.createFormatError(Type.NUMERIC);
    }
    int exponent = (weight + 1 - groupCount) * BASE_DIGIT_COUNT;
    int shift = exponent + scale;
    if (groupCount <= 4
        && shift > -BASE_DIGIT_COUNT
        && groupCount * BASE_DIGIT_COUNT + shift <= Numerics.MAXIMUM_LONG_PRECISION) {
      long magnitude = 0;
      for (int group = 0; group < groupCount; group++) {
        magnitude = magnitude * BASE + readGroup(bytes, offset, group);
      }
      magnitude =
          shift >= 0
              ? magnitude * Numerics.getPowerOfTen(shift)
              : magnitude / Numerics.getPowerOfTen(-shift);
      output.appendDecimal(sign == 0 ? magnitude : -magnitude, scale);
      return;
    }
    ByteOutput digits = new ByteOutput();
    digits.writeUtf8(sign == 0 ? "0" : "-0");
    for (int group = 0; group < groupCount; group++) {
      digits.writeDigits(readGroup(bytes, offset, group), BASE_DIGIT_COUNT);
    }
    output.appendValue(
        new BigDecimal(BigDigits.parseInteger(digits.toString(), 10), -exponent)
            .setScale(scale, RoundingMode.DOWN));
  }

  private static int readGroup(byte[] bytes, int offset, int group) {
    int value = readUnsignedShort(bytes, offset + HEADER_SIZE + 2 * group);
    if (value >= BASE) {
      throw BinaryCodec.createFormatError(Type.NUMERIC);
    }
    return value;
  }

  private static int readUnsignedShort(byte[] bytes, int position) {
    return ((bytes[position] & 0xff) << 8) | (bytes[position + 1] & 0xff);
  }
}
