package dev.shunter.server.query.admission;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.executor.Backend;
import dev.shunter.server.query.admission.FairShares.QuerySize;
import dev.shunter.server.query.execution.SessionProfile;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Decides for each query of a node whether it runs now, later, without parallelism or not at all.
 * It combines {@link LoadShedder}, {@link FairShares}, {@link BulkThrottle} and {@link
 * HeavyQueryQueue}. Thread-safe.
 */
public final class AdmissionControl {
  private static final double INITIAL_TYPICAL_NANOS = 5e6;
  private static final double TYPICAL_GAIN = 1.0 / 256;
  private static final long BULK_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final int queryLimit;
  private final HeavyQueryQueue heavyQueue;
  private final Function<String, Backend> backends;
  private final LoadShedder shedder = new LoadShedder();
  private final FairShares shares = new FairShares();
  private final BulkThrottle throttle = new BulkThrottle();
  private double typicalLogCost = Math.log(INITIAL_TYPICAL_NANOS);

  /** The admitted queries that wait for their turn, and so are no load yet. */
  private int waitingCount;

  public AdmissionControl(
      int queryLimit, HeavyQueryQueue heavyQueue, Function<String, Backend> backends) {
    this.queryLimit = queryLimit;
    this.heavyQueue = heavyQueue;
    this.backends = backends;
  }

  static SqlException createOverloadError(String cause) {
    return new SqlException(SqlState.INSUFFICIENT_RESOURCES, "the node is overloaded: " + cause)
        .withHint("Retry the query after a short delay.");
  }

  public synchronized void setMemberCount(int memberCount) {
    shedder.setMemberCount(memberCount);
  }

  /**
   * Blocks until the query may run.
   *
   * @throws SqlException 53000 if the query is refused, or the reason of its cancellation
   */
  public Ticket admit(AdmissionRequest request) {
    Ticket ticket = createTicket(request);
    if (ticket.isBulk || request.isHeavy()) {
      changeWaitingCount(1);
      try {
        while (ticket.isBulk && !tryStartBulkQuery(ticket)) {
          LockSupport.parkNanos(BULK_POLL_NANOS);
          request.cancellation().throwIfCancelled();
        }
        if (request.isHeavy()) {
          heavyQueue.acquireSlot(request.user(), request.deadlineNanos(), request.cancellation());
        }
      } catch (RuntimeException failure) {
        removeQuery(ticket);
        throw failure;
      } finally {
        changeWaitingCount(-1);
      }
      ticket.startNanos = System.nanoTime();
    }
    return ticket;
  }

  private synchronized Ticket createTicket(AdmissionRequest request) {
    long nowNanos = System.nanoTime();
    double logCost = Math.log(Math.max(1, request.costNanos()));
    double relativeLogCost = logCost - typicalLogCost;
    boolean isBulk = request.session().addQuery(relativeLogCost);
    if (!isBulk) {
      typicalLogCost += TYPICAL_GAIN * relativeLogCost;
    }
    if (shares.getQueryCount() >= queryLimit) {
      throw createOverloadError(queryLimit + " queries are already running");
    }
    QuerySize size = QuerySize.classifyCost(relativeLogCost);
    int runningCount = shares.getQueryCount() - waitingCount;
    double limit =
        shedder.computeLimit(
            nowNanos,
            runningCount,
            Math.exp(typicalLogCost),
            request.session().isBackToBack(nowNanos));
    if (limit != LoadShedder.NO_LIMIT
        && (!shares.canAdmit(request.user(), size, runningCount, limit)
            || (request.isHeavy() && !heavyQueue.isIdle())
            || hasBacklog(request.backendNames(), size))) {
      shedder.recordRefusal();
      throw createOverloadError("queries arrive faster than it completes them");
    }
    shares.addQuery(request.user(), size);
    return new Ticket(request, size, isBulk, nowNanos);
  }

  /** A query with a timeout waits for at most half of it. */
  private synchronized boolean tryStartBulkQuery(Ticket ticket) {
    long nowNanos = System.nanoTime();
    long waitedNanos = nowNanos - ticket.startNanos;
    boolean isUrgent = waitedNanos > ticket.request.deadlineNanos() - nowNanos;
    SessionProfile session = ticket.request.session();
    ticket.isThrottled = throttle.isThrottling(session, nowNanos);
    ticket.isRunningBulk =
        throttle.tryStartBulkQuery(session, isUrgent ? Long.MAX_VALUE : waitedNanos, nowNanos);
    return ticket.isRunningBulk;
  }

  /** Queries that wait for one slow backend must not fill the limit for all the others. */
  private boolean hasBacklog(Set<String> backendNames, QuerySize size) {
    return backendNames.stream()
        .map(backends)
        .anyMatch(
            backend ->
                backend.getQueuedCount() > size.getRelativeWeight() * backend.getConnectionLimit());
  }

  private synchronized void changeWaitingCount(int difference) {
    waitingCount += difference;
  }

  private synchronized void removeQuery(Ticket ticket) {
    shares.removeQuery(ticket.request.user(), ticket.size);
    if (ticket.isRunningBulk) {
      long nowNanos = System.nanoTime();
      throttle.finishBulkQuery(nowNanos - ticket.startNanos, nowNanos);
    }
  }

  private synchronized void recordCompletion(Ticket ticket) {
    long nowNanos = System.nanoTime();
    long elapsedNanos = nowNanos - ticket.startNanos;
    removeQuery(ticket);
    shedder.recordCompletion();
    ticket.request.session().recordCompletion(elapsedNanos, nowNanos);
    if (!ticket.isBulk && ticket.size != QuerySize.LARGE) {
      throttle.addInteractiveQuery(ticket.request.session(), elapsedNanos, nowNanos);
    }
  }

  /** The permission to run one query, which counts as load until it is closed. */
  public final class Ticket implements AutoCloseable {
    private final AdmissionRequest request;
    private final QuerySize size;
    private final boolean isBulk;
    private boolean isRunningBulk;
    private boolean isThrottled;
    private long startNanos;

    private Ticket(AdmissionRequest request, QuerySize size, boolean isBulk, long startNanos) {
      this.request = request;
      this.size = size;
      this.isBulk = isBulk;
      this.startNanos = startNanos;
    }

    /** Tests whether the query must run without parallel ranges, which also distorts its time. */
    public boolean isThrottled() {
      return isThrottled;
    }

    @Override
    public void close() {
      recordCompletion(this);
      if (request.isHeavy()) {
        heavyQueue.releaseSlot();
      }
    }
  }
}
