package dev.shunter.executor.operator;

import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.executor.batch.Batches;
import dev.shunter.executor.memory.BatchBuffer;
import dev.shunter.executor.memory.Reservation;
import dev.shunter.executor.runtime.Scope;
import dev.shunter.executor.sort.RowOrdering;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a longer prefix of a loop's driver that no shorter prefix has supplied.
 *
 * <p>The rows that tie with a prefix's last row are its tail. Every longer prefix starts with the
 * rows before that tail, so their count identifies them. A backend may return any of the tied rows,
 * in any order, so those are identified by their values.
 */
final class DriverCursor implements AutoCloseable {
  private static final String PURPOSE = "the tied rows of a batch loop";
  private static final int ENTRY_BYTE_COUNT = 64;

  private final Scope scope;
  private final RowOrdering ordering;
  private final boolean needsAllTies;

  /** The supplied rows that follow the first {@link #skippedCount}. */
  private BatchBuffer tailRows;

  private long skippedCount;

  /** If {@code needsAllTies}, a tail is supplied only once a later row or the end has been seen. */
  DriverCursor(Scope scope, RowOrdering ordering, boolean needsAllTies) {
    this.scope = scope;
    this.ordering = ordering;
    this.needsAllTies = needsAllTies;
    tailRows = scope.getResources().createBuffer();
  }

  /** Passes on the new rows of {@code prefix}, which holds all rows if {@code isExhausted}. */
  void selectNewRows(BatchBuffer prefix, boolean isExhausted, BatchSink sink) {
    long tailStart = isExhausted ? prefix.getRowCount() : findTailStart(prefix);
    try (Reservation reservation = scope.getResources().createReservation()) {
      Object2IntOpenHashMap<List<@Nullable Object>> suppliedCounts = countTailRows(reservation);
      readRange(
          prefix, skippedCount, tailStart, rows -> sink.accept(subtractRows(rows, suppliedCounts)));
      if (tailStart != skippedCount) {
        moveTail(tailStart);
      }
      if (!needsAllTies) {
        readRange(
            prefix,
            tailStart,
            prefix.getRowCount(),
            rows -> {
              Batch newRows = subtractRows(rows, suppliedCounts);
              tailRows.addBatch(newRows);
              sink.accept(newRows);
            });
      }
    }
  }

  /** Makes all rows of the next prefix new. */
  void resetPosition() {
    moveTail(0);
  }

  @Override
  public void close() {
    tailRows.close();
  }

  private void moveTail(long tailStart) {
    tailRows.close();
    tailRows = scope.getResources().createBuffer();
    skippedCount = tailStart;
  }

  private long findTailStart(BatchBuffer prefix) {
    Batch last = prefix.readBatch(prefix.getBatchCount() - 1);
    long tailStart = prefix.getRowCount();
    for (int index = prefix.getBatchCount() - 1; index >= 0; index--) {
      scope.checkRunning();
      Batch batch = prefix.readBatch(index);
      for (int row = batch.rowCount() - 1; row >= 0; row--) {
        if (ordering.compareRows(batch, row, last, last.rowCount() - 1) != 0) {
          return tailStart;
        }
        tailStart--;
      }
    }
    return tailStart;
  }

  private Object2IntOpenHashMap<List<@Nullable Object>> countTailRows(Reservation reservation) {
    Object2IntOpenHashMap<List<@Nullable Object>> counts = new Object2IntOpenHashMap<>();
    for (Batch batch : tailRows) {
      scope.checkRunning();
      for (int row = 0; row < batch.rowCount(); row++) {
        List<@Nullable Object> values = readValues(batch, row);
        if (counts.addTo(values, 1) == 0) {
          reservation.grow(ENTRY_BYTE_COUNT + ObjectVector.estimateValueByteCount(values), PURPOSE);
        }
      }
    }
    return counts;
  }

  /** Passes on the rows from {@code start} to {@code end}, exclusive. */
  private void readRange(BatchBuffer rows, long start, long end, BatchSink sink) {
    long position = 0;
    for (int index = 0; index < rows.getBatchCount(); index++) {
      int rowCount = rows.getBatchRowCount(index);
      int firstRow = Math.clamp(start - position, 0, rowCount);
      int endRow = Math.clamp(end - position, 0, rowCount);
      if (firstRow < endRow) {
        scope.checkRunning();
        sink.accept(Batches.sliceRows(rows.readBatch(index), firstRow, endRow));
      }
      position += rowCount;
    }
  }

  /** Removes the rows that {@code batch} and {@code counts} have in common from both. */
  private static Batch subtractRows(
      Batch batch, Object2IntOpenHashMap<List<@Nullable Object>> counts) {
    if (counts.isEmpty()) {
      return batch;
    }
    int[] keptRows = new int[batch.rowCount()];
    int keptCount = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      List<@Nullable Object> values = readValues(batch, row);
      if (counts.getInt(values) > 0) {
        counts.addTo(values, -1);
      } else {
        keptRows[keptCount++] = row;
      }
    }
    return Batches.retainRows(batch, keptRows, keptCount);
  }

  /** Java equality is finer than SQL's, as it must be here: 1.0 and 1.00 print differently. */
  private static List<@Nullable Object> readValues(Batch batch, int row) {
    List<@Nullable Object> values = new ArrayList<>(batch.columns().size());
    batch.columns().forEach(column -> values.add(column.getValue(row)));
    return values;
  }
}
