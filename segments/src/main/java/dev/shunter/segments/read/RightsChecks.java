package dev.shunter.segments.read;

import static java.util.Objects.requireNonNull;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.segments.replication.Replica;
import dev.shunter.segments.table.TableRead;
import dev.shunter.segments.table.TableVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Proves that the backend still lets one run read each part whose copy it has used. The checks of
 * predictable reads run beside the barrier. Thread-safe.
 */
final class RightsChecks {
  /** A prediction may have this many times the parts that the scan last used. */
  private static final int MAXIMUM_PREDICTION_RATIO = 4;

  private final Replica replica;
  private final Set<Object> checkedParts = new HashSet<>(0);
  private final Set<Table> checkedTables = new HashSet<>(0);
  private final List<CompletableFuture<Boolean>> checks = new ArrayList<>(0);
  private final Map<Table, Set<Object>> reachedParts = new HashMap<>(0);
  private final Map<Table, TableState> readStates = new HashMap<>(0);

  RightsChecks(Replica replica) {
    this.replica = replica;
  }

  /**
   * Starts a check of the parts that the scan's own conditions select in the latest version.
   *
   * @param isExact false if the keys of a join may exclude some of them
   */
  synchronized void addPlannedScan(FilteredScan scan, boolean isExact, EvaluationContext context) {
    try {
      if (replica.findLatestVersion(scan.getTable()) instanceof TableVersion version
          && version.readRows(scan.createConstraints(context), scan.getColumns())
              instanceof TableRead read) {
        Set<Object> parts = ScanRead.collectParts(read);
        if (isExact || parts.size() <= MAXIMUM_PREDICTION_RATIO * scan.getUsedPartCount()) {
          requestCheck(read.table(), read.state(), parts);
        }
      }
    } catch (SqlException _) {
      // The scan raises the error of its filter, if it runs at all.
    }
  }

  /**
   * Starts a check of the parts that {@code read} has, or under a limit, notes those that it
   * reaches.
   */
  synchronized void addRead(ScanRead read, boolean isLimited) {
    Table table = read.getTableRead().table();
    TableState state = read.getTableRead().state();
    if (isLimited) {
      readStates.put(table, state);
      read.recordUsedParts(reachedParts.computeIfAbsent(table, _ -> ConcurrentHashMap.newKeySet()));
    } else {
      Set<Object> parts = ScanRead.collectParts(read.getTableRead());
      read.getScan().setUsedPartCount(Math.max(1, parts.size()));
      requestCheck(table, state, parts);
    }
  }

  /** Starts the remaining checks, after the last read, and returns the results of all. */
  synchronized List<CompletableFuture<Boolean>> completeChecks() {
    reachedParts.forEach(
        (table, parts) -> requestCheck(table, requireNonNull(readStates.get(table)), parts));
    return List.copyOf(checks);
  }

  /** Ends the checks that are still running. */
  synchronized void cancelChecks() {
    checks.forEach(check -> check.cancel(false));
  }

  /** Removes from {@code parts} those that an earlier check covers, and checks the others. */
  private void requestCheck(Table table, TableState state, Set<Object> parts) {
    // A statement that skips all parts also fails without the right to read one.
    if (parts.isEmpty()
        && !checkedTables.contains(table)
        && state instanceof TableState.Parts listed
        && !listed.parts().isEmpty()) {
      parts.add(listed.parts().iterator().next());
    }
    parts.removeAll(checkedParts);
    if (checkedParts.addAll(parts)) {
      checkedTables.add(table);
      checks.add(replica.checkRights(table, Set.copyOf(parts)));
    }
  }
}
