package dev.shunter.engine.execution;

import static dev.shunter.sql.algebra.PlanProperties.callsCommand;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.catalog.backend.BackendDirectory;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CacheLimit;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.RetainedSnapshot;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.executor.ExecutablePlan;
import dev.shunter.executor.Execution;
import dev.shunter.executor.ExecutionRequest;
import dev.shunter.executor.FragmentControl;
import dev.shunter.executor.QueryExecutor;
import dev.shunter.executor.compiler.PlanProperties;
import dev.shunter.planner.PlanningSubject;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.Policy;
import dev.shunter.planner.staging.TableSamples;
import dev.shunter.sql.algebra.PlanSizes;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Connects physical plans to the executor, and compiles each plan once. Thread-safe. */
public final class PlanRunner {
  public record CompiledPlan(
      ExecutablePlan executable,
      Map<Integer, FragmentControl> controls,
      boolean isVolatile,
      boolean hasSideEffects) {}

  /** An entry retains its plan's nodes, and operators of about the same size. */
  private static final CacheLimit COMPILED_LIMIT = CacheLimit.createFromHeap(32, 8_000);

  private final QueryExecutor executor;
  private final BackendDirectory backends;
  private final long resultByteLimit;
  private final TableSamples tableSamples = new TableSamples();
  private final LocalRunner localRunner = new LocalRunner(this);
  private final Cache<PhysicalPlan, CompiledPlan> compiledPlans =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .maximumWeight(COMPILED_LIMIT.byteLimit())
          .weigher(
              (PhysicalPlan plan, CompiledPlan _) ->
                  COMPILED_LIMIT.computeWeight(2 * PlanSizes.estimateByteCount(plan.getRoot())))
          .build();

  public PlanRunner(QueryExecutor executor, BackendDirectory backends, long resultByteLimit) {
    this.executor = executor;
    this.backends = backends;
    this.resultByteLimit = resultByteLimit;
  }

  public LocalRunner getLocalRunner() {
    return localRunner;
  }

  public TableSamples getTableSamples() {
    return tableSamples;
  }

  public BackendDirectory getBackends() {
    return backends;
  }

  public QueryExecutor getExecutor() {
    return executor;
  }

  public long getResultByteLimit() {
    return resultByteLimit;
  }

  public CompiledPlan compilePlan(PhysicalPlan plan) {
    return compiledPlans.get(
        plan,
        _ ->
            new CompiledPlan(
                executor.compile(plan.getRoot()),
                FragmentControls.createControls(plan),
                PlanProperties.isVolatile(plan.getRoot()),
                callsCommand(plan.getRoot())));
  }

  /** Starts the barriers of a later attempt with {@code limits}, and reads no row. */
  public void requestReadIndexes(
      PlanningSubject subject, PhysicalPlan plan, QueryRequest query, RunLimits limits) {
    if (plan.isLocal()) {
      localRunner.requestReadIndexes(subject, plan, query, limits);
    } else {
      executor.requestReadIndexes(
          createRequest(
              query.context(), limits, Map.of(), findTableSizes(subject, plan, query.policy())),
          compilePlan(plan).executable());
    }
  }

  /** Returns null if {@code plan} may read no copy. A run on copies may have to be repeated. */
  @Nullable ToDoubleFunction<Table> findTableSizes(
      PlanningSubject subject, PhysicalPlan plan, Policy policy) {
    return policy.kind().readsCopies() && !compilePlan(plan).hasSideEffects()
        ? subject.estimation()::findRowCount
        : null;
  }

  Execution createExecution(
      EvaluationContext context,
      RunLimits limits,
      Map<String, RetainedSnapshot> retainedSnapshots,
      @Nullable ToDoubleFunction<Table> tableSizes) {
    return executor.createExecution(createRequest(context, limits, retainedSnapshots, tableSizes));
  }

  ExecutionRequest createRequest(
      EvaluationContext context,
      RunLimits limits,
      Map<String, RetainedSnapshot> retainedSnapshots,
      @Nullable ToDoubleFunction<Table> tableSizes) {
    return new ExecutionRequest(
        context,
        backends::getBackend,
        limits.deadlineNanos(),
        limits.cancellation(),
        resultByteLimit,
        false,
        retainedSnapshots,
        limits.user(),
        tableSizes,
        limits.admission(),
        limits.readIndexes(),
        limits.times());
  }

  /** Tests whether a backend of a plan is unavailable, or has statements that wait for a slot. */
  public boolean isOverloaded(PhysicalPlan plan) {
    try {
      return plan.getBackends().stream()
          .map(backends::getBackend)
          .anyMatch(backend -> !backend.isAvailable() || backend.getQueuedCount() > 0);
    } catch (BackendUnavailableException _) {
      return true;
    }
  }
}
