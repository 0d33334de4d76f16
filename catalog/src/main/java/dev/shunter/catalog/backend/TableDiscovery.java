package dev.shunter.catalog.backend;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.executor.Backend;
import dev.shunter.sql.RelationName;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the tables of one backend in the background: periodically, and on request. */
final class TableDiscovery implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableDiscovery.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Requests start a run only after this multiple of the previous run's duration... */
  private static final int REQUEST_DELAY_FACTOR = 10;

  /** ...or after this time, whichever is shorter. */
  private static final Duration MAXIMUM_REQUEST_DELAY = Duration.ofSeconds(2);

  private final Backend backend;
  private final RelationFilter filter;
  private final Supplier<Duration> refreshInterval;
  private final Runnable onChange;
  private final @Nullable InferredTableWatcher watcher;
  private final RelationSearch relationSearch;
  private final SharedSearch<Table> changeSearch;

  private final Semaphore requests = new Semaphore(0);
  private final Semaphore searchPermit = new Semaphore(1);
  private final CompletableFuture<@Nullable Void> firstRun = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> firstResult = new CompletableFuture<>();
  private final Thread thread;
  private volatile CompletableFuture<@Nullable Void> nextRun = firstRun;
  private volatile @Nullable Discovery result;
  private volatile @Nullable String failureReason;
  private volatile OptionalInt coreCount = OptionalInt.empty();
  private volatile boolean isClosed;
  private long readDurationNanos;
  private boolean isPublished;

  TableDiscovery(
      Backend backend,
      RelationFilter filter,
      Supplier<Duration> refreshInterval,
      @Nullable InferredTableWatcher watcher,
      Runnable onChange) {
    this.backend = backend;
    this.filter = filter;
    this.refreshInterval = refreshInterval;
    this.onChange = onChange;
    relationSearch = new RelationSearch(backend.getName(), backend.getConnector()::searchRelations);
    changeSearch = new SharedSearch<>(backend.getConnector()::findChangedTables);
    this.watcher = watcher;
    thread = Thread.ofVirtual().name("discovery-" + backend.getName()).start(this::runLoop);
  }

  /** Returns the result of the last successful run, or null if there was none. */
  @Nullable Discovery getResult() {
    return result;
  }

  /** Returns why the last run failed, or null if it did not. */
  @Nullable String getFailureReason() {
    return failureReason;
  }

  CompletableFuture<@Nullable Void> getFirstRun() {
    return firstRun;
  }

  /** Returns the completion, successful or not, of a run that starts after this call. */
  CompletableFuture<@Nullable Void> requestRun() {
    CompletableFuture<@Nullable Void> run = nextRun;
    requests.release();
    return run;
  }

  /** As {@link #requestRun}, but fails with HV00N once the backend is unavailable. */
  CompletableFuture<@Nullable Void> requestRunUntilOutage() {
    return limitToOutage(requestRun());
  }

  CompletableFuture<@Nullable Void> getFirstRunUntilOutage() {
    return limitToOutage(firstRun);
  }

  /**
   * Returns the completion of the first run, or of a later one if that has failed. A failure ends
   * the wait only if its run starts after this call, since an earlier run may have met an outage
   * that is over.
   */
  CompletableFuture<?> requestFirstResult() {
    if (firstResult.isDone()) {
      return firstResult;
    }
    CompletableFuture<?> laterRun = failureReason == null ? nextRun : requestRun();
    return CompletableFuture.anyOf(firstResult, laterRun);
  }

  private CompletableFuture<@Nullable Void> limitToOutage(CompletableFuture<@Nullable Void> run) {
    CompletableFuture<@Nullable Void> copy = run.copy();
    backend.failOnOutage(copy);
    return copy;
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
   * Returns whether a run may find {@code name}, or fails with HV00N if the backend cannot tell.
   */
  CompletableFuture<Boolean> startRelationSearch(RelationName name) {
    if (!filter.isIncluded(name.schema(), name.name())) {
      return CompletableFuture.completedFuture(false);
    }
    ExposedName exposedName = new ExposedName(name.schema(), name.name());
    if (!backend.isAvailable()) {
      return CompletableFuture.failedFuture(
          RelationSearch.createRefusal(backend.getName(), exposedName, "its health check fails"));
    }
    CompletableFuture<Boolean> search = relationSearch.requestSearch(exposedName);
    backend.failOnOutage(search);
    return search;
  }

  /**
   * Returns the completion of a check of the declared columns of {@code tables}, and of a run if
   * they have changed. A failure completes it normally, since the execution will report it.
   */
  CompletableFuture<?> startDefinitionCheck(List<Table> tables) {
    if (infersSchema() || !backend.isAvailable()) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<@Nullable Void> check =
        changeSearch
            .requestSearch(tables)
            .thenCompose(hasChanged -> hasChanged ? requestRun() : CompletableFuture.allOf());
    return limitToOutage(check).exceptionally(_ -> null);
  }

  boolean infersSchema() {
    return watcher != null;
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

  private void runLoop() {
    try {
      if (watcher != null) {
        watcher.waitUntilReady();
      }
      while (!isClosed) {
        requests.drainPermits();
        CompletableFuture<@Nullable Void> run = nextRun;
        nextRun = new CompletableFuture<>();
        try {
          discoverTables();
        } finally {
          run.complete(null);
        }
        long delayNanos = REQUEST_DELAY_FACTOR * readDurationNanos;
        TimeUnit.NANOSECONDS.sleep(Math.min(delayNanos, MAXIMUM_REQUEST_DELAY.toNanos()));
        waitForRequest(failureReason == null ? refreshInterval.get() : RETRY_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The discovery was closed.
    } finally {
      nextRun.complete(null);
    }
  }

  /** A commit of inferred columns by another planner counts as a request. */
  private void waitForRequest(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    long pollNanos = (watcher == null ? timeout : POLL_INTERVAL).toNanos();
    while (!requests.tryAcquire(pollNanos, TimeUnit.NANOSECONDS)) {
      if (System.nanoTime() - deadlineNanos >= 0 || hasCommittedColumns()) {
        return;
      }
    }
  }

  /** A failure counts as true, so that a run reports it and this thread continues. */
  private boolean hasCommittedColumns() {
    try {
      return watcher != null
          && result instanceof Discovery served
          && watcher.needsDiscovery(served.tables());
    } catch (RuntimeException | Error exception) {
      LOGGER.warn("Cannot compare the columns of backend {}", backend.getName(), exception);
      return true;
    }
  }

  OptionalInt getCoreCount() {
    return coreCount;
  }

  private void updateCoreCount() {
    try {
      OptionalInt newCount = backend.getConnector().readCoreCount();
      if (newCount.isPresent() && !newCount.equals(coreCount)) {
        LOGGER.info("Backend {} has {} cores", backend.getName(), newCount.getAsInt());
      }
      coreCount = newCount;
    } catch (RuntimeException exception) {
      LOGGER.debug("Cannot read the core count of backend {}", backend.getName(), exception);
    }
  }

  private Discovery readRelations() {
    long startNanos = System.nanoTime();
    try {
      if (watcher != null) {
        watcher.recordDiscoveryStart();
      }
      return backend.getConnector().discoverRelations(filter).selectRelations(filter);
    } finally {
      readDurationNanos = System.nanoTime() - startNanos;
    }
  }

  private void discoverTables() throws InterruptedException {
    try {
      Discovery newResult = readRelations();
      failureReason = null;
      if (!isPublished || !newResult.equals(result)) {
        logChanges(newResult);
        isPublished = false;
        result = newResult;
        onChange.run();
        isPublished = true;
      }
      updateCoreCount();
      firstResult.complete(null);
    } catch (RuntimeException | Error exception) {
      String reason = ManagedBackend.describeFailure(exception);
      if (!reason.equals(failureReason) && !isClosed) {
        LOGGER.warn("Cannot read the tables of backend {}: {}", backend.getName(), reason);
        LOGGER.debug("Discovery failed", exception);
      }
      failureReason = reason;
    }
  }

  private void logChanges(Discovery newResult) {
    LOGGER.info("Backend {} has {} tables", backend.getName(), newResult.tables().size());
    Discovery previous = result;
    Set<UnservedRelation> logged =
        previous == null ? Set.of() : Set.copyOf(previous.unservedRelations());
    for (UnservedRelation relation : newResult.unservedRelations()) {
      if (!logged.contains(relation)) {
        LOGGER.warn("Backend {}: {}", backend.getName(), relation.formatMessage());
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
  }
}
