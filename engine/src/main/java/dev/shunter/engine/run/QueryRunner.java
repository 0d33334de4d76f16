package dev.shunter.engine.run;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.engine.execution.Attempt;
import dev.shunter.engine.execution.PlanRunner;
import dev.shunter.engine.execution.QueryRequest;
import dev.shunter.engine.report.BackendMetrics;
import dev.shunter.engine.report.QueryLog;
import dev.shunter.executor.local.LocalPlanException;
import dev.shunter.executor.local.LocalStatistics;
import dev.shunter.model.Model;
import dev.shunter.model.PlanSample;
import dev.shunter.planner.Decision;
import dev.shunter.planner.QueryClass;
import dev.shunter.planner.RunResult.Status;
import dev.shunter.planner.fallback.PlanSequence;
import dev.shunter.planner.fallback.StatementTimeouts;
import java.util.List;
import java.util.function.Consumer;

/** Runs each query's {@link PlanSequence} on the caller's thread. Thread-safe. */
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

  /** Blocks until a plan has completed or the query has failed. */
  public RunOutcome runQuery(
      QueryRequest request,
      Decision decision,
      Attempt.Limits limits,
      Consumer<Attempt> startListener) {
    boolean isLocal = decision.plan().isLocal();
    boolean isRepeatable =
        decision.queryClass() != null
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
    startListener.accept(attempt);
    RunRecorder.EndedAttempt end;
    try (var _ = hasFallbacks ? monitor.registerQuery(sequence, attempt) : null) {
      end = recorder.runAttempt(request, decision, attempt, limits);
    }
    List<PlanSample> samples = sequence.finishQuery(end.result());
    Status status = end.result().status();
    if (attempt.getTrace().getLastRun().local() instanceof LocalStatistics statistics
        && decision.queryClass() instanceof QueryClass queryClass
        && status == Status.COMPLETED) {
      queryClass.recordLocalWork(statistics.workNanos());
    }
    if (status != Status.COMPLETED && !(end.failure() instanceof LocalPlanException)) {
      recorder.appendObservation(request, attempt.getTrace(), status, samples);
    }
    if (isRepeatable
        && !request.isDiagnostic()
        && status != Status.FAILED
        && sequence.hasRunOnlyIncumbent()
        && !request.cancellation().isCancelled()) {
      experiments.sampleQuery(request, decision, end.result());
    }
    return new RunOutcome(sequence, attempt.getTrace(), samples, end.rows(), end.failure());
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
