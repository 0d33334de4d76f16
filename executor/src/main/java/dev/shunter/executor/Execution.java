package dev.shunter.executor;

import static com.google.common.base.Preconditions.checkState;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.executor.memory.QueryResources;
import dev.shunter.executor.runtime.CpuSite;
import dev.shunter.executor.runtime.WorkAccount;
import dev.shunter.segments.load.SegmentStore;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of one query, which sees one snapshot of each backend. One thread uses it; others
 * cancel it through the request's token. After an error other than {@link CapExceededException} it
 * can only be closed.
 */
public final class Execution implements AutoCloseable {
  private final ExecutionRequest request;
  private final QueryResources resources;
  private final CpuSite cpu;

  private final ExecutionCopies copies;
  private volatile CancellationToken failure;
  private @Nullable Consumer<SqlException> cancellationListener;
  private volatile BackendLeases leases;
  private volatile @Nullable PlanRun latestRun;

  Execution(ExecutionRequest request, QueryResources resources, CpuSite cpu, SegmentStore store) {
    this.request = request;
    this.resources = resources;
    this.cpu = cpu;
    copies = new ExecutionCopies(store, request, 0);
    resetLeases();
  }

  /** As {@link #tryRun}, for an execution that reads no copy. */
  public BatchSource run(ExecutablePlan plan, IntFunction<FragmentControl> controls) {
    checkState(request.tableSizes() == null, "a run on copies can be invalid");
    return Objects.requireNonNull(tryRun(plan, controls));
  }

  /**
   * Runs a plan and returns its complete result, which the caller closes and which outlives this
   * execution. When it returns or throws, no statement is running any more.
   *
   * @param controls the control of each fragment, by fragment id
   * @return null if copies and statements have shown different states. Another run may follow;
   *     after two such runs, it reads no copy of that backend
   * @throws CapExceededException if a fragment exceeded a cap; another plan may then be run
   * @throws SqlException the first failure, the cancellation's reason, or 57014 at the deadline
   */
  public @Nullable BatchSource tryRun(ExecutablePlan plan, IntFunction<FragmentControl> controls) {
    try {
      BatchSource result = copies.runAndValidate(() -> runUntilDeadline(plan, controls));
      if (result == null) {
        resetLeases();
      }
      return result;
    } finally {
      copies.finishRun();
    }
  }

  /** Prepares a run that is independent of the sessions, results and error of an earlier one. */
  private void resetLeases() {
    CancellationToken newFailure = new CancellationToken();
    BackendLeases newLeases = new BackendLeases(request, newFailure, resources, copies);
    newFailure.addListener(_ -> newLeases.cancelAll());
    removeCancellationListener();
    cancellationListener = newFailure::cancel;
    request.cancellation().addListener(cancellationListener);
    failure = newFailure;
    leases = newLeases;
  }

  /** The request's token outlives the execution, and must not retain what that has read. */
  private void removeCancellationListener() {
    if (cancellationListener != null) {
      request.cancellation().removeListener(cancellationListener);
    }
  }

  private BatchSource runUntilDeadline(ExecutablePlan plan, IntFunction<FragmentControl> controls) {
    long remainingNanos = request.deadlineNanos() - System.nanoTime();
    if (remainingNanos <= 0) {
      expireDeadline();
    }
    Future<?> timeout = Timeouts.scheduleAction(this::expireDeadline, remainingNanos);
    try {
      return runPlan(plan, controls);
    } finally {
      timeout.cancel(false);
    }
  }

  /**
   * Asks the backends of a plan for admission, without running it.
   *
   * @throws SqlException 53000 or HV00N, as {@link #run} would before its first statement
   */
  public void admitPlan(ExecutablePlan plan, IntFunction<FragmentControl> controls) {
    new PlanRun(request, plan, controls, leases, createAccount()).admitRun();
  }

  /** Returns the measurements of the latest run, also while it runs. */
  public ExecutionStatistics getStatistics() {
    PlanRun run = latestRun;
    return run == null ? ExecutionStatistics.EMPTY : run.getStatistics();
  }

  /**
   * As {@link #getStatistics()}, but empty unless the latest run is one of {@code plan}. Another
   * thread than the execution's must use this, since the plan can change at any time.
   */
  public ExecutionStatistics getStatistics(ExecutablePlan plan) {
    return latestRun instanceof PlanRun run && run.getPlan().equals(plan)
        ? run.getStatistics()
        : ExecutionStatistics.EMPTY;
  }

  /** Returns, after a complete run, the state that it read of each backend that names states. */
  public Map<String, String> getSnapshotIds() {
    return leases.getSnapshotIds();
  }

  /**
   * Stops the latest run as if {@code fragmentId} had exceeded a cap, unless the run has ended.
   * Callable from any thread.
   */
  public void abandonRun(int fragmentId) {
    if (latestRun instanceof PlanRun run) {
      run.reportExceededCap(fragmentId);
    }
  }

  /** Releases the sessions, slots and results that were kept for another run. */
  @Override
  public void close() {
    leases.closeAll();
    removeCancellationListener();
  }

  private WorkAccount createAccount() {
    return new WorkAccount(cpu, request.user(), resources, failure, request.deadlineNanos());
  }

  private BatchSource runPlan(ExecutablePlan plan, IntFunction<FragmentControl> controls) {
    WorkAccount account = createAccount();
    PlanRun run = new PlanRun(request, plan, controls, leases, account);
    latestRun = run;
    return ResultBuffers.collectResult(
        account,
        request.resultByteLimit(),
        sink -> run.produceRows(request.context().withCancellation(failure), sink));
  }

  private void expireDeadline() {
    failure.cancel(SqlException.createStatementTimeout());
  }
}
