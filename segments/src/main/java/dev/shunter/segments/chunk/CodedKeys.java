package dev.shunter.segments.chunk;

import com.google.common.math.LongMath;
import dev.shunter.core.vector.ValueEncoder;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A view of one nullable integer key for each row of a chunk, stored as a bit-packed code. Codes
 * are ordered as their keys are, and NULL has the greatest. A key is {@code minimum + code * step},
 * or an entry of a sorted table if the step is 0.
 *
 * <p>The bytes are: the minimum, the step, the code of NULL, flags, the codes, and the table.
 */
final class CodedKeys {
  private static final int HEADER_BYTE_COUNT = 3 * Long.BYTES + 1;
  private static final int NULLS_FLAG = 1;
  private static final int SORTED_FLAG = 2;

  private final PackedLongs codes;
  private final @Nullable PackedLongs keyTable;
  private final long minimum;
  private final long maximum;
  private final long step;
  private final long nullCode;
  private final boolean hasNulls;
  private final boolean isSorted;

  CodedKeys(ByteBuffer bytes, int offset) {
    minimum = bytes.getLong(offset);
    step = bytes.getLong(offset + Long.BYTES);
    nullCode = bytes.getLong(offset + 2 * Long.BYTES);
    int flags = bytes.get(offset + 3 * Long.BYTES);
    hasNulls = (flags & NULLS_FLAG) != 0;
    isSorted = (flags & SORTED_FLAG) != 0;
    codes = new PackedLongs(bytes, offset + HEADER_BYTE_COUNT);
    keyTable = step == 0 ? new PackedLongs(bytes, codes.getEndOffset()) : null;
    maximum = nullCode == 0 ? minimum : getKey(nullCode - 1);
  }

  static void writeKeys(
      long[] keys, boolean @Nullable [] nulls, int rowCount, ValueEncoder output) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        minimum = Math.min(minimum, keys[row]);
        maximum = Math.max(maximum, keys[row]);
      }
    }
    long[] rowCodes = new long[rowCount];
    if (minimum > maximum) {
      writeCodes(rowCodes, 0, 0, 1, output);
      return;
    }
    if ((maximum - minimum) >>> PackedLongs.MAXIMUM_PACKED_WIDTH != 0) {
      long[] table =
          IntStream.range(0, rowCount)
              .filter(row -> nulls == null || !nulls[row])
              .mapToLong(row -> keys[row])
              .collect(LongOpenHashSet::new, LongOpenHashSet::add, LongOpenHashSet::addAll)
              .toLongArray();
      Arrays.sort(table);
      Arrays.setAll(
          rowCodes,
          row ->
              nulls != null && nulls[row] ? table.length : Arrays.binarySearch(table, keys[row]));
      writeTable(rowCodes, table, output);
      return;
    }
    long step = 0;
    for (int row = 0; row < rowCount && step != 1; row++) {
      if ((nulls == null || !nulls[row]) && (step == 0 || (keys[row] - minimum) % step != 0)) {
        step = LongMath.gcd(step, keys[row] - minimum);
      }
    }
    step = Math.max(1, step);
    long nullCode = (maximum - minimum) / step + 1;
    for (int row = 0; row < rowCount; row++) {
      long offset = keys[row] - minimum;
      rowCodes[row] = nulls != null && nulls[row] ? nullCode : step == 1 ? offset : offset / step;
    }
    writeCodes(rowCodes, nullCode, minimum, step, output);
  }

  /** Each of {@code rowCodes} is an index of {@code sortedKeys}, or its length for NULL. */
  static void writeTable(long[] rowCodes, long[] sortedKeys, ValueEncoder output) {
    writeCodes(rowCodes, sortedKeys.length, sortedKeys.length == 0 ? 0 : sortedKeys[0], 0, output);
    PackedLongs.writeValues(sortedKeys, output);
  }

  private static void writeCodes(
      long[] rowCodes, long nullCode, long minimum, long step, ValueEncoder output) {
    long greatestCode = 0;
    long differences = 0;
    for (long code : rowCodes) {
      differences |= code - greatestCode;
      greatestCode = Math.max(greatestCode, code);
    }
    int flags = (greatestCode == nullCode ? NULLS_FLAG : 0) | (differences >= 0 ? SORTED_FLAG : 0);
    output
        .ensureRemaining(HEADER_BYTE_COUNT)
        .putLong(minimum)
        .putLong(step)
        .putLong(nullCode)
        .put((byte) flags);
    PackedLongs.writeValues(rowCodes, output);
  }

  /** Returns the offset of what follows in the buffer. */
  int getEndOffset() {
    return (keyTable == null ? codes : keyTable).getEndOffset();
  }

  PackedLongs getCodes() {
    return codes;
  }

  long getNullCode() {
    return nullCode;
  }

  boolean hasNulls() {
    return hasNulls;
  }

  /** Tests whether the codes ascend with the rows. */
  boolean isSorted() {
    return isSorted;
  }

  long getMinimum() {
    return minimum;
  }

  long getMaximum() {
    return maximum;
  }

  long getKey(long code) {
    return keyTable == null ? minimum + code * step : keyTable.get((int) code);
  }

  /** Returns the number of codes whose key is less than {@code key}. */
  long countCodesBelow(long key) {
    return key <= minimum ? 0 : countCodesUpTo(key - 1);
  }

  /** Returns the number of codes whose key is at most {@code key}. */
  long countCodesUpTo(long key) {
    if (key < minimum || key >= maximum) {
      return key < minimum ? 0 : nullCode;
    }
    if (keyTable == null) {
      return (key - minimum) / step + 1;
    }
    return keyTable.findFirstAtLeast(key + 1, 0, (int) nullCode);
  }

  /** Fills {@code keys} from {@code rows}, and returns the NULL flags if there can be any. */
  boolean @Nullable [] gatherKeys(int[] rows, long[] keys) {
    codes.gatherValues(rows, 0, keys.length, keys);
    boolean[] nulls = hasNulls ? new boolean[keys.length] : null;
    if (nulls == null && keyTable == null) {
      for (int index = 0; index < keys.length; index++) {
        keys[index] = minimum + keys[index] * step;
      }
      return null;
    }
    for (int index = 0; index < keys.length; index++) {
      if (nulls != null && keys[index] == nullCode) {
        nulls[index] = true;
        keys[index] = 0;
      } else {
        keys[index] = getKey(keys[index]);
      }
    }
    return nulls;
  }
}
