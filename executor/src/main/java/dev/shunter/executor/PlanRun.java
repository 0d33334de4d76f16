package dev.shunter.executor;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.executor.compiler.CompiledFragment;
import dev.shunter.executor.memory.QueryResources;
import dev.shunter.executor.runtime.CompiledNode;
import dev.shunter.executor.runtime.FragmentRunner;
import dev.shunter.executor.runtime.FragmentRunner.FragmentInputs;
import dev.shunter.executor.runtime.NodeCounters;
import dev.shunter.executor.runtime.RunContext;
import dev.shunter.executor.runtime.Scope;
import dev.shunter.executor.runtime.StopFlag;
import dev.shunter.executor.runtime.WorkAccount;
import dev.shunter.scheduler.queue.SlotRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One run of one plan within an execution. */
final class PlanRun implements FragmentRunner {
  /**
   * How long a statement that is no longer needed may run on. Cancelling one costs a request to the
   * backend and usually its connection, which is more than the rest of a short statement.
   */
  private static final long ABORT_DELAY_MILLISECONDS = 20;

  private final ExecutablePlan plan;
  private final BackendLeases leases;
  private final QueryTimes times;
  private final QueryResources resources;
  private final CancellationToken failure;
  private final List<FragmentRun> fragments = new ArrayList<>();
  private final NodeCounters nodeCounters;
  private final RunContext context;
  private final StopFlag rootFlag = new StopFlag(null);
  private final AtomicReference<@Nullable CapExceededException> exceededCap =
      new AtomicReference<>();
  private volatile long copyWaitNanos;
  private volatile @Nullable Long endNanos;

  PlanRun(
      ExecutionRequest request,
      ExecutablePlan plan,
      IntFunction<FragmentControl> controls,
      BackendLeases leases,
      WorkAccount account) {
    this.plan = plan;
    this.leases = leases;
    times = request.times();
    resources = account.getResources();
    failure = account.getCancellation();
    for (CompiledFragment fragment : plan.getCompilation().fragments()) {
      int fragmentId = fragment.remote().fragmentId();
      FragmentControl control = controls.apply(fragmentId);
      SlotRequest slotRequest =
          new SlotRequest(
              request.user(),
              plan.getFlowKey(fragments.size(), control.estimateNanos()),
              control.estimateNanos(),
              false);
      fragments.add(
          new FragmentRun(
              fragment,
              plan.getShape(fragments.size()),
              plan.getLocalFragment(fragments.size()),
              control,
              this::reportExceededCap,
              slotRequest));
    }
    nodeCounters = new NodeCounters(plan.getCompilation().nodeCount());
    context = new RunContext(account, this, plan.getPrerequisiteMasks(), nodeCounters);
  }

  ExecutablePlan getPlan() {
    return plan;
  }

  void admitRun() {
    leases.admitExecution(plan.getBackendWork(), fragments);
  }

  /** Passes all rows to {@code sink}, and then verifies the snapshots and closes the sessions. */
  void produceRows(EvaluationContext evaluationContext, BatchSink sink) {
    CapExceededException capException = null;
    try {
      failure.throwIfCancelled();
      leases.prepareLeases(plan.getBackendWork(), fragments);
      Scope scope = new Scope(context, evaluationContext, rootFlag, null);
      CompiledNode root = plan.getCompilation().root();
      context.runBusy(
          () -> context.getAccount().runTask(() -> root.runUntilStopped(scope, rootFlag, sink)));
      capException = exceededCap.get();
      if (capException == null) {
        leases.finishAll();
      } else {
        leases.discardInterrupted();
      }
    } catch (RuntimeException | Error error) {
      context.reportFailure(error);
    }
    try {
      failure.throwIfCancelled();
    } catch (SqlException error) {
      if (error.getState().canDependOnRows()) {
        leases.verifyAfterError();
      }
      throw error;
    } finally {
      if (capException == null || failure.isCancelled()) {
        leases.closeAll();
      }
      times.addCpuDelay(context.getAccount().getDelayNanos());
      copyWaitNanos = leases.getCopies().getWaitNanos();
      endNanos = System.nanoTime();
    }
    if (capException != null) {
      throw capException;
    }
  }

  ExecutionStatistics getStatistics() {
    List<FragmentStatistics> fragmentStatistics = new ArrayList<>(fragments.size());
    for (FragmentRun fragment : fragments) {
      fragmentStatistics.add(fragment.getCounters().toStatistics());
    }
    // The statistics must not retain this run, and through it the rows that it has read.
    Map<PlanNode, Integer> nodeIndexes = plan.getCompilation().nodeIndexes();
    NodeCounters counters = nodeCounters;
    return new ExecutionStatistics(
        fragmentStatistics,
        node -> findNodeStatistics(counters, nodeIndexes.get(node)),
        context.getBusyNanos(),
        context.getAccount().getDelayNanos()
            + (endNanos instanceof Long nanos
                ? copyWaitNanos + System.nanoTime() - nanos
                : leases.getCopies().getWaitNanos()),
        resources.getPeakMemoryByteCount(),
        resources.getSpilledByteCount());
  }

  @Override
  public long getInputCap(int fragmentIndex) {
    return fragments.get(fragmentIndex).getControl().inputCap();
  }

  @Override
  public long getLocalFragmentMask() {
    long mask = 0;
    long answeredMask = 0;
    boolean expectsStatement = false;
    for (int index = 0; index < fragments.size(); index++) {
      FragmentRun fragment = fragments.get(index);
      if (fragment.expectsHit()) {
        mask |= 1L << index;
        answeredMask |= fragment.hasReadIndex() ? 1L << index : 0;
      } else {
        expectsStatement = true;
      }
    }
    // No statement should wait for the read index of another fragment.
    return expectsStatement ? answeredMask : mask;
  }

  @Override
  public void runFragment(int fragmentIndex, FragmentInputs inputs, Scope scope, BatchSink sink) {
    fragments.get(fragmentIndex).produceRows(inputs, scope, sink);
  }

  @Override
  public boolean runOnCopies(
      int fragmentIndex, FragmentInputs inputs, Scope scope, BatchSink sink) {
    return fragments
        .get(fragmentIndex)
        .produceRowsFromCopies(leases.getCopies(), inputs, scope, sink);
  }

  @Override
  public void abortStoppedStatements() {
    for (FragmentRun fragment : fragments) {
      Statement statement = fragment.getRunningStatement();
      if (statement != null && statement.isAbortable(rootFlag.isStopped())) {
        var _ =
            Timeouts.scheduleAction(
                () -> statement.abort(rootFlag.isStopped()),
                TimeUnit.MILLISECONDS.toNanos(ABORT_DELAY_MILLISECONDS));
      }
    }
  }

  void reportExceededCap(int fragmentId) {
    if (exceededCap.compareAndSet(null, new CapExceededException(fragmentId))) {
      context.stopSubtree(rootFlag);
    }
  }

  private static @Nullable NodeStatistics findNodeStatistics(
      NodeCounters nodeCounters, @Nullable Integer index) {
    return index == null
        ? null
        : new NodeStatistics(
            nodeCounters.getRowCount(index),
            nodeCounters.getExecutionCount(index),
            nodeCounters.isComplete(index));
  }
}
