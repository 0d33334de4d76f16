package dev.shunter.server.query;

import dev.shunter.cluster.CommitResult;
import dev.shunter.cluster.NoQuorumException;
import dev.shunter.cluster.StatementTicket;
import dev.shunter.cluster.VersionedModel;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.model.Model;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanSample;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.planner.Decision;
import dev.shunter.planner.Decision.Reason;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.server.query.admission.AdmissionControl;
import dev.shunter.server.query.admission.AdmissionRequest;
import dev.shunter.server.query.execution.Attempt;
import dev.shunter.server.query.execution.QueryRequest;
import dev.shunter.server.query.execution.RunTrace;
import dev.shunter.server.query.probe.ResultSizeCheck;
import dev.shunter.server.query.race.PlanEvidence;
import dev.shunter.server.query.race.PlanGuard;
import dev.shunter.server.query.report.QueryLog;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes one query from planning to a result that may be sent: complete, with its observation on a
 * majority, and with a model version under which its plan is valid. Used once.
 */
final class QueryLifecycle {
  private static final Duration LONGEST_TIMEOUT = Duration.ofDays(7);
  private static final int THROTTLED_SLOWDOWN = 4;

  /** A result with the decision and the measurements behind it. */
  record Answer(QueryResult result, Decision decision, RunTrace trace) {}

  private final EngineServices services;
  private final QueryRequest request;
  private final long startNanos = System.nanoTime();
  private final long deadlineNanos;
  private volatile @Nullable Attempt lastLoser;
  private long planningNanos;
  private volatile boolean isThrottled;

  QueryLifecycle(EngineServices services, QueryRequest request) {
    this.services = services;
    this.request = request;
    Duration timeout = request.timeout();
    boolean isUnlimited = timeout.isZero() || timeout.compareTo(LONGEST_TIMEOUT) > 0;
    deadlineNanos = startNanos + (isUnlimited ? LONGEST_TIMEOUT : timeout).toNanos();
  }

  /** Tests whether the model permits a plan, which decides whether its version may be reported. */
  static boolean isValidUnder(Model model, Decision decision, PhysicalPlan plan) {
    PlanHistory history = model.histories().find(decision.subject().classKey());
    return decision.reason() == Reason.FORCED
        || history == null
        || history.isValidPlan(plan.getPlanId());
  }

  Answer run() {
    StatementTicket<Model> ticket = services.cluster().beginStatement();
    VersionedModel<Model> model = services.cluster().getCurrentModel();
    while (true) {
      long planningStartNanos = System.nanoTime();
      Decision decision = services.choosePlan(request, model.model());
      planningNanos += System.nanoTime() - planningStartNanos;
      if (!readsBackend(decision.plan())) {
        return runUnobserved(decision, ticket);
      }
      PlanGuard.Outcome outcome;
      long commitStartNanos;
      CommitResult<Model> commit;
      try (var _ = admitQuery(decision)) {
        if (isThrottled) {
          // A throttled run is late by design, and a hedge would add the load that it saves.
          decision = decision.withoutTrial().withSlowdown(THROTTLED_SLOWDOWN);
        }
        outcome = runGuarded(decision, model.version());
        commitStartNanos = System.nanoTime();
        if (!Double.isNaN(decision.bestKnownNanos())) {
          services
              .congestion()
              .addCompletion(
                  commitStartNanos - startNanos, decision.bestKnownNanos(), commitStartNanos);
        }
        commit = commitObservation(ticket, decision, outcome);
      }
      RunTrace trace = outcome.attempt().getTrace();
      PhysicalPlan plan = outcome.attempt().getFirstPlan();
      boolean isValid =
          commit.model().version() == model.version()
              || isValidUnder(commit.model().model(), decision, plan)
              || !isValidUnder(model.model(), decision, plan);
      model = commit.model();
      if (isValid) {
        long nowNanos = System.nanoTime();
        QueryLog.Completion completion =
            new QueryLog.Completion(
                PlanEvidence.formatReason(decision, outcome),
                model.version(),
                commit.recordId(),
                nowNanos - startNanos,
                planningNanos,
                nowNanos - commitStartNanos,
                outcome.rows().getRowCount(),
                null);
        services.log().addQuery(request, decision, trace, completion);
        if (decision.reason() != Reason.FORCED
            && outcome.role() == PlanGuard.Role.FIRST
            && services.congestion().isSteady()) {
          services.explorer().offerRun(request, decision, trace, model.model());
        }
        return new Answer(
            new QueryResult(outcome.rows(), model.version(), commit.recordId()), decision, trace);
      }
      outcome.rows().close();
    }
  }

  /** Tests whether the time of this run says more about the load than about its plan. */
  private boolean isCongested() {
    return isThrottled || services.congestion().isCongested(System.nanoTime());
  }

  private static boolean readsBackend(PhysicalPlan plan) {
    int systemCount = plan.getBackends().contains(BackendDirectory.SYSTEM_BACKEND) ? 1 : 0;
    return plan.getBackends().size() > systemCount;
  }

  private Answer runUnobserved(Decision decision, StatementTicket<Model> ticket) {
    Attempt attempt = createAttempt(decision, decision.plan(), request.cancellation());
    BatchSource rows = attempt.run();
    try {
      return new Answer(
          new QueryResult(rows, ticket.finish().version(), null), decision, attempt.getTrace());
    } catch (NoQuorumException failure) {
      rows.close();
      throw failure;
    }
  }

  private AdmissionControl.Ticket admitQuery(Decision decision) {
    services.probes().markUsed(decision.subject().query().tables());
    ResultSizeCheck.refuseIfKnownTooLarge(
        decision.subject(), services.runner().getResultByteLimit());
    AdmissionControl.Ticket admission =
        services.admission().admit(AdmissionRequest.create(request, decision, deadlineNanos));
    isThrottled = admission.isThrottled();
    return admission;
  }

  private PlanGuard.Outcome runGuarded(Decision decision, long modelVersion) {
    try {
      PlanGuard.Outcome outcome =
          services
              .guard()
              .runGuarded(
                  decision,
                  request.cancellation(),
                  (attempted, cancellation) -> createAttempt(decision, attempted, cancellation),
                  attempt -> logLoser(decision, attempt));
      services.log().addUsage(outcome.attempt().getTrace());
      return outcome;
    } catch (SqlException failure) {
      logFailure(decision, modelVersion, failure.getState());
      throw failure;
    }
  }

  private Attempt createAttempt(
      Decision decision, PhysicalPlan plan, CancellationToken cancellation) {
    return new Attempt(
        services.runner(),
        decision.subject(),
        plan,
        request.context(),
        request.policy(),
        new Attempt.Limits(deadlineNanos, cancellation, 0, isThrottled));
  }

  private CommitResult<Model> commitObservation(
      StatementTicket<Model> ticket, Decision decision, PlanGuard.Outcome outcome) {
    RunTrace trace = outcome.attempt().getTrace();
    List<PlanSample> plans = PlanEvidence.recordWinner(decision, outcome, isCongested());
    try {
      return ticket.commit(
          ObservationCodec.encodeObservation(
              trace.createObservation(decision.reason() == Reason.FORCED, plans)));
    } catch (NoQuorumException failure) {
      outcome.rows().close();
      throw failure;
    }
  }

  private void logFailure(Decision decision, long modelVersion, SqlState state) {
    Attempt attempt = lastLoser;
    if (attempt != null) {
      long elapsedNanos = System.nanoTime() - startNanos;
      String reason = QueryLog.formatReason(decision.reason());
      QueryLog.Completion completion =
          new QueryLog.Completion(
              reason, modelVersion, null, elapsedNanos, planningNanos, 0, 0, state);
      services.log().addQuery(request, decision, attempt.getTrace(), completion);
    }
  }

  /** Logs an attempt that gave no result. An outage or an error says nothing about costs. */
  private void logLoser(Decision decision, Attempt attempt) {
    lastLoser = attempt;
    RunTrace trace = attempt.getTrace();
    services.log().addUsage(trace);
    List<PlanSample> plans = PlanEvidence.listLoserSamples(decision, attempt, isCongested());
    boolean isDiagnostic = attempt.hasFailed() || decision.reason() == Reason.FORCED;
    services
        .cluster()
        .appendAsync(
            ObservationCodec.encodeObservation(trace.createObservation(isDiagnostic, plans)));
  }
}
