package dev.shunter.executor.copy;

import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.LongVector;
import dev.shunter.executor.batch.Batches;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** All rows of some columns of a table, in one version. Thread-safe. */
final class TableCopy {
  private static final int INDEX_BYTE_COUNT_PER_ROW = 32;
  private static final int NO_ROW = -1;

  /** Links the rows that have one value, starting at its entry in {@code lastRows}. */
  private record ColumnIndex(Long2IntOpenHashMap lastRows, int[] previousRows) {}

  private final Object version;
  private final List<Integer> columnIndexes;
  private final Batch rows;
  private final Map<Integer, ColumnIndex> indexes = new ConcurrentHashMap<>();
  private volatile boolean isOutdated;

  /** {@code columnIndexes} gives the table column of each column of {@code rows}. */
  TableCopy(Object version, List<Integer> columnIndexes, Batch rows) {
    this.version = version;
    this.columnIndexes = columnIndexes;
    this.rows = rows;
  }

  /**
   * Estimates the size of {@code batch} in a copy, with an index on each column that can get one.
   */
  static long estimateByteCount(Batch batch) {
    long indexCount = batch.columns().stream().filter(LongVector.class::isInstance).count();
    return batch.estimateByteCount() + indexCount * batch.rowCount() * INDEX_BYTE_COUNT_PER_ROW;
  }

  Batch getRows() {
    return rows;
  }

  Object getVersion() {
    return version;
  }

  List<Integer> getColumnIndexes() {
    return columnIndexes;
  }

  /** Tests whether a later version was seen. Executions that are older may still use the copy. */
  boolean isOutdated() {
    return isOutdated;
  }

  void markOutdated() {
    isOutdated = true;
  }

  Batch selectColumns(List<Integer> selectedIndexes) {
    int[] positions = new int[selectedIndexes.size()];
    Arrays.setAll(positions, index -> columnIndexes.indexOf(selectedIndexes.get(index)));
    return Batches.selectColumns(rows, positions);
  }

  /** Returns the ascending numbers of the rows whose integer column has one of {@code keys}. */
  int[] findRows(int columnIndex, List<Object> keys) {
    ColumnIndex index = indexes.computeIfAbsent(columnIndex, this::buildIndex);
    BitSet matches = new BitSet();
    for (Object key : keys) {
      for (int row = index.lastRows.get(((Long) key).longValue());
          row != NO_ROW && !matches.get(row);
          row = index.previousRows[row]) {
        matches.set(row);
      }
    }
    return matches.stream().toArray();
  }

  private ColumnIndex buildIndex(int columnIndex) {
    LongVector column = (LongVector) rows.getColumn(columnIndexes.indexOf(columnIndex));
    Long2IntOpenHashMap lastRows = new Long2IntOpenHashMap(rows.rowCount());
    lastRows.defaultReturnValue(NO_ROW);
    int[] previousRows = new int[rows.rowCount()];
    for (int row = 0; row < previousRows.length; row++) {
      if (!column.isNull(row)) {
        previousRows[row] = lastRows.put(column.values()[row], row);
      }
    }
    return new ColumnIndex(lastRows, previousRows);
  }
}
