package dev.shunter.executor.memory;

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

  private static final int MAXIMUM_BATCH_BYTE_COUNT = 2 << 20;

  private sealed interface Entry {}

  private record MemoryEntry(Batch batch) implements Entry {}

  private record DiskEntry(SpillFile file, long offset, int length) implements Entry {}

  private final QueryResources resources;
  private final Reservation reservation;
  private final List<Entry> entries = new ArrayList<>(2);
  private final IntArrayList rowCounts = new IntArrayList();
  private @Nullable SpillFile file;
  private long rowCount;
  private long byteCount;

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
    Entry entry;
    if (reservation.tryGrow(batchByteCount + BATCH_OVERHEAD_BYTE_COUNT)) {
      entry = new MemoryEntry(batch);
    } else {
      ByteBuffer block = BatchEncoder.encodeBatch(batch);
      int length = block.remaining();
      SpillFile target = openFile();
      entry = new DiskEntry(target, target.appendBlock(block), length);
    }
    synchronized (this) {
      entries.add(entry);
      rowCounts.add(batch.rowCount());
      rowCount += batch.rowCount();
      byteCount += batchByteCount;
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
  public long estimateReaderByteCount() {
    return Math.min(getByteCount(), MAXIMUM_BATCH_BYTE_COUNT);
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
      case DiskEntry(SpillFile source, long offset, int length) ->
          BatchDecoder.decodeBatch(source.readBlock(offset, length));
    };
  }

  @Override
  public Iterator<Batch> readBatches() {
    int batchCount = entries.size();
    return new Iterator<>() {
      private int index;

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
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private synchronized SpillFile openFile() {
    if (file == null) {
      file = new SpillFile(resources);
    }
    return file;
  }
}
