package dev.shunter.segments.chunk;

import com.google.common.math.LongMath;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One nullable integer key for each row of a chunk, stored as a bit-packed code. Codes are ordered
 * as their keys are, and NULL has the greatest. A key is {@code minimum + code * step}, or an entry
 * of a sorted table. Immutable.
 */
final class CodedKeys {
  private final PackedLongs codes;
  private final @Nullable PackedLongs keyTable;
  private final long minimum;
  private final long maximum;
  private final long step;
  private final long nullCode;
  private final boolean hasNulls;
  private final boolean isSorted;

  private CodedKeys(
      long[] rowCodes, long nullCode, @Nullable PackedLongs keyTable, long minimum, long step) {
    codes = new PackedLongs(rowCodes);
    this.nullCode = nullCode;
    this.keyTable = keyTable;
    this.minimum = minimum;
    this.step = step;
    long greatestCode = 0;
    long differences = 0;
    for (long code : rowCodes) {
      differences |= code - greatestCode;
      greatestCode = Math.max(greatestCode, code);
    }
    hasNulls = greatestCode == nullCode;
    isSorted = differences >= 0;
    maximum = nullCode == 0 ? minimum : getKey(nullCode - 1);
  }

  static CodedKeys encodeKeys(long[] keys, boolean @Nullable [] nulls, int rowCount) {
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
      return new CodedKeys(rowCodes, 0, null, 0, 1);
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
      return createFromTable(rowCodes, table);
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
    return new CodedKeys(rowCodes, nullCode, null, minimum, step);
  }

  /** Each of {@code rowCodes} is an index of {@code sortedKeys}, or its length for NULL. */
  static CodedKeys createFromTable(long[] rowCodes, long[] sortedKeys) {
    return new CodedKeys(
        rowCodes,
        sortedKeys.length,
        new PackedLongs(sortedKeys),
        sortedKeys.length == 0 ? 0 : sortedKeys[0],
        1);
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
    int low = 0;
    int high = (int) nullCode;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (keyTable.get(middle) <= key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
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

  long getByteCount() {
    return 56 + codes.getByteCount() + (keyTable == null ? 0 : keyTable.getByteCount());
  }
}
