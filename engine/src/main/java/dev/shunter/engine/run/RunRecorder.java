package dev.shunter.engine.run;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.engine.execution.Attempt;
import dev.shunter.engine.execution.PlanRunner;
import dev.shunter.engine.execution.QueryRequest;
import dev.shunter.engine.execution.RunTrace;
import dev.shunter.engine.report.BackendMetrics;
import dev.shunter.engine.report.QueryLog;
import dev.shunter.executor.CapExceededException;
import dev.shunter.model.Model;
import dev.shunter.model.PlanSample;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.planner.Decision;
import dev.shunter.planner.RunResult;
import dev.shunter.planner.RunResult.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records the usage and the observations of attempts. Thread-safe. */
record RunRecorder(
    ClusterNode<Model> cluster, PlanRunner runner, QueryLog log, BackendMetrics metrics) {
  /** Records an attempt that has ended, and returns its result. */
  RunResult recordAttempt(
      QueryRequest request,
      Decision decision,
      Attempt attempt,
      boolean isExperiment,
      @Nullable Throwable failure) {
    log.addUsage(request.user(), attempt.getTrace());
    metrics.recordAttempt(attempt);
    return attempt
        .getTrace()
        .createResult(classifyEnd(isExperiment, failure), decision.subject().estimation().model());
  }

  /** Logs the observation of an attempt that answers no client. */
  void appendObservation(
      QueryRequest request, RunTrace trace, Status status, List<PlanSample> samples) {
    boolean hasFailed = status == Status.FAILED;
    // Observation ids are consecutive, so a gap would reveal a run that failed on a hidden row.
    if (!hasFailed || request.isPlanVisible()) {
      boolean isDiagnostic = hasFailed || request.isDiagnostic();
      cluster.appendAsync(
          ObservationCodec.encodeObservation(
              trace.createObservation(isDiagnostic, samples), cluster.getWriteFormat()));
    }
  }

  private static Status classifyEnd(boolean isExperiment, @Nullable Throwable failure) {
    return switch (failure) {
      case null -> Status.COMPLETED;
      case CapExceededException _, SnapshotChangedException _ -> Status.PLAN_FAILED;
      case SqlException error ->
          switch (error.getState()) {
            case QUERY_CANCELED -> Status.CUT_OFF;
            case FDW_UNABLE_TO_ESTABLISH_CONNECTION, INSUFFICIENT_RESOURCES -> Status.FAILED;
            default -> isExperiment ? Status.PLAN_FAILED : Status.FAILED;
          };
      default -> Status.FAILED;
    };
  }
}
