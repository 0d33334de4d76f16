package dev.shunter.executor;

import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.concurrent.QueryTimes.Activity;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.executor.merge.SharedResult;
import dev.shunter.executor.merge.StatementShape;
import dev.shunter.executor.runtime.Scope;
import dev.shunter.executor.runtime.StopSignal;
import dev.shunter.scheduler.queue.SiteQueue;
import dev.shunter.scheduler.queue.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** One execution of a fragment in its backend, from the wait for a connection to the last row. */
final class Statement implements BatchSink, AutoCloseable {
  private static final String DATA_EXCEPTION_CLASS = "22";

  private final FragmentRun fragment;
  private final BackendLease lease;
  private final Scope scope;
  private final BatchSink sink;
  private final QueryTimes.Wait backendWait;
  private final CompletableFuture<Boolean> slotGrant = new CompletableFuture<>();
  private final CompletableFuture<@Nullable SharedResult> sharedResult = new CompletableFuture<>();
  private @Nullable List<Batch> retainedBatches;
  private @Nullable StopSignal deferredSignal;
  private long sinkNanos;
  private long rowCount;
  private volatile boolean hasRows;
  private boolean isExecuting;

  Statement(FragmentRun fragment, BackendLease lease, Scope scope, BatchSink sink) {
    this.fragment = fragment;
    this.lease = lease;
    this.scope = scope;
    this.sink = sink;
    backendWait = lease.startWait(Activity.BACKEND_QUEUE);
    if (lease.retainsResults() && fragment.getFragment().isReusable()) {
      retainedBatches = new ArrayList<>(1);
    }
  }

  /** Executes the fragment once for each element of {@code argumentLists}. */
  void executeAll(List<FragmentArguments> argumentLists) {
    scope.checkRunning();
    EvaluationContext context = argumentLists.getFirst().context();
    if (argumentLists.size() > 1
        || !lease.shareStatement(fragment, context, sharedResult)
        || !awaitSharedRows(context)) {
      executeAlone(argumentLists);
    }
    fragment.getCounters().recordCompletion();
    if (retainedBatches != null) {
      lease.retainResult(fragment.getFragment(), retainedBatches);
    }
    if (deferredSignal != null) {
      throw deferredSignal;
    }
  }

  /**
   * Tests whether the statement is stopped and can be ended without waiting for its next batch.
   * That takes cancelling the session, after which nothing that it returned can be verified.
   */
  boolean isAbortable(boolean isRunDiscarded) {
    return scope.stopFlag().findSignal() != null
        && (isRunDiscarded || (!hasRows && !lease.isMultiStatement()));
  }

  synchronized void abort(boolean isRunDiscarded) {
    if (isAbortable(isRunDiscarded)) {
      slotGrant.complete(false);
      sharedResult.complete(null);
      if (isExecuting) {
        lease.cancelSession(isRunDiscarded);
      }
    }
  }

  @Override
  public void accept(Batch batch) {
    lease.getBackend().recordResponse(System.nanoTime());
    backendWait.setActivity(null);
    consumeBatch(batch);
    recordStart();
  }

  /** Records that the backend works on the statement, or on one that it shares. */
  void recordStart() {
    backendWait.setActivity(Activity.STATEMENT);
  }

  @Override
  public void close() {
    backendWait.close();
  }

  private void consumeBatch(Batch batch) {
    long startNanos = System.nanoTime();
    hasRows = true;
    try {
      long byteCount = batch.estimateByteCount();
      rowCount = fragment.getCounters().addRows(batch.rowCount(), byteCount);
      if (deferredSignal != null) {
        throw deferredSignal;
      }
      retainBatch(batch, byteCount);
      if (rowCount > fragment.getControl().rowCap() && scope.stopFlag().findSignal() == null) {
        fragment.reportExceededCap();
      }
      forwardBatch(batch);
    } finally {
      sinkNanos += System.nanoTime() - startNanos;
    }
  }

  /** A partial batch is probably the last, so a stop waits one batch for the statement to end. */
  private void forwardBatch(Batch batch) {
    boolean isFull = batch.isFull();
    try {
      sink.accept(batch);
      if (isFull) {
        scope.checkRunning();
      }
    } catch (StopSignal signal) {
      if (isFull) {
        throw signal;
      }
      deferredSignal = signal;
    } catch (RuntimeException exception) {
      // Reported first, so that it is not mistaken for an error of the backend in unneeded rows.
      throw scope.run().reportFailure(exception);
    }
  }

  private void retainBatch(Batch batch, long byteCount) {
    if (retainedBatches != null && lease.tryReserveResult(byteCount)) {
      retainedBatches.add(batch);
    } else {
      retainedBatches = null;
    }
  }

  private void executeAlone(List<FragmentArguments> argumentLists) {
    backendWait.setActivity(Activity.BACKEND_QUEUE);
    int connectionCount = acquireConnections(argumentLists.size() > 1);
    boolean isComplete = false;
    try {
      for (FragmentArguments arguments : argumentLists) {
        executeOne(new FragmentArguments(arguments.context(), arguments.tables(), connectionCount));
      }
      isComplete = true;
    } finally {
      lease.releaseConnections(connectionCount, isComplete);
    }
  }

  /** Passes on this execution's rows of a shared statement; returns false if there was none. */
  private boolean awaitSharedRows(EvaluationContext context) {
    long startNanos = System.nanoTime();
    SharedResult result = null;
    try {
      result = sharedResult.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof SqlException cause ? cause : exception;
    } finally {
      long waitNanos = System.nanoTime() - startNanos;
      fragment
          .getCounters()
          .addSlotWait(Math.max(0, waitNanos - (result == null ? 0 : result.getBackendNanos())));
      fragment.getCounters().setStatementRunning(false);
      scope.run().addIdleNanos(waitNanos);
    }
    scope.checkRunning();
    if (result == null) {
      return false;
    }
    backendWait.close();
    lease.adoptSnapshot(result);
    fragment.getCounters().addStatement(result.getBackendNanos(), result.getMemberCount(), 1);
    result
        .extractRows(Objects.requireNonNull(fragment.getShape()), scope.withContext(context))
        .forEach(this::consumeBatch);
    return true;
  }

  private int acquireConnections(boolean isBatched) {
    long startNanos = System.nanoTime();
    try {
      int connectionCount = lease.acquireConnections(fragment, isBatched, slotGrant);
      if (connectionCount == 0) {
        scope.checkRunning();
        throw new IllegalStateException("a slot wait ended without a failure or a stop");
      }
      return connectionCount;
    } finally {
      long waitNanos = System.nanoTime() - startNanos;
      fragment.getCounters().addSlotWait(waitNanos);
      scope.run().addIdleNanos(waitNanos);
    }
  }

  private void executeOne(FragmentArguments arguments) {
    backendWait.setActivity(Activity.CONNECTION);
    BackendSession session = lease.openSession();
    synchronized (this) {
      scope.checkRunning();
      isExecuting = true;
    }
    sinkNanos = 0;
    SiteQueue queue = lease.getBackend().getQueue();
    Slot slot = lease.getSlot();
    queue.startStatement(slot);
    lease.recordStatementStart(fragment);
    recordStart();
    boolean isComplete = false;
    long startNanos = System.nanoTime();
    try {
      backendWait.runAsCurrent(
          () ->
              session.executeFragment(fragment.getFragment().remote().prepared(), arguments, this));
      long endNanos = System.nanoTime();
      isComplete = true;
      lease.getBackend().recordResponse(endNanos);
      StatementShape shape = fragment.getShape();
      if (shape != null) {
        shape.recordStatement(endNanos - startNanos - sinkNanos, rowCount);
      }
    } catch (SqlException exception) {
      if (lease.isCancelled() || isErrorInUnneededRows(exception)) {
        scope.checkRunning();
      }
      throw exception;
    } finally {
      queue.finishStatement(slot, isComplete);
      long backendNanos = System.nanoTime() - startNanos - sinkNanos;
      fragment.getCounters().addStatement(backendNanos, 1, arguments.splitCount());
      scope.run().addIdleNanos(backendNanos);
      synchronized (this) {
        isExecuting = false;
      }
    }
  }

  /** PostgreSQL would not have evaluated the rows after a stop, so it would not have failed. */
  private boolean isErrorInUnneededRows(SqlException exception) {
    return exception.getState().getCode().startsWith(DATA_EXCEPTION_CLASS)
        && !lease.isMultiStatement();
  }
}
