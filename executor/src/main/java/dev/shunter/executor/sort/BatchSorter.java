package dev.shunter.executor.sort;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.DecimalVector;
import dev.shunter.core.vector.DoubleVector;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.executor.batch.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the rows of one batch, one key column at a time. A column's order-preserving code and the
 * row number are packed into one long, so that the work is a primitive array sort; rows that tie go
 * on to the next column.
 */
final class BatchSorter {
  /** Up to these row counts, comparing values is faster than encoding them. */
  private static final int COMPARED_OBJECT_LIMIT = 48;

  private static final int COMPARED_NUMBER_LIMIT = 3;

  private final RowOrdering ordering;
  private final Batch batch;
  private final WorkMeter meter = WorkMeter.getCurrent();
  private final int[] rows;
  private final int rowBitCount;
  private final long[] @Nullable [] columnCodes;

  BatchSorter(RowOrdering ordering, Batch batch) {
    this.ordering = ordering;
    this.batch = batch;
    rows = new int[batch.rowCount()];
    Arrays.setAll(rows, row -> row);
    rowBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(rows.length);
    columnCodes = new long[ordering.columns().size()][];
  }

  /** Estimates the size of rows together with a row number, a code and its packed form for each. */
  static long estimateByteCount(long byteCount, int rowCount) {
    return byteCount + 20L * rowCount;
  }

  int[] sortRows() {
    sortRange(0, rows.length, 0);
    return rows;
  }

  private void sortRange(int start, int end, int keyIndex) {
    if (end - start < 2 || keyIndex == columnCodes.length) {
      return;
    }
    meter.chargeSteps(4L * (end - start));
    SortColumn key = ordering.columns().get(keyIndex);
    boolean isBoxed = batch.getColumn(key.index()) instanceof ObjectVector;
    if (end - start <= (isBoxed ? COMPARED_OBJECT_LIMIT : COMPARED_NUMBER_LIMIT)) {
      IntArrays.mergeSort(
          rows, start, end, (left, right) -> ordering.compareRows(batch, left, batch, right));
      return;
    }
    int boundary = partitionNulls(start, end, key);
    if (key.isNullsFirst()) {
      sortRange(start, boundary, keyIndex + 1);
      sortByCodes(boundary, end, keyIndex);
    } else {
      sortByCodes(start, boundary, keyIndex);
      sortRange(boundary, end, keyIndex + 1);
    }
  }

  /** Moves the NULL rows to their end of the range, and returns where the second part starts. */
  private int partitionNulls(int start, int end, SortColumn key) {
    Vector column = batch.getColumn(key.index());
    if (!Vectors.mayHaveNulls(column)) {
      return key.isNullsFirst() ? start : end;
    }
    int[] laterRows = new int[end - start];
    int laterCount = 0;
    int boundary = start;
    for (int index = start; index < end; index++) {
      if (column.isNull(rows[index]) == key.isNullsFirst()) {
        rows[boundary++] = rows[index];
      } else {
        laterRows[laterCount++] = rows[index];
      }
    }
    System.arraycopy(laterRows, 0, rows, boundary, laterCount);
    return boundary;
  }

  private void sortByCodes(int start, int end, int keyIndex) {
    long[] codes = getCodes(keyIndex);
    long inversion = ordering.columns().get(keyIndex).isDescending() ? -1 : 0;
    long[] packed = new long[end - start];
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = 0; index < packed.length; index++) {
      packed[index] = codes[rows[start + index]] ^ inversion;
      minimum = Math.min(minimum, packed[index]);
      maximum = Math.max(maximum, packed[index]);
    }
    int droppedBitCount =
        Math.max(0, rowBitCount + 1 - Long.numberOfLeadingZeros(maximum - minimum));
    for (int index = 0; index < packed.length; index++) {
      long prefix = (packed[index] - minimum) >>> droppedBitCount;
      packed[index] = (prefix << rowBitCount) | rows[start + index];
    }
    Arrays.sort(packed);
    int tieStart = 0;
    for (int index = 0; index < packed.length; index++) {
      rows[start + index] = (int) (packed[index] & ((1L << rowBitCount) - 1));
      if (index + 1 == packed.length || (packed[index] ^ packed[index + 1]) >>> rowBitCount != 0) {
        sortRange(start + tieStart, start + index + 1, keyIndex + (droppedBitCount == 0 ? 1 : 0));
        tieStart = index + 1;
      }
    }
  }

  private long[] getCodes(int keyIndex) {
    long[] codes = columnCodes[keyIndex];
    if (codes == null) {
      SortColumn key = ordering.columns().get(keyIndex);
      codes =
          switch (batch.getColumn(key.index())) {
            case LongVector longs -> longs.values();
            case DecimalVector decimals -> decimals.unscaledValues();
            case DoubleVector doubles ->
                Arrays.stream(doubles.values()).mapToLong(Vectors::encodeDouble).toArray();
            case ObjectVector objects -> rankValues(objects, key);
          };
      columnCodes[keyIndex] = codes;
    }
    return codes;
  }

  /** Sorts only the distinct values, and returns each row's rank among them. */
  private long[] rankValues(ObjectVector column, SortColumn key) {
    Object2IntOpenHashMap<Object> valueIds = new Object2IntOpenHashMap<>();
    List<Object> distinctValues = new ArrayList<>();
    long[] codes = new long[rows.length];
    for (int row = 0; row < codes.length; row++) {
      meter.chargeSteps(4);
      Object value = column.getValue(row);
      if (value != null) {
        int id =
            valueIds.computeIfAbsent(
                ValueOrdering.normalizeKey(key.type(), value), _ -> distinctValues.size());
        if (id == distinctValues.size()) {
          distinctValues.add(value);
        }
        codes[row] = id;
      }
    }
    int[] sortedIds = new int[distinctValues.size()];
    Arrays.setAll(sortedIds, id -> id);
    IntArrays.mergeSort(
        sortedIds,
        (left, right) -> {
          meter.chargeSteps(4);
          return key.comparator().compare(distinctValues.get(left), distinctValues.get(right));
        });
    int[] ranks = new int[sortedIds.length + 1];
    for (int rank = 0; rank < sortedIds.length; rank++) {
      ranks[sortedIds[rank]] = rank;
    }
    Arrays.setAll(codes, row -> ranks[(int) codes[row]]);
    return codes;
  }
}
