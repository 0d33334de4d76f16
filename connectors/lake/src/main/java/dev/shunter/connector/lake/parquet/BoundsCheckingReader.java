package dev.shunter.connector.lake.parquet;

import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.Vector;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Raises XX001 for a value outside the statistics of its chunk. No finished writer leaves one, but
 * an overwrite in place does, until it reaches the old footer.
 */
final class BoundsCheckingReader implements ColumnReader {
  private final ColumnReader source;
  private final FileColumn column;
  private final @Nullable Object minimum;
  private final @Nullable Object maximum;
  private final Comparator<Object> order;
  private final Runnable completionListener;
  private int remainingRowCount;

  /** Runs {@code completionListener} once all {@code rowCount} rows of the chunk have passed. */
  BoundsCheckingReader(
      ColumnReader source,
      FileColumn column,
      @Nullable Object minimum,
      @Nullable Object maximum,
      int rowCount,
      Runnable completionListener) {
    this.source = source;
    this.column = column;
    this.minimum = minimum;
    this.maximum = maximum;
    this.completionListener = completionListener;
    order = ValueOrdering.getComparator(column.getType());
    remainingRowCount = rowCount;
  }

  @Override
  public Vector readRows(int[] rowIndexes, int rowCount) {
    Vector vector = source.readRows(rowIndexes, rowCount);
    for (int index = 0; index < rowCount; index++) {
      if (vector.getValue(index) instanceof Object value && !isWithinBounds(value)) {
        throw column
            .getFile()
            .createFailure(
                SqlState.DATA_CORRUPTED,
                "column \"%s\" holds a value outside its statistics, so the file may be half overwritten; write it again"
                    .formatted(column.getName()),
                null);
      }
    }
    remainingRowCount -= rowCount;
    if (remainingRowCount == 0) {
      completionListener.run();
    }
    return vector;
  }

  /** Statistics omit NaN. */
  private boolean isWithinBounds(Object value) {
    return (minimum == null || order.compare(value, minimum) >= 0)
        && (maximum == null || order.compare(value, maximum) <= 0 || value.equals(Double.NaN));
  }
}
