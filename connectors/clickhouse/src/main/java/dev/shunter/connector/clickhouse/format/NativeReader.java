package dev.shunter.connector.clickhouse.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.connector.sql.IntegerRange;
import dev.shunter.connector.sql.TextDictionary;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.DecimalVector;
import dev.shunter.core.vector.DoubleVector;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes ClickHouse's columnar Native format into vectors, a block at a time. */
public final class NativeReader {
  /** Far above ClickHouse's block size; a larger count is garbled data. */
  private static final int MAXIMUM_ROW_COUNT = 1 << 27;

  private static final int BOXED_ELEMENT_BYTE_COUNT = 32;

  private static final Set<TypeKind> TEXTUAL_KINDS =
      Set.of(TypeKind.JSON, TypeKind.ENUM, TypeKind.INET, TypeKind.OPAQUE);

  private final NativeInput input;
  private final List<Type> types;
  private final String backendName;
  private final List<TextDictionary> textsByColumn;

  /** The dictionary of the column that is being read. */
  private TextDictionary texts;

  /**
   * The estimated heap size of the current block, which the server may make as large as the result.
   */
  private long blockByteCount;

  public NativeReader(NativeInput input, List<Type> types, String backendName) {
    this.input = input;
    this.types = types;
    this.backendName = backendName;
    textsByColumn =
        Stream.generate(() -> new TextDictionary(this::decodeText))
            .limit(Math.max(1, types.size()))
            .toList();
    texts = textsByColumn.getFirst();
  }

  /** Returns the next block that has rows, or null at the end of the stream. */
  public @Nullable Batch readBatch() throws IOException {
    while (input.hasNext()) {
      int columnCount = input.readLength();
      int rowCount = input.readLength();
      if (columnCount != Math.max(1, types.size()) || rowCount > MAXIMUM_ROW_COUNT) {
        throw new ProtocolException("the response is not the expected block");
      }
      blockByteCount = 0;
      List<Vector> columns = new ArrayList<>(columnCount);
      for (int index = 0; index < columnCount; index++) {
        int nameLength = input.readLength();
        ByteBuffer buffer = input.requireBytes(nameLength);
        buffer.position(buffer.position() + nameLength);
        texts = textsByColumn.get(index);
        NativeType nativeType = NativeType.parse(readText());
        if (rowCount > 0) {
          Type type = types.isEmpty() ? Type.INTEGER : types.get(index);
          columns.add(readColumn(nativeType, type, rowCount));
        }
      }
      if (rowCount > 0) {
        return new Batch(types.isEmpty() ? List.of() : columns, rowCount);
      }
    }
    return null;
  }

  private Vector readColumn(NativeType nativeType, Type type, int rowCount) throws IOException {
    // Every vector has at least a long or a reference for each row.
    reserveBytes((long) Long.BYTES * rowCount);
    if (nativeType.isLowCardinality()) {
      return readDictionaryColumn(nativeType, type, rowCount);
    }
    boolean[] nulls = nativeType.isNullable() ? readNulls(rowCount) : null;
    return switch (nativeType.name()) {
      case "Nothing" -> {
        readIntegers(rowCount, Byte.BYTES, false);
        VectorBuilder builder = new VectorBuilder(type, rowCount);
        for (int row = 0; row < rowCount; row++) {
          builder.appendNull();
        }
        yield builder.build();
      }
      case "Float32", "Float64" -> readDoubles(nativeType, type, rowCount, nulls);
      case "Decimal", "UInt64" -> readDecimals(nativeType, type, rowCount, nulls);
      case "String", "UUID" ->
          type.kind() == TypeKind.NUMERIC
              ? readWideIntegers(type, rowCount, nulls)
              : readObjects(nativeType, type, rowCount, nulls);
      case "Array" -> readArrays(nativeType, type, rowCount);
      default -> readLongs(nativeType, type, rowCount, nulls);
    };
  }

  private Vector readLongs(
      NativeType nativeType, Type type, int rowCount, boolean @Nullable [] nulls)
      throws IOException {
    requireType(type.kind().getStorage() == TypeKind.Storage.LONG, nativeType, type);
    long[] values =
        switch (nativeType.name()) {
          case "Bool", "UInt8" -> readIntegers(rowCount, Byte.BYTES, false);
          case "Int8" -> readIntegers(rowCount, Byte.BYTES, true);
          case "UInt16", "Date" -> readIntegers(rowCount, Short.BYTES, false);
          case "Int16" -> readIntegers(rowCount, Short.BYTES, true);
          case "UInt32", "DateTime" -> readIntegers(rowCount, Integer.BYTES, false);
          case "Int32", "Date32" -> readIntegers(rowCount, Integer.BYTES, true);
          case "Int64", "DateTime64" -> readIntegers(rowCount, Long.BYTES, true);
          default -> throw new ResultTypeException(nativeType, type);
        };
    if (nativeType.name().startsWith("Date")
        && !(nativeType.isDate() && type.kind() == TypeKind.DATE)) {
      long unit = nativeType.getUnitMicroseconds();
      requireType(
          unit > 0 && (type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ),
          nativeType,
          type);
      for (int row = 0; row < rowCount; row++) {
        values[row] *= unit;
      }
    } else if (type.kind() == TypeKind.SMALLINT || type.kind() == TypeKind.INTEGER) {
      for (int row = 0; row < rowCount; row++) {
        requireType(
            IntegerRange.contains(type, values[row]) || (nulls != null && nulls[row]),
            nativeType,
            type);
      }
    }
    return new LongVector(values, nulls, rowCount, type.kind() == TypeKind.BOOLEAN);
  }

  private Vector readDoubles(
      NativeType nativeType, Type type, int rowCount, boolean @Nullable [] nulls)
      throws IOException {
    requireType(type.kind().getStorage() == TypeKind.Storage.DOUBLE, nativeType, type);
    boolean isSingle = nativeType.name().equals("Float32");
    long[] bits = readIntegers(rowCount, isSingle ? Float.BYTES : Double.BYTES, true);
    double[] values = new double[rowCount];
    for (int row = 0; row < rowCount; row++) {
      values[row] =
          isSingle ? Float.intBitsToFloat((int) bits[row]) : Double.longBitsToDouble(bits[row]);
    }
    return new DoubleVector(values, nulls, rowCount);
  }

  private Vector readDecimals(
      NativeType nativeType, Type type, int rowCount, boolean @Nullable [] nulls)
      throws IOException {
    requireType(type.kind() == TypeKind.NUMERIC, nativeType, type);
    boolean isUnsigned = nativeType.arguments().isEmpty();
    int scale = isUnsigned ? 0 : nativeType.getIntegerArgument(1);
    int width = isUnsigned ? Long.BYTES : getDecimalWidth(nativeType.getIntegerArgument(0));
    if (width <= Long.BYTES && !isUnsigned) {
      return new DecimalVector(readIntegers(rowCount, width, true), nulls, rowCount, scale);
    }
    VectorBuilder builder = new VectorBuilder(type, rowCount);
    byte[] bigEndian = new byte[width];
    for (int row = 0; row < rowCount; row++) {
      ByteBuffer buffer = input.requireBytes(width);
      int start = buffer.position();
      long low = buffer.getLong();
      boolean isLong = !isUnsigned || low >= 0;
      while (buffer.position() < start + width) {
        isLong &= buffer.getLong() == low >> (Long.SIZE - 1);
      }
      if (nulls != null && nulls[row]) {
        builder.appendNull();
      } else if (isLong) {
        builder.appendDecimal(low, scale);
      } else {
        for (int index = 0; index < width; index++) {
          bigEndian[index] = buffer.get(start + width - 1 - index);
        }
        BigInteger unscaled = isUnsigned ? new BigInteger(1, bigEndian) : new BigInteger(bigEndian);
        builder.appendValue(new BigDecimal(unscaled, scale));
      }
    }
    return builder.build();
  }

  private Vector readWideIntegers(Type type, int rowCount, boolean @Nullable [] nulls)
      throws IOException {
    VectorBuilder builder = new VectorBuilder(type, rowCount);
    for (int row = 0; row < rowCount; row++) {
      String digits = readText();
      builder.appendValue(nulls != null && nulls[row] ? null : new BigDecimal(digits));
    }
    return builder.build();
  }

  /** Returns the bytes that ClickHouse stores for a decimal of this precision. */
  public static int getDecimalWidth(int precision) {
    return precision <= 9 ? 4 : precision <= 18 ? 8 : precision <= 38 ? 16 : 32;
  }

  private Vector readObjects(
      NativeType nativeType, Type type, int rowCount, boolean @Nullable [] nulls)
      throws IOException {
    boolean isUuid = nativeType.name().equals("UUID");
    requireType(
        isUuid
            ? type.kind() == TypeKind.UUID
            : Types.isString(type) || TEXTUAL_KINDS.contains(type.kind()),
        nativeType,
        type);
    @Nullable Object[] values = new Object[rowCount];
    for (int row = 0; row < rowCount; row++) {
      Object value = isUuid ? readUuid() : readText();
      values[row] = nulls != null && nulls[row] ? null : value;
    }
    return new ObjectVector(values, rowCount);
  }

  private Vector readArrays(NativeType nativeType, Type type, int rowCount) throws IOException {
    NativeType elementType = nativeType.getElementType();
    requireType(type.kind() == TypeKind.ARRAY && !elementType.isLowCardinality(), nativeType, type);
    int[] endOffsets = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      endOffsets[row] = input.readFixedLength();
    }
    reserveBytes((long) BOXED_ELEMENT_BYTE_COUNT * endOffsets[rowCount - 1]);
    Vector elements = readColumn(elementType, type.getElementType(), endOffsets[rowCount - 1]);
    @Nullable Object[] values = new Object[rowCount];
    for (int row = 0, offset = 0; row < rowCount; row++) {
      List<@Nullable Object> array = new ArrayList<>(endOffsets[row] - offset);
      while (offset < endOffsets[row]) {
        array.add(elements.getValue(offset++));
      }
      values[row] = array;
    }
    return new ObjectVector(values, rowCount);
  }

  /** Rows share the dictionary's values. In a nullable column, key 0 stands for NULL. */
  private Vector readDictionaryColumn(NativeType nativeType, Type type, int rowCount)
      throws IOException {
    long[] versionAndFlags = readIntegers(2, Long.BYTES, true);
    int keyWidth = 1 << (versionAndFlags[1] & 3);
    Vector dictionary = readColumn(nativeType.withoutWrappers(), type, input.readFixedLength());
    if (input.readFixedLength() != rowCount) {
      throw new ProtocolException("a dictionary column has another row count than its block");
    }
    long[] keys = readIntegers(rowCount, keyWidth, false);
    int[] rows = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      if (keys[row] < 0 || keys[row] >= dictionary.size()) {
        throw new ProtocolException("a key lies outside its dictionary");
      }
      rows[row] = keys[row] == 0 && nativeType.isNullable() ? -1 : (int) keys[row];
    }
    return dictionary.gather(rows, rowCount);
  }

  private boolean @Nullable [] readNulls(int rowCount) throws IOException {
    ByteBuffer buffer = input.requireBytes(rowCount);
    boolean[] nulls = new boolean[rowCount];
    boolean hasNull = false;
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = buffer.get() != 0;
      hasNull |= nulls[row];
    }
    return hasNull ? nulls : null;
  }

  private long[] readIntegers(int count, int width, boolean isSigned) throws IOException {
    ByteBuffer buffer = input.requireBytes(Math.multiplyExact(count, width));
    long[] values = new long[count];
    int start = buffer.position();
    long mask = isSigned ? -1 : -1L >>> (Long.SIZE - Byte.SIZE * width);
    if (width == Long.BYTES) {
      buffer.asLongBuffer().get(values);
    } else {
      for (int index = 0; index < count; index++) {
        int offset = start + index * width;
        values[index] =
            mask
                & switch (width) {
                  case Byte.BYTES -> buffer.get(offset);
                  case Short.BYTES -> buffer.getShort(offset);
                  default -> buffer.getInt(offset);
                };
      }
    }
    buffer.position(start + count * width);
    return values;
  }

  private UUID readUuid() throws IOException {
    ByteBuffer buffer = input.requireBytes(2 * Long.BYTES);
    return new UUID(buffer.getLong(), buffer.getLong());
  }

  private String readText() throws IOException {
    int length = input.readLength();
    reserveBytes(2L * length);
    ByteBuffer buffer = input.requireBytes(length);
    int start = buffer.position();
    buffer.position(start + length);
    return texts.decodeText(buffer.array(), start, length);
  }

  private void reserveBytes(long byteCount) {
    long previousByteCount = blockByteCount;
    blockByteCount += byteCount;
    if (blockByteCount / Batch.TARGET_BYTE_COUNT > previousByteCount / Batch.TARGET_BYTE_COUNT) {
      WorkMeter.requireTemporaryBytes(blockByteCount);
    }
  }

  private String decodeText(byte[] bytes, int offset, int length) {
    String text = new String(bytes, offset, length, UTF_8);
    // Malformed bytes decode to U+FFFD, which does not encode back to them.
    boolean isMalformed =
        text.indexOf('\uFFFD') >= 0
            && !UTF_8.encode(text).equals(ByteBuffer.wrap(bytes, offset, length));
    if (isMalformed || text.indexOf(0) >= 0) {
      throw new SqlException(
          SqlState.FDW_INVALID_DATA_TYPE,
          "backend \"" + backendName + "\" holds a String that is not UTF-8 text without NUL");
    }
    return text;
  }

  private static void requireType(boolean isCompatible, NativeType nativeType, Type type)
      throws ResultTypeException {
    if (!isCompatible) {
      throw new ResultTypeException(nativeType, type);
    }
  }
}
