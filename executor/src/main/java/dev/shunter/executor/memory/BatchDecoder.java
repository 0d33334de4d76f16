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
import dev.shunter.executor.memory.BatchEncoder.ValueTag;
import dev.shunter.executor.memory.BatchEncoder.VectorTag;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The inverse of {@link BatchEncoder}. */
public final class BatchDecoder {
  private static final VectorTag[] VECTOR_TAGS = VectorTag.values();
  private static final ValueTag[] VALUE_TAGS = ValueTag.values();

  private final ByteBuffer buffer;

  private BatchDecoder(ByteBuffer buffer) {
    this.buffer = buffer.order(ByteOrder.LITTLE_ENDIAN);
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

  private @Nullable Object[] readValues(int count) {
    @Nullable Object[] values = new Object[count];
    for (int index = 0; index < count; index++) {
      values[index] = readValue();
    }
    return values;
  }

  private @Nullable Object readValue() {
    return switch (VALUE_TAGS[buffer.get()]) {
      case NULL -> null;
      case STRING -> {
        int length = buffer.getInt();
        int offset = buffer.position();
        buffer.position(offset + length);
        yield new String(buffer.array(), offset, length, StandardCharsets.UTF_8);
      }
      case DECIMAL -> {
        int scale = buffer.getInt();
        yield new BigDecimal(new BigInteger(readBytes()), scale);
      }
      case NON_FINITE_DECIMAL -> NonFiniteNumerics.fromDouble(buffer.getDouble());
      case LONG -> buffer.getLong();
      case DOUBLE -> buffer.getDouble();
      case BOOLEAN -> buffer.get() != 0;
      case BYTES -> readBytes();
      case INTERVAL -> new Interval(buffer.getInt(), buffer.getInt(), buffer.getLong());
      case UUID -> new UUID(buffer.getLong(), buffer.getLong());
      case LIST -> Arrays.asList(readValues(buffer.getInt()));
      case NAMED_FIELD_LIST -> {
        int fieldCount = buffer.getInt();
        List<String> names = Arrays.stream(readValues(fieldCount)).map(String.class::cast).toList();
        yield new NamedFieldList(names, Arrays.asList(readValues(fieldCount)));
      }
    };
  }

  private byte[] readBytes() {
    byte[] bytes = new byte[buffer.getInt()];
    buffer.get(bytes);
    return bytes;
  }
}
