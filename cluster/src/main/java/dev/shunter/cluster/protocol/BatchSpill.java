package dev.shunter.cluster.protocol;

import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.RecordBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A FIFO queue of the untrained batches that exceed the memory limit of the {@link BatchStore}. The
 * newest stay in a write buffer; the others are only in the batch log, so a spill writes nothing.
 */
final class BatchSpill {
  /** The memory limit, divided by the size at which the write buffer is evicted. */
  private static final int BUFFER_DIVISOR = 16;

  private final Environment environment;
  private final SequencedMap<BatchId, RecordBatch> buffer = new LinkedHashMap<>();
  private final Deque<Extent> extents = new ArrayDeque<>();
  private BatchSet evicted = BatchSet.EMPTY;
  private long bufferByteCount;
  private long extentByteCount;
  private boolean isLoading;

  /** Batches that were evicted together. They count against the spill limit until all have left. */
  private record Extent(BatchSet batches, long byteCount) {}

  BatchSpill(Environment environment) {
    this.environment = environment;
  }

  boolean isEmpty() {
    return buffer.isEmpty() && evicted.isEmpty();
  }

  boolean isFull() {
    return !isEmpty() && bufferByteCount + extentByteCount >= environment.getSpillLimitBytes();
  }

  boolean containsBatch(BatchId id) {
    return buffer.containsKey(id) || evicted.contains(id);
  }

  Collection<RecordBatch> getBufferedBatches() {
    return buffer.values();
  }

  BatchSet getInventory() {
    return evicted.add(BatchSet.collectRecords(buffer.values()));
  }

  void addBatch(RecordBatch batch) {
    buffer.put(batch.id(), batch);
    bufferByteCount += batch.getByteCount();
  }

  /** Empties a full write buffer, up to the first batch that is not fsynced. */
  void evictBatches(Predicate<BatchId> isDurable) {
    if (bufferByteCount < environment.getBatchMemoryLimitBytes() / BUFFER_DIVISOR) {
      return;
    }
    List<RecordBatch> batches = new ArrayList<>();
    while (!buffer.isEmpty() && isDurable.test(buffer.firstEntry().getKey())) {
      batches.add(buffer.pollFirstEntry().getValue());
    }
    if (!batches.isEmpty()) {
      var extent = new Extent(BatchSet.collectRecords(batches), countBytes(batches));
      extents.add(extent);
      evicted = evicted.add(extent.batches());
      bufferByteCount -= extent.byteCount();
      extentByteCount += extent.byteCount();
    }
  }

  /** Moves some of the oldest batches to {@code consumer}, possibly after a read from the disk. */
  void takeBatches(Consumer<RecordBatch> consumer) {
    if (evicted.isEmpty()) {
      buffer.values().forEach(consumer);
      buffer.clear();
      bufferByteCount = 0;
    } else if (!isLoading) {
      isLoading = true;
      environment.readBatches(
          evicted,
          batches -> {
            isLoading = false;
            // Some may have been trained during the read.
            batches.stream().filter(batch -> evicted.contains(batch.id())).forEach(consumer);
            removeEvictedBatches(BatchSet.collectRecords(batches));
          });
    }
  }

  void removeBatches(BatchSet trained) {
    buffer.keySet().removeIf(trained::contains);
    bufferByteCount = countBytes(buffer.values());
    removeEvictedBatches(trained);
  }

  private void removeEvictedBatches(BatchSet removed) {
    evicted = evicted.subtract(removed);
    while (!extents.isEmpty()
        && extents.getFirst().batches().subtract(evicted).equals(extents.getFirst().batches())) {
      extentByteCount -= extents.removeFirst().byteCount();
    }
  }

  private static long countBytes(Collection<RecordBatch> batches) {
    return batches.stream().mapToLong(RecordBatch::getByteCount).sum();
  }
}
