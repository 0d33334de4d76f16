package dev.shunter.executor.memory;

import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.DecimalVector;
import dev.shunter.core.vector.DoubleVector;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.core.vector.ValueEncoder;
import dev.shunter.core.vector.Vector;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Serializes a batch for a spill file. The format has no version, because a spill file is unlinked
 * and only the process that wrote it can read it.
 */
public final class BatchEncoder extends ValueEncoder {
  /** Precedes each vector. */
  enum VectorTag {
    LONG,
    BOOLEAN,
    DOUBLE,
    DECIMAL,
    OBJECT
  }

  private BatchEncoder(int capacity) {
    super(capacity);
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
}
