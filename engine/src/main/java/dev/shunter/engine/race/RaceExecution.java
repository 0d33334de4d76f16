package dev.shunter.engine.race;

import static java.util.Objects.requireNonNull;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.Permit;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.connector.RepeatTimeBudget;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.engine.execution.Attempt;
import dev.shunter.engine.execution.PlanRunner;
import dev.shunter.engine.execution.QueryRequest;
import dev.shunter.engine.execution.RunTrace;
import dev.shunter.engine.report.BackendMetrics;
import dev.shunter.engine.report.QueryLog;
import dev.shunter.executor.CapExceededException;
import dev.shunter.executor.queue.SlotRequest;
import dev.shunter.model.Model;
import dev.shunter.model.PlanSample;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.planner.Decision;
import dev.shunter.planner.race.Race;
import dev.shunter.planner.race.RaceDriver;
import dev.shunter.planner.race.RaceLimits;
import dev.shunter.planner.race.Run;
import dev.shunter.planner.race.Run.Role;
import dev.shunter.planner.race.Run.Status;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries out the decisions of one {@link Race} with threads, attempts and permits. */
final class RaceExecution implements RaceDriver {
  record Services(
      ClusterNode<Model> cluster,
      PlanRunner runner,
      QueryLog log,
      BackendMetrics metrics,
      RaceLimits limits,
      RaceTimer timer) {}

  /** The attempt of a run, and its rows or failure once it has ended. */
  private static final class RunState {
    final Attempt attempt;
    final CancellationToken cancellation;
    @Nullable BatchSource rows;
    @Nullable Throwable failure;

    RunState(Attempt attempt, CancellationToken cancellation) {
      this.attempt = attempt;
      this.cancellation = cancellation;
    }
  }

  private final Services services;
  private final QueryRequest request;
  private final Decision decision;
  private final RepeatTimeBudget repeatBudget;
  private final Set<String> admittedBackends;
  private final Consumer<Attempt> incumbentListener;
  private final long startNanos = System.nanoTime();
  private final Race race;
  private final Map<Run, RunState> states = new ConcurrentHashMap<>(2);
  private final CompletableFuture<RaceOutcome> outcome = new CompletableFuture<>();
  private volatile @Nullable Permit permit;

  RaceExecution(
      Services services,
      QueryRequest request,
      Decision decision,
      RepeatTimeBudget repeatBudget,
      Set<String> admittedBackends,
      Consumer<Attempt> incumbentListener) {
    this.services = services;
    this.incumbentListener = incumbentListener;
    this.repeatBudget = repeatBudget;
    this.admittedBackends = admittedBackends;
    this.request = request;
    this.decision = decision;
    // The side effect of a volatile function's second run could follow the query's result.
    boolean isVolatile = services.runner().compilePlan(decision.plan()).isVolatile();
    race = new Race(decision, !isVolatile, services.limits(), this);
  }

  RaceOutcome runRace() {
    if (deferIncumbent()) {
      return outcome.join();
    }
    Runnable incumbent = prepareRun(race.getIncumbent());
    if (race.sampleExperiment()) {
      Thread.startVirtualThread(incumbent);
    } else {
      incumbent.run();
    }
    return outcome.join();
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public void runAsync(Runnable task) {
    Thread.startVirtualThread(
        () -> {
          try {
            task.run();
          } catch (SqlException _) {
            // The search exceeded its budget or lost a backend, so the incumbent runs alone.
          }
        });
  }

  @Override
  public boolean isOverloaded(PhysicalPlan plan) {
    return services.runner().isOverloaded(plan);
  }

  @Override
  public void requestPermit(PhysicalPlan plan, long timeoutNanos) {
    var _ =
        services
            .cluster()
            .requestPermit(plan.getBackends(), Duration.ofNanos(timeoutNanos))
            .thenAcceptAsync(this::handlePermit, Thread::startVirtualThread);
  }

  @Override
  public void startRun(Run run) {
    Thread.startVirtualThread(prepareRun(run));
  }

  @Override
  public void cancelRun(Run run) {
    getState(run)
        .cancellation
        .cancel(new SqlException(SqlState.QUERY_CANCELED, "another plan has replaced this one"));
  }

  @Override
  public List<Statement> listPendingStatements(Run run) {
    return getState(run).attempt.listPendingStatements();
  }

  @Override
  public List<String> listBlockingBackends(Run run) {
    return getState(run).attempt.listBlockingBackends();
  }

  @Override
  public void finishQuery(Run run, List<PlanSample> samples) {
    RunState state = getState(run);
    outcome.complete(
        new RaceOutcome(run, state.attempt.getTrace(), samples, state.rows, state.failure));
  }

  @Override
  public void reportLoser(Run run, List<PlanSample> samples) {
    RunState state = getState(run);
    if (state.rows != null) {
      state.rows.close();
    }
    RunTrace trace = state.attempt.getTrace();
    boolean hasFailed = classifyEnd(run, state.failure) == Status.FAILED;
    boolean isDiagnostic = decision.reason() == Decision.Reason.FORCED || hasFailed;
    // Observation ids are consecutive, so a gap would reveal a run that failed on a hidden row.
    if (!hasFailed || request.isPlanVisible()) {
      services
          .cluster()
          .appendAsync(
              ObservationCodec.encodeObservation(
                  trace.createObservation(isDiagnostic, samples),
                  services.cluster().getWriteFormat()));
    }
    if (run.getRole() == Role.EXPERIMENT) {
      long version = services.cluster().getCurrentModel().version();
      services.log().addExperiment(request, decision, trace, version, state.rows != null);
    }
  }

  private boolean deferIncumbent() {
    // The race must not end between its start and its addition to the timer.
    synchronized (race) {
      boolean isDeferred = race.deferIncumbent();
      if (isDeferred) {
        services.timer().addRace(race);
      }
      return isDeferred;
    }
  }

  private void handlePermit(Optional<Permit> granted) {
    permit = granted.orElse(null);
    if (!race.handlePermit(granted.isPresent())) {
      granted.ifPresent(unused -> unused.release(Map.of()));
    }
  }

  private Runnable prepareRun(Run run) {
    CancellationToken cancellation = new CancellationToken();
    request.cancellation().addListener(cancellation::cancel);
    long deadlineNanos = request.deadlineNanos();
    // The hedge of a deferred incumbent is the query's only run, and takes its place in the queues.
    boolean isPrimary = run.getRole() == Role.INCUMBENT || states.isEmpty();
    Attempt.Limits limits =
        run.getRole() == Role.EXPERIMENT
            ? new Attempt.Limits(
                deadlineNanos
                    + Math.min(0, requireNonNull(permit).getDeadlineNanos() - deadlineNanos),
                cancellation,
                services.limits().experimentRowCap(),
                Attempt.Kind.EXPERIMENT,
                "",
                new RepeatTimeBudget(),
                ConcurrentHashMap.newKeySet())
            : new Attempt.Limits(
                deadlineNanos,
                cancellation,
                0,
                Attempt.Kind.QUERY,
                isPrimary ? request.user() : SlotRequest.HEDGE_USER,
                repeatBudget,
                admittedBackends);
    Attempt attempt =
        new Attempt(
            services.runner(),
            decision.subject(),
            run.getPlan(),
            request.context(),
            request.policy(),
            limits);
    attempt.avoidStalls(run.getStalls());
    RunState state = new RunState(attempt, cancellation);
    states.put(run, state);
    if (isPrimary) {
      incumbentListener.accept(attempt);
    }
    services.timer().addRace(race);
    return () -> executeRun(run, state);
  }

  private void executeRun(Run run, RunState state) {
    try {
      state.rows =
          services
              .runner()
              .getExecutor()
              .runMetered(
                  request.user(), state.cancellation, request.deadlineNanos(), state.attempt::run);
    } catch (RuntimeException | Error failure) {
      state.failure = failure;
    }
    if (state.failure instanceof SnapshotChangedException change
        && !change.isRetryable()
        && run.equals(race.getIncumbent())) {
      // The challenger is one more repeat of the reads, and those of a shared statement were not
      // charged.
      var _ =
          Timeouts.scheduleAction(
              () -> states.keySet().forEach(this::cancelRun),
              startNanos + RepeatTimeBudget.LIMIT_NANOS - System.nanoTime());
    }
    RunTrace trace = state.attempt.getTrace();
    services.log().addUsage(trace);
    services.metrics().recordAttempt(state.attempt);
    if (run.getRole() == Role.EXPERIMENT) {
      requireNonNull(permit).release(RunTrace.sumBusyTime(List.of(trace)));
    }
    Run.Result result =
        trace.createResult(
            classifyEnd(run, state.failure), decision.subject().estimation().model());
    // A challenger must not start between the test and the removal.
    synchronized (race) {
      race.handleEnd(run, result);
      if (race.isOver()) {
        services.timer().removeRace(race);
      }
    }
  }

  private static Status classifyEnd(Run run, @Nullable Throwable failure) {
    return switch (failure) {
      case null -> Status.COMPLETED;
      case CapExceededException _, SnapshotChangedException _ -> Status.PLAN_FAILED;
      case SqlException error ->
          switch (error.getState()) {
            case QUERY_CANCELED -> Status.CUT_OFF;
            case FDW_UNABLE_TO_ESTABLISH_CONNECTION, INSUFFICIENT_RESOURCES -> Status.FAILED;
            default -> run.getRole() == Role.EXPERIMENT ? Status.PLAN_FAILED : Status.FAILED;
          };
      default -> Status.FAILED;
    };
  }

  private RunState getState(Run run) {
    return requireNonNull(states.get(run));
  }
}
