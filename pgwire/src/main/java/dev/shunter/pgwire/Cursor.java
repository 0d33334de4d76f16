package dev.shunter.pgwire;

import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSource;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A position in a complete result. Position 0 is before the first row, position n is on row n, and
 * the row count plus one is after the last row.
 */
public final class Cursor {
  private static final Batch NO_BATCH = new Batch(List.of(), 0);

  private final List<ResultColumn> columns;
  private final BatchSource source;
  private final boolean isBinary;
  private long position;
  private @Nullable Iterator<Batch> batches;
  private Batch batch = NO_BATCH;
  private long batchStart;

  /** The portal, and each fetched range that is still open. */
  private int referenceCount = 1;

  private Runnable onRelease = () -> {};

  Cursor(List<ResultColumn> columns, BatchSource source, boolean isBinary) {
    this.columns = columns;
    this.source = source;
    this.isBinary = isBinary;
  }

  public List<ResultColumn> getColumns() {
    return columns;
  }

  public long getRowCount() {
    return source.getRowCount();
  }

  public long getPosition() {
    return position;
  }

  /** Moves to {@code newPosition}, limited to the positions before and after the result. */
  public void setPosition(long newPosition) {
    position = Math.clamp(newPosition, 0, getRowCount() + 1);
  }

  /**
   * Moves over up to {@code count} following rows and returns them, as a view of the result that
   * the caller must close.
   */
  public BatchSource fetchForward(long count) {
    long start = Math.min(position, getRowCount());
    long rowCount = Math.min(count, getRowCount() - start);
    setPosition(rowCount < count ? Long.MAX_VALUE : position + count);
    return new RowRange(start, rowCount, false);
  }

  /** Moves over up to {@code count} preceding rows and returns them, nearest first. */
  public BatchSource fetchBackward(long count) {
    long end = Math.max(position - 1, 0);
    long rowCount = Math.min(count, end);
    setPosition(position - count);
    return new RowRange(end - rowCount, rowCount, true);
  }

  /**
   * Returns up to {@code rowLimit} following rows, and moves over them as they are read. Unlike
   * {@link #fetchForward}, it needs no row count, so the result may still be in production.
   */
  Iterator<Batch> readFollowingRows(long rowLimit) {
    return new Iterator<>() {
      private long remainingCount = rowLimit;

      @Override
      public boolean hasNext() {
        return remainingCount > 0 && seekRow(position);
      }

      @Override
      public Batch next() {
        Batch part = readPart(position, remainingCount, false);
        position += part.rowCount();
        remainingCount -= part.rowCount();
        return part;
      }
    };
  }

  /** Tests whether {@code rows} were fetched from a cursor that was declared BINARY. */
  static boolean isFromBinaryCursor(BatchSource rows) {
    return rows instanceof RowRange range && range.isBinary();
  }

  long estimateByteCount() {
    return source.estimateReaderByteCount();
  }

  /** Closes the result, and runs {@code action}, once all fetched ranges are closed too. */
  void close(Runnable action) {
    onRelease = action;
    releaseReference();
  }

  private void releaseReference() {
    if (--referenceCount == 0) {
      source.close();
      onRelease.run();
    }
  }

  /** Makes {@code batch} the one that holds the zero-based {@code row}; false if there is none. */
  private boolean seekRow(long row) {
    if (batches == null || row < batchStart || row > batchStart + batch.rowCount()) {
      BatchSource.Pass pass = source.readBatchesFrom(row);
      batches = pass.batches();
      batch = NO_BATCH;
      batchStart = pass.firstRow();
    }
    while (row >= batchStart + batch.rowCount()) {
      if (!batches.hasNext()) {
        return false;
      }
      // After a failed read, the next seek starts a new pass.
      Iterator<Batch> current = batches;
      batches = null;
      batchStart += batch.rowCount();
      batch = current.next();
      batches = current;
    }
    return true;
  }

  /** Returns up to {@code rowLimit} rows of one batch, starting at the zero-based {@code row}. */
  private Batch readPart(long row, long rowLimit, boolean isReversed) {
    if (rowLimit == 0 || !seekRow(row)) {
      throw new NoSuchElementException();
    }
    int first = (int) (row - batchStart);
    int count = (int) Math.min(rowLimit, isReversed ? first + 1 : batch.rowCount() - first);
    if (count == batch.rowCount() && !isReversed) {
      return batch;
    }
    int step = isReversed ? -1 : 1;
    return batch.gather(
        IntStream.range(0, count).map(index -> first + step * index).toArray(), count);
  }

  private final class RowRange implements BatchSource {
    private final long start;
    private final long rowCount;
    private final boolean isReversed;
    private boolean isClosed;

    RowRange(long start, long rowCount, boolean isReversed) {
      referenceCount++;
      this.start = start;
      this.rowCount = rowCount;
      this.isReversed = isReversed;
    }

    boolean isBinary() {
      return isBinary;
    }

    @Override
    public long getRowCount() {
      return rowCount;
    }

    @Override
    public Iterator<Batch> readBatches() {
      return new Iterator<>() {
        private long remainingCount = rowCount;

        @Override
        public boolean hasNext() {
          return remainingCount > 0;
        }

        @Override
        public Batch next() {
          long row = isReversed ? start + remainingCount - 1 : start + rowCount - remainingCount;
          Batch part = readPart(row, remainingCount, isReversed);
          remainingCount -= part.rowCount();
          return part;
        }
      };
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        releaseReference();
      }
    }
  }
}
