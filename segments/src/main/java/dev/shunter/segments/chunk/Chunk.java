package dev.shunter.segments.chunk;

import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Immutable, compressed rows with some columns of a table, within a {@link DataFile}. Columns are
 * addressed by their index in the table. Thread-safe.
 */
public final class Chunk {
  static final int ROW_BIT_COUNT = 15;

  public static final int MAXIMUM_ROW_COUNT = 1 << ROW_BIT_COUNT;

  private final DataFile file;
  private final int ordinal;
  private final int rowCount;
  private final int byteCount;

  /** The verified columns. Two threads may both set one, to equal immutable views. */
  private final @Nullable PackedColumn[] columns;

  Chunk(DataFile file, int ordinal, int rowCount) {
    this.file = file;
    this.ordinal = ordinal;
    this.rowCount = rowCount;
    FileFooter footer = file.getFooter();
    columns = new PackedColumn[footer.getColumns().length()];
    int length = 0;
    for (int entry = ordinal; entry < footer.getEntryCount(); entry += footer.getChunkCount()) {
      length += footer.getLength(entry);
    }
    byteCount = Math.max(1, length);
  }

  public DataFile getFile() {
    return file;
  }

  /** Returns the index of the chunk in its file. */
  public int getOrdinal() {
    return ordinal;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the size of the packed columns. */
  public long getByteCount() {
    return byteCount;
  }

  /** Decodes a column for the first {@code count} of {@code rows}. */
  public Vector gatherColumn(int columnIndex, int[] rows, int count) {
    return file.getBytes().readBytes(() -> getColumn(columnIndex).gatherRows(rows, count));
  }

  /** Decodes as many of {@code rows}, from the index {@code start}, as a batch should have. */
  public Batch gatherBatch(List<Integer> columnIndexes, IntArrayList rows, int start) {
    int rowLimit =
        Math.clamp(
            (long) Batch.TARGET_BYTE_COUNT * rowCount / byteCount,
            1,
            Batch.getTargetRowCount(columnIndexes.size()));
    int count = Math.min(rows.size() - start, rowLimit);
    int[] batchRows =
        start == 0 ? rows.elements() : Arrays.copyOfRange(rows.elements(), start, start + count);
    return file.getBytes().readBytes(() -> decodeBatch(columnIndexes, batchRows, count));
  }

  /** Tests whether the least and greatest keys of the chunk permit a match. */
  public boolean mayMatch(List<Constraint> constraints) {
    FileFooter footer = file.getFooter();
    for (Constraint constraint : constraints) {
      int entry = footer.getEntry(ordinal, constraint.columnIndex());
      if (!constraint.keys().overlapsRange(footer.getMinimum(entry), footer.getMaximum(entry))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the rows that satisfy all {@code constraints}, in any order. Uses no index. */
  public IntArrayList findRows(List<Constraint> constraints) {
    return file.getBytes().readBytes(() -> filterRows(constraints, null));
  }

  /** Removes from {@code rows} those that fail {@code constraints}, and returns the others. */
  IntArrayList retainRows(List<Constraint> constraints, IntArrayList rows) {
    return constraints.isEmpty()
        ? rows
        : file.getBytes().readBytes(() -> filterRows(constraints, rows));
  }

  /** Any use of the result requires {@link dev.shunter.segments.file.StoredFile#readBytes}. */
  PackedColumn getColumn(int columnIndex) {
    PackedColumn column = columns[columnIndex];
    if (column == null || !column.isViewOf(file.getBytes())) {
      column = file.openColumn(ordinal, columnIndex);
      columns[columnIndex] = column;
    }
    return column;
  }

  /** Drops the references to bytes that the file has replaced. */
  void releaseColumns() {
    Arrays.fill(columns, null);
  }

  ColumnSearch createSearch(Constraint constraint) {
    return new ColumnSearch(getColumn(constraint.columnIndex()).getKeys(), constraint.keys());
  }

  private Batch decodeBatch(List<Integer> columnIndexes, int[] rows, int count) {
    List<Vector> vectors = new ArrayList<>(columnIndexes.size());
    for (int columnIndex : columnIndexes) {
      vectors.add(getColumn(columnIndex).gatherRows(rows, count));
    }
    return new Batch(vectors, count);
  }

  /** {@code rows} is null for all rows. */
  private IntArrayList filterRows(List<Constraint> constraints, @Nullable IntArrayList rows) {
    @Nullable ColumnSearch[] searches = new ColumnSearch[constraints.size()];
    double[] costs = new double[searches.length];
    int best = -1;
    for (int index = 0; index < searches.length; index++) {
      ColumnSearch search = createSearch(constraints.get(index));
      double selectivity = search.estimateSelectivity();
      if (selectivity == 0) {
        return new IntArrayList();
      } else if (selectivity < 1) {
        searches[index] = search;
        // A sorted column needs no scan.
        costs[index] = search.column().isSorted() ? 2 * selectivity : 1 + 2 * selectivity;
        best = best < 0 || costs[index] < costs[best] ? index : best;
      }
    }
    if (rows == null && best < 0) {
      int[] allRows = new int[rowCount];
      for (int row = 0; row < rowCount; row++) {
        allRows[row] = row;
      }
      return IntArrayList.wrap(allRows);
    } else if (rows == null) {
      PackedColumn column = getColumn(constraints.get(best).columnIndex());
      column.prefetchRows(column.getKeys().isSorted() ? 0 : rowCount);
      rows = Objects.requireNonNull(searches[best]).findRows(rowCount);
      searches[best] = null;
    }
    for (int index = 0; index < searches.length; index++) {
      if (searches[index] instanceof ColumnSearch search && !rows.isEmpty()) {
        getColumn(constraints.get(index).columnIndex()).prefetchRows(rows.size());
        search.retainRows(rows);
      }
    }
    return rows;
  }
}
