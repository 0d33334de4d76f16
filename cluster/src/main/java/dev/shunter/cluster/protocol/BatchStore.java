package dev.shunter.cluster.protocol;

import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.RecordBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The untrained batches that this node holds, of every origin. The oldest are in memory, and the
 * rest in a {@link BatchSpill}; journal/cluster-spill.md explains the order.
 */
final class BatchStore {
  /** A disk that is this far behind gets no more batches, and so acknowledges none. */
  private static final long MAXIMUM_UNSYNCED_BYTES = 32 << 20;

  private final Environment environment;
  private final Map<BatchId, RecordBatch> batches = new LinkedHashMap<>();
  private final Map<BatchId, List<Runnable>> syncCallbacks = new LinkedHashMap<>();
  private final BatchSpill spill;
  private BatchSet trained = BatchSet.EMPTY;

  /** The batches that earlier incarnations wrote, which stay on the disk until the leader asks. */
  private BatchSet inherited;

  private long byteCount;
  private long unsyncedByteCount;
  private boolean isDiskStalled;

  BatchStore(Environment environment, BatchSet inherited) {
    this.environment = environment;
    this.inherited = inherited;
    spill = new BatchSpill(environment);
  }

  /** Returns the oldest batches, up to the memory limit, in order of arrival. */
  Collection<RecordBatch> getBatches() {
    return batches.values();
  }

  boolean containsBatch(BatchId id) {
    return batches.containsKey(id) || spill.containsBatch(id);
  }

  /** A stalled disk may still complete batches, while its Raft log reports none as trained. */
  void setDiskStalled(boolean isStalled) {
    isDiskStalled = isStalled;
  }

  boolean isEmpty() {
    return batches.isEmpty() && spill.isEmpty();
  }

  /** Returns whether the batches exceed both the memory limit and the spill limit. */
  boolean isFull() {
    return spill.isFull();
  }

  BatchSet getInventory() {
    return listQueuedBatches().add(inherited);
  }

  private BatchSet listQueuedBatches() {
    return BatchSet.collectRecords(batches.values()).add(spill.getInventory());
  }

  boolean isTrained(BatchSet inventory) {
    return trained.containsAll(inventory);
  }

  /** Passes some of the batches in {@code requested} to {@code callback}, if it holds any. */
  void readBatches(BatchSet requested, Consumer<List<RecordBatch>> callback) {
    List<RecordBatch> found =
        Stream.concat(batches.values().stream(), spill.getBufferedBatches().stream())
            .filter(batch -> requested.contains(batch.id()))
            .toList();
    if (found.isEmpty() && !(inherited.isEmpty() && spill.isEmpty())) {
      environment.readBatches(requested, callback);
    } else {
      callback.accept(found);
    }
  }

  /** Includes the trained batches that are still on the disk. */
  void listStoredBatches(Consumer<BatchSet> callback) {
    environment.listStoredBatches(callback);
  }

  /** Like {@link #readBatches}, for the batches that {@link #listStoredBatches} has listed. */
  void readStoredBatches(BatchSet requested, Consumer<List<RecordBatch>> callback) {
    environment.readBatches(requested, callback);
  }

  /** Returns the part of {@code inventory} that is neither queued here nor trained. */
  BatchSet findMissing(BatchSet inventory) {
    return inventory.subtract(trained).subtract(listQueuedBatches());
  }

  /**
   * Calls {@code onDurable} once the batch is fsynced here, or at once if it is trained.
   *
   * @return whether the batch is new to this node
   */
  boolean storeBatch(RecordBatch batch, Runnable onDurable) {
    BatchId id = batch.id();
    List<Runnable> waiting = syncCallbacks.get(id);
    if (waiting != null) {
      waiting.add(onDurable);
      return false;
    }
    if (containsBatch(id) || trained.contains(id)) {
      onDurable.run();
      return false;
    }
    if (unsyncedByteCount > MAXIMUM_UNSYNCED_BYTES || (isDiskStalled && isMemoryFull())) {
      return false;
    }
    long size = batch.getByteCount();
    List<Runnable> callbacks = new ArrayList<>(List.of(onDurable));
    if (!isMemoryFull()) {
      addToMemory(batch);
    } else {
      spill.addBatch(batch);
    }
    syncCallbacks.put(id, callbacks);
    unsyncedByteCount += size;
    environment.writeBatch(
        batch,
        () -> {
          syncCallbacks.remove(id);
          unsyncedByteCount -= size;
          callbacks.forEach(Runnable::run);
        });
    return true;
  }

  private boolean isMemoryFull() {
    return !spill.isEmpty() || byteCount >= environment.getBatchMemoryLimitBytes();
  }

  private void addToMemory(RecordBatch batch) {
    if (batches.put(batch.id(), batch) == null) {
      byteCount += batch.getByteCount();
    }
  }

  void handleTick() {
    if (byteCount < environment.getBatchMemoryLimitBytes()) {
      spill.takeBatches(this::addToMemory);
    }
    spill.evictBatches(id -> !syncCallbacks.containsKey(id));
  }

  /** Drops trained batches: the Raft entry that covers them is on a majority. */
  void setTrained(BatchSet newTrained) {
    if (!newTrained.containsAll(trained)) {
      // The next incarnation reloads the dropped batches from the log, and the leader collects
      // them.
      throw new IllegalStateException("the leader's snapshot lacks batches that were trained here");
    }
    trained = newTrained;
    for (var iterator = batches.values().iterator(); iterator.hasNext(); ) {
      RecordBatch batch = iterator.next();
      if (trained.contains(batch.id())) {
        byteCount -= batch.getByteCount();
        iterator.remove();
      }
    }
    spill.removeBatches(trained);
    inherited = inherited.subtract(trained);
  }
}
