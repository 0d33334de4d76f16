package dev.shunter.catalog.backend;

import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import dev.shunter.core.inference.InferredTable;
import dev.shunter.core.inference.InferredTableStore;
import dev.shunter.core.inference.MemoryTableStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a connector's writes to the replicated catalog in memory until its configuration is
 * accepted, so that a rejected reload commits nothing. Thread-safe.
 */
final class StagedStores {
  private final List<Runnable> stagedWrites = new ArrayList<>();
  private volatile boolean isCommitted;

  /**
   * Replays the staged writes, and passes all later ones to their stores. If a write throws, it and
   * the remaining ones are discarded.
   */
  synchronized void commitWrites() {
    try {
      stagedWrites.forEach(Runnable::run);
    } finally {
      stagedWrites.clear();
      isCommitted = true;
    }
  }

  boolean isCommitted() {
    return isCommitted;
  }

  /** Returns false, and runs neither argument, if the caller must write to its store. */
  private synchronized boolean tryStageWrite(Runnable localWrite, Runnable storeWrite) {
    if (!isCommitted) {
      localWrite.run();
      stagedWrites.add(storeWrite);
    }
    return !isCommitted;
  }

  InferredTableStore wrapTableStore(InferredTableStore store) {
    return new InferredTableStore() {
      private volatile @Nullable MemoryTableStore stagedStore;

      @Override
      public Map<String, InferredTable> getTables() {
        MemoryTableStore staged = stagedStore;
        return (isCommitted || staged == null ? store : staged).getTables();
      }

      @Override
      public void updateTables(Map<String, UnaryOperator<InferredTable>> updates) {
        Map<String, UnaryOperator<InferredTable>> batch = Map.copyOf(updates);
        Runnable localWrite =
            () -> {
              MemoryTableStore staged = new MemoryTableStore(getTables());
              staged.updateTables(batch);
              stagedStore = staged;
            };
        if (!tryStageWrite(localWrite, () -> store.updateTables(batch))) {
          store.updateTables(batch);
        }
      }

      @Override
      public boolean isWritable() {
        return store.isWritable();
      }

      @Override
      public SortedSet<String> getReleasedFacts() {
        return store.getReleasedFacts();
      }
    };
  }

  /** A replayed write has no effect if another planner has changed the record meanwhile. */
  PrimaryStore wrapPrimaryStore(PrimaryStore store) {
    return new PrimaryStore() {
      private volatile @Nullable List<Primary> stagedPrimaries;

      @Override
      public List<Primary> getPrimaries() {
        List<Primary> staged = stagedPrimaries;
        return isCommitted || staged == null ? store.getPrimaries() : staged;
      }

      @Override
      public List<Primary> getDismissedPrimaries() {
        return store.getDismissedPrimaries();
      }

      @Override
      public boolean isWritable() {
        return store.isWritable();
      }

      @Override
      public boolean replacePrimaries(List<Primary> expected, List<Primary> updated) {
        return tryStageWrite(
                () -> stagedPrimaries = updated, () -> store.replacePrimaries(expected, updated))
            || store.replacePrimaries(expected, updated);
      }
    };
  }
}
