package dev.shunter.segments.chunk;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one chunk that satisfy some constraints. They are found on demand. Immutable. */
public final class RowSelection {
  private final VisibleRows rows;
  private final int index;
  private final @Nullable IntArrayList indexedRows;
  private final List<Constraint> constraints;

  /** {@code constraints} remain to be tested on {@code indexedRows}, or on all if that is null. */
  RowSelection(
      VisibleRows rows,
      int index,
      @Nullable IntArrayList indexedRows,
      List<Constraint> constraints) {
    this.rows = rows;
    this.index = index;
    this.indexedRows = indexedRows;
    this.constraints = constraints;
  }

  public VisibleRows getRows() {
    return rows;
  }

  /** Returns the index of the chunk in its {@link ChunkList}. */
  public int getIndex() {
    return index;
  }

  /** Returns, in a new list, the matching rows that are not deleted, in any order. */
  public IntArrayList findRows() {
    return indexedRows == null
        ? rows.findRows(constraints)
        : rows.removeDeletedRows(
            rows.chunk().retainRows(constraints, new IntArrayList(indexedRows)));
  }
}
