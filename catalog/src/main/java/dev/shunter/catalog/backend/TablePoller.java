package dev.shunter.catalog.backend;

import com.google.common.collect.Comparators;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.executor.Backend;
import java.time.Duration;
import java.util.Collection;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds, in the background, the changes of one backend that no query has met. The leader polls at
 * the refresh interval. Another planner polls after the leader has found a change, and otherwise
 * reads only the tables that it has used.
 */
final class TablePoller implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TablePoller.class);
  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

  /** A poll or a read is followed by a pause of this multiple of its duration... */
  private static final int PAUSE_FACTOR = 10;

  /** ...or of this time, whichever is shorter. */
  private static final Duration MAXIMUM_PAUSE = Duration.ofSeconds(2);

  private final Backend backend;
  private final BackendTables tables;
  private final TableReader reader;
  private final Supplier<Duration> refreshInterval;
  private final SharedRevision revision;
  private final @Nullable InferredTableWatcher watcher;
  private final Set<ExposedName> usedNames = ConcurrentHashMap.newKeySet();
  private final Set<ExposedName> suspectNames = ConcurrentHashMap.newKeySet();
  private final Semaphore wakeUps = new Semaphore(0);
  private final CompletableFuture<@Nullable Void> readiness = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> firstPoll = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> firstSuccess = new CompletableFuture<>();
  private final Thread thread;
  private volatile CompletableFuture<@Nullable Void> nextPoll = firstPoll;
  private volatile boolean isRequested;
  private volatile @Nullable String failureReason;
  private volatile OptionalInt coreCount = OptionalInt.empty();
  private volatile boolean isClosed;

  /**
   * @param watcher null unless the backend's columns are inferred
   */
  TablePoller(
      Backend backend,
      BackendTables tables,
      TableReader reader,
      Supplier<Duration> refreshInterval,
      SharedRevision revision,
      @Nullable InferredTableWatcher watcher) {
    this.backend = backend;
    this.tables = tables;
    this.reader = reader;
    this.refreshInterval = refreshInterval;
    this.revision = revision;
    this.watcher = watcher;
    thread = Thread.ofVirtual().name("discovery-" + backend.getName()).start(this::runLoop);
  }

  /** Returns why the last poll failed, or null if it did not. */
  @Nullable String getFailureReason() {
    return failureReason;
  }

  boolean isClosed() {
    return isClosed;
  }

  OptionalInt getCoreCount() {
    return coreCount;
  }

  /** Returns the completion of the wait for the cluster, which must precede every read. */
  CompletableFuture<@Nullable Void> getReadiness() {
    return readiness;
  }

  CompletableFuture<@Nullable Void> getFirstPoll() {
    return firstPoll;
  }

  CompletableFuture<@Nullable Void> getFirstSuccess() {
    return firstSuccess;
  }

  /** Returns the completion, successful or not, of a poll that starts after this call. */
  CompletableFuture<@Nullable Void> requestPoll() {
    CompletableFuture<@Nullable Void> poll = nextPoll;
    isRequested = true;
    wakeUps.release();
    return poll;
  }

  /** As {@link #requestPoll}, but fails with HV00N if that poll fails. */
  CompletableFuture<@Nullable Void> requestSuccessfulPoll() {
    return requestPoll()
        .thenRun(
            () -> {
              if (failureReason instanceof String reason) {
                throw new BackendUnavailableException(backend.getName(), reason, null);
              }
            });
  }

  /** Has {@code names} read soon, at a rate that does not grow with the calls. */
  void recordSuspects(Collection<ExposedName> names) {
    if (suspectNames.addAll(names)) {
      wakeUps.release();
    }
  }

  /** Has {@code name} read within the refresh interval. Rarely writes, since queries call it. */
  void recordUse(ExposedName name) {
    if (!usedNames.contains(name)) {
      usedNames.add(name);
    }
  }

  private void runLoop() {
    try {
      if (watcher != null) {
        watcher.waitUntilReady();
      }
      readiness.complete(null);
      while (!isClosed) {
        boolean isFirst = !firstSuccess.isDone();
        isRequested = false;
        CompletableFuture<@Nullable Void> poll = nextPoll;
        nextPoll = new CompletableFuture<>();
        long startNanos = System.nanoTime();
        try {
          runPoll();
        } finally {
          poll.complete(null);
        }
        Duration pause = computePause(startNanos);
        if (!isFirst && failureReason == null) {
          revision.publishChanges(tables.getChangeCount());
        }
        Thread.sleep(pause);
        waitUntilDue();
      }
    } catch (InterruptedException _) {
      // The poller was closed.
    } finally {
      readiness.complete(null);
      nextPoll.complete(null);
    }
  }

  private static Duration computePause(long startNanos) {
    return Comparators.min(
        Duration.ofNanos(PAUSE_FACTOR * (System.nanoTime() - startNanos)), MAXIMUM_PAUSE);
  }

  private void waitUntilDue() throws InterruptedException {
    long intervalStartNanos = System.nanoTime();
    while (!isClosed) {
      wakeUps.drainPermits();
      if (isRequested || revision.hasChanged() || hasCommittedTables()) {
        return;
      }
      Duration interval = failureReason == null ? refreshInterval.get() : RETRY_INTERVAL;
      if (System.nanoTime() - intervalStartNanos >= interval.toNanos()) {
        if (failureReason != null || revision.isPollingPlanner()) {
          return;
        }
        // The leader's poll covers a backend that cannot be read by name.
        boolean _ = tryReadTables(usedNames);
        intervalStartNanos = System.nanoTime();
      }
      if (!suspectNames.isEmpty()) {
        long startNanos = System.nanoTime();
        if (!tryReadTables(suspectNames)) {
          return;
        }
        Thread.sleep(computePause(startNanos));
      }
      boolean _ = wakeUps.tryAcquire(TICK.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  /** A failure counts as true, so that a poll reports it and this thread continues. */
  private boolean hasCommittedTables() {
    try {
      BackendTables.State state = tables.getState();
      return watcher != null
          && state.isComplete()
          && watcher.compareTables(
              state.definitions().tables(), state.listing() == null, suspectNames);
    } catch (RuntimeException | Error exception) {
      LOGGER.warn("Cannot compare the columns of backend {}", backend.getName(), exception);
      return true;
    }
  }

  /** Empties {@code pendingNames}, and returns false if it takes a poll to read them. */
  private boolean tryReadTables(Set<ExposedName> pendingNames) {
    try {
      return reader.tryReadTables(takeNames(pendingNames));
    } catch (RuntimeException | Error exception) {
      LOGGER.debug("Cannot read some tables of backend {}", backend.getName(), exception);
      return false;
    }
  }

  private static Set<ExposedName> takeNames(Set<ExposedName> pendingNames) {
    Set<ExposedName> names = Set.copyOf(pendingNames);
    pendingNames.removeAll(names);
    return names;
  }

  private void runPoll() {
    try {
      revision.recordPollStart();
      if (watcher != null) {
        watcher.recordDiscoveryStart();
      }
      usedNames.addAll(takeNames(suspectNames));
      reader.pollTables(takeNames(usedNames));
      failureReason = null;
      updateCoreCount();
      firstSuccess.complete(null);
    } catch (RuntimeException | Error exception) {
      String reason = ManagedBackend.describeFailure(exception);
      if (!reason.equals(failureReason) && !isClosed) {
        LOGGER.warn("Cannot read the tables of backend {}: {}", backend.getName(), reason);
        LOGGER.debug("Discovery failed", exception);
      }
      failureReason = reason;
    }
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

  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
  }
}
