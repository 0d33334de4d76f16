package dev.shunter.segments.chunk;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a chunk that belong to one state of its table. Immutable.
 *
 * @param part the backend's part that the rows came from, if the table has parts
 * @param deletedRows never modified
 */
public record VisibleRows(
    Chunk chunk, @Nullable Object part, @Nullable BitSet deletedRows, int deletedRowCount) {
  public VisibleRows(Chunk chunk, @Nullable Object part) {
    this(chunk, part, null, 0);
  }

  public int getRowCount() {
    return chunk.getRowCount() - deletedRowCount;
  }

  public long getByteCount() {
    return chunk.getByteCount() + (deletedRows == null ? 0 : deletedRows.size() / Byte.SIZE);
  }

  /** As {@link Chunk#findRows}, without the deleted rows. */
  public IntArrayList findRows(List<Constraint> constraints) {
    IntArrayList rows = chunk.findRows(constraints);
    if (deletedRows != null) {
      rows.removeIf(deletedRows::get);
    }
    return rows;
  }

  /** {@code row} must be visible. */
  public VisibleRows deleteRow(int row) {
    BitSet newDeletedRows = new BitSet(chunk.getRowCount());
    if (deletedRows != null) {
      newDeletedRows.or(deletedRows);
    }
    newDeletedRows.set(row);
    return new VisibleRows(chunk, part, newDeletedRows, deletedRowCount + 1);
  }
}
