package dev.shunter.segments.chunk;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** The rows of one chunk that satisfy some constraints. They are found on demand. Immutable. */
public final class RowSelection {
  private final VisibleRows rows;
  private final int index;
  private final List<Constraint> constraints;

  RowSelection(VisibleRows rows, int index, List<Constraint> constraints) {
    this.rows = rows;
    this.index = index;
    this.constraints = constraints;
  }

  public VisibleRows getRows() {
    return rows;
  }

  /** Returns the index of the chunk in its {@link ChunkList}. */
  public int getIndex() {
    return index;
  }

  public double estimateRowCount() {
    return rows.chunk().estimateRowCount(constraints);
  }

  /** Returns, in a new list, the matching rows that are not deleted, in any order. */
  public IntArrayList findRows() {
    return rows.findRows(constraints);
  }
}
