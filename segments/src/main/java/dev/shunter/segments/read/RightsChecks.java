package dev.shunter.segments.read;

import dev.shunter.core.catalog.Table;
import dev.shunter.segments.replication.Replica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Proves that the backend still lets one run read each part whose copy it has used. */
final class RightsChecks {
  private final Replica replica;
  private final Set<Object> checkedParts = new HashSet<>(0);
  private final List<CompletableFuture<Boolean>> checks = new ArrayList<>(0);
  private final Map<Table, Set<Object>> reachedParts = new HashMap<>(0);

  RightsChecks(Replica replica) {
    this.replica = replica;
  }

  /**
   * Starts a check of the parts that {@code read} has, or under a limit, notes those that it
   * reaches.
   */
  synchronized void addRead(ScanRead read, boolean isLimited) {
    Table table = read.getTableRead().table();
    if (isLimited) {
      read.recordUsedParts(reachedParts.computeIfAbsent(table, _ -> ConcurrentHashMap.newKeySet()));
    } else {
      requestCheck(table, read.collectParts());
    }
  }

  /** Starts the remaining checks, after the last read, and returns the results of all. */
  synchronized List<CompletableFuture<Boolean>> completeChecks() {
    reachedParts.forEach(this::requestCheck);
    return List.copyOf(checks);
  }

  /** Ends the checks that are still running. */
  synchronized void cancelChecks() {
    checks.forEach(check -> check.cancel(false));
  }

  /** Removes from {@code parts} those that an earlier check covers, and checks the others. */
  private void requestCheck(Table table, Set<Object> parts) {
    parts.removeAll(checkedParts);
    if (checkedParts.addAll(parts)) {
      checks.add(replica.checkRights(table, Set.copyOf(parts)));
    }
  }
}
