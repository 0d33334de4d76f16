package dev.shunter.tables;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.shunter.core.vector.Batch;
import dev.shunter.executor.batch.Batches;
import dev.shunter.executor.memory.BatchBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A segment in this planner's memory or spill files. */
final class LocalSegment implements Segment {
  private static final AtomicLong LAST_ID = new AtomicLong();

  private final long id = LAST_ID.incrementAndGet();
  private final BatchBuffer buffer;
  private final Runnable quotaRelease;

  LocalSegment(BatchBuffer buffer, Runnable quotaRelease) {
    this.buffer = buffer;
    this.quotaRelease = quotaRelease;
  }

  @Override
  public String getId() {
    return Long.toString(id);
  }

  @Override
  public long getRowCount() {
    return buffer.getRowCount();
  }

  @Override
  public long getByteCount() {
    return buffer.getByteCount();
  }

  @Override
  public Iterable<Batch> readColumns(List<Integer> columnIndexes) {
    int[] indexes = Ints.toArray(columnIndexes);
    return Iterables.transform(buffer, batch -> Batches.selectColumns(batch, indexes));
  }

  @Override
  public Iterable<Batch> readRows() {
    return buffer;
  }

  void close() {
    buffer.close();
    quotaRelease.run();
  }
}
