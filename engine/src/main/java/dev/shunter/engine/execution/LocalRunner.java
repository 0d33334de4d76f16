package dev.shunter.engine.execution;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CacheLimit;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.executor.ExecutionRequest;
import dev.shunter.executor.LocalExecution;
import dev.shunter.executor.local.LocalPlan;
import dev.shunter.executor.local.LocalStatistics;
import dev.shunter.model.PlanHistory;
import dev.shunter.planner.Decision;
import dev.shunter.planner.PlanningSubject;
import dev.shunter.planner.graph.JoinOrder;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.Policy;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.algebra.PlanSizes;
import java.time.Duration;
import java.util.Map;

/** Runs the plans that read only copies. Thread-safe. */
public final class LocalRunner {
  /** The work that a local plan may always do, and so the most that trying it can waste. */
  private static final long MINIMUM_WORK_LIMIT_NANOS = Duration.ofMillis(25).toNanos();

  private static final CacheLimit COMPILED_LIMIT = CacheLimit.createFromHeap(32, 8_000);

  private final PlanRunner runner;
  private final Cache<PhysicalPlan, LocalPlan> compiledPlans =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .maximumWeight(COMPILED_LIMIT.byteLimit())
          .weigher(
              (PhysicalPlan plan, LocalPlan _) ->
                  COMPILED_LIMIT.computeWeight(4 * PlanSizes.estimateByteCount(plan.getRoot())))
          .build();

  LocalRunner(PlanRunner runner) {
    this.runner = runner;
  }

  /** Counts the tables of {@code template} that have a copy of some of their rows. */
  public int countCopiedTables(QueryTemplate template) {
    int count = 0;
    for (Table table : template.getTables()) {
      count +=
          runner.getExecutor().hasCopy(runner.getBackends().getBackend(table.backend()), table)
              ? 1
              : 0;
    }
    return count;
  }

  /**
   * Returns the run that the present copies would give, without running it.
   *
   * @throws dev.shunter.executor.local.LocalPlanException if that run would be abandoned
   */
  public RunTrace predictRun(QueryRequest request, Decision decision, RunLimits limits) {
    RunTrace trace = new RunTrace(decision.plan());
    trace.setLocalPrediction(
        createExecution(
                decision.subject(), decision.plan(), request.context(), request.policy(), limits)
            .predictRun());
    return trace;
  }

  void requestReadIndexes(
      PlanningSubject subject, PhysicalPlan plan, QueryRequest query, RunLimits limits) {
    runner
        .getExecutor()
        .requestReadIndexes(
            createRequest(subject, query.context(), limits),
            compilePlan(plan),
            computeWorkLimit(subject, query.policy(), limits));
  }

  /** Runs {@code execution}, and adds the run to {@code trace} if copies cover it. */
  static BatchSource runPlan(LocalExecution execution, PlanningSubject subject, RunTrace trace) {
    long startNanos = System.nanoTime();
    try {
      return execution.run();
    } finally {
      if (execution.findStatistics() instanceof LocalStatistics statistics) {
        trace.addLocalRun(statistics, subject.estimation(), System.nanoTime() - startNanos);
      }
    }
  }

  LocalExecution createExecution(
      PlanningSubject subject,
      PhysicalPlan plan,
      EvaluationContext context,
      Policy policy,
      RunLimits limits) {
    return runner
        .getExecutor()
        .createLocalExecution(
            createRequest(subject, context, limits),
            compilePlan(plan),
            computeWorkLimit(subject, policy, limits));
  }

  private ExecutionRequest createRequest(
      PlanningSubject subject, EvaluationContext context, RunLimits limits) {
    return runner.createRequest(context, limits, Map.of(), subject.estimation()::findRowCount);
  }

  private LocalPlan compilePlan(PhysicalPlan plan) {
    LocalPlan compiled = compiledPlans.getIfPresent(plan);
    if (compiled == null) {
      PlanNode root = plan.getRoot();
      compiled = new LocalPlan(sizes -> JoinOrder.orderJoins(root, sizes));
      compiledPlans.put(plan, compiled);
    }
    return compiled;
  }

  /** The cost is the mean of latency and work, so the usual work is at most twice the cost. */
  private static long computeWorkLimit(PlanningSubject subject, Policy policy, RunLimits limits) {
    if (policy.kind() == Policy.Kind.LOCAL || limits.isExperiment()) {
      return Long.MAX_VALUE;
    }
    double usualNanos =
        subject.findHistory() instanceof PlanHistory history
            ? 2 * Math.exp(history.getUsualLogCost())
            : 0;
    return Math.max(MINIMUM_WORK_LIMIT_NANOS, (long) (PlanHistory.SLOWDOWN_BOUND * usualNanos));
  }
}
