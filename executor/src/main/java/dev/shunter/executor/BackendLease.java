package dev.shunter.executor;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.concurrent.QueryTimes.Activity;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.RetainedSnapshot;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.SpareConnections;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.Batch;
import dev.shunter.executor.compiler.CompiledFragment;
import dev.shunter.executor.memory.QueryResources;
import dev.shunter.executor.memory.Reservation;
import dev.shunter.executor.merge.SharedResult;
import dev.shunter.executor.merge.StatementMerger;
import dev.shunter.executor.merge.StatementShape;
import dev.shunter.scheduler.queue.QueryAdmission;
import dev.shunter.scheduler.queue.SiteQueue;
import dev.shunter.scheduler.queue.Slot;
import dev.shunter.scheduler.queue.SlotRequest;
import dev.shunter.segments.read.CopyReads;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * An execution's use of one backend: its slots, its session, and the results that this session
 * returned, all of which belong to one snapshot. Thread-safe.
 */
final class BackendLease {
  private static final long MAXIMUM_RETAINED_BYTE_COUNT = 64 << 20;

  private record RetainedResult(CompiledFragment fragment, List<Batch> batches) {}

  private record DeferredSlots(SlotRequest request, int desiredCount) {}

  private final Backend backend;
  private final ExecutionRequest request;
  private final CancellationToken failure;
  private final Reservation resultReservation;
  private final List<RetainedResult> results = new ArrayList<>(0);
  private final ReentrantLock acquisitionLock = new ReentrantLock();
  private volatile @Nullable DeferredSlots deferredSlots;
  private volatile @Nullable CopyReads copyReads;
  private volatile boolean isMultiStatement;
  private volatile boolean isCancelled;
  private volatile boolean isRunDiscarded;
  private boolean retainsResults;
  private List<PlanNode> plannedFragments = List.of();
  private int unfinishedFragmentCount;
  private boolean isInterrupted;
  private @Nullable Slot slot;
  private int slotCount;
  private @Nullable Semaphore connections;
  private @Nullable BackendSession session;
  private @Nullable String snapshotId;
  private volatile @Nullable CompletableFuture<Boolean> pendingGrant;

  BackendLease(
      Backend backend,
      ExecutionRequest request,
      CancellationToken failure,
      QueryResources resources) {
    this.backend = backend;
    this.request = request;
    this.failure = failure;
    resultReservation =
        resources.createReservation(
            Math.min(MAXIMUM_RETAINED_BYTE_COUNT, resources.getMemoryLimit() / 8));
  }

  Backend getBackend() {
    return backend;
  }

  QueryTimes.Wait startWait(Activity activity) {
    return request.times().startWait(activity, backend.getName());
  }

  /** Returns the current run's reads of this backend's copies, if it may have any. */
  @Nullable CopyReads findCopyReads() {
    return copyReads;
  }

  void setCopyReads(@Nullable CopyReads reads) {
    copyReads = reads;
  }

  boolean isMultiStatement() {
    return isMultiStatement;
  }

  boolean isCancelled() {
    return isCancelled;
  }

  synchronized Slot getSlot() {
    return Objects.requireNonNull(slot);
  }

  synchronized boolean hasSlots() {
    return slot != null;
  }

  /** Tests whether a statement ended before its last row, which may have cost the snapshot. */
  synchronized boolean isInterrupted() {
    return isInterrupted || isCancelled;
  }

  /** Tests whether further statements would see the snapshot of the retained results. */
  synchronized boolean canContinueSession() {
    return isMultiStatement && session != null;
  }

  synchronized boolean retainsResults() {
    return retainsResults;
  }

  /**
   * Announces a run's work.
   *
   * @param mayRunAgain whether a cap may lead to another run, for which results are kept
   */
  synchronized void expectFragments(
      List<PlanNode> fragments, boolean needsMultiStatement, boolean mayRunAgain) {
    plannedFragments = fragments;
    unfinishedFragmentCount = fragments.size();
    isMultiStatement |= needsMultiStatement;
    retainsResults = mayRunAgain;
    backend.addExecution(failure);
  }

  /** Makes the session's first statement acquire the slots that the session then holds. */
  void deferSlots(SlotRequest heldRequest, int desiredCount) {
    deferredSlots = new DeferredSlots(heldRequest, desiredCount);
  }

  /** Waits until a blocked request could start, or the execution fails, and takes no slot. */
  void waitWhileBlocked(SlotRequest slotRequest) {
    SiteQueue queue = backend.getQueue();
    if (queue.isBlocked(slotRequest) && !request.isBackground()) {
      CompletableFuture<Boolean> grant = new CompletableFuture<>();
      failure.addListener(_ -> grant.complete(false));
      if (waitForSlot(slotRequest, grant) instanceof Slot granted) {
        queue.release(granted);
      }
    }
  }

  /**
   * Takes one slot, and up to {@code desiredCount} in all if the backend has slots to spare.
   *
   * @param grant ends the wait when it is completed with false; null means not to wait at all
   * @return whether there is a slot
   */
  boolean acquireSlots(
      SlotRequest slotRequest, int desiredCount, @Nullable CompletableFuture<Boolean> grant) {
    SiteQueue queue = backend.getQueue();
    Slot granted;
    if (grant == null || request.isBackground()) {
      granted = queue.tryAcquire(slotRequest);
      if (granted == null && request.isBackground()) {
        throw queue.createOverloadError("no connection is free for background work");
      }
    } else {
      pendingGrant = grant;
      granted = failure.isCancelled() ? null : waitForSlot(slotRequest, grant);
    }
    if (granted != null) {
      adoptSlot(granted, desiredCount);
    }
    return granted != null;
  }

  /**
   * Offers a statement for sharing.
   *
   * @return whether {@code result} will be completed, which a failure of the execution also does
   */
  boolean shareStatement(
      FragmentRun fragment,
      EvaluationContext context,
      CompletableFuture<@Nullable SharedResult> result) {
    StatementMerger merger = backend.getMerger();
    StatementShape shape = fragment.getShape();
    if (merger == null
        || shape == null
        || request.isBackground()
        || isMultiStatement
        || hasSlots()
        || request.retainedSnapshots().containsKey(backend.getName())) {
      return false;
    }
    SlotRequest slotRequest = fragment.getSlotRequest();
    boolean hasJoined =
        merger.joinStatement(
            shape,
            context,
            request.deadlineNanos(),
            slotRequest,
            fragment.getSplitCount(),
            () -> acquireSlots(slotRequest, fragment.getSplitCount(), null),
            () -> recordStatementStart(fragment),
            result);
    if (hasJoined) {
      failure.addListener(_ -> result.complete(null));
      limitWait(result);
    }
    return hasJoined;
  }

  void recordStatementStart(FragmentRun fragment) {
    request.admission().recordStart();
    fragment.getCounters().setStatementRunning(true);
    if (fragment.getRunningStatement() instanceof Statement statement) {
      statement.recordStart();
    }
  }

  /** Identifies the state that the rows came from, once the session is finished. */
  synchronized @Nullable String findSnapshotId() {
    return snapshotId;
  }

  /** Must precede the use of a shared statement's rows. */
  synchronized void adoptSnapshot(SharedResult result) {

    snapshotId = result.getSnapshotId();
  }

  /**
   * Waits for a connection of this lease, after acquiring its slots if it has none.
   *
   * @param isBatched whether the fragment takes several consecutive statements
   * @return the number of connections for the fragment's splits; 0 if {@code grant} ended the wait
   */
  int acquireConnections(
      FragmentRun fragment, boolean isBatched, CompletableFuture<Boolean> grant) {
    if (!ensureSlots(fragment, grant)) {
      return 0;
    }
    if (isBatched) {
      isMultiStatement = true;
    }
    Semaphore available = Objects.requireNonNull(connections);
    available.acquireUninterruptibly();
    int count = 1;
    while (count < fragment.getSplitCount() && available.tryAcquire()) {
      count++;
    }
    return count;
  }

  /** Acquires the slots for a statement of {@code fragment}, unless {@code grant} ends the wait. */
  boolean ensureSlots(FragmentRun fragment, CompletableFuture<Boolean> grant) {
    DeferredSlots slots =
        Objects.requireNonNullElse(
            deferredSlots, new DeferredSlots(fragment.getSlotRequest(), fragment.getSplitCount()));
    acquisitionLock.lock();
    try {
      return hasSlots() || acquireSlots(slots.request, slots.desiredCount, grant);
    } finally {
      acquisitionLock.unlock();
    }
  }

  synchronized void releaseConnections(int count, boolean isComplete) {
    isInterrupted |= !isComplete;
    Objects.requireNonNull(connections).release(count);
  }

  synchronized BackendSession openSession() {
    failure.throwIfCancelled();
    backend.requireAvailable();
    if (session == null) {
      SessionOptions options =
          new SessionOptions(
              isMultiStatement,
              slotCount,
              request.deadlineNanos(),
              request.isBackground()
                  ? SpareConnections.NONE
                  : backend.getQueue().getSpareConnections(getSlot()),
              plannedFragments,
              backend.getQueue().isServingShortWork());
      RetainedSnapshot retained =
          NativeQuerySession.isolateNativeQueries(
              plannedFragments,
              backend.getConnector(),
              request.retainedSnapshots().get(backend.getName()));
      BackendSession opened =
          copyReads instanceof CopyReads reads
              ? reads.openSession(options)
              : retained == null ? null : retained.openSession(options);
      session = opened == null ? backend.getConnector().openSession(options) : opened;
    }
    return session;
  }

  boolean tryReserveResult(long byteCount) {
    return resultReservation.tryGrow(byteCount);
  }

  synchronized void retainResult(CompiledFragment fragment, List<Batch> batches) {
    results.add(new RetainedResult(fragment, batches));
  }

  synchronized @Nullable List<Batch> findResult(CompiledFragment fragment) {
    for (RetainedResult result : results) {
      if (fragment.canReuseResultOf(result.fragment)) {
        return result.batches;
      }
    }
    return null;
  }

  /** Ends the session after its last fragment, unless another run may want to continue it. */
  void finishFragment() {
    synchronized (this) {
      if (--unfinishedFragmentCount > 0
          || (retainsResults && isMultiStatement && slot != null && slot.getRequest().isHeld())) {
        return;
      }
    }
    finishSession();
  }

  /**
   * Verifies the snapshot, and releases the session and the slots. The results stay. The cancelled
   * session of a discarded run stays open until {@link #close}, for {@link #verifyAfterError}.
   */
  void finishSession() {
    BackendSession currentSession;
    synchronized (this) {
      currentSession = session;
    }
    if (currentSession != null && !isCancelled) {
      try (var _ = startWait(Activity.STATEMENT)) {
        verifySession(currentSession);
      }
    } else if (isRunDiscarded) {
      return;
    }
    releaseSession();
  }

  /** Throws unless the rows so far are proven to come from one snapshot. */
  void verifyAfterError() {
    BackendSession currentSession;
    synchronized (this) {
      currentSession = session;
    }
    try {
      if (currentSession != null) {
        currentSession.verifySnapshot();
      }
    } catch (SqlException exception) {
      // The verification's own timeout is not the query's statement_timeout.
      throw exception.getState() == SqlState.QUERY_CANCELED
          ? new SnapshotChangedException(backend.getName())
          : exception;
    }
  }

  /**
   * Aborts the session's statements and a wait for a slot. Does not block.
   *
   * @param discardsRun false if the run continues without any row of this session
   */
  synchronized void cancelSession(boolean discardsRun) {
    CompletableFuture<Boolean> grant = pendingGrant;
    if (grant != null) {
      grant.complete(false);
    }
    if (session != null && !isCancelled) {
      isRunDiscarded = discardsRun;
      isCancelled = true;
      session.cancel();
    }
  }

  void close() {
    releaseSession();
    synchronized (this) {
      results.clear();
      resultReservation.close();
    }
  }

  private @Nullable Slot waitForSlot(SlotRequest slotRequest, CompletableFuture<Boolean> grant) {
    SiteQueue queue = backend.getQueue();
    Slot requested = queue.enqueue(slotRequest, grant);
    limitWait(grant);
    try (var _ = startWait(Activity.BACKEND_QUEUE)) {
      if (grant.join()) {
        return requested;
      }
    }
    queue.release(requested);
    return null;
  }

  /**
   * Fails the execution with 53000 if the query's {@code queue_timeout} expires before {@code
   * waitEnd} completes, and before any statement of the query starts.
   */
  private void limitWait(CompletableFuture<?> waitEnd) {
    QueryAdmission admission = request.admission();
    if (admission.getTimeoutNanos() == 0 || admission.hasStarted() || waitEnd.isDone()) {
      return;
    }
    long startNanos = System.nanoTime();
    Future<?> timeout =
        Timeouts.scheduleAction(
            () -> {
              if (!admission.hasStarted()) {
                failure.cancel(
                    backend
                        .getQueue()
                        .createOverloadError(
                            "the query did not start within its queue_timeout of %d ms"
                                .formatted(admission.getTimeoutNanos() / 1_000_000)));
              }
            },
            admission.getRemainingNanos());
    var _ =
        waitEnd.whenComplete(
            (_, _) -> {
              timeout.cancel(false);
              admission.addWait(System.nanoTime() - startNanos);
            });
  }

  private void verifySession(BackendSession currentSession) {
    if (currentSession instanceof StateSession stateSession
        && copyReads instanceof CopyReads reads
        && reads.hasReads()) {
      reads.setSessionStates(stateSession.readStates());
    } else {
      currentSession.verifySnapshot();
    }
  }

  /** Takes over one acquired slot, and adds spare ones up to {@code desiredCount}. */
  private synchronized void adoptSlot(Slot granted, int desiredCount) {
    slot = granted;
    // A wait inside the connector would be measured as the statement's own time.
    boolean isWidened = desiredCount > 1 && backend.getConnector().allowsConcurrentStatements();
    slotCount =
        1 + (isWidened ? backend.getQueue().acquireExtraConnections(granted, desiredCount - 1) : 0);
    connections = new Semaphore(slotCount, true);
  }

  /** Closing can write to a socket, so it must not hold the monitor that the timer thread takes. */
  private void releaseSession() {
    BackendSession releasedSession;
    Slot releasedSlot;
    synchronized (this) {
      releasedSession = session;
      releasedSlot = slot;
      snapshotId = session == null ? snapshotId : session.findSnapshotId();
      session = null;
      slot = null;
    }
    if (releasedSession != null) {
      releasedSession.close();
    }
    if (releasedSlot != null) {
      backend.getQueue().release(releasedSlot);
    }
    backend.removeExecution(failure);
  }
}
