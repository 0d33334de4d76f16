package dev.shunter.segments.read;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.PartRights;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.TableCopy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Proves that the backend still lets one run read each part whose copy it has used. */
final class RightsChecks {
  private record Check(TableCopy copy, Future<Boolean> isReadable) {}

  private record ReachedParts(PartRights source, Set<Object> parts) {}

  private final BackendCopies backend;
  private final CancellationToken cancellation = new CancellationToken();
  private final Set<Object> checkedParts = new HashSet<>(0);
  private final List<Check> checks = new ArrayList<>(0);
  private final Map<TableCopy, ReachedParts> reachedParts = new HashMap<>(0);

  RightsChecks(BackendCopies backend) {
    this.backend = backend;
  }

  /**
   * Starts a check of the parts that {@code fragment} reads, or under a limit, notes those that it
   * reaches.
   */
  synchronized void addReads(FragmentRead fragment) {
    if (!(backend.findSource() instanceof PartRights source && source.hasPartRights())) {
      return;
    }
    for (ScanRead read : fragment.listReads()) {
      TableCopy copy = read.getTableRead().copy();
      if (fragment.getFragment().isLimitedScan()) {
        read.recordUsedParts(
            reachedParts.computeIfAbsent(
                    copy, _ -> new ReachedParts(source, ConcurrentHashMap.newKeySet()))
                .parts);
      } else {
        requestCheck(source, copy, read.collectParts());
      }
    }
  }

  /** Removes from {@code parts} those that an earlier check covers, and checks the others. */
  private void requestCheck(PartRights source, TableCopy copy, Set<Object> parts) {
    parts.removeAll(checkedParts);
    if (checkedParts.addAll(parts)) {
      checks.add(
          new Check(copy, backend.startRightsCheck(source, Set.copyOf(parts), cancellation)));
    }
  }

  /**
   * Tests whether all parts can be read, and drops a copy that has a denied one.
   *
   * @param waiter returns the result of a check, or null if it fails or is late
   */
  boolean validateAll(Function<Future<Boolean>, @Nullable Boolean> waiter) {
    try {
      for (Check check : completeChecks()) {
        if (!(waiter.apply(check.isReadable) instanceof Boolean isReadable)) {
          return false;
        }
        if (!isReadable) {
          check.copy.resetCopy();
          return false;
        }
      }
      return true;
    } finally {
      cancelChecks();
    }
  }

  /** Ends the checks that are still running. */
  synchronized void cancelChecks() {
    if (checks.stream().anyMatch(check -> !check.isReadable.isDone())) {
      cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "the run has ended"));
    }
  }

  private synchronized List<Check> completeChecks() {
    reachedParts.forEach((copy, reached) -> requestCheck(reached.source, copy, reached.parts));
    return List.copyOf(checks);
  }
}
