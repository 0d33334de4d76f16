package dev.shunter.executor;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.executor.local.LeafPlan;
import dev.shunter.executor.local.LocalPlan;
import dev.shunter.executor.local.LocalPlanException;
import dev.shunter.executor.local.LocalStatistics;
import dev.shunter.executor.memory.QueryResources;
import dev.shunter.executor.runtime.CpuSite;
import dev.shunter.executor.runtime.NodeCounters;
import dev.shunter.executor.runtime.RunContext;
import dev.shunter.executor.runtime.Scope;
import dev.shunter.executor.runtime.StopFlag;
import dev.shunter.executor.runtime.WorkAccount;
import dev.shunter.segments.load.SegmentStore;
import dev.shunter.segments.read.FragmentRead;
import dev.shunter.segments.read.QueryReads;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a local plan: it waits for the read indexes, reduces each scan by the keys of smaller
 * ones, orders the joins, and runs them. It needs no connection and no timer. Used once.
 */
public final class LocalExecution {
  private final ExecutionRequest request;
  private final LocalPlan plan;
  private final long workLimitNanos;
  private final QueryResources resources;
  private final CpuSite cpu;
  private final ExecutionCopies copies;
  private @Nullable LocalStatistics statistics;

  LocalExecution(
      ExecutionRequest request,
      LocalPlan plan,
      long workLimitNanos,
      QueryResources resources,
      CpuSite cpu,
      SegmentStore store) {
    this.request = request;
    this.plan = plan;
    this.workLimitNanos = workLimitNanos;
    this.resources = resources;
    this.cpu = cpu;
    copies = new ExecutionCopies(store, request, workLimitNanos);
  }

  /**
   * Returns the complete result, which the caller closes.
   *
   * @throws LocalPlanException if copies lack rows, or the run exceeds its work or its memory
   */
  public BatchSource run() {
    try {
      FragmentRead read =
          openReads()
              .readFragment(
                  plan.getScans(),
                  request.context().withCancellation(request.cancellation()),
                  List.of(),
                  FragmentRead.NO_STATEMENT,
                  WorkMeter.getCurrent()::runBlocking);
      FragmentRead runnable = requireRunnable(read);
      if (copies.runAndValidate(() -> runOperators(runnable)) instanceof BatchSource result) {
        return result;
      }
    } catch (LocalPlanException abandonment) {
      copies.transferReadIndexes();
      throw abandonment;
    } finally {
      copies.finishRun();
    }
    throw new LocalPlanException(false);
  }

  private BatchSource runOperators(FragmentRead read) {
    LeafPlan ordered = orderJoins(read);
    CancellationToken failure = new CancellationToken();
    Consumer<SqlException> cancellationListener = failure::cancel;
    request.cancellation().addListener(cancellationListener);
    WorkAccount account =
        new WorkAccount(cpu, request.user(), resources, failure, request.deadlineNanos());
    account.limitWork(workLimitNanos, () -> new LocalPlanException(true));
    try {
      return ResultBuffers.collectResult(
          account, request.resultByteLimit(), sink -> produceRows(read, ordered, account, sink));
    } catch (SqlException error) {
      // A backend may have the memory that this plan lacks.
      throw error.getState() == SqlState.OUT_OF_MEMORY ? new LocalPlanException(true) : error;
    } finally {
      request.cancellation().removeListener(cancellationListener);
      request.times().addCpuDelay(account.getDelayNanos());
    }
  }

  /**
   * Returns the join order and the estimates that the latest copies give. It waits for nothing.
   *
   * @throws LocalPlanException if a run on those copies would not start
   */
  public LocalStatistics predictRun() {
    try {
      FragmentRead read =
          requireRunnable(
              openReads()
                  .predictRead(
                      plan.getScans(), request.context(), List.of(), FragmentRead.NO_STATEMENT));
      LeafPlan ordered = orderJoins(read);
      return createStatistics(read, ordered, ordered.createCounters(), 0, 0);
    } finally {
      copies.finishRun();
    }
  }

  /** Returns null unless {@link #run} has started the operators. */
  public @Nullable LocalStatistics findStatistics() {
    return statistics;
  }

  private QueryReads openReads() {
    for (var entry : plan.getFragmentsByBackend().entrySet()) {
      Backend backend = request.backends().apply(entry.getKey());
      backend.requireAvailable();
      if (copies.addBackend(backend, entry.getValue(), false) == null) {
        throw new LocalPlanException(false);
      }
    }

    return copies.getReads();
  }

  private FragmentRead requireRunnable(@Nullable FragmentRead read) {
    if (read == null || !read.isHit()) {
      throw new LocalPlanException(false);
    }
    if (read.getLocalNanos() > workLimitNanos) {
      throw new LocalPlanException(true);
    }
    return read;
  }

  private LeafPlan orderJoins(FragmentRead read) {
    return plan.orderJoins(leafIndex -> read.getScanRead(leafIndex).getEstimatedRowCount());
  }

  private void produceRows(
      FragmentRead read, LeafPlan ordered, WorkAccount account, BatchSink sink) {
    NodeCounters counters = ordered.createCounters();
    RunContext run =
        RunContext.createOverLeaves(
            account,
            (fragmentIndex, scope, leafSink) ->
                LeafPlan.produceScanRows(
                    read.getScanRead(ordered.getLeaf(fragmentIndex).fragmentId()), scope, leafSink),
            counters);
    CancellationToken failure = account.getCancellation();
    Scope scope =
        new Scope(run, request.context().withCancellation(failure), new StopFlag(null), null);
    try {
      run.runBusy(() -> account.runTask(() -> ordered.compilation().root().run(scope, sink)));
    } catch (RuntimeException | Error error) {
      run.reportFailure(error);
    }
    statistics =
        createStatistics(read, ordered, counters, account.getWorkNanos(), run.getBusyNanos());
    failure.throwIfCancelled();
  }

  private LocalStatistics createStatistics(
      FragmentRead read, LeafPlan ordered, NodeCounters counters, long workNanos, long busyNanos) {
    double[] rowCounts = new double[plan.getLeafCount()];
    Arrays.setAll(rowCounts, leafIndex -> read.getScanRead(leafIndex).getEstimatedRowCount());
    long waitNanos = copies.getWaitNanos();
    return new LocalStatistics(
        ordered,
        counters,
        rowCounts,
        read.getLocalNanos(),
        waitNanos,
        copies.getReads().findSlowestBarrierNanos(plan.getScans()),
        workNanos,
        busyNanos);
  }
}
