package dev.shunter.catalog.inference;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.InferredSchema.ColumnSearch;
import dev.shunter.core.connector.PinnedSnapshot;
import dev.shunter.core.connector.SharedCheck;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Searches the columns that a template divides in one backend for fractions. Concurrent executions
 * share one search and then read its snapshot, because each write gives a new one. Thread-safe.
 */
final class FractionSearch {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAXIMUM_SNAPSHOT_COUNT = 64;

  /**
   * The result of a search of the current state.
   *
   * @param snapshot null if the backend cannot read a past state
   * @param unverifiedAssumption null unless the search of its table timed out
   */
  private record Outcome(
      @Nullable PinnedSnapshot snapshot, @Nullable SchemaAssumption unverifiedAssumption) {}

  private final List<SchemaAssumption> assumptions;
  private final SharedCheck sharedSearch = new SharedCheck();
  private volatile Outcome latestOutcome = new Outcome(null, null);

  /** Concurrent scans would slow each other down until their timeout refuses the queries. */
  private final ReentrantLock snapshotSearchLock = new ReentrantLock(true);

  /** The latest ids. An execution that outlasts its entry searches its snapshot again. */
  private final Queue<String> searchedSnapshotIds =
      Queues.synchronizedQueue(EvictingQueue.create(MAXIMUM_SNAPSHOT_COUNT));

  FractionSearch(List<SchemaAssumption> assumptions) {
    this.assumptions =
        assumptions.stream().filter(one -> !one.dividedColumnIndexes().isEmpty()).toList();
  }

  List<Table> listTables() {
    return assumptions.stream().map(SchemaAssumption::table).toList();
  }

  boolean isEmpty() {
    return assumptions.isEmpty();
  }

  /**
   * Searches a state that is not older than {@code reading}, and returns it if it could be pinned.
   */
  Optional<PinnedSnapshot> searchCurrentState(
      ColumnSearch search,
      Function<List<Table>, @Nullable PinnedSnapshot> snapshotSource,
      SharedCheck.Reading reading) {
    sharedSearch.runUnlessCovered(
        reading,
        () -> {},
        () -> {
          PinnedSnapshot snapshot = snapshotSource.apply(listTables());
          latestOutcome =
              new Outcome(snapshot, searchTables(search, snapshot == null ? null : snapshot.id()));
        });
    Outcome outcome = latestOutcome;
    if (outcome.unverifiedAssumption() instanceof SchemaAssumption assumption) {
      throw createRefusal(assumption);
    }
    return Optional.ofNullable(outcome.snapshot());
  }

  /** Searches the state that an execution has read, which after a retry is not the pinned one. */
  void searchSnapshot(ColumnSearch search, String snapshotId, BooleanSupplier isCancelled) {
    if (searchedSnapshotIds.contains(snapshotId)) {
      return;
    }
    snapshotSearchLock.lock();
    try {
      if (!isCancelled.getAsBoolean()
          && !searchedSnapshotIds.contains(snapshotId)
          && searchTables(search, snapshotId) instanceof SchemaAssumption assumption) {
        throw createRefusal(assumption);
      }
    } finally {
      snapshotSearchLock.unlock();
    }
  }

  /**
   * Returns the first assumption whose search timed out, if any.
   *
   * @param snapshotId null for the current rows
   */
  private @Nullable SchemaAssumption searchTables(
      ColumnSearch search, @Nullable String snapshotId) {
    for (SchemaAssumption assumption : assumptions) {
      Table table = assumption.table();
      Set<Integer> indexes = assumption.dividedColumnIndexes();
      boolean isComplete =
          snapshotId == null
              ? search.searchFractions(table, indexes, TIMEOUT)
              : search.searchSnapshotFractions(table, indexes, TIMEOUT, snapshotId);
      if (!isComplete) {
        return assumption;
      }
    }
    if (snapshotId != null) {
      searchedSnapshotIds.add(snapshotId);
    }
    return null;
  }

  private static SqlException createRefusal(SchemaAssumption assumption) {
    String names =
        assumption.dividedColumnIndexes().stream()
            .map(index -> '"' + assumption.table().columns().get(index).name() + '"')
            .collect(Collectors.joining(", "));
    return new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "cannot tell whether / on inferred column %s is integer division: searching table \"%s\" for a fraction takes over %d s"
                .formatted(names, assumption.table(), TIMEOUT.toSeconds()))
        .withHint(
            "Write div(x, y) for integer division or x::numeric / y for a fraction, or declare the table's columns.");
  }
}
