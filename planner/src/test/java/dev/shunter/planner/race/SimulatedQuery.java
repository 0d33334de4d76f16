package dev.shunter.planner.race;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.executor.compiler.PlanProperties;
import dev.shunter.executor.queue.SiteQueue;
import dev.shunter.executor.queue.SlotRequest;
import dev.shunter.model.PlanSample;
import dev.shunter.planner.Decision;
import dev.shunter.planner.race.Run.Result;
import dev.shunter.planner.race.Run.Role;
import dev.shunter.planner.race.Run.Status;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Drives one race on the simulated clock, and asserts the race's invariants. */
final class SimulatedQuery implements RaceDriver {
  private static final double MESSAGE_NANOS = 0.5e6;

  final String text;
  final Decision decision;
  final long startNanos;
  Run winner;
  long latencyNanos;

  /** Whether the incumbent was deferred, or cancelled before the query had its answer. */
  boolean wasIncumbentSuspended;

  private final Simulation simulation;
  private final Race race;
  private final boolean isVolatile;
  private final Function<String, SiteQueue> queues;
  private final Map<Run, SimulatedAttempt> attempts = new HashMap<>();
  private final Map<Run, Result> results = new HashMap<>();
  private long permitTimeoutNanos;
  private double scheduledTimerNanos = Double.NaN;

  SimulatedQuery(
      Simulation simulation,
      String text,
      Decision decision,
      RaceLimits limits,
      Function<String, SiteQueue> queues) {
    this.queues = queues;
    this.simulation = simulation;
    this.text = text;
    this.decision = decision;
    startNanos = simulation.loop.getNanoTime();
    isVolatile = PlanProperties.isVolatile(decision.plan().getRoot());
    race = new Race(decision, !isVolatile, limits, this);
    assertThat(race.getIncumbent().getPlan()).isSameAs(decision.plan());
    if (race.deferIncumbent()) {
      wasIncumbentSuspended = true;
      scheduleEvent(0, () -> {});
    } else {
      startAttempt(race.getIncumbent());
      scheduleEvent(0, race::sampleExperiment);
    }
  }

  boolean hasEndedAllRuns() {
    return results.size() == attempts.size();
  }

  @Override
  public long getNanoTime() {
    return simulation.loop.getNanoTime();
  }

  @Override
  public void runAsync(Runnable task) {
    scheduleEvent(MESSAGE_NANOS, task);
  }

  @Override
  public boolean isOverloaded(PhysicalPlan plan) {
    return plan.getBackends().stream().anyMatch(name -> simulation.getBackend(name).hasQueue());
  }

  @Override
  public void requestPermit(PhysicalPlan plan, long timeoutNanos) {
    scheduleEvent(
        MESSAGE_NANOS,
        () -> {
          permitTimeoutNanos = simulation.grantPermit(timeoutNanos);
          race.handlePermit(permitTimeoutNanos > 0);
        });
  }

  @Override
  public void startRun(Run run) {
    assertThat(isVolatile).as("a volatile query has a second run").isFalse();
    if (run.getRole() == Role.INCUMBENT) {
      assertThat(winner).as("the answer before the incumbent restarts").isNull();
      assertThat(run.getPlan()).as("the restarted plan").isSameAs(decision.plan());
    }
    assertThat(attempts.keySet())
        .as("at most one incumbent and one challenger run")
        .allMatch(
            other ->
                (other.getRole() == Role.INCUMBENT) != (run.getRole() == Role.INCUMBENT)
                    || results.containsKey(other)
                    || (other.getRole() == Role.INCUMBENT && other.isCancelled));
    SimulatedAttempt attempt = startAttempt(run);
    if (run.getRole() == Role.EXPERIMENT) {
      assertThat(permitTimeoutNanos).as("an experiment has its own permit").isPositive();
      scheduleEvent(permitTimeoutNanos, attempt::cancelAttempt);
      permitTimeoutNanos = 0;
    }
  }

  @Override
  public void cancelRun(Run run) {
    if (run.getRole() == Role.INCUMBENT && winner == null) {
      assertThat(hasRunningHedge())
          .as("only a complete answer or a running hedge ends the incumbent")
          .isTrue();
      wasIncumbentSuspended = true;
    }
    scheduleEvent(MESSAGE_NANOS, attempts.get(run)::cancelAttempt);
  }

  @Override
  public List<Statement> listPendingStatements(Run run) {
    return attempts.get(run).listPendingStatements();
  }

  @Override
  public List<String> listBlockingBackends(Run run) {
    return listPendingStatements(run).stream()
        .map(statement -> statement.remote().backend())
        .filter(name -> queues.apply(name).mayBeBlocked(startNanos + run.startNanos))
        .toList();
  }

  @Override
  public void finishQuery(Run run, List<PlanSample> samples) {
    assertThat(winner).isNull();
    assertThat(results.get(run).status()).isEqualTo(Status.COMPLETED);
    winner = run;
    latencyNanos = getNanoTime() - startNanos;
    simulation.addObservation(samples, attempts.get(run).workSamples);
  }

  @Override
  public void reportLoser(Run run, List<PlanSample> samples) {
    simulation.addObservation(samples, attempts.get(run).workSamples);
  }

  /** Returns the time for which the runs of {@code role} occupied workers. */
  long getBusyNanos(Role role) {
    return results.entrySet().stream()
        .filter(entry -> entry.getKey().getRole() == role)
        .mapToLong(entry -> entry.getValue().costNanos())
        .sum();
  }

  private boolean hasRunningHedge() {
    return attempts.keySet().stream()
        .anyMatch(
            run -> run.getRole() == Role.HEDGE && !run.isCancelled && !results.containsKey(run));
  }

  private SimulatedAttempt startAttempt(Run run) {
    SimulatedAttempt attempt =
        new SimulatedAttempt(
            simulation,
            run.getPlan(),
            decision.subject().estimation(),
            queues,
            switch (run.getRole()) {
              case INCUMBENT -> "client";
              case EXPERIMENT -> "";
              case HEDGE -> attempts.isEmpty() ? "client" : SlotRequest.HEDGE_USER;
            },
            result ->
                scheduleEvent(
                    0,
                    () -> {
                      results.put(run, result);
                      race.handleEnd(run, result);
                    }));
    attempts.put(run, attempt);
    return attempt;
  }

  /** Schedules a call of the race, and then its timer if the call has moved it. */
  private void scheduleEvent(double delayNanos, Runnable event) {
    simulation.loop.scheduleTask(
        delayNanos,
        () -> {
          event.run();
          assertThat(winner != null || attempts.isEmpty() || !hasEndedAllRuns())
              .as("a query has its answer or a run")
              .isTrue();
          double dueNanos = race.getTimerDelayNanos(startNanos);
          if (dueNanos != scheduledTimerNanos && Double.isFinite(dueNanos)) {
            scheduleEvent(race.getTimerDelayNanos(getNanoTime()), race::handleTimer);
          }
          scheduledTimerNanos = dueNanos;
        });
  }
}
