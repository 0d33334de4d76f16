package dev.shunter.tables;

import com.google.common.base.Verify;
import com.google.common.collect.Iterators;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.core.vector.LongVector;
import dev.shunter.executor.batch.Batches;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongIterators;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Reads the result of UPDATE or DELETE, whose last column has ascending row numbers. A number
 * repeats if a join matched its row several times; only the first counts, as in PostgreSQL.
 */
final class RowLookup {
  private RowLookup() {}

  static LongIterator iterateRowNumbers(BatchSource values) {
    Iterator<Batch> batches = removeRepetitions(values);
    return new LongIterator() {
      private LongIterator numbers = LongIterators.EMPTY_ITERATOR;

      @Override
      public boolean hasNext() {
        while (!numbers.hasNext() && batches.hasNext()) {
          Batch batch = batches.next();
          numbers = LongIterators.wrap(getRowNumbers(batch), 0, batch.rowCount());
        }
        return numbers.hasNext();
      }

      @Override
      public long nextLong() {
        return numbers.nextLong();
      }
    };
  }

  /** Passes parts of {@code values} to {@code sink}, each with the rows that its numbers select. */
  static void joinRows(List<Segment> segments, BatchSource values, BiConsumer<Batch, Batch> sink) {
    Iterator<Segment> remainingSegments = segments.iterator();
    Iterator<Batch> segmentBatches = Collections.emptyIterator();
    Batch rows = new Batch(List.of(), 0);
    long endNumber = 0;
    for (Iterator<Batch> batches = removeRepetitions(values); batches.hasNext(); ) {
      Batch batch = batches.next();
      long[] numbers = getRowNumbers(batch);
      for (int start = 0; start < batch.rowCount(); ) {
        while (numbers[start] >= endNumber) {
          if (segmentBatches.hasNext()) {
            rows = segmentBatches.next();
            endNumber += rows.rowCount();
            continue;
          }
          Segment segment = remainingSegments.next();
          if (numbers[start] >= endNumber + segment.getRowCount()) {
            endNumber += segment.getRowCount();
          } else {
            segmentBatches = segment.readRows().iterator();
          }
        }
        IntArrayList selectedRows = new IntArrayList();
        int end = start;
        while (end < batch.rowCount() && numbers[end] < endNumber) {
          selectedRows.add((int) (numbers[end++] - endNumber + rows.rowCount()));
        }
        sink.accept(
            Batches.sliceRows(batch, start, end),
            Batches.retainRows(rows, selectedRows.elements(), selectedRows.size()));
        start = end;
      }
    }
  }

  private static Iterator<Batch> removeRepetitions(BatchSource values) {
    long[] previousNumber = {-1};
    return Iterators.transform(
        values.readBatches(),
        batch -> {
          long[] numbers = getRowNumbers(batch);
          IntArrayList firstRows = new IntArrayList();
          for (int row = 0; row < batch.rowCount(); row++) {
            Verify.verify(numbers[row] >= previousNumber[0], "row numbers are not sorted");
            if (numbers[row] > previousNumber[0]) {
              firstRows.add(row);
            }
            previousNumber[0] = numbers[row];
          }
          return Batches.retainRows(batch, firstRows.elements(), firstRows.size());
        });
  }

  private static long[] getRowNumbers(Batch batch) {
    return ((LongVector) batch.columns().getLast()).values();
  }
}
