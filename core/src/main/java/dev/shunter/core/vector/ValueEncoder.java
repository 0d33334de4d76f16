package dev.shunter.core.vector;

import dev.shunter.core.number.NonFiniteNumerics;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.NamedFieldList;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Serializes boxed values of any type into a growing, little-endian buffer. Not thread-safe. */
public class ValueEncoder {
  /** Precedes each value. Files store the ordinals. */
  enum ValueTag {
    NULL,
    STRING,
    DECIMAL,
    NON_FINITE_DECIMAL,
    LONG,
    DOUBLE,
    BOOLEAN,
    BYTES,
    INTERVAL,
    UUID,
    LIST,
    NAMED_FIELD_LIST
  }

  /** Covers the tag and the fixed-size part of any value. */
  protected static final int HEADER_BYTE_COUNT = 32;

  protected ByteBuffer buffer;

  public ValueEncoder(int capacity) {
    buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }

  public void writeValue(@Nullable Object value) {
    ensureRemaining(HEADER_BYTE_COUNT);
    switch (value) {
      case null -> writeTag(ValueTag.NULL);
      case String text -> {
        writeTag(ValueTag.STRING);
        writeBytes(text.getBytes(StandardCharsets.UTF_8));
      }
      case BigDecimal decimal when !NonFiniteNumerics.isFinite(decimal) ->
          writeTag(ValueTag.NON_FINITE_DECIMAL).putDouble(NonFiniteNumerics.toDouble(decimal));
      case BigDecimal decimal -> {
        writeTag(ValueTag.DECIMAL).putInt(decimal.scale());
        writeBytes(decimal.unscaledValue().toByteArray());
      }
      case Long number -> writeTag(ValueTag.LONG).putLong(number);
      case Double number -> writeTag(ValueTag.DOUBLE).putDouble(number);
      case Boolean flag -> {
        writeTag(ValueTag.BOOLEAN);
        writeBoolean(flag);
      }
      case byte[] bytes -> {
        writeTag(ValueTag.BYTES);
        writeBytes(bytes);
      }
      case Interval(int months, int days, long microseconds) ->
          writeTag(ValueTag.INTERVAL).putInt(months).putInt(days).putLong(microseconds);
      case UUID uuid ->
          writeTag(ValueTag.UUID)
              .putLong(uuid.getMostSignificantBits())
              .putLong(uuid.getLeastSignificantBits());
      case NamedFieldList record -> {
        writeTag(ValueTag.NAMED_FIELD_LIST).putInt(record.size());
        record.getNames().forEach(this::writeValue);
        record.forEach(this::writeValue);
      }
      case List<?> elements -> {
        writeTag(ValueTag.LIST).putInt(elements.size());
        elements.forEach(this::writeValue);
      }
      default -> throw new IllegalArgumentException("cannot serialize a " + value.getClass());
    }
  }

  protected ByteBuffer writeTag(Enum<?> tag) {
    return buffer.put((byte) tag.ordinal());
  }

  protected void writeBoolean(boolean flag) {
    buffer.put((byte) (flag ? 1 : 0));
  }

  private void writeBytes(byte[] bytes) {
    ensureRemaining(Integer.BYTES + bytes.length);
    buffer.putInt(bytes.length).put(bytes);
  }

  /** Returns the buffer, which the next call may replace, with room for {@code byteCount}. */
  public ByteBuffer ensureRemaining(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Math.toIntExact(buffer.position() * 2L + byteCount);
      buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
    }
    return buffer;
  }
}
