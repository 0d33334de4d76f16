package dev.shunter.executor.memory;

import dev.shunter.core.number.NonFiniteNumerics;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.NamedFieldList;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.DecimalVector;
import dev.shunter.core.vector.DoubleVector;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.core.vector.Vector;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Serializes a batch for a spill file. The format has no version, because a spill file is unlinked
 * and only the process that wrote it can read it.
 */
public final class BatchEncoder {
  /** Precedes each vector. */
  enum VectorTag {
    LONG,
    BOOLEAN,
    DOUBLE,
    DECIMAL,
    OBJECT
  }

  /** Precedes each value of an object vector. */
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

  /** Covers the tag and the fixed-size part of any vector or value. */
  private static final int HEADER_BYTE_COUNT = 32;

  private ByteBuffer buffer;

  private BatchEncoder(int capacity) {
    buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }

  public static ByteBuffer encodeBatch(Batch batch) {
    int columnCount = batch.columns().size();
    BatchEncoder encoder =
        new BatchEncoder(
            HEADER_BYTE_COUNT + columnCount * (HEADER_BYTE_COUNT + 9 * batch.rowCount()));
    encoder.buffer.putInt(batch.rowCount()).putInt(columnCount);
    for (Vector column : batch.columns()) {
      encoder.writeVector(column, batch.rowCount());
    }
    return encoder.buffer.flip();
  }

  private void writeVector(Vector column, int rowCount) {
    ensureRemaining(HEADER_BYTE_COUNT + 9 * rowCount);
    switch (column) {
      case LongVector vector -> {
        writeTag(vector.isBoolean() ? VectorTag.BOOLEAN : VectorTag.LONG);
        writeLongs(vector.values(), rowCount);
        writeNulls(vector.nulls(), rowCount);
      }
      case DecimalVector vector -> {
        writeTag(VectorTag.DECIMAL);
        writeLongs(vector.unscaledValues(), rowCount);
        writeNulls(vector.nulls(), rowCount);
        buffer.putInt(vector.scale());
      }
      case DoubleVector vector -> {
        writeTag(VectorTag.DOUBLE);
        buffer.asDoubleBuffer().put(vector.values(), 0, rowCount);
        buffer.position(buffer.position() + Double.BYTES * rowCount);
        writeNulls(vector.nulls(), rowCount);
      }
      case ObjectVector vector -> {
        writeTag(VectorTag.OBJECT);
        for (int row = 0; row < rowCount; row++) {
          writeValue(vector.values()[row]);
        }
      }
    }
  }

  /** Writes each value as its distance from the minimum, in the fewest bytes that hold all. */
  private void writeLongs(long[] values, int rowCount) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      minimum = Math.min(minimum, values[row]);
      maximum = Math.max(maximum, values[row]);
    }
    int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum), Byte.SIZE);
    buffer.putLong(minimum).put((byte) width);
    int offset = buffer.position();
    for (int row = 0; row < rowCount; row++) {
      buffer.putLong(offset + row * width, values[row] - minimum);
    }
    // The padding lets the decoder read a whole long at the last value.
    buffer.position(offset + rowCount * width + Long.BYTES);
  }

  private void writeNulls(boolean @Nullable [] nulls, int rowCount) {
    writeBoolean(nulls != null);
    for (int row = 0; nulls != null && row < rowCount; row++) {
      writeBoolean(nulls[row]);
    }
  }

  private void writeValue(@Nullable Object value) {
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
      default -> throw new IllegalArgumentException("cannot spill a " + value.getClass());
    }
  }

  private ByteBuffer writeTag(Enum<?> tag) {
    return buffer.put((byte) tag.ordinal());
  }

  private void writeBoolean(boolean flag) {
    buffer.put((byte) (flag ? 1 : 0));
  }

  private void writeBytes(byte[] bytes) {
    ensureRemaining(Integer.BYTES + bytes.length);
    buffer.putInt(bytes.length).put(bytes);
  }

  private void ensureRemaining(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Math.toIntExact(buffer.position() * 2L + byteCount);
      buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
    }
  }
}
