package dev.shunter.connector.postgresql;

import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A backend's record of primaries. Until the cluster's store is writable, which it is not during a
 * rolling upgrade, the record is in memory. The first change afterwards merges it into the store.
 */
final class PrimaryRecord {
  /**
   * The record in memory. A conflict follows no failover, but the cluster may have ended it. So the
   * {@code readings} since its start are kept, which turn {@code initial} into {@code primaries}.
   */
  private record Uncommitted(
      List<Primary> initial, List<HostRoles> readings, List<Primary> primaries) {
    Uncommitted(List<Primary> primaries) {
      this(primaries, List.of(), primaries);
    }

    Uncommitted applyRoles(HostRoles roles) {
      List<Primary> updated = roles.updateRecord(primaries);
      return isConflict(primaries) && isConflict(updated)
          ? new Uncommitted(
              initial, Stream.concat(readings.stream(), Stream.of(roles)).toList(), updated)
          : new Uncommitted(updated);
    }

    /** Tests whether {@code roles} could change the result of {@link #replayWithout}. */
    boolean needsReading(HostRoles roles) {
      return isConflict(primaries)
          && (readings.isEmpty()
              || !readings.getLast().listPrimaries().equals(roles.listPrimaries()));
    }

    /** Returns the record that would have resulted without the {@code dismissed} processes. */
    List<Primary> replayWithout(List<Primary> dismissed) {
      List<Primary> replayed = removeProcesses(initial, dismissed);
      for (HostRoles roles : readings) {
        replayed = removeProcesses(roles.updateRecord(replayed), dismissed);
      }
      return replayed;
    }
  }

  private final Set<String> configuredHosts;
  private volatile @Nullable PrimaryStore store;
  private volatile Uncommitted uncommitted = new Uncommitted(List.of());

  PrimaryRecord(Set<String> configuredHosts) {
    this.configuredHosts = configuredHosts;
  }

  void setStore(PrimaryStore newStore) {
    store = newStore;
  }

  /** Returns null if the record has entries that {@link #changePrimaries} must commit first. */
  @Nullable List<Primary> findPrimaries() {
    List<Primary> primaries = uncommitted.primaries();
    if (findWritableStore() instanceof PrimaryStore writableStore) {
      return primaries.isEmpty() ? writableStore.getPrimaries() : null;
    }
    return primaries;
  }

  /** Returns null if {@code roles} call for {@link #applyRoles}. */
  @Nullable List<Primary> findUnchangedPrimaries(HostRoles roles) {
    return findPrimaries() instanceof List<Primary> recorded
            && roles.updateRecord(recorded).equals(recorded)
            && !uncommitted.needsReading(roles)
        ? recorded
        : null;
  }

  /** As {@link #changePrimaries}, with roles that {@code reader} reads after the record. */
  List<Primary> applyRoles(Supplier<HostRoles> reader) {
    if (findWritableStore() instanceof PrimaryStore writableStore) {
      return commitChange(writableStore, previous -> reader.get().updateRecord(previous));
    }
    return setUncommitted(uncommitted.applyRoles(reader.get()));
  }

  /**
   * Applies {@code change}, again if another planner has changed the record meanwhile, and returns
   * the result. Must not be called concurrently.
   */
  List<Primary> changePrimaries(UnaryOperator<List<Primary>> change) {
    return findWritableStore() instanceof PrimaryStore writableStore
        ? commitChange(writableStore, change)
        : setUncommitted(new Uncommitted(change.apply(uncommitted.primaries())));
  }

  private List<Primary> setUncommitted(Uncommitted updated) {
    uncommitted = updated;
    return updated.primaries();
  }

  private List<Primary> commitChange(
      PrimaryStore writableStore, UnaryOperator<List<Primary>> change) {
    while (true) {
      List<Primary> committed = writableStore.getPrimaries();
      List<Primary> updated =
          change.apply(mergeUncommitted(committed, writableStore.getDismissedPrimaries()));
      if (updated.equals(committed) || writableStore.replacePrimaries(committed, updated)) {
        uncommitted = new Uncommitted(List.of());
        return updated;
      }
    }
  }

  /**
   * A process adds nothing if the cluster has {@code dismissed} it, nor a single one if the cluster
   * has recorded it or its successor. A single successor of the accepted primary replaces that.
   */
  private List<Primary> mergeUncommitted(List<Primary> committed, List<Primary> dismissed) {
    List<Primary> remaining = uncommitted.replayWithout(dismissed);
    if (HostRoles.listProcesses(remaining).size() == 1) {
      Primary observed = remaining.getFirst();
      if (committed.stream().anyMatch(entry -> entry.canContinue(observed))) {
        return committed;
      }
      List<Primary> configured =
          committed.stream().filter(entry -> configuredHosts.contains(entry.host())).toList();
      if (HostRoles.listProcesses(configured).size() == 1
          && HostRoles.isSuccessor(observed, configured.getFirst())) {
        return Stream.concat(
                remaining.stream(), committed.stream().filter(entry -> !configured.contains(entry)))
            .toList();
      }
    }
    return Stream.concat(committed.stream(), remaining.stream()).distinct().toList();
  }

  private static List<Primary> removeProcesses(List<Primary> primaries, List<Primary> removed) {
    return primaries.stream()
        .filter(primary -> removed.stream().noneMatch(primary::isSameProcess))
        .toList();
  }

  private static boolean isConflict(List<Primary> primaries) {
    return HostRoles.listProcesses(primaries).size() > 1;
  }

  private @Nullable PrimaryStore findWritableStore() {
    return store instanceof PrimaryStore current && current.isWritable() ? current : null;
  }
}
