package dev.shunter.server.query.race;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.planner.Decision;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.server.query.execution.Attempt;
import dev.shunter.server.query.execution.PlanRunner;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Enforces the bound on slowdown. A query runs on its caller's thread, and only one that is late or
 * does not begin with its reference plan gets a {@link RaceSupervisor}.
 */
public final class PlanGuard implements AutoCloseable {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** How an attempt came to run. */
  public enum Role {
    /** The decision's plan, started first. */
    FIRST,
    /** Another plan, beside a run of the reference plan that started first. */
    HEDGE,
    /** Another plan, in the place of a reference plan that was stalled. */
    FALLBACK,
    /** The reference plan, started after another. */
    GUARD
  }

  /**
   * The result of a race, and the attempt that produced it.
   *
   * @param isMeasured whether the attempt's plan had a history
   * @param elapsedNanos the duration of the race
   * @param referenceNanos the duration of the longest run of the reference plan
   */
  public record Outcome(
      BatchSource rows,
      Attempt attempt,
      Role role,
      boolean isMeasured,
      long elapsedNanos,
      long referenceNanos) {}

  private final PlanRunner runner;
  private final CongestionMonitor congestion;
  private final HedgeBudget hedgeBudget = new HedgeBudget();
  private final Set<PlanRace> unsupervisedRaces = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService ticker =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("plan-guard").daemon().factory());

  public PlanGuard(PlanRunner runner, CongestionMonitor congestion) {
    this.congestion = congestion;
    this.runner = runner;
    // One scan of the running queries per tick costs less than one timer per query.
    var _ =
        ticker.scheduleWithFixedDelay(
            this::superviseLateRaces, TICK_NANOS, TICK_NANOS, TimeUnit.NANOSECONDS);
  }

  /**
   * Runs a decision's plan under its guard.
   *
   * @param attempts creates the attempt of a plan with its own cancellation token
   * @param losers receives each attempt that lost or failed, once it has ended
   */
  public Outcome runGuarded(
      Decision decision,
      CancellationToken cancellation,
      BiFunction<PhysicalPlan, CancellationToken, Attempt> attempts,
      Consumer<Attempt> losers) {
    PlanRace race = new PlanRace(decision, cancellation, attempts, losers);
    Decision.Guard guard = decision.guard();
    if (guard == null) {
      return race.runFirst(race.createRun(decision.plan(), Role.FIRST, null));
    }
    PlanRunner.CompiledPlan reference = runner.compilePlan(guard.referencePlan());
    if (reference.isVolatile()) {
      // The side effect of a second run could follow the query's result.
      return race.runFirst(race.createRun(guard.referencePlan(), Role.FIRST, null));
    }
    if (decision.reason() == Decision.Reason.TRIAL
        || guard.delayNanos() < 2 * TICK_NANOS
        || reference.hasOpenBreaker(race.getStartNanos())) {
      RaceSupervisor supervisor = createSupervisor(race);
      PlanRace.Run first = supervisor.createFirstRun();
      race.startSupervisor(supervisor);
      return race.runFirst(first);
    }
    PlanRace.Run first = race.createRun(decision.plan(), Role.FIRST, null);
    unsupervisedRaces.add(race);
    try {
      return race.runFirst(first);
    } finally {
      unsupervisedRaces.remove(race);
    }
  }

  @Override
  public void close() {
    ticker.shutdownNow();
  }

  private void superviseLateRaces() {
    long nowNanos = System.nanoTime();
    for (PlanRace race : unsupervisedRaces) {
      if (nowNanos - race.getStartNanos() >= race.getGuard().delayNanos()
          && unsupervisedRaces.remove(race)) {
        race.startSupervisor(createSupervisor(race));
      }
    }
  }

  private RaceSupervisor createSupervisor(PlanRace race) {
    return new RaceSupervisor(race, runner, congestion, hedgeBudget);
  }
}
