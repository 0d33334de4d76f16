package dev.shunter.tables;

import com.google.common.collect.Iterables;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.vector.Batch;
import dev.shunter.executor.batch.Batches;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Collects segments, and turns batches into new ones. */
final class SegmentWriter {
  private final Function<Batch, Segment> factory;
  private final List<Segment> segments = new ArrayList<>();
  private final List<Batch> pendingBatches = new ArrayList<>();
  private long pendingRowCount;
  private long pendingByteCount;

  SegmentWriter(Function<Batch, Segment> factory) {
    this.factory = factory;
  }

  void addBatch(Batch batch) {
    if (batch.rowCount() > 0) {
      pendingBatches.add(batch);
      pendingRowCount += batch.rowCount();
      pendingByteCount += batch.estimateByteCount();
    }
    if (pendingRowCount >= Batch.TARGET_ROW_COUNT || pendingByteCount >= Batch.TARGET_BYTE_COUNT) {
      flushBatches();
    }
  }

  /**
   * Merges a small segment with a predecessor of similar size. Inserting n rows one by one thus
   * copies each of them log n times, and leaves log n small segments.
   */
  void addSegment(Segment segment) {
    flushBatches();
    if (!segments.isEmpty()
        && segments.getLast() instanceof LocalSegment previous
        && segment instanceof LocalSegment next
        && previous.getRowCount() <= 2 * next.getRowCount()
        && previous.getRowCount() + next.getRowCount() <= Batch.TARGET_ROW_COUNT
        && previous.getByteCount() + next.getByteCount() <= Batch.TARGET_BYTE_COUNT) {
      segments.removeLast();
      Iterables.addAll(pendingBatches, Iterables.concat(previous.readRows(), next.readRows()));
      flushBatches();
    } else {
      segments.add(segment);
    }
  }

  /**
   * Adds the rows of {@code source} except those whose numbers {@code removedRows} yields in order.
   */
  void addRemainingRows(List<Segment> source, LongIterator removedRows) {
    long nextRemoved = removedRows.hasNext() ? removedRows.nextLong() : Long.MAX_VALUE;
    long rowNumber = 0;
    for (Segment segment : source) {
      if (nextRemoved >= rowNumber + segment.getRowCount()) {
        addSegment(segment);
        rowNumber += segment.getRowCount();
        continue;
      }
      for (Batch batch : segment.readRows()) {
        WorkMeter.chargeLoop(batch.rowCount());
        int[] retainedRows = new int[batch.rowCount()];
        int retainedCount = 0;
        for (int row = 0; row < batch.rowCount(); row++) {
          if (rowNumber++ == nextRemoved) {
            nextRemoved = removedRows.hasNext() ? removedRows.nextLong() : Long.MAX_VALUE;
          } else {
            retainedRows[retainedCount++] = row;
          }
        }
        addBatch(Batches.retainRows(batch, retainedRows, retainedCount));
      }
      flushBatches();
    }
  }

  List<Segment> finishSegments() {
    flushBatches();
    return segments;
  }

  private void flushBatches() {
    if (!pendingBatches.isEmpty()) {
      Batch batch = Batches.concatenate(List.copyOf(pendingBatches));
      pendingBatches.clear();
      pendingRowCount = 0;
      pendingByteCount = 0;
      addSegment(factory.apply(batch));
    }
  }
}
