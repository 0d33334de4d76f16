package dev.shunter.connector.postgresql;

import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A backend's record of primaries. Until the cluster's store is writable, which it is not during a
 * rolling upgrade, the record is in memory. The first change afterwards merges it into the store.
 */
final class PrimaryRecord {
  private volatile @Nullable PrimaryStore store;
  private volatile List<Primary> uncommittedPrimaries = List.of();

  void setStore(PrimaryStore newStore) {
    store = newStore;
  }

  /** Returns null if the record has entries that {@link #changePrimaries} must commit first. */
  @Nullable List<Primary> findPrimaries() {
    List<Primary> uncommitted = uncommittedPrimaries;
    if (findWritableStore() instanceof PrimaryStore writableStore) {
      return uncommitted.isEmpty() ? writableStore.getPrimaries() : null;
    }
    return uncommitted;
  }

  /**
   * Applies {@code change}, again if another planner has changed the record meanwhile, and returns
   * the result. Must not be called concurrently.
   */
  List<Primary> changePrimaries(UnaryOperator<List<Primary>> change) {
    if (!(findWritableStore() instanceof PrimaryStore writableStore)) {
      List<Primary> updated = change.apply(uncommittedPrimaries);
      uncommittedPrimaries = updated;
      return updated;
    }
    while (true) {
      List<Primary> committed = writableStore.getPrimaries();
      List<Primary> updated =
          change.apply(mergeUncommitted(committed, writableStore.getDismissedPrimaries()));
      if (updated.equals(committed) || writableStore.replacePrimaries(committed, updated)) {
        uncommittedPrimaries = List.of();
        return updated;
      }
    }
  }

  /**
   * A process adds nothing if the cluster has {@code dismissed} it, nor a single one if the cluster
   * has recorded it or its successor. A single successor of the accepted primary replaces that.
   */
  private List<Primary> mergeUncommitted(List<Primary> committed, List<Primary> dismissed) {
    List<Primary> uncommitted =
        uncommittedPrimaries.stream()
            .filter(primary -> dismissed.stream().noneMatch(primary::isSameProcess))
            .toList();
    if (HostRoles.listProcesses(uncommitted).size() == 1) {
      Primary observed = uncommitted.getFirst();
      if (committed.stream().anyMatch(entry -> entry.canContinue(observed))) {
        return committed;
      }
      if (HostRoles.listProcesses(committed).size() == 1
          && HostRoles.isSuccessor(observed, committed.getFirst())) {
        return uncommitted;
      }
    }
    return Stream.concat(committed.stream(), uncommitted.stream()).distinct().toList();
  }

  private @Nullable PrimaryStore findWritableStore() {
    return store instanceof PrimaryStore current && current.isWritable() ? current : null;
  }
}
