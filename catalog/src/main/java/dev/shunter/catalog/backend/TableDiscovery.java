package dev.shunter.catalog.backend;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.executor.Backend;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The reads and searches of one backend's catalog for which statements wait. Thread-safe. */
final class TableDiscovery implements AutoCloseable {
  /** A backend with more relations is read table by table. A sample costs about ten definitions. */
  private static final int SMALL_DECLARED_TABLE_COUNT = 1000;

  private static final int SMALL_INFERRED_TABLE_COUNT = 50;

  final TablePoller poller;
  private final Backend backend;
  private final RelationFilter filter;
  private final boolean infersSchema;
  private final BackendTables tables;
  private final TableReader reader;
  private final RelationSearch relationSearch;
  private final SharedSearch<Table> changeSearch;
  private final Semaphore searchPermit = new Semaphore(1);

  TableDiscovery(
      Backend backend,
      RelationFilter filter,
      Supplier<Duration> refreshInterval,
      SharedRevision revision,
      @Nullable InferredTableWatcher watcher,
      Runnable onChange) {
    this.backend = backend;
    this.filter = filter;
    infersSchema = watcher != null;
    relationSearch = new RelationSearch(backend.getName(), backend.getConnector()::searchRelations);
    changeSearch = new SharedSearch<>(backend.getConnector()::findChangedTables);
    tables = new BackendTables(backend.getName(), onChange);
    reader =
        new TableReader(
            backend.getConnector(),
            filter,
            tables,
            infersSchema ? SMALL_INFERRED_TABLE_COUNT : SMALL_DECLARED_TABLE_COUNT);
    poller = new TablePoller(backend, tables, reader, refreshInterval, revision, watcher);
  }

  BackendTables.State getState() {
    return tables.getState();
  }

  boolean isListingOutdated() {
    return tables.isListingOutdated();
  }

  /** Returns the completion of a new poll, which fails with its error or on an outage. */
  CompletableFuture<?> startPoll() {
    return startUntilOutage(poller::requestSuccessfulPoll);
  }

  /** As {@link #startPoll}, but reads only {@code names} if the connector can. */
  CompletableFuture<?> startRead(Collection<ExposedName> names) {
    return startUntilOutage(
        () ->
            poller
                .getReadiness()
                .thenCompose(_ -> reader.requestRead(names))
                .thenCompose(
                    isRead -> isRead ? CompletableFuture.allOf() : poller.requestSuccessfulPoll()));
  }

  /** As {@link #startRead}, for those of the listed {@code names} that have never been read. */
  CompletableFuture<?> startLoad(Set<ExposedName> names) {
    return startUntilOutage(() -> reader.requestLoad(names));
  }

  /**
   * Returns the completion of the first successful poll, or of an earlier read of {@code names} if
   * one of them is unread. Only a read that starts after this call can fail it, since an earlier
   * one may have met an outage that is over.
   */
  CompletableFuture<?> startFirstRead(Set<ExposedName> names) {
    Set<ExposedName> unreadNames = reader.selectUnread(names);
    return CompletableFuture.anyOf(
        poller.getFirstSuccess(), unreadNames.isEmpty() ? startPoll() : startRead(unreadNames));
  }

  /** Starts nothing during an outage. */
  private CompletableFuture<?> startUntilOutage(Supplier<CompletableFuture<?>> starter) {
    if (backend.findOutage() instanceof BackendUnavailableException outage) {
      return CompletableFuture.failedFuture(outage);
    }
    CompletableFuture<?> task = starter.get();
    backend.failOnOutage(task);
    return task;
  }

  /** Returns the completion of a search, which fails with HV00N once the backend is unavailable. */
  CompletableFuture<?> startColumnSearch(Table table, String columnName, long deadlineNanos) {
    CompletableFuture<?> search =
        CompletableFuture.runAsync(
            () -> searchColumn(table, columnName, deadlineNanos), Thread::startVirtualThread);
    backend.failOnOutage(search);
    return search;
  }

  /**
   * Returns whether a read may find {@code name}, or fails with HV00N if the backend cannot tell.
   */
  CompletableFuture<Boolean> startRelationSearch(ExposedName name) {
    if (!filter.isIncluded(name.schema(), name.name())) {
      return CompletableFuture.completedFuture(false);
    }
    if (!backend.isAvailable()) {
      return CompletableFuture.failedFuture(
          RelationSearch.createRefusal(backend.getName(), name, "its health check fails"));
    }
    CompletableFuture<Boolean> search = relationSearch.requestSearch(name);
    backend.failOnOutage(search);
    return search;
  }

  /**
   * Returns the completion of a check of the declared columns of {@code checkedTables}, and of a
   * read if they have changed. A failure completes it normally, since the execution will report it.
   */
  CompletableFuture<?> startDefinitionCheck(List<Table> checkedTables) {
    if (infersSchema) {
      return CompletableFuture.completedFuture(false);
    }
    List<ExposedName> names = checkedTables.stream().map(ExposedName::getFrom).toList();
    return startUntilOutage(
            () ->
                changeSearch
                    .requestSearch(checkedTables)
                    .thenCompose(
                        hasChanged ->
                            hasChanged
                                ? startRead(names).thenRun(() -> {})
                                : CompletableFuture.allOf()))
        .exceptionally(_ -> null);
  }

  boolean infersSchema() {
    return infersSchema;
  }

  /** A search may scan the table until the deadline, so only one runs at a time. */
  private void searchColumn(Table table, String columnName, long deadlineNanos) {
    InferredSchema schema = backend.getConnector().findInferredSchema();
    Duration timeout = Duration.ofNanos(deadlineNanos - System.nanoTime());
    if (schema != null
        && timeout.isPositive()
        && Uninterruptibles.tryAcquireUninterruptibly(searchPermit, timeout)) {
      try {
        schema.getColumnSearch().searchColumn(table, columnName, deadlineNanos);
      } finally {
        searchPermit.release();
      }
    }
  }

  @Override
  public void close() {
    poller.close();
  }
}
