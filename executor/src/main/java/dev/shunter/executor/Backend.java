package dev.shunter.executor;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.error.SqlException;
import dev.shunter.executor.merge.StatementMerger;
import dev.shunter.scheduler.queue.QueueLimits;
import dev.shunter.scheduler.queue.SiteQueue;
import dev.shunter.scheduler.queue.Slot;
import dev.shunter.scheduler.queue.SlotRequest;
import dev.shunter.segments.load.SegmentStore;
import dev.shunter.segments.replication.LocalChannel;
import dev.shunter.segments.replication.Replica;
import dev.shunter.segments.table.BackendCopies;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A backend as this node uses it: a connector, connection slots and availability. Thread-safe. */
public final class Backend {
  private static final int DEFAULT_CONNECTION_LIMIT = 16;

  private final String name;
  private final Connector connector;
  private final SiteQueue queue;
  private final Set<CancellationToken> executions = ConcurrentHashMap.newKeySet();
  private final StatementMerger merger;
  private final BackendCopies copies;
  private volatile @Nullable Replica replica;
  private volatile boolean isMergingEnabled;
  private volatile @Nullable String unavailabilityReason;
  private volatile long recentRoundTripNanos;
  private volatile long lastResponseNanos = System.nanoTime();

  public Backend(String name, Connector connector) {
    this.name = name;
    this.connector = connector;
    queue =
        new SiteQueue(
            name,
            QueueLimits.createUnshared(DEFAULT_CONNECTION_LIMIT),
            System::nanoTime,
            Timeouts::scheduleAction);
    merger = new StatementMerger(connector, queue, () -> recordResponse(System.nanoTime()));
    copies = new BackendCopies(new CopyAccess(this));
  }

  public String getName() {
    return name;
  }

  public Connector getConnector() {
    return connector;
  }

  /** Sets the number of slots, at least 1, of a backend that no other node uses. */
  public void setConnectionLimit(int connectionLimit) {
    queue.setLimits(QueueLimits.createUnshared(connectionLimit));
  }

  public int getConnectionLimit() {
    return queue.getLimits().connectionCount();
  }

  /**
   * Lets concurrent queries share statements, which raises the rate of a backend whose statements
   * have a high fixed cost (journal/statement-merging.md). It is off until enabled because it is
   * sound only if results do not depend on the client's session; enable it for every database.
   */
  public void enableMerging() {
    isMergingEnabled = true;
  }

  /** Runs {@code task} as a long statement, or not at all if it would have to wait. */
  public void runInFreeSlot(Runnable task) {
    if (queue.tryAcquire(
            new SlotRequest("", task.getClass().hashCode(), SlotRequest.LONG_NANOS, false))
        instanceof Slot slot) {
      try {
        task.run();
      } finally {
        queue.release(slot);
      }
    }
  }

  /**
   * Waits for a slot, and runs {@code task} in it as one statement.
   *
   * @throws SqlException 57014 if there is no slot by {@code deadlineNanos}, or the reason of
   *     {@code cancellation}
   */
  public <T> T runInSlot(
      SlotRequest request,
      long deadlineNanos,
      CancellationToken cancellation,
      Function<Slot, T> task) {
    CompletableFuture<Boolean> grant = new CompletableFuture<>();
    Slot slot = queue.enqueue(request, grant);
    try {
      if (!grant.isDone()) {
        cancellation.addListener(_ -> grant.complete(false));
      }
      if (!grant
          .completeOnTimeout(false, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
          .join()) {
        cancellation.throwIfCancelled();
        throw SqlException.createStatementTimeout();
      }
      queue.startStatement(slot);
      T result = task.apply(slot);
      queue.finishStatement(slot, true);
      return result;
    } finally {
      queue.release(slot);
    }
  }

  /** Returns how many statements were saved by sharing. */
  public long getSavedStatementCount() {
    return merger.getSavedStatementCount();
  }

  /** Returns the number of slots in use. */
  public int getActiveCount() {
    return queue.getActiveCount();
  }

  /** Returns the number of requests that wait for a slot. */
  public int getQueuedCount() {
    return queue.getQueuedCount();
  }

  /** Fails the running, queued and future executions that need this backend with HV00N. */
  public void markUnavailable(String reason) {
    unavailabilityReason = reason;
    for (CancellationToken execution : executions) {
      execution.cancel(new BackendUnavailableException(name, reason, null));
    }
  }

  public void markAvailable() {
    unavailabilityReason = null;
  }

  public boolean isAvailable() {
    return unavailabilityReason == null;
  }

  /** Returns the {@link System#nanoTime} of the backend's latest response to any statement. */
  public long getLastResponseNanos() {
    return connector.findLastResponseNanos().orElse(lastResponseNanos);
  }

  /** Returns the duration of the fastest recent health check on this node; 0 before the first. */
  public long getRecentRoundTripNanos() {
    return recentRoundTripNanos;
  }

  public void setRecentRoundTripNanos(long nanos) {
    recentRoundTripNanos = nanos;
  }

  void recordResponse(long nanos) {
    lastResponseNanos = nanos;
  }

  @Nullable StatementMerger getMerger() {
    return isMergingEnabled ? merger : null;
  }

  public BackendCopies getCopies() {
    return copies;
  }

  /** Sets a replica that the caller connects to publishers. Must precede {@link #getReplica}. */
  public void setReplica(Replica sharedReplica) {
    replica = sharedReplica;
  }

  /** Returns this planner's replica. Unless one was set, the first call starts its publisher. */
  public Replica getReplica(SegmentStore store) {
    return replica instanceof Replica existing ? existing : connectReplica(store);
  }

  private synchronized Replica connectReplica(SegmentStore store) {
    if (replica == null) {
      replica = LocalChannel.connectReplica(copies, store);
    }
    return replica;
  }

  public SiteQueue getQueue() {
    return queue;
  }

  /** Fails {@code task} with HV00N if the backend is or becomes unavailable before it completes. */
  public void failOnOutage(CompletableFuture<?> task) {
    CancellationToken token = new CancellationToken();
    token.addListener(task::completeExceptionally);
    addExecution(token);
    var _ = task.whenComplete((_, _) -> removeExecution(token));
  }

  /** Cancels {@code execution} if the backend is or becomes unavailable before it is removed. */
  void addExecution(CancellationToken execution) {
    executions.add(execution);
    if (findOutage() instanceof BackendUnavailableException outage) {
      execution.cancel(outage);
    }
  }

  /** A queued execution can get the slot of a cancelled one before it is cancelled itself. */
  public void requireAvailable() {
    if (findOutage() instanceof BackendUnavailableException outage) {
      throw outage;
    }
  }

  /** Returns the error for queries that need this backend, or null while it is available. */
  public @Nullable BackendUnavailableException findOutage() {
    return unavailabilityReason instanceof String reason
        ? new BackendUnavailableException(name, reason, null)
        : null;
  }

  /** Tests whether an execution has announced work here, or a statement is active or queued. */
  public boolean isInUse() {
    return !executions.isEmpty() || getActiveCount() + getQueuedCount() > 0;
  }

  void removeExecution(CancellationToken execution) {
    executions.remove(execution);
  }
}
