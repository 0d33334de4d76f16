package dev.shunter.bench.faults;

import dev.shunter.bench.history.Execution;
import dev.shunter.bench.load.QueryRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a fault run recorded. All times are {@link System#nanoTime} values of one JVM.
 *
 * @param trainedNanosById when each observation was first seen in a model
 * @param missingObservationIds the observations that some planner's model lacked after the run
 * @param checksumsByVersion the model checksums that any planner reported for each version
 */
record History(
    List<Operation> operations,
    List<Outage> outages,
    List<LedgerWrite> writes,
    Map<String, Long> trainedNanosById,
    Set<String> missingObservationIds,
    List<Execution> executions,
    Map<Long, Set<String>> checksumsByVersion) {

  /**
   * One query of a client.
   *
   * @param planner empty if no planner accepted a connection for the query
   * @param observationId null if the query failed or read no backend, or its planner failed before
   *     it named the id
   */
  record Operation(String planner, QueryRecord record, @Nullable String observationId) {
    boolean isVersionQuery() {
      return record.query().equals(VersionCheck.VERSION_QUERY);
    }
  }

  /**
   * One injected fault.
   *
   * @param startNanos before the injection began
   * @param injectedNanos after the injection was complete
   * @param repairNanos before the repair began
   * @param endNanos after every planner had answered for every backend again
   */
  record Outage(Fault fault, long startNanos, long injectedNanos, long repairNanos, long endNanos) {
    /** Adds an outage for the common interval of each set of overlapping {@code outages}. */
    static List<Outage> addIntersections(Collection<Outage> outages) {
      List<Outage> result = new ArrayList<>();
      for (Outage outage : outages) {
        result.addAll(
            result.stream()
                .filter(other -> other.overlaps(outage.startNanos, outage.endNanos))
                .map(other -> other.intersectWith(outage))
                .toList());
        result.add(outage);
      }
      result.sort(Comparator.comparingLong(Outage::startNanos));
      return result;
    }

    private Outage intersectWith(Outage other) {
      return new Outage(
          fault.combineWith(other.fault),
          Math.max(startNanos, other.startNanos),
          Math.max(injectedNanos, other.injectedNanos),
          Math.min(repairNanos, other.repairNanos),
          Math.min(endNanos, other.endNanos));
    }

    boolean overlaps(long fromNanos, long toNanos) {
      return fromNanos <= endNanos && toNanos >= startNanos;
    }

    /** Returns for how long the query ran while the fault was certainly in force. */
    long getNanosInForce(QueryRecord record) {
      return Math.min(record.endNanos(), repairNanos)
          - Math.max(record.startNanos(), injectedNanos);
    }

    boolean encloses(QueryRecord record) {
      return record.startNanos() > injectedNanos && record.endNanos() < repairNanos;
    }

    boolean overlaps(QueryRecord record) {
      return overlaps(record.scheduledNanos(), record.endNanos());
    }
  }

  /**
   * A commit that leaves a backend's {@link Ledger} in {@code state}. One that failed never ends.
   */
  record LedgerWrite(String backend, Ledger.State state, long startNanos, long endNanos) {
    boolean hasFailed() {
      return endNanos == Long.MAX_VALUE;
    }
  }

  boolean isDuringOutage(QueryRecord record) {
    return outages.stream().anyMatch(outage -> outage.overlaps(record));
  }

  List<QueryRecord> getRecords() {
    return operations.stream().map(Operation::record).toList();
  }

  List<Operation> getAnsweredOperations() {
    return operations.stream().filter(operation -> operation.record().error() == null).toList();
  }
}
