package dev.shunter.core.conversion;

import dev.shunter.core.text.Texts;
import dev.shunter.core.type.ByteOutput;
import dev.shunter.core.type.Type;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The boxed, text and binary forms of ranges. */
public final class RangeCodec {
  private static final int EMPTY = 1;
  private static final int LOWER_INCLUSIVE = 2;
  private static final int LOWER_UNBOUNDED = 8;

  private RangeCodec() {}

  public static Range parseValue(Type type, Object boxedValue) {
    Type boundType = type.getBoundType();
    return parseText(
        type, (String) boxedValue, bound -> TextCodec.parse(boundType, bound, ZoneOffset.UTC));
  }

  /** Returns the boxed value of {@code range}. */
  public static String formatValue(Range range) {
    return formatText(range, ZoneOffset.UTC);
  }

  static Range parseText(Type type, String text, Function<String, @Nullable Object> boundParser) {
    if (Texts.trimWhitespace(text).equalsIgnoreCase("empty")) {
      return Range.createEmpty(type);
    }
    List<@Nullable String> parts = CompositeText.splitRange(text);
    Object lower = parts.get(1) instanceof String bound ? boundParser.apply(bound) : null;
    Object upper = parts.get(2) instanceof String bound ? boundParser.apply(bound) : null;
    return Range.create(
        type,
        new Range.Bound(lower, "[".equals(parts.getFirst()), true),
        new Range.Bound(upper, "]".equals(parts.getLast()), false));
  }

  static String formatText(Range range, ZoneId timeZone) {
    if (range.isEmpty()) {
      return "empty";
    }
    return (range.getLower().isInclusive() ? "[" : "(")
        + formatBound(range.type(), range.getLower(), timeZone)
        + ","
        + formatBound(range.type(), range.getUpper(), timeZone)
        + (range.getUpper().isInclusive() ? "]" : ")");
  }

  static Range readBinary(Type type, ByteBuffer input) {
    int flags = input.get();
    return (flags & EMPTY) != 0
        ? Range.createEmpty(type)
        : Range.create(
            type, readBound(type, flags, true, input), readBound(type, flags >> 1, false, input));
  }

  static void writeBinary(Range range, ByteOutput output) {
    if (range.isEmpty()) {
      output.writeByte(EMPTY);
      return;
    }
    output.writeByte(getFlags(range.getLower()) | (getFlags(range.getUpper()) << 1));
    for (Range.Bound bound : List.of(range.getLower(), range.getUpper())) {
      if (bound.value() instanceof Object value) {
        byte[] bytes = BinaryCodec.encode(range.type().getBoundType(), value);
        output.writeInt(bytes.length);
        output.writeBytes(bytes);
      }
    }
  }

  /** No bound's text has any other character that needs quotes than the space. */
  private static String formatBound(Type type, Range.Bound bound, ZoneId timeZone) {
    String text =
        bound.value() instanceof Object value
            ? TextCodec.format(type.getBoundType(), value, timeZone)
            : "";
    return text.contains(" ") ? '"' + text + '"' : text;
  }

  /** Each flag of the upper bound is the bit above that of the lower bound. */
  private static int getFlags(Range.Bound bound) {
    return bound.value() == null ? LOWER_UNBOUNDED : bound.isInclusive() ? LOWER_INCLUSIVE : 0;
  }

  private static Range.Bound readBound(Type type, int flags, boolean isLower, ByteBuffer input) {
    if ((flags & LOWER_UNBOUNDED) != 0) {
      return new Range.Bound(null, false, isLower);
    }
    int length = input.getInt();
    if (length < 0 || length > input.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] bytes = new byte[length];
    input.get(bytes);
    return new Range.Bound(
        BinaryCodec.decode(type.getBoundType(), bytes), (flags & LOWER_INCLUSIVE) != 0, isLower);
  }
}
