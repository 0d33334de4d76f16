package dev.shunter.engine;

import dev.shunter.catalog.backend.BackendDirectory;
import dev.shunter.cluster.CommitResult;
import dev.shunter.cluster.StatementTicket;
import dev.shunter.cluster.VersionedModel;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.engine.execution.Attempt;
import dev.shunter.engine.execution.DiscardedRuns;
import dev.shunter.engine.execution.QueryRequest;
import dev.shunter.engine.execution.RunTrace;
import dev.shunter.engine.probe.ResultSizeCheck;
import dev.shunter.engine.report.QueryLog;
import dev.shunter.engine.report.QueryProgress;
import dev.shunter.engine.report.QueryTimes;
import dev.shunter.engine.run.RunOutcome;
import dev.shunter.executor.local.LocalPlanException;
import dev.shunter.model.Model;
import dev.shunter.model.Observation;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.planner.Coverage;
import dev.shunter.planner.Decision;
import dev.shunter.planner.Decision.Reason;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.scheduler.queue.QueryAdmission;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes one query from planning to a result that may be sent: complete, with its observation on a
 * majority, and with a model version under which its plan is valid. Used once.
 */
final class QueryLifecycle {
  /** A result with the decision and the measurements behind it. */
  record Answer(QueryResult result, Decision decision, RunTrace trace) {}

  /** These errors have a time limit and quote no value, so they wait for no majority. */
  private static final Set<SqlState> IMMEDIATE_STATES =
      EnumSet.of(
          SqlState.QUERY_CANCELED,
          SqlState.ADMIN_SHUTDOWN,
          SqlState.CANNOT_CONNECT_NOW,
          SqlState.INSUFFICIENT_RESOURCES,
          SqlState.FDW_UNABLE_TO_ESTABLISH_CONNECTION);

  private final EngineServices services;
  private final RequestSource requests;
  private final StatementTicket<Model> ticket;
  private final QueryTimes times;
  private final QueryAdmission admission;
  private VersionedModel<Model> model;

  /** The runs of all requests so far, which a further request discards. */
  private DiscardedRuns finishedRuns = DiscardedRuns.NONE;

  private DiscardedRuns discardedRuns = DiscardedRuns.NONE;

  QueryLifecycle(EngineServices services, RequestSource requests) {
    this.services = services;
    this.requests = requests;
    times = requests.getProgress().getTimes();
    admission = new QueryAdmission(requests.getQueueTimeout().toNanos());
    ticket = services.cluster().beginStatement();
    model = services.cluster().getCurrentModel();
  }

  /** The only loop that runs a query again: after an error, or under a newer model. */
  Answer runQuery() {
    while (true) {
      try {
        QueryRequest request = requests.createRequest();
        if (runRequest(request, services.findCoverage(request)) instanceof Answer answer) {
          return answer;
        }
      } catch (SqlException error) {
        requests.prepareRetry(error);
      }
    }
  }

  /** Returns null if a model that was published meanwhile forbids the plan that answered. */
  private @Nullable Answer runRequest(QueryRequest request, Coverage coverage) {
    requests.getProgress().startPlanning(request.template().getTables());
    Decision decision = services.choosePlan(request, model.model(), coverage);
    if (!readsBackend(decision.plan())) {
      return runUnobserved(request, decision);
    }
    services.probes().markUsed(decision.subject().query().tables());
    ResultSizeCheck.refuseIfKnownTooLarge(
        decision.subject(), services.runner().getResultByteLimit());
    times.finishPlanning();
    RunOutcome outcome =
        services
            .queries()
            .runQuery(
                request,
                decision,
                Attempt.Limits.createForQuery(request, admission),
                attempt -> {
                  attempt.setPinnedSnapshots(request.pinnedSnapshots());
                  requests.getProgress().startAttempt(attempt);
                });
    times.finishExecution(outcome.trace().getConnectionWaitNanos());
    discardedRuns = finishedRuns.addRuns(outcome.trace().getDiscardedRuns());
    finishedRuns = discardedRuns.addRun(outcome.trace().getLastRun());
    if (outcome.failure() instanceof LocalPlanException abandonment) {
      return runRequest(request, EngineServices.getCoverageAfter(abandonment));
    }
    if (outcome.failure() instanceof SqlException error) {
      verifyAccessAfter(error);
      times.finishMajorityWait();
      logQuery(request, decision, outcome, null, error.getState());
    }
    return commitResult(request, decision, outcome);
  }

  private @Nullable Answer commitResult(
      QueryRequest request, Decision decision, RunOutcome outcome) {
    BatchSource rows = outcome.getRowsOrThrow();
    Observation observation =
        outcome.trace().createObservation(request.isDiagnostic(), outcome.samples());
    byte[] record =
        ObservationCodec.encodeObservation(observation, services.cluster().getWriteFormat());
    CommitResult<Model> commit = confirmRun(rows, () -> ticket.commit(record));
    times.finishMajorityWait();
    PhysicalPlan plan = outcome.sequence().getStep().plan();
    boolean wasValid = isValidPlan(decision, plan);
    model = commit.model();
    if (wasValid && !isValidPlan(decision, plan)) {
      rows.close();
      return null;
    }
    logQuery(request, decision, outcome, commit.recordId(), null);
    return new Answer(
        new QueryResult(rows, model.version(), commit.recordId(), outcome.trace().getSnapshotIds()),
        decision,
        outcome.trace());
  }

  /** Tests whether the model permits a plan, which decides whether its version may be reported. */
  private boolean isValidPlan(Decision decision, PhysicalPlan plan) {
    PlanHistory history = model.model().histories().find(decision.subject().classKey());
    return decision.reason() == Reason.FORCED
        || history == null
        || history.isValidPlan(plan.getPlanId());
  }

  private static boolean readsBackend(PhysicalPlan plan) {
    int systemCount = plan.getBackends().contains(BackendDirectory.SYSTEM_BACKEND) ? 1 : 0;
    return plan.getBackends().size() > systemCount;
  }

  private Answer runUnobserved(QueryRequest request, Decision decision) {
    Attempt attempt =
        new Attempt(
            services.runner(),
            decision.subject(),
            decision.plan(),
            request.context(),
            request.policy(),
            Attempt.Limits.createForQuery(request, admission));
    requests.getProgress().startAttempt(attempt);
    BatchSource rows;
    try {
      rows = attempt.run();
    } catch (SqlException error) {
      verifyAccessAfter(error);
      throw error;
    }
    long version = confirmRun(rows, ticket::finish).version();
    return new Answer(new QueryResult(rows, version, null), decision, attempt.getTrace());
  }

  /**
   * Runs {@code barrier}, which activates every revocation that preceded the run's reads, and then
   * checks the user's access. Nothing of a run may be sent or logged before. Closes {@code rows}
   * after a failure.
   */
  private <T> T confirmRun(BatchSource rows, Supplier<T> barrier) {
    requests.getProgress().setPhase(QueryProgress.Phase.REPLICATING);
    try {
      T result = barrier.get();
      requests.verifyAccess();
      return result;
    } catch (RuntimeException failure) {
      rows.close();
      throw failure;
    }
  }

  /** As {@link #confirmRun}, for a run that has failed with {@code error}. */
  private void verifyAccessAfter(SqlException error) {
    if (!IMMEDIATE_STATES.contains(error.getState())) {
      requests.getProgress().setPhase(QueryProgress.Phase.REPLICATING);
      ticket.finish();
    }
    requests.verifyAccess();
  }

  private void logQuery(
      QueryRequest request,
      Decision decision,
      RunOutcome outcome,
      @Nullable String observationId,
      @Nullable SqlState error) {

    QueryLog.Completion completion =
        new QueryLog.Completion(
            outcome.sequence().getStep().isFallback()
                ? "fallback"
                : decision.reason().name().toLowerCase(Locale.ROOT),
            model.version(),
            observationId,
            times.getElapsedNanos(),
            times.getPlanningNanos(),
            times.getExecutionNanos(),
            times.getMajorityNanos(),
            outcome.rows() == null ? 0 : outcome.rows().getRowCount(),
            error,
            discardedRuns,
            new QueryLog.IncumbentTimes(
                decision.plan().getPlanId(),
                outcome.sequence().getDiscardedNanos(),
                outcome.sequence().getLowerBoundNanos(),
                0));
    requests
        .getProgress()
        .setLogEntry(services.log().addQuery(request, decision, outcome.trace(), completion));
  }
}
