package dev.shunter.executor.memory;

import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.DecimalVector;
import dev.shunter.core.vector.DoubleVector;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.core.vector.ValueDecoder;
import dev.shunter.core.vector.Vector;
import dev.shunter.executor.memory.BatchEncoder.VectorTag;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The inverse of {@link BatchEncoder}. */
public final class BatchDecoder extends ValueDecoder {
  private static final VectorTag[] VECTOR_TAGS = VectorTag.values();

  private BatchDecoder(ByteBuffer buffer) {
    super(buffer);
  }

  public static Batch decodeBatch(ByteBuffer block) {
    BatchDecoder decoder = new BatchDecoder(block);
    int rowCount = block.getInt();
    int columnCount = block.getInt();
    List<Vector> columns = new ArrayList<>(columnCount);
    for (int index = 0; index < columnCount; index++) {
      columns.add(decoder.readVector(rowCount));
    }
    return new Batch(columns, rowCount);
  }

  private Vector readVector(int rowCount) {
    VectorTag tag = VECTOR_TAGS[buffer.get()];
    return switch (tag) {
      case LONG, BOOLEAN ->
          new LongVector(
              readLongs(rowCount), readNulls(rowCount), rowCount, tag == VectorTag.BOOLEAN);
      case DECIMAL ->
          new DecimalVector(readLongs(rowCount), readNulls(rowCount), rowCount, buffer.getInt());
      case DOUBLE -> {
        double[] values = new double[rowCount];
        buffer.asDoubleBuffer().get(values);
        buffer.position(buffer.position() + Double.BYTES * rowCount);
        yield new DoubleVector(values, readNulls(rowCount), rowCount);
      }
      case OBJECT -> new ObjectVector(readValues(rowCount), rowCount);
    };
  }

  private long[] readLongs(int rowCount) {
    long minimum = buffer.getLong();
    int width = buffer.get();
    long mask = width == Long.BYTES ? -1 : (1L << (width * Byte.SIZE)) - 1;
    int offset = buffer.position();
    long[] values = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      values[row] = minimum + (buffer.getLong(offset + row * width) & mask);
    }
    buffer.position(offset + rowCount * width + Long.BYTES);
    return values;
  }

  private boolean @Nullable [] readNulls(int rowCount) {
    if (buffer.get() == 0) {
      return null;
    }
    boolean[] nulls = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = buffer.get() != 0;
    }
    return nulls;
  }
}
