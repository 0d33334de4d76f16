package dev.shunter.executor;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.executor.local.LocalPlan;
import dev.shunter.executor.memory.NodeResources;
import dev.shunter.executor.memory.QueryResources;
import dev.shunter.executor.merge.ShapeCache;
import dev.shunter.executor.runtime.CpuSite;
import dev.shunter.executor.runtime.TaskOptions;
import dev.shunter.executor.runtime.WorkAccount;
import dev.shunter.scheduler.queue.UserShares;
import dev.shunter.segments.load.SegmentStore;
import java.util.function.Supplier;

/** Runs physical plans within one node's memory, disk and thread limits. Thread-safe. */
public final class QueryExecutor {
  private final long queryMemoryLimit;
  private final NodeResources resources;
  private final UserShares userShares = new UserShares();
  private final CpuSite cpu;
  private final SegmentStore store;
  private volatile boolean hasReceivedQuery;
  private final ShapeCache shapes = new ShapeCache();
  private final Cache<PlanNode, LocalFragment> localFragments =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  public QueryExecutor(ExecutorOptions options) {
    this(options, TaskOptions.DEFAULT);
  }

  QueryExecutor(ExecutorOptions options, TaskOptions taskOptions) {
    queryMemoryLimit = options.queryMemoryLimit();
    resources =
        new NodeResources(
            options.nodeMemoryLimit(), options.spillDirectory(), options.spillByteLimit());

    store = new SegmentStore(options.copyStorage(), resources::setCopyByteCount);
    cpu = new CpuSite(options.workerCount(), userShares, taskOptions);
  }

  /** Compiles a plan in which every scan lies inside a fragment. Does no I/O. */
  public ExecutablePlan compile(PlanNode physicalPlan) {
    return new ExecutablePlan(
        physicalPlan,
        shapes::findShape,
        remote -> localFragments.get(remote.fragment(), _ -> new LocalFragment(remote)));
  }

  public Execution createExecution(ExecutionRequest request) {
    return new Execution(request, createResources(request.user()), cpu, store);
  }

  /** Creates a run that is abandoned when its work would exceed {@code workLimitNanos}. */
  public LocalExecution createLocalExecution(
      ExecutionRequest request, LocalPlan plan, long workLimitNanos) {
    return new LocalExecution(
        request, plan, workLimitNanos, createResources(request.user()), cpu, store);
  }

  /**
   * Starts the barriers that a run of {@code plan} will probably need, and leaves them in the
   * request's read indexes. It waits for nothing, and reads no row.
   */
  public void requestReadIndexes(ExecutionRequest request, ExecutablePlan plan) {
    new ExecutionCopies(store, request, 0).requestReadIndexes(plan.listFragmentsByBackend());
  }

  /** As for a plan with statements. */
  public void requestReadIndexes(ExecutionRequest request, LocalPlan plan, long workLimitNanos) {
    new ExecutionCopies(store, request, workLimitNanos)
        .requestReadIndexes(plan.getFragmentsByBackend());
  }

  /** Tests whether this planner holds any rows of {@code table}. */
  public boolean hasCopy(Backend backend, Table table) {
    return ExecutionCopies.allowsCopies(store, backend)
        && backend.getReplica(store).findLatestVersion(table) != null;
  }

  /**
   * Runs the part of a statement outside its executions, such as planning and constant expressions,
   * within the CPU and memory limits of {@code user}.
   */
  public <T> T runMetered(
      String user, CancellationToken cancellation, long deadlineNanos, Supplier<T> action) {
    return new WorkAccount(cpu, user, createResources(user), cancellation, deadlineNanos)
        .runMetered(action);
  }

  /** Records a query of a client, as opposed to the node's own work. */
  public void recordClientQuery() {
    if (!hasReceivedQuery) {
      hasReceivedQuery = true;
      store.discountDemand();
    }
  }

  public boolean hasReceivedQuery() {
    return hasReceivedQuery;
  }

  public SegmentStore getCopyStore() {
    return store;
  }

  /** Returns the shares that all queues of this node use. */
  public UserShares getUserShares() {
    return userShares;
  }

  /** Returns the memory that running queries and open results hold. */
  public long getMemoryByteCount() {
    return resources.getMemoryByteCount();
  }

  /** Returns the disk space that running queries and open results hold. */
  public long getSpillByteCount() {
    return resources.getSpillByteCount();
  }

  /** Creates the accounts of long-lived rows, which get {@code 1 / divisor} of a query's memory. */
  public QueryResources createSharedResources(String name, int divisor) {
    return new QueryResources(resources, name, queryMemoryLimit / divisor);
  }

  public QueryResources createResources(String user) {
    return new QueryResources(resources, user, queryMemoryLimit);
  }
}
