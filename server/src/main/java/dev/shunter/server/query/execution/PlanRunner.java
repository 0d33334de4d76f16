package dev.shunter.server.query.execution;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.executor.Backend;
import dev.shunter.executor.ExecutablePlan;
import dev.shunter.executor.Execution;
import dev.shunter.executor.ExecutionRequest;
import dev.shunter.executor.ExecutionStatistics;
import dev.shunter.executor.FragmentControl;
import dev.shunter.executor.FragmentStatistics;
import dev.shunter.executor.QueryExecutor;
import dev.shunter.executor.compiler.PlanProperties;
import dev.shunter.planner.search.BackendOperator;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import dev.shunter.server.query.BackendDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Connects physical plans to the executor, and compiles each plan once. Thread-safe. */
public final class PlanRunner {
  /** One operator of one fragment. */
  public record OperatorUse(int fragmentId, OperatorBreaker breaker) {}

  public record CompiledPlan(
      ExecutablePlan executable,
      Map<Integer, FragmentControl> controls,
      List<OperatorUse> operatorUses,
      boolean isVolatile) {
    public boolean hasOpenBreaker(long nowNanos) {
      for (OperatorUse use : operatorUses) {
        if (use.breaker().isOpen(nowNanos)) {
          return true;
        }
      }
      return false;
    }

    /** Closes the breakers of the operators that a backend has completed in a run. */
    void recordCompletions(ExecutionStatistics statistics) {
      for (OperatorUse use : operatorUses) {
        FragmentStatistics fragment = statistics.findFragment(use.fragmentId());
        if (fragment != null && fragment.isComplete() && fragment.statementCount() > 0) {
          use.breaker().recordCompletion(fragment.rowCount(), fragment.backendNanos());
        }
      }
    }
  }

  private final QueryExecutor executor;
  private final BackendDirectory backends;
  private final long resultByteLimit;
  private final Cache<PhysicalPlan, CompiledPlan> compiledPlans =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().maximumSize(8_000).build();

  private final Map<BackendOperator, OperatorBreaker> breakers = new ConcurrentHashMap<>();

  public PlanRunner(QueryExecutor executor, BackendDirectory backends, long resultByteLimit) {
    this.executor = executor;
    this.backends = backends;
    this.resultByteLimit = resultByteLimit;
  }

  public BackendDirectory getBackends() {
    return backends;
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
                listOperatorUses(plan),
                PlanProperties.isVolatile(plan.getRoot())));
  }

  public OperatorBreaker getBreaker(BackendOperator operator) {
    return breakers.computeIfAbsent(operator, OperatorBreaker::new);
  }

  public Set<BackendOperator> listOpenOperators(long nowNanos) {
    return breakers.values().stream()
        .filter(breaker -> breaker.isOpen(nowNanos))
        .map(OperatorBreaker::getOperator)
        .collect(Collectors.toSet());
  }

  public Execution createExecution(
      EvaluationContext context,
      long deadlineNanos,
      CancellationToken cancellation,
      boolean isBackground) {
    return executor.createExecution(
        new ExecutionRequest(
            context,
            backends::getBackend,
            deadlineNanos,
            cancellation,
            resultByteLimit,
            isBackground));
  }

  /** Tests whether all the backends of a plan have the capacity for an experiment or a hedge. */
  public boolean hasSpareConnections(PhysicalPlan plan) {
    for (String name : plan.getBackends()) {
      Backend backend = findBackend(name);
      if (backend == null
          || !backend.isAvailable()
          || backend.getQueuedCount() > 0
          || 4 * backend.getActiveCount() > 3 * backend.getConnectionLimit()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Tests whether a backend has statements of this node, but no response since {@code sinceNanos}.
   */
  public boolean isUnresponsive(String name, long sinceNanos) {
    Backend backend = findBackend(name);
    return backend != null
        && backend.getActiveCount() > 0
        && backend.getLastResponseNanos() - sinceNanos < 0;
  }

  /** Tests whether statements wait for a connection to any backend of a plan. */
  public boolean hasQueue(PhysicalPlan plan) {
    return plan.getBackends().stream()
        .map(this::findBackend)
        .anyMatch(backend -> backend != null && backend.getQueuedCount() > 0);
  }

  private @Nullable Backend findBackend(String name) {
    try {
      return backends.getBackend(name);
    } catch (BackendUnavailableException _) {
      return null;
    }
  }

  private List<OperatorUse> listOperatorUses(PhysicalPlan plan) {
    List<OperatorUse> uses = new ArrayList<>();
    for (Statement statement : plan.getStatements()) {
      for (BackendOperator operator : BackendOperator.listOperators(statement.remote())) {
        uses.add(new OperatorUse(statement.remote().fragmentId(), getBreaker(operator)));
      }
    }
    return uses;
  }
}
