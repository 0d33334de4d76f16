package dev.shunter.engine.run;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.engine.execution.Attempt;
import dev.shunter.engine.execution.PlanRunner;
import dev.shunter.engine.execution.QueryRequest;
import dev.shunter.engine.execution.RunLimits;
import dev.shunter.engine.report.BackendMetrics;
import dev.shunter.engine.report.QueryLog;
import dev.shunter.model.Model;
import dev.shunter.planner.Decision;
import dev.shunter.planner.fallback.PlanSequence;
import dev.shunter.planner.fallback.StatementTimeouts;

/** Starts the runs of queries, which share timeouts and experiments. Thread-safe. */
public final class QueryRunner implements AutoCloseable {
  private final RunRecorder recorder;
  private final ExperimentRunner experiments;
  private final StatementTimeouts timeouts = new StatementTimeouts();
  private final TimeoutMonitor monitor = new TimeoutMonitor();

  public QueryRunner(
      ClusterNode<Model> cluster,
      PlanRunner runner,
      QueryLog log,
      BackendMetrics metrics,
      long experimentRowCap) {
    recorder = new RunRecorder(cluster, runner, log, metrics);
    experiments = new ExperimentRunner(recorder, experimentRowCap);
  }

  /** Returns the run of {@code decision}, which the caller drives and closes. */
  public QueryRun startRun(QueryRequest request, Decision decision, RunLimits limits) {
    boolean isLocal = decision.plan().isLocal();
    boolean isRepeatable =
        decision.queryClass() != null
            && QueryRun.readsBackend(decision)
            && (isLocal || !recorder.runner().compilePlan(decision.plan()).isVolatile());
    // A limit of work bounds a local plan.
    boolean hasFallbacks = isRepeatable && !isLocal;
    var sequence =
        new PlanSequence(
            decision,
            hasFallbacks,
            findLongestRoundTrip(decision),
            monitor.getTickDelayNanos(),
            timeouts,
            System::nanoTime);
    var attempt =
        new Attempt(
            recorder.runner(),
            decision.subject(),
            sequence.getFirstStep().plan(),
            request.context(),
            request.policy(),
            limits);
    attempt.setPlanSequence(sequence);
    attempt.setPinnedSnapshots(request.pinnedSnapshots());
    return new QueryRun(
        recorder,
        request,
        decision,
        sequence,
        attempt,
        hasFallbacks
            ? monitor.registerQuery(sequence, attempt, check -> runCheck(request, check))
            : null,
        isRepeatable && !request.isDiagnostic() ? experiments : null);
  }

  /** A class's queries share the search for a fallback, so the end of one must not cancel it. */
  private void runCheck(QueryRequest request, Runnable check) {
    recorder
        .runner()
        .getExecutor()
        .runMetered(
            request.user(),
            new CancellationToken(),
            System.nanoTime() + Long.MAX_VALUE,
            () -> {
              check.run();
              return true;
            });
  }

  private long findLongestRoundTrip(Decision decision) {
    long longestNanos = 0;
    for (String name : decision.plan().getBackends()) {
      longestNanos =
          Math.max(
              longestNanos,
              recorder.runner().getBackends().getBackend(name).getRecentRoundTripNanos());
    }
    return longestNanos;
  }

  @Override
  public void close() {
    monitor.close();
    experiments.close();
  }
}
