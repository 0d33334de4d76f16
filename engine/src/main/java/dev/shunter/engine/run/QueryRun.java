package dev.shunter.engine.run;

import dev.shunter.catalog.backend.BackendDirectory;
import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.engine.execution.Attempt;
import dev.shunter.engine.execution.DiscardedRuns;
import dev.shunter.engine.execution.QueryRequest;
import dev.shunter.engine.execution.RunTrace;
import dev.shunter.engine.report.QueryLog;
import dev.shunter.engine.report.TimeBreakdown;
import dev.shunter.executor.local.LocalPlanException;
import dev.shunter.executor.local.LocalStatistics;
import dev.shunter.model.Model;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanSample;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.planner.Decision;
import dev.shunter.planner.QueryClass;
import dev.shunter.planner.RunResult;
import dev.shunter.planner.RunResult.Status;
import dev.shunter.planner.fallback.PlanSequence;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A client's attempt with one decision, from its first plan to its entry in the query log. */
public final class QueryRun implements AutoCloseable {
  private final RunRecorder recorder;
  private final QueryRequest request;
  private final Decision decision;
  private final PlanSequence sequence;
  private final Attempt attempt;
  private final TimeoutMonitor.@Nullable Registration timeouts;
  private final @Nullable ExperimentRunner experiments;
  private List<PlanSample> samples = List.of();
  private @Nullable BatchSource rows;
  private @Nullable SqlException error;

  /**
   * @param timeouts null if the plan has no fallback
   * @param experiments null if no experiment may repeat the query
   */
  QueryRun(
      RunRecorder recorder,
      QueryRequest request,
      Decision decision,
      PlanSequence sequence,
      Attempt attempt,
      TimeoutMonitor.@Nullable Registration timeouts,
      @Nullable ExperimentRunner experiments) {
    this.recorder = recorder;
    this.request = request;
    this.decision = decision;
    this.sequence = sequence;
    this.attempt = attempt;
    this.timeouts = timeouts;
    this.experiments = experiments;
  }

  /** Tests whether the run of {@code decision} has an observation and a log entry. */
  public static boolean readsBackend(Decision decision) {
    var backends = decision.plan().getBackends();
    return backends.size() > (backends.contains(BackendDirectory.SYSTEM_BACKEND) ? 1 : 0);
  }

  public Decision getDecision() {
    return decision;
  }

  public Attempt getAttempt() {
    return attempt;
  }

  public RunTrace getTrace() {
    return attempt.getTrace();
  }

  /** Runs one plan. Returns true if the attempt has ended, with rows or with an error. */
  public boolean tryRunPlan() {
    boolean hasEnded = true;
    try {
      hasEnded =
          recorder
              .runner()
              .getExecutor()
              .runMetered(
                  request.user(),
                  request.cancellation(),
                  request.deadlineNanos(),
                  () -> (rows = attempt.tryRunPlan()) != null);
    } catch (SqlException thrown) {
      error = thrown;
    } catch (RuntimeException | Error failure) {
      finishAttempt(failure);
      throw failure;
    }
    if (hasEnded) {
      finishAttempt(error);
    }
    return hasEnded;
  }

  public @Nullable SqlException findError() {
    return error;
  }

  public BatchSource getRowsOrThrow() {
    if (error != null) {
      throw error;
    }
    return Objects.requireNonNull(rows);
  }

  /** Tests whether {@code model} permits the last plan, and so may be reported with its result. */
  public boolean isValidPlan(Model model) {
    PlanHistory history = model.histories().find(decision.subject().classKey());
    return decision.reason() == Decision.Reason.FORCED
        || history == null
        || history.isValidPlan(sequence.getStep().plan().getPlanId());
  }

  public byte[] encodeObservation() {
    return ObservationCodec.encodeObservation(
        getTrace().createObservation(request.isDiagnostic(), samples),
        recorder.cluster().getWriteFormat());
  }

  /** {@code earlierRuns} are those of the statement's earlier attempts. */
  public QueryLog.Entry logQuery(
      long modelVersion,
      @Nullable String observationId,
      QueryTimes times,
      DiscardedRuns earlierRuns) {
    QueryLog.Completion completion =
        new QueryLog.Completion(
            sequence.getStep().isFallback()
                ? "fallback"
                : decision.reason().name().toLowerCase(Locale.ROOT),
            modelVersion,
            observationId,
            new TimeBreakdown(times.listParts()),
            rows == null ? 0 : rows.getRowCount(),
            error == null ? null : error.getState(),
            earlierRuns.addRuns(getTrace().getDiscardedRuns()),
            new QueryLog.IncumbentTimes(
                decision.plan().getPlanId(),
                sequence.getDiscardedNanos(),
                sequence.getLowerBoundNanos(),
                0));
    return recorder.log().addQuery(request, decision, getTrace(), completion);
  }

  /** Discards the rows. */
  @Override
  public void close() {
    if (rows != null) {
      rows.close();
    }
  }

  private void finishAttempt(@Nullable Throwable failure) {
    try (var _ = timeouts) {
      attempt.close();
    }
    if (!readsBackend(decision)) {
      return;
    }
    RunResult result = recorder.recordAttempt(request, decision, attempt, false, failure);
    samples = sequence.finishQuery(result);
    Status status = result.status();
    if (getTrace().getLastRun().local() instanceof LocalStatistics statistics
        && decision.queryClass() instanceof QueryClass queryClass
        && status == Status.COMPLETED) {
      queryClass.recordLocalWork(statistics.workNanos() + statistics.barrierNanos());
    }
    if (status != Status.COMPLETED && !(failure instanceof LocalPlanException)) {
      recorder.appendObservation(request, getTrace(), status, samples);
    }
    if (experiments == null || status == Status.FAILED || request.cancellation().isCancelled()) {
      return;
    }
    if (sequence.hasRunOnlyIncumbent()) {
      experiments.sampleQuery(request, decision, result, false);
    } else if (sequence.findUnpairedFallback() instanceof RunResult fallback) {
      experiments.sampleQuery(request, decision, fallback, true);
    }
  }
}
