package dev.shunter.executor.sort;

import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.executor.batch.Batches;
import dev.shunter.executor.memory.Reservation;
import dev.shunter.executor.runtime.Scope;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first rows of an ordering. Once it has enough, it rejects most input without a lock, by
 * one comparison with the last row that it keeps.
 */
final class TopRowSorter implements RowSorter {
  /** Above this count a full sort is used, because it can spill. */
  static final int MAXIMUM_ROW_COUNT = 65_536;

  private final RowOrdering ordering;
  private final int rowLimit;
  private final Reservation reservation;
  private final List<Batch> candidates = new ArrayList<>();
  private int candidateCount;
  private long candidateByteCount;
  private volatile @Nullable Batch threshold;

  TopRowSorter(Scope scope, RowOrdering ordering, int rowLimit) {
    this.ordering = ordering;
    this.rowLimit = rowLimit;
    reservation = scope.getResources().createReservation();
  }

  @Override
  public void addBatch(Batch batch) {
    Batch accepted = rejectLaterRows(batch);
    if (accepted.rowCount() == 0) {
      return;
    }
    synchronized (this) {
      addCandidates(accepted);
      if (candidateCount >= 2 * rowLimit
          && (candidateCount >= Batch.TARGET_ROW_COUNT / 4
              || candidateByteCount >= Batch.TARGET_BYTE_COUNT)) {
        Batch topRows = takeTopRows();
        addCandidates(topRows);
        threshold = Batches.sliceRows(topRows, rowLimit - 1, rowLimit);
      }
    }
  }

  @Override
  public void emitRows(BatchSink sink) {
    if (candidateCount > 0) {
      sink.accept(takeTopRows());
    }
  }

  @Override
  public void close() {
    reservation.close();
  }

  private Batch rejectLaterRows(Batch batch) {
    Batch lastRow = threshold;
    if (lastRow == null) {
      return batch;
    }
    int[] rows = new int[batch.rowCount()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      if (ordering.compareRows(batch, row, lastRow, 0) < 0) {
        rows[count++] = row;
      }
    }
    return Batches.retainRows(batch, rows, count);
  }

  private void addCandidates(Batch batch) {
    candidateByteCount += batch.estimateByteCount();
    reservation.resize(candidateByteCount, "the rows of a top-N sort");
    candidates.add(batch);
    candidateCount += batch.rowCount();
  }

  private Batch takeTopRows() {
    Batch batch = Batches.concatenate(candidates);
    candidates.clear();
    candidateCount = 0;
    candidateByteCount = 0;
    reservation.close();
    return batch.gather(ordering.sortRows(batch), Math.min(rowLimit, batch.rowCount()));
  }
}
