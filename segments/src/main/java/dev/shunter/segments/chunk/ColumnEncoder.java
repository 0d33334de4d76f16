package dev.shunter.segments.chunk;

import dev.shunter.core.vector.DecimalVector;
import dev.shunter.core.vector.DoubleVector;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.ValueEncoder;
import dev.shunter.core.vector.Vector;
import dev.shunter.segments.chunk.PackedColumn.Encoding;
import dev.shunter.segments.file.StoredFile;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes the bytes of a {@link PackedColumn}. */
final class ColumnEncoder {
  private static final int MAXIMUM_DOUBLE_DIVISOR = 1_000_000;

  /** The bytes of a column, their CRC32C, and the least and greatest key. */
  @SuppressWarnings("ArrayRecordComponent")
  record EncodedColumn(byte[] bytes, int checksum, long minimum, long maximum) {}

  private ColumnEncoder() {}

  /** With {@code isRowKey}, numbers too get {@link SearchKeys} as their keys. */
  static EncodedColumn encodeVector(Vector vector, boolean isRowKey) {
    ValueEncoder output = new ValueEncoder(128 + 3 * vector.size());
    switch (vector) {
      case LongVector(var values, var nulls, int size, boolean isBoolean) -> {
        writeHeader(isBoolean ? Encoding.BOOLEANS : Encoding.LONGS, 0, output);
        CodedKeys.writeKeys(values, nulls, size, output);
      }
      case DecimalVector(var values, var nulls, int size, int scale) when !isRowKey -> {
        writeHeader(Encoding.DECIMALS, scale, output);
        CodedKeys.writeKeys(values, nulls, size, output);
      }
      case DoubleVector doubles -> writeDoubles(doubles, output);
      default -> writeObjects(vector, output);
    }
    ByteBuffer buffer = output.ensureRemaining(0).flip();
    CodedKeys keys = new CodedKeys(buffer, PackedColumn.KEYS_OFFSET);
    return new EncodedColumn(
        Arrays.copyOf(buffer.array(), buffer.limit()),
        StoredFile.computeChecksum(buffer),
        keys.getMinimum(),
        keys.getMaximum());
  }

  private static void writeHeader(Encoding encoding, int parameter, ValueEncoder output) {
    output
        .ensureRemaining(PackedColumn.KEYS_OFFSET)
        .put((byte) encoding.ordinal())
        .putInt(parameter);
  }

  private static void writeDoubles(DoubleVector vector, ValueEncoder output) {
    double[] values = vector.values();
    long[] keys = new long[vector.size()];
    int divisor = 1;
    int row = 0;
    while (row < keys.length) {
      long bits = Double.doubleToRawLongBits(values[row]);
      keys[row] = divisor == 0 ? bits : Math.round(values[row] * divisor);
      if (divisor == 0
          || vector.isNull(row)
          || Double.doubleToRawLongBits(PackedColumn.decodeDouble(keys[row], divisor)) == bits) {
        row++;
      } else {
        divisor = divisor == MAXIMUM_DOUBLE_DIVISOR ? 0 : 10 * divisor;
        row = 0;
      }
    }
    writeHeader(Encoding.DOUBLES, divisor, output);
    CodedKeys.writeKeys(keys, vector.nulls(), keys.length, output);
  }

  private static void writeObjects(Vector vector, ValueEncoder output) {
    Object2IntOpenHashMap<Object> ids = new Object2IntOpenHashMap<>();
    ids.defaultReturnValue(-1);
    List<Object> distinctValues = new ArrayList<>();
    long[] rowCodes = new long[vector.size()];
    for (int row = 0; row < rowCodes.length; row++) {
      Object value = vector.getValue(row);
      int id = -1;
      if (value != null) {
        id =
            ids.putIfAbsent(
                value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value, ids.size());
        if (id < 0) {
          id = distinctValues.size();
          distinctValues.add(value);
        }
      }
      rowCodes[row] = id;
    }
    // Sorts the ids by key, in the low bits of each entry.
    long[] keys = new long[distinctValues.size()];
    Arrays.setAll(keys, id -> SearchKeys.computeKey(distinctValues.get(id)) << Character.SIZE | id);
    Arrays.sort(keys);
    Object[] values = new Object[keys.length];
    int[] codesById = new int[keys.length];
    for (int code = 0; code < keys.length; code++) {
      int id = (char) keys[code];
      values[code] = distinctValues.get(id);
      codesById[id] = code;
      keys[code] >>= Character.SIZE;
    }
    Arrays.setAll(
        rowCodes, row -> rowCodes[row] < 0 ? keys.length : codesById[(int) rowCodes[row]]);
    writeHeader(Encoding.BOXED_VALUES, 0, output);
    CodedKeys.writeTable(rowCodes, keys, output);
    ValueDictionary.writeValues(values, output);
  }
}
