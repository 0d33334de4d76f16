package dev.shunter.segments.chunk;

import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Immutable, compressed rows with some columns of a table. Columns are addressed by their index in
 * the table. A column gets an index when it is first searched selectively. Thread-safe.
 */
public final class Chunk {
  /** A row number fits a {@code char}. */
  public static final int MAXIMUM_ROW_COUNT = 1 << 15;

  private static final int MINIMUM_INDEXED_ROW_COUNT = 256;
  private static final double MAXIMUM_INDEXED_SELECTIVITY = 1.0 / 4;

  private final @Nullable PackedColumn[] columns;
  private final int rowCount;
  private final AtomicReferenceArray<char @Nullable []> indexes;
  private final AtomicLong byteCount = new AtomicLong();

  Chunk(@Nullable PackedColumn[] columns, int rowCount) {
    this.columns = columns;
    this.rowCount = rowCount;
    indexes = new AtomicReferenceArray<>(columns.length);
    byteCount.set(128 + 8L * columns.length);
    for (PackedColumn column : columns) {
      byteCount.addAndGet(column == null ? 0 : column.getByteCount());
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the heap size, with the indexes so far. */
  public long getByteCount() {
    return byteCount.get();
  }

  /** Decodes a column for the first {@code count} of {@code rows}. */
  public Vector gatherColumn(int columnIndex, int[] rows, int count) {
    return Objects.requireNonNull(columns[columnIndex]).gatherRows(rows, count);
  }

  /** Decodes as many of {@code rows}, from the index {@code start}, as a batch should have. */
  public Batch gatherBatch(List<Integer> columnIndexes, IntArrayList rows, int start) {
    int rowLimit =
        Math.clamp(
            (long) Batch.TARGET_BYTE_COUNT * rowCount / getByteCount(),
            1,
            Batch.getTargetRowCount(columnIndexes.size()));
    int count = Math.min(rows.size() - start, rowLimit);
    int[] batchRows =
        start == 0 ? rows.elements() : Arrays.copyOfRange(rows.elements(), start, start + count);
    List<Vector> vectors = new ArrayList<>(columnIndexes.size());
    for (int columnIndex : columnIndexes) {
      vectors.add(gatherColumn(columnIndex, batchRows, count));
    }
    return new Batch(vectors, count);
  }

  /** Tests whether the least and greatest keys of the chunk permit a match. */
  public boolean mayMatch(List<Constraint> constraints) {
    for (Constraint constraint : constraints) {
      CodedKeys keys = getKeys(constraint.columnIndex());
      if (!constraint.keys().overlapsRange(keys.getMinimum(), keys.getMaximum())) {
        return false;
      }
    }
    return true;
  }

  public double estimateRowCount(List<Constraint> constraints) {
    double estimate = rowCount;
    for (Constraint constraint : constraints) {
      estimate *= createSearch(constraint).estimateSelectivity();
    }
    return estimate;
  }

  /** Returns the rows that satisfy all {@code constraints}, in any order. */
  public IntArrayList findRows(List<Constraint> constraints) {
    double[] selectivities = new double[constraints.size()];
    int best = -1;
    for (int index = 0; index < selectivities.length; index++) {
      selectivities[index] = createSearch(constraints.get(index)).estimateSelectivity();
      if (selectivities[index] == 0) {
        return new IntArrayList();
      }
      best = best < 0 || selectivities[index] < selectivities[best] ? index : best;
    }
    if (best < 0 || selectivities[best] == 1) {
      int[] allRows = new int[rowCount];
      Arrays.setAll(allRows, row -> row);
      return IntArrayList.wrap(allRows);
    }
    IntArrayList rows = searchColumn(constraints.get(best), selectivities[best]);
    selectivities[best] = 1;
    for (int index = 0; index < selectivities.length && !rows.isEmpty(); index++) {
      if (selectivities[index] < 1) {
        createSearch(constraints.get(index)).retainRows(rows);
      }
    }
    return rows;
  }

  private IntArrayList searchColumn(Constraint constraint, double selectivity) {
    ColumnSearch search = createSearch(constraint);
    if (search.column().isSorted()) {
      return search.findRows(null, rowCount);
    }
    if (selectivity > MAXIMUM_INDEXED_SELECTIVITY || rowCount < MINIMUM_INDEXED_ROW_COUNT) {
      return search.scanRows(rowCount);
    }
    char[] order = indexes.get(constraint.columnIndex());
    if (order == null) {
      order = search.sortRows(rowCount);
      if (indexes.compareAndSet(constraint.columnIndex(), null, order)) {
        byteCount.addAndGet((long) Character.BYTES * rowCount);
      }
    }
    return search.findRows(order, rowCount);
  }

  private ColumnSearch createSearch(Constraint constraint) {
    return new ColumnSearch(getKeys(constraint.columnIndex()), constraint.keys());
  }

  private CodedKeys getKeys(int columnIndex) {
    return Objects.requireNonNull(columns[columnIndex]).keys();
  }
}
