package dev.shunter.catalog.backend;

import static dev.shunter.catalog.backend.StatementWaits.waitForAll;
import static dev.shunter.catalog.backend.StatementWaits.waitForRuns;
import static dev.shunter.catalog.backend.StatementWaits.waitInStatement;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import dev.shunter.core.error.SqlException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Brings the definitions that a statement names up to date. Each method waits until its reads end,
 * their backend becomes unavailable, or the statement is cancelled or times out. Thread-safe.
 */
public final class TableRefresher {
  private static final Duration COLUMN_SEARCH_TIMEOUT = Duration.ofSeconds(5);

  /** A slower read is awaited only if the backend may have a missing table. */
  private static final Duration SPECULATIVE_READ_TIMEOUT = Duration.ofSeconds(3);

  private final Supplier<Map<String, ManagedBackend>> backends;

  TableRefresher(Supplier<Map<String, ManagedBackend>> backends) {
    this.backends = backends;
  }

  /** Reads {@code names} again in each reachable backend that may have them. Ignores failures. */
  public void refreshRelations(Collection<ExposedName> names) {
    waitForAll(ignoreFailures(startReads(names).values()));
  }

  /** As {@link #refreshRelations}. */
  public void refreshTables(Collection<Table> tables) {
    refreshRelations(listNames(tables));
  }

  /**
   * As {@link #refreshRelations}, for a statement that has not found {@code missingNames}, which
   * are among {@code names}.
   *
   * @throws BackendUnavailableException if a backend may have one, and it cannot be read
   */
  public void refreshMissingRelations(
      Collection<ExposedName> names, Collection<ExposedName> missingNames) {
    Map<ManagedBackend, CompletableFuture<?>> reads = startReads(names);
    waitForRuns(ignoreFailures(reads.values()), SPECULATIVE_READ_TIMEOUT);
    for (var missing : groupByBackend(missingNames).entries()) {
      if (reads.get(missing.getKey()) instanceof CompletableFuture<?> read
          && read.state() != CompletableFuture.State.SUCCESS) {
        CompletableFuture<Boolean> search =
            missing
                .getKey()
                .discovery
                .startRelationSearch(missing.getValue())
                .exceptionally(_ -> true);
        waitInStatement(search);
        if (search.resultNow()) {
          requireRead(missing.getKey(), read);
        }
      }
    }
  }

  /** As {@link #refreshTables}, but throws HV00N if a backend with declared columns fails. */
  public void requireCurrentTables(Collection<Table> tables) {
    startReads(listNames(tables))
        .forEach(
            (managed, read) ->
                requireRead(
                    managed,
                    managed.discovery.infersSchema() ? read.exceptionally(_ -> null) : read));
  }

  /** As {@link #refreshTables}, after a cheaper check has found that a table has changed. */
  public void refreshChangedTables(List<Table> tables) {
    var tablesByBackend = Multimaps.index(tables, Table::backend);
    waitForAll(
        tablesByBackend.keySet().stream()
            .flatMap(
                name ->
                    findDiscovery(name)
                        .map(one -> one.startDefinitionCheck(tablesByBackend.get(name)))));
  }

  /** Polls each reachable backend that may have one of {@code names}, which finds new types. */
  public void pollBackends(Collection<ExposedName> names) {
    waitForPolls(groupByBackend(names).keySet().stream());
  }

  /** Polls each backend in which a query has met a change, since there may be more. */
  public void refreshListings() {
    waitForPolls(
        backends.get().values().stream().filter(managed -> managed.discovery.isListingOutdated()));
  }

  /**
   * Reads every table of the backend {@code name}; one that is not configured has none.
   *
   * @throws BackendUnavailableException if they cannot be read
   */
  List<Table> readAllTables(String name) {
    if (!(backends.get().get(name) instanceof ManagedBackend managed)) {
      return List.of();
    }
    requireRead(managed, managed.discovery.startPoll());
    if (managed.discovery.getState().listing() instanceof RelationListing listing) {
      requireRead(
          managed,
          managed.discovery.startRead(
              listing.relations().stream().map(ListedRelation::name).toList()));
    }
    return managed.getRelations().tables();
  }

  /**
   * Waits until more is known about {@code names} in a backend whose tables have never been listed.
   * Returns false if that backend is unreachable, has been listed, or is no longer in service.
   *
   * @param requiredBackends the other backends without which the statement fails
   * @throws BackendUnavailableException for the backend that fails during the wait
   */
  public boolean waitForFirstRead(
      String backendName, Collection<ExposedName> names, Collection<String> requiredBackends) {
    Map<String, ManagedBackend> current = backends.get();
    if (!(current.get(backendName) instanceof ManagedBackend managed)
        || !managed.backend.isAvailable()
        || managed.discovery.poller.getFirstSuccess().isDone()) {
      return false;
    }
    CompletableFuture<?> read =
        managed.discovery.startFirstRead(groupByBackend(names).get(managed));
    CompletableFuture<?> readEnd = read.exceptionally(_ -> null);
    requiredBackends.stream()
        .flatMap(name -> Stream.ofNullable(current.get(name)))
        .forEach(required -> required.backend.failOnOutage(readEnd));
    waitInStatement(readEnd);
    requireRead(managed, read);
    return !managed.discovery.poller.isClosed();
  }

  /**
   * Reads those of {@code names}, which the catalog lacks, that a backend has gained.
   *
   * @throws BackendUnavailableException if a backend that may have one does not respond
   */
  public void discoverRelations(Collection<ExposedName> names) {
    Map<Map.Entry<ManagedBackend, ExposedName>, CompletableFuture<Boolean>> searches =
        new HashMap<>();
    for (var entry : groupByBackend(names).entries()) {
      searches.put(entry, entry.getKey().discovery.startRelationSearch(entry.getValue()));
    }
    if (searches.isEmpty()) {
      return;
    }
    waitForAll(searches.values().stream());
    startReads(
            searches.entrySet().stream()
                .filter(search -> search.getValue().join())
                .map(search -> search.getKey().getValue())
                .toList())
        .forEach(TableRefresher::requireRead);
  }

  /** Searches those of {@code tables} whose columns are inferred; a refresh shows the result. */
  public void searchColumn(List<Table> tables, String columnName) {
    long deadlineNanos = System.nanoTime() + COLUMN_SEARCH_TIMEOUT.toNanos();
    for (Table table : tables) {
      findDiscovery(table.backend())
          .forEach(one -> waitInStatement(one.startColumnSearch(table, columnName, deadlineNanos)));
    }
  }

  /** Waits for {@code read}, and reports its failure as HV00N. */
  static void requireRead(ManagedBackend managed, CompletableFuture<?> read) {
    try {
      waitInStatement(read.exceptionally(_ -> null));
    } catch (SqlException cancellation) {
      read.cancel(false);
      throw cancellation;
    }
    if (read.isCompletedExceptionally()) {
      Throwable failure = read.exceptionNow();
      throw new BackendUnavailableException(
          managed.backend.getName(), ManagedBackend.describeFailure(failure), failure);
    }
  }

  private static void waitForPolls(Stream<ManagedBackend> sources) {
    waitForAll(ignoreFailures(sources.map(managed -> managed.discovery.startPoll()).toList()));
  }

  private Map<ManagedBackend, CompletableFuture<?>> startReads(Collection<ExposedName> names) {
    Map<ManagedBackend, CompletableFuture<?>> reads = new HashMap<>();
    groupByBackend(names)
        .asMap()
        .forEach((managed, ownNames) -> reads.put(managed, managed.discovery.startRead(ownNames)));
    return reads;
  }

  private static Stream<CompletableFuture<?>> ignoreFailures(
      Collection<? extends CompletableFuture<?>> reads) {
    return reads.stream().map(read -> read.exceptionally(_ -> null));
  }

  private static List<ExposedName> listNames(Collection<Table> tables) {
    return tables.stream().map(ExposedName::getFrom).toList();
  }

  /** A backend with several schemas exposes them as {@code BACKEND_SCHEMA}. */
  private SetMultimap<ManagedBackend, ExposedName> groupByBackend(Collection<ExposedName> names) {
    Map<String, ManagedBackend> current = backends.get();
    SetMultimap<ManagedBackend, ExposedName> namesByBackend = HashMultimap.create();
    for (ExposedName name : names) {
      current.forEach(
          (backend, managed) -> {
            if (name.schema().equals(backend)
                || (name.schema().startsWith(backend + "_")
                    && !current.containsKey(name.schema()))) {
              namesByBackend.put(managed, name);
            }
          });
    }
    return namesByBackend;
  }

  /** Returns nothing for a backend that is unknown or unreachable. */
  private Stream<TableDiscovery> findDiscovery(String name) {
    return Stream.ofNullable(backends.get().get(name))
        .filter(managed -> managed.backend.isAvailable())
        .map(managed -> managed.discovery);
  }
}
