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
    return chunk.getByteCount() + getBitmapByteCount();
  }

  /** As {@link Chunk#findRows}, without the deleted rows. */
  public IntArrayList findRows(List<Constraint> constraints) {
    return removeDeletedRows(chunk.findRows(constraints));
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

  int getBitmapByteCount() {
    return deletedRows == null ? 0 : deletedRows.size() / Byte.SIZE;
  }

  /** Modifies and returns {@code rows}. */
  IntArrayList removeDeletedRows(IntArrayList rows) {
    if (deletedRows != null) {
      int[] elements = rows.elements();
      int count = 0;
      for (int index = 0; index < rows.size(); index++) {
        elements[count] = elements[index];
        count += deletedRows.get(elements[index]) ? 0 : 1;
      }
      rows.size(count);
    }
    return rows;
  }
}
