package dev.shunter.executor.memory;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.executor.batch.Batches;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of batches that stay in memory while it is available, and go to disk otherwise.
 * Thread-safe; reading starts after the last batch was added.
 */
public final class BatchBuffer implements BatchSource, Iterable<Batch> {
  /** The heap size of a batch and its vectors apart from their values, roughly. */
  private static final int BATCH_OVERHEAD_BYTE_COUNT = 128;

  private static final int MAXIMUM_BATCH_BYTE_COUNT = Batch.TARGET_BYTE_COUNT;

  /**
   * An array may refer to one value many times, which encoding it for a disk or a client copies.
   */
  private static final int MAXIMUM_ROW_BYTE_COUNT = 128 << 20;

  /** Encoding needs the block, and a copy while the block grows. */
  private static final int CODEC_COPY_COUNT = 2;

  private sealed interface Entry {}

  private record MemoryEntry(Batch batch) implements Entry {}

  private record DiskEntry(SpillStream stream, long offset, int length) implements Entry {}

  private final QueryResources resources;
  private final Reservation reservation;
  private final List<Entry> entries = new ArrayList<>(2);
  private final IntArrayList rowCounts = new IntArrayList();
  private @Nullable SpillStream stream;
  private long rowCount;
  private long byteCount;
  private long largeRowReaderByteCount;

  /** Creates a buffer that keeps at most {@code memoryLimit} bytes in memory. */
  public BatchBuffer(QueryResources resources, long memoryLimit) {
    this.resources = resources;
    reservation = resources.createReservation(memoryLimit);
  }

  /** Adds a batch, in several parts if its rows are wide, so that each part is cheap to read. */
  public void addBatch(Batch batch) {
    long batchByteCount = batch.estimateByteCount();
    if (batchByteCount > MAXIMUM_BATCH_BYTE_COUNT && batch.rowCount() > 1) {
      addBatch(Batches.sliceRows(batch, 0, batch.rowCount() / 2));
      addBatch(Batches.sliceRows(batch, batch.rowCount() / 2, batch.rowCount()));
      return;
    }
    if (batchByteCount > MAXIMUM_ROW_BYTE_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a row takes %d bytes of memory, and the limit is %d"
              .formatted(batchByteCount, MAXIMUM_ROW_BYTE_COUNT));
    }
    Entry entry;
    if (reservation.tryGrow(batchByteCount + BATCH_OVERHEAD_BYTE_COUNT)) {
      entry = new MemoryEntry(batch);
    } else {
      entry = writeBatch(batch, batchByteCount);
    }
    synchronized (this) {
      entries.add(entry);
      rowCounts.add(batch.rowCount());
      rowCount += batch.rowCount();
      byteCount += batchByteCount;
      if (batchByteCount > MAXIMUM_BATCH_BYTE_COUNT) {
        // A reader holds the row's encoding, and also the row if it was read from disk.
        int copyCount = entry instanceof DiskEntry ? 2 : 1;
        largeRowReaderByteCount = Math.max(largeRowReaderByteCount, copyCount * batchByteCount);
      }
    }
  }

  @Override
  public synchronized long getRowCount() {
    return rowCount;
  }

  /** Returns the estimated heap size of all batches, including those on disk. */
  public synchronized long getByteCount() {
    return byteCount;
  }

  @Override
  public synchronized long estimateReaderByteCount() {
    return Math.max(largeRowReaderByteCount, Math.min(byteCount, MAXIMUM_BATCH_BYTE_COUNT));
  }

  public int getBatchCount() {
    return entries.size();
  }

  public int getBatchRowCount(int index) {
    return rowCounts.getInt(index);
  }

  public Batch readBatch(int index) {
    return switch (entries.get(index)) {
      case MemoryEntry(Batch batch) -> batch;
      case DiskEntry(SpillStream source, long offset, int length) -> {
        WorkMeter.chargeLoop(length / 16);
        yield BatchDecoder.decodeBatch(source.readBlock(offset, length));
      }
    };
  }

  @Override
  public Iterator<Batch> readBatches() {
    return createIterator(0);
  }

  @Override
  public Pass readBatchesFrom(long row) {
    int index = 0;
    long firstRow = 0;
    while (index < entries.size() && firstRow + rowCounts.getInt(index) <= row) {
      firstRow += rowCounts.getInt(index++);
    }
    return new Pass(firstRow, createIterator(index));
  }

  private Iterator<Batch> createIterator(int firstIndex) {
    int batchCount = entries.size();
    return new Iterator<>() {
      private int index = firstIndex;

      @Override
      public boolean hasNext() {
        return index < batchCount;
      }

      @Override
      public Batch next() {
        return readBatch(index++);
      }
    };
  }

  @Override
  public Iterator<Batch> iterator() {
    return readBatches();
  }

  @Override
  public synchronized void close() {
    entries.clear();
    reservation.close();
    if (stream != null) {
      stream.close();
      stream = null;
    }
  }

  private DiskEntry writeBatch(Batch batch, long batchByteCount) {
    WorkMeter.chargeLoop(batchByteCount / 16);
    try (Reservation encoding = resources.createReservation()) {
      if (batchByteCount > MAXIMUM_BATCH_BYTE_COUNT) {
        encoding.grow(CODEC_COPY_COUNT * batchByteCount, "spilling a large row");
      }
      ByteBuffer block = BatchEncoder.encodeBatch(batch);
      SpillStream target = openStream();
      return new DiskEntry(target, target.appendBlock(block), block.limit());
    }
  }

  private synchronized SpillStream openStream() {
    if (stream == null) {
      stream = new SpillStream(resources);
    }
    return stream;
  }
}
