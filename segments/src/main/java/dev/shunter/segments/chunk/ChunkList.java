package dev.shunter.segments.chunk;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.RandomAccess;

/** The chunks of a segment in one state of its table. Immutable. */
public final class ChunkList extends AbstractList<VisibleRows> implements RandomAccess {
  public static final ChunkList EMPTY = new ChunkList(new VisibleRows[0]);

  private final VisibleRows[] chunks;
  private final long rowCount;

  private ChunkList(VisibleRows[] chunks) {
    this.chunks = chunks;
    long count = 0;
    for (VisibleRows rows : chunks) {
      count += rows.getRowCount();
    }
    rowCount = count;
  }

  /** Returns {@code chunks} itself if it is a {@code ChunkList}. */
  public static ChunkList copyOf(Collection<VisibleRows> chunks) {
    return chunks instanceof ChunkList list
        ? list
        : new ChunkList(chunks.toArray(new VisibleRows[0]));
  }

  @Override
  public VisibleRows get(int index) {
    return chunks[index];
  }

  @Override
  public int size() {
    return chunks.length;
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the size of the chunks, with their indexes so far. */
  public long getByteCount() {
    long byteCount = 0;
    for (VisibleRows rows : chunks) {
      byteCount += rows.getByteCount();
    }
    return byteCount;
  }

  /** Returns, in the list's order, a selection for at least each chunk that has a matching row. */
  public List<RowSelection> selectRows(List<Constraint> constraints) {
    List<RowSelection> selections = new ArrayList<>();
    for (int index = 0; index < chunks.length; index++) {
      if (chunks[index].chunk().mayMatch(constraints)) {
        selections.add(new RowSelection(chunks[index], index, constraints));
      }
    }
    return selections;
  }
}
