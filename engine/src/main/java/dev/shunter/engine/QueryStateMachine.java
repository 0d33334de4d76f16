package dev.shunter.engine;

import dev.shunter.cluster.CommitResult;
import dev.shunter.cluster.StatementTicket;
import dev.shunter.cluster.VersionedModel;
import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.concurrent.QueryTimes.Activity;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.engine.execution.DiscardedRuns;
import dev.shunter.engine.execution.QueryRequest;
import dev.shunter.engine.execution.RunLimits;
import dev.shunter.engine.execution.RunTrace;
import dev.shunter.engine.probe.ResultSizeCheck;
import dev.shunter.engine.report.QueryProgress;
import dev.shunter.engine.report.TextRows;
import dev.shunter.engine.retry.RetryCause;
import dev.shunter.engine.retry.RetryPolicy;
import dev.shunter.engine.run.QueryRun;
import dev.shunter.executor.local.LocalPlanException;
import dev.shunter.model.Model;
import dev.shunter.planner.Coverage;
import dev.shunter.planner.Decision;
import dev.shunter.scheduler.queue.QueryAdmission;
import dev.shunter.segments.read.ReadIndexes;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes one statement's query to a result that may be sent: complete, with its observation on a
 * majority, and with a model version under which its plan is valid. All its runs have one deadline
 * and one admission. Used once, on the connection's thread.
 */
final class QueryStateMachine {
  private sealed interface State {}

  private record Analyzing() implements State {}

  private record Planning(QueryRequest request, Coverage coverage) implements State {}

  private record Running(QueryRun run) implements State {}

  private record Committing(QueryRun run) implements State {}

  /** {@code observationId} is null if the run has failed, or has read no backend. */
  private record Authorizing(QueryRun run, @Nullable String observationId) implements State {}

  private record Validating(Finished answer) implements State {}

  private record Retrying(RetryCause cause) implements State {}

  /** A result with the decision and the measurements behind it. */
  record Finished(QueryResult result, Decision decision, RunTrace trace) implements State {}

  /** A plan that was chosen before the rights were confirmed. */
  private record UnconfirmedPlan(QueryRequest request, Decision decision) {}

  /** These errors have a time limit and quote no value, so they wait for no majority. */
  private static final Set<SqlState> IMMEDIATE_STATES =
      EnumSet.of(
          SqlState.QUERY_CANCELED,
          SqlState.ADMIN_SHUTDOWN,
          SqlState.CANNOT_CONNECT_NOW,
          SqlState.INSUFFICIENT_RESOURCES,
          SqlState.FDW_UNABLE_TO_ESTABLISH_CONNECTION);

  private final EngineServices services;
  private final ClientQuery query;
  private final boolean runsPlan;
  private final StatementTicket<Model> ticket;
  private final QueryProgress progress;
  private final QueryTimes times;
  private final QueryAdmission admission;
  private final ReadIndexes readIndexes = new ReadIndexes();
  private final List<RetryCause> history = new ArrayList<>(0);
  private VersionedModel<Model> model;
  private @Nullable UnconfirmedPlan unconfirmedPlan;
  private @Nullable QueryRequest latestRequest;

  /** Owns the rows until the query has finished. */
  private @Nullable QueryRun latestRun;

  private DiscardedRuns discardedRuns = DiscardedRuns.NONE;

  /** Unless {@code runsPlan}, the query finishes after planning, with no rows. */
  QueryStateMachine(EngineServices services, ClientQuery query, boolean runsPlan) {
    this.services = services;
    this.query = query;
    this.runsPlan = runsPlan;
    progress = query.getProgress();
    times = progress.getTimes();
    admission = new QueryAdmission(query.getQueueTimeout().toNanos());
    ticket = services.cluster().beginStatement();
    model = services.cluster().getCurrentModel();
  }

  Finished runQuery() {
    times.startPhase(Activity.ADMISSION);
    try (readIndexes) {
      return query.runAdmitted(this::runStates);
    } catch (RuntimeException | Error failure) {
      discardRun();
      throw failure;
    }
  }

  /** Lets the plan's barriers run beside the majority round. It reads no row. */
  private void requestReadIndexes() {
    try {
      if (query.findUnconfirmedRequest() instanceof QueryRequest request) {
        Decision decision =
            services.choosePlan(request, model.model(), services.findCoverage(request));
        services
            .runner()
            .requestReadIndexes(
                decision.subject(), decision.plan(), request, createLimits(request));
        unconfirmedPlan = new UnconfirmedPlan(request, decision);
      }
    } catch (SqlException _) {
      // The user may have no right to this error. If it persists, a later state raises it again.
    }
  }

  private Finished runStates() {
    times.startPhase(Activity.PLANNING);
    admission.addWait(times.getNanos(Activity.ADMISSION));
    model = services.cluster().getCurrentModel();
    requestReadIndexes();
    // A run under revoked grants would reveal rows through its time, counters and errors.
    query.confirmRights();
    State state = new Analyzing();
    while (!(state instanceof Finished finished)) {
      // The error of a retry is final.
      state = state instanceof Retrying(var cause) ? startRetry(cause) : runState(state);
    }
    return finished;
  }

  private State runState(State state) {
    try {
      return switch (state) {
        case Analyzing _ -> analyzeQuery();
        case Planning(var request, var coverage) -> planQuery(request, coverage);
        case Running(var run) -> run.tryRunPlan() ? new Committing(run) : state;
        case Committing(var run) -> commitRun(run);
        case Authorizing(var run, var observationId) -> authorizeRun(run, observationId);
        case Validating(var answer) ->
            query.validateResult(answer.result) instanceof RetryCause cause
                ? new Retrying(cause)
                : answer;
        case Retrying _, Finished _ -> state;
      };
    } catch (LocalPlanException abandonment) {
      return new Retrying(new RetryCause.AbandonedLocalPlan(abandonment.isCovered()));
    } catch (SqlException error) {
      discardRun();
      return new Retrying(query.diagnoseError(error, history));
    }
  }

  private State startRetry(RetryCause cause) {
    discardRun();
    unconfirmedPlan = null;
    times.startPhase(Activity.PLANNING);
    RetryPolicy.Action action = RetryPolicy.decideRetry(cause, history);
    if (action instanceof RetryPolicy.Fail(var error)) {
      throw error;
    }
    history.add(cause);
    return action == RetryPolicy.Retry.REPLAN
        ? new Planning(
            Objects.requireNonNull(latestRequest),
            cause instanceof RetryCause.AbandonedLocalPlan(boolean isCovered) && isCovered
                ? Coverage.COSTLY
                : Coverage.NONE)
        : new Analyzing();
  }

  @SuppressWarnings("ReferenceEquality")
  private State analyzeQuery() {
    QueryRequest request = query.createRequest();
    latestRequest = request;
    progress.startPlanning(request.template().getTables());
    if (unconfirmedPlan instanceof UnconfirmedPlan plan && plan.request == request) {
      return startRun(request, plan.decision);
    }
    readIndexes.close();
    return new Planning(request, services.findCoverage(request));
  }

  private State planQuery(QueryRequest request, Coverage coverage) {
    model = runsPlan ? services.cluster().getCurrentModel() : ticket.finish();
    Decision decision = services.choosePlan(request, model.model(), coverage);
    if (runsPlan) {
      return startRun(request, decision);
    }
    return new Finished(
        new QueryResult(new TextRows(List.of()), model.version(), null),
        decision,
        decision.plan().isLocal()
            ? services
                .runner()
                .getLocalRunner()
                .predictRun(request, decision, createLimits(request))
            : new RunTrace(decision.plan()));
  }

  private State startRun(QueryRequest request, Decision decision) {
    if (QueryRun.readsBackend(decision)) {
      services.probes().markUsed(decision.subject().query().tables());
      ResultSizeCheck.refuseIfKnownTooLarge(
          decision.subject(), services.runner().getResultByteLimit());
    }
    times.startPhase(Activity.EXECUTION);
    QueryRun run = services.queries().startRun(request, decision, createLimits(request));
    latestRun = run;

    progress.startAttempt(run.getAttempt());
    return new Running(run);
  }

  /** Waits for a round that activates every revocation that preceded the run's last read. */
  private State commitRun(QueryRun run) {

    SqlException error = run.findError();
    if (error instanceof LocalPlanException) {
      throw error;
    }
    if (error != null && IMMEDIATE_STATES.contains(error.getState())) {
      return new Authorizing(run, null);
    }
    times.startPhase(Activity.COMMIT);
    if (error != null || !QueryRun.readsBackend(run.getDecision())) {
      model = ticket.finish();
      return new Authorizing(run, null);
    }
    boolean wasValid = run.isValidPlan(model.model());
    CommitResult<Model> commit = ticket.commit(run.encodeObservation());
    model = commit.model();
    if (wasValid && !run.isValidPlan(model.model())) {

      query.verifyAccess();
      return new Retrying(new RetryCause.NewerModel());
    }
    return new Authorizing(run, commit.recordId());
  }

  /** Nothing of a run may be sent or logged before this check. */
  private State authorizeRun(QueryRun run, @Nullable String observationId) {

    query.verifyAccess();
    if (QueryRun.readsBackend(run.getDecision())) {
      progress.setLogEntry(run.logQuery(model.version(), observationId, times, discardedRuns));
    }
    RunTrace trace = run.getTrace();
    return new Validating(
        new Finished(
            new QueryResult(
                run.getRowsOrThrow(), model.version(), observationId, trace.getSnapshotIds()),
            run.getDecision(),
            trace));
  }

  private RunLimits createLimits(QueryRequest request) {
    return RunLimits.createForQuery(request, admission, readIndexes, times);
  }

  private void discardRun() {
    if (latestRun instanceof QueryRun run) {
      latestRun = null;
      RunTrace trace = run.getTrace();
      discardedRuns = discardedRuns.addRuns(trace.getDiscardedRuns()).addRun(trace.getLastRun());
      run.close();
    }
  }
}
