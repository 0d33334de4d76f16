package dev.shunter.core.vector;

import java.util.ArrayList;
import java.util.List;

/** An immutable set of rows: one vector of {@code rowCount} values per column, possibly none. */
public record Batch(List<Vector> columns, int rowCount) {
  /** The row count that producers aim for. Consumers accept any size. */
  public static final int TARGET_ROW_COUNT = 4096;

  /** The size at which producers end a batch of wide rows. */
  public static final int TARGET_BYTE_COUNT = 2 << 20;

  /** Returns the row count of a full batch of {@code columnCount} unboxed columns. */
  public static int getTargetRowCount(int columnCount) {
    return Math.clamp(TARGET_BYTE_COUNT / (Long.BYTES * columnCount + 1L) + 1, 1, TARGET_ROW_COUNT);
  }

  /** Tests whether a producer would have ended the batch, so that more may follow. */
  public boolean isFull() {
    return rowCount >= getTargetRowCount(columns.size())
        || estimateByteCount() >= TARGET_BYTE_COUNT;
  }

  public Vector getColumn(int index) {
    return columns.get(index);
  }

  /** Returns the first {@code count} of {@code rows}, in that order; row -1 yields NULLs. */
  public Batch gather(int[] rows, int count) {
    List<Vector> gathered = new ArrayList<>(columns.size());
    for (Vector column : columns) {
      gathered.add(column.gather(rows, count));
    }
    return new Batch(gathered, count);
  }

  public long estimateByteCount() {
    long byteCount = 0;
    for (Vector column : columns) {
      byteCount += column.estimateByteCount();
    }
    return byteCount;
  }
}
