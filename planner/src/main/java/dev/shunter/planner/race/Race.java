package dev.shunter.planner.race;

import static dev.shunter.planner.race.RaceTiming.LATE_RATIO;

import dev.shunter.model.PlanComparison;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanRecord;
import dev.shunter.model.PlanSample;
import dev.shunter.planner.Decision;
import dev.shunter.planner.QueryClass;
import dev.shunter.planner.race.ExperimentSelector.Experiment;
import dev.shunter.planner.race.HedgeLimiter.Outcome;
import dev.shunter.planner.race.HedgeSelector.Hedge;
import dev.shunter.planner.race.HedgeSelector.LateRun;
import dev.shunter.planner.race.Run.Result;
import dev.shunter.planner.race.Run.Role;
import dev.shunter.planner.race.Run.Status;
import dev.shunter.planner.search.BackendOperator;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import dev.shunter.planner.search.StallSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * The state machine that decides which plans run for one query. Thread-safe.
 *
 * <p>The incumbent runs from the start. At most one challenger runs beside it: an experiment under
 * a permit, or a hedge once the incumbent is late. The first complete result answers the query.
 *
 * <p>A stalled incumbent can hold the worker that its hedge needs. It is therefore suspended for a
 * bounded time while its hedge runs: preempted if the hedge seems to wait for a worker, or deferred
 * if its operator is known to stall.
 */
public final class Race {
  /** Why the incumbent is not running. */
  private enum Suspension {
    NONE,
    DEFERRED,
    PREEMPTED
  }

  private final RaceLimits limits;
  private final RaceDriver driver;
  private final @Nullable QueryClass queryClass;
  private final long startNanos;
  private final List<LateRun> lateChallengers = new ArrayList<>(0);

  /** The statements of the incumbent against whose operators other hedges are winning. */
  private List<Statement> stallingStatements;

  /**
   * The main operators of the incumbent's statements that the current hedge was started against.
   */
  private List<BackendOperator> lateOperators = List.of();

  /** The incumbent's latest run, or while it is suspended its next one. */
  private Run incumbent;

  private Suspension suspension = Suspension.NONE;

  /** The incumbent's preempted runs that have not ended. */
  private int preemptedRunCount;

  /** Whether the limiter counts this race's hedge as running. */
  private boolean isHedgeCounted;

  /** The stalling operator whose retest the incumbent's current run is. */
  private @Nullable BackendOperator retestedOperator;

  private Decision decision;
  private @Nullable Experiment proposal;
  private double proposalPriority;
  private @Nullable Run experiment;

  /** The challenger that has started and not ended. */
  private @Nullable Run challenger;

  /** The run whose rows or error ended the query. */
  private @Nullable Run finisher;

  private boolean isSelectingHedge;

  /** Whether the latest hedge may replace an incumbent whose operator is known to stall. */
  private boolean isHedgeCheap;

  /** The elapsed time at which {@link #handleTimer} is due. */
  private volatile double timerNanos;

  /**
   * Creates a race whose incumbent the caller starts at once, unless {@link #deferIncumbent}.
   *
   * @param allowsChallengers false for a query that must not run twice
   */
  public Race(Decision decision, boolean allowsChallengers, RaceLimits limits, RaceDriver driver) {
    this.decision = decision;
    this.limits = limits;
    this.driver = driver;
    queryClass = allowsChallengers ? decision.queryClass() : null;
    startNanos = driver.getNanoTime();
    stallingStatements = limits.hedges().listStallingStatements(decision.plan(), startNanos);
    double lateNanos =
        queryClass == null
            ? Double.POSITIVE_INFINITY
            : RaceTiming.computeHedgeDelay(decision, queryClass);
    timerNanos = queryClass == null || stallingStatements.isEmpty() ? lateNanos : 0;
    incumbent = new Run(decision.plan(), Role.INCUMBENT, StallSet.EMPTY, 0, lateNanos, 0);
  }

  public synchronized Run getIncumbent() {
    return incumbent;
  }

  /** If the incumbent's operator is known to stall, starts a hedge first and returns true. */
  public synchronized boolean deferIncumbent() {
    if (queryClass == null || stallingStatements.isEmpty()) {
      return false;
    }
    lateOperators = new LateRun(0, stallingStatements).listMainOperators();
    if (tryAdmitIncumbent(findConfirmedStall())) {
      return false;
    }
    suspension = Suspension.DEFERRED;
    selectHedgeIfDue(queryClass);
    timerNanos = RaceTiming.computeLongestDeferral(incumbent);
    return true;
  }

  /** Returns the time until {@link #handleTimer} is due, which is infinite if it is not set. */
  public double getTimerDelayNanos(long nowNanos) {
    return timerNanos - (nowNanos - startNanos);
  }

  /** Tests whether the query and all its runs have ended. */
  public synchronized boolean isOver() {
    return finisher != null
        && (incumbent.result != null || suspension != Suspension.NONE)
        && challenger == null
        && preemptedRunCount == 0;
  }

  /** Samples the query for an experiment. Returns whether the incumbent may outlive the query. */
  public synchronized boolean sampleExperiment() {
    QueryClass sampled = queryClass;
    if (sampled == null || !stallingStatements.isEmpty()) {
      return sampled != null;
    }
    CompletionStage<?> search = decision.search();
    if (search == null) {
      return sampleKnownPlans(sampled);
    }
    // A short query would end before the search does.
    if (decision.getExpectedNanos() < PlanSample.WARM_UP_NANOS) {
      sampleKnownPlans(sampled);
    }
    var _ = search.thenRun(() -> proposeExperiment(sampled));
    return true;
  }

  private boolean sampleKnownPlans(QueryClass sampled) {
    PlanHistory history = decision.subject().findHistory();
    if (history == null || !sampled.isExperimentDue(startNanos)) {
      return false;
    }
    sampled.postponeExperiments(startNanos + limits.experiments().drawIntervalNanos());
    List<PlanRecord> unbuilt =
        history.plans().stream().filter(each -> !sampled.isBuilt(each)).toList();
    if (unbuilt.isEmpty()) {
      proposeExperiment(sampled);
      return proposal != null;
    }
    driver.runAsync(
        () -> {
          unbuilt.forEach(record -> sampled.findOrBuildPlan(decision.subject(), record));
          proposeExperiment(sampled);
        });
    return true;
  }

  /** Returns whether an experiment has started; if not, the caller releases the permit. */
  public synchronized boolean handlePermit(boolean isGranted) {
    limits.experiments().recordResponse(proposalPriority, isGranted, driver.getNanoTime());
    // A short query can end before its permit arrives, and its pair is still comparable.
    boolean isComparable =
        incumbent.result == null ? finisher == null : incumbent.result.status() == Status.COMPLETED;
    if (!isGranted || proposal == null || challenger != null || !isComparable) {
      return false;
    }
    experiment =
        startChallenger(
            proposal.challenger(), Role.EXPERIMENT, StallSet.EMPTY, incumbent.lateNanos);
    if (incumbent.result != null) {
      timerNanos = RaceTiming.computeCutOff(experiment, incumbent.result.elapsedNanos());
    }
    return true;
  }

  public synchronized void handleTimer() {
    long elapsedNanos = getElapsedNanos();
    if (elapsedNanos < timerNanos || queryClass == null) {
      return;
    }
    timerNanos = Double.POSITIVE_INFINITY;
    if (finisher != null) {
      cancelRun(incumbent);
      cancelRun(challenger);
    } else if (suspension != Suspension.NONE) {
      if (challenger == null || tryEndSuspension(challenger)) {
        resumeIncumbent();
      } else {
        timerNanos = RaceTiming.computeRestartTime(elapsedNanos);
      }
    } else if (!isSelectingHedge
        && incumbent.result == null
        && !(isHedgeCheap && tryFreeWorker())) {
      selectHedgeIfDue(queryClass);
      preemptIfStalling();
    }
  }

  public synchronized void handleEnd(Run run, Result measured) {
    if (run.getRole() == Role.INCUMBENT && !run.equals(incumbent)) {
      preemptedRunCount--;
      driver.reportLoser(run, RaceSamples.listSamples(decision, run, measured, run, null));
      return;
    }
    // A hedge that only overtook the incumbent in a queue says nothing about either plan.
    boolean hasLostToHedge =
        finisher != null
            && finisher.getRole() == Role.HEDGE
            && finisher.result instanceof Result hedge
            && measured.status() == Status.CUT_OFF
            && hedge.elapsedNanos() < measured.elapsedNanos();
    // A stalled statement is requeued, so most of its time is a wait that the plan has caused.
    Result result =
        hasLostToHedge && !lateOperators.isEmpty()
            ? measured.withMinimum(getElapsedNanos())
            : measured;
    run.result = result;
    if (run.getRole() == Role.INCUMBENT) {
      finishRetest(result.status() == Status.COMPLETED);
    }
    boolean hasWon = finisher == null && result.status() == Status.COMPLETED;
    if (run.getRole() != Role.INCUMBENT) {
      challenger = null;
    } else if (result.status() == Status.COMPLETED && !lateOperators.isEmpty()) {
      limits.hedges().recordCompletion(lateOperators, driver.getNanoTime());
    }
    if (run.getRole() == Role.HEDGE && !hasWon) {
      recordHedgeOutcome(Outcome.LOST);
    } else if (hasWon && suspension == Suspension.PREEMPTED) {
      recordHedgeOutcome(Outcome.WON);
    } else if (finisher != null && finisher.getRole() == Role.HEDGE) {
      Outcome outcome =
          hasLostToHedge
              ? Outcome.WON
              : result.status() == Status.CUT_OFF ? Outcome.OVERTOOK : Outcome.LOST;
      recordHedgeOutcome(outcome);
    }
    List<PlanSample> samples =
        hasWon && run.getRole() == Role.HEDGE && !stallingStatements.isEmpty()
            ? List.of()
            : RaceSamples.listSamples(decision, run, result, incumbent, findPairedRun());
    if (finisher != null) {
      driver.reportLoser(run, samples);
    } else if (hasWon) {
      finishQuery(run, samples);
    } else if (run.getRole() == Role.INCUMBENT) {
      driver.reportLoser(run, samples);
      if (result.status() != Status.PLAN_FAILED || challenger == null) {
        finishQuery(run, List.of());
      }
    } else {
      driver.reportLoser(run, samples);
      if (!run.isCancelled) {
        lateChallengers.add(new LateRun(run.getPlan().getPlanId(), List.of()));
      }
      timerNanos = 0;
      if (incumbent.result != null) {
        finishQuery(incumbent, List.of());
      } else if (suspension != Suspension.NONE) {
        resumeIncumbent();
      }
    }
  }

  private synchronized void proposeExperiment(QueryClass sampled) {
    if (finisher != null || proposal != null) {
      return;
    }
    List<PhysicalPlan> plans = sampled.listPlans();
    decision = decision.withCurrentPrediction(plans);
    Experiment selected =
        ExperimentSelector.selectExperiment(
            decision,
            plans.stream().filter(this::avoidsStallingOperators).toList(),
            limits.experimentRowCap());
    // An overloaded backend gets only the experiments that are expected to relieve it.
    if (selected == null
        || (selected.challenger().logRatio() > -PlanComparison.HYSTERESIS
            && driver.isOverloaded(selected.challenger().plan()))) {
      return;
    }
    double priority =
        selected.savedShare() * decision.getExpectedNanos() * sampled.getRunRate(startNanos);
    if (limits.experiments().isSampled(priority, driver.getNanoTime())) {
      proposal = selected;
      proposalPriority = priority;
      driver.requestPermit(selected.challenger().plan(), RaceTiming.computePermitTimeout(decision));
    }
  }

  private void selectHedgeIfDue(QueryClass hedged) {
    boolean isEarly =
        !stallingStatements.isEmpty() && challenger == null && lateChallengers.isEmpty();
    // The incumbent may not have reached the stalling statements yet.
    LateRun lateIncumbent =
        isEarly
            ? new LateRun(incumbent.getPlan().getPlanId(), stallingStatements)
            : describeLateRun(incumbent);
    if (challenger == null || challenger.getRole() != Role.HEDGE) {
      lateOperators = lateIncumbent.listMainOperators();
    }
    if (isHedgeDue(isEarly ? 0 : Objects.requireNonNullElse(challenger, incumbent).lateNanos)) {
      List<LateRun> lateRuns = new ArrayList<>(lateChallengers);
      lateRuns.add(lateIncumbent);
      if (challenger != null) {
        lateRuns.add(describeLateRun(challenger));
      }
      HedgeSelector selector =
          new HedgeSelector(decision, hedged, lateRuns, this::avoidsStallingOperators);
      isSelectingHedge = true;
      driver.runAsync(() -> handleHedge(selector.selectHedge()));
    }
  }

  private synchronized void handleHedge(@Nullable Hedge hedge) {
    isSelectingHedge = false;
    long elapsedNanos = getElapsedNanos();
    if (finisher != null || incumbent.result != null) {
      return;
    }
    if (hedge == null) {
      if (suspension == Suspension.DEFERRED) {
        resumeIncumbent();
      }
      // The replaced challengers may only have needed more time, so they become eligible again.
      lateChallengers.clear();
      stallingStatements = List.of();
      timerNanos = Math.max(incumbent.lateNanos, LATE_RATIO * elapsedNanos);
      tryFreeWorker();
      return;
    }
    boolean isCheap = hedge.expectedNanos() <= RaceTiming.computeLongestDeferral(incumbent);
    if (suspension == Suspension.DEFERRED && !isCheap) {
      resumeIncumbent();
    }
    boolean replacesIncumbent = isCheap && challenger == null && findConfirmedStall() != null;
    if (suspension == Suspension.NONE
        && !replacesIncumbent
        && !isHedgeDue(
            Math.max(
                hedge.expectedNanos() / LATE_RATIO,
                challenger == null ? 0 : challenger.lateNanos))) {
      tryFreeWorker();
      return;
    }
    if (challenger == null) {
      setHedgeCounted(suspension == Suspension.NONE);
      // Each hedge gets twice the time of all before it, so that underestimated plans finish too.
      double allowedNanos =
          Math.max(
              LATE_RATIO * hedge.expectedNanos() + PlanSample.WARM_UP_NANOS, 2.0 * elapsedNanos);
      timerNanos =
          startChallenger(hedge.challenger(), Role.HEDGE, hedge.stalls(), allowedNanos).lateNanos;
      isHedgeCheap = isCheap;
      preemptIfStalling();
    } else if (isHedgeCheap
        && avoidsStallingOperators(challenger.getPlan())
        && driver.isOverloaded(challenger.getPlan())) {
      // It is probably late because of the backlog, to which a costlier plan would add.
      timerNanos = RaceTiming.computeRestartTime(elapsedNanos);
      preemptIfStalling();
    } else {
      // Its end sets the timer, so the hedge starts once the connections are free.
      lateChallengers.add(describeLateRun(challenger));
      cancelRun(challenger);
    }
  }

  /**
   * If a late hedge may be waiting for the incumbent's worker, or the incumbent for the hedge's,
   * cancels the one whose operator is likelier to stall.
   */
  private boolean tryFreeWorker() {
    Run hedge = challenger;
    if (hedge == null
        || hedge.getRole() != Role.HEDGE
        || hedge.isCancelled
        || getElapsedNanos() < RaceTiming.computeEarliestPreemption(incumbent, hedge)) {
      return false;
    }
    List<String> backends = driver.listBlockingBackends(hedge);
    LateRun lateIncumbent = describeLateRun(incumbent).selectStatementsIn(backends);
    if (lateIncumbent.statements().isEmpty()) {
      return false;
    }
    LateRun lateHedge = describeLateRun(hedge).selectStatementsIn(backends);
    if (lateHedge.isLikelierToStallThan(lateIncumbent)) {
      lateChallengers.add(lateHedge);
      cancelRun(hedge);
    } else {
      preemptIncumbent();
      lateOperators = lateIncumbent.listMainOperators();
      lateOperators.forEach(
          operator -> limits.hedges().confirmStall(operator, driver.getNanoTime()));
    }
    return true;
  }

  /** Other races may confirm the stall at any time, so this sets the timer to look again. */
  private void preemptIfStalling() {
    if (challenger == null
        || challenger.getRole() != Role.HEDGE
        || challenger.isCancelled
        || !isHedgeCheap
        || isSelectingHedge
        || suspension != Suspension.NONE
        || incumbent.startNanos > 0
        || retestedOperator != null
        || lateOperators.isEmpty()) {
      return;
    }
    if (findConfirmedStall() == null) {
      timerNanos = Math.min(timerNanos, RaceTiming.computeNextCheck(getElapsedNanos()));
    } else {
      preemptIncumbent();
    }
  }

  private @Nullable BackendOperator findConfirmedStall() {
    return limits.hedges().findConfirmedStall(lateOperators, driver.getNanoTime());
  }

  /** Behind a backlog all hedges are late, and their incumbents would take the workers again. */
  private boolean tryEndSuspension(Run hedge) {
    if (!lateOperators.isEmpty() && driver.isOverloaded(hedge.getPlan())) {
      return tryAdmitIncumbent(lateOperators.getFirst());
    }
    return getElapsedNanos() > RaceTiming.computeLongestSuspension(hedge)
        || tryAdmitIncumbent(findConfirmedStall());
  }

  /** Tests whether the incumbent may start: if {@code operator} stalls, only as its retest. */
  private boolean tryAdmitIncumbent(@Nullable BackendOperator operator) {
    if (operator != null && !limits.retests().tryStartRetest(operator, driver.getNanoTime())) {
      return false;
    }
    retestedOperator = operator;
    return true;
  }

  private void finishRetest(boolean hasCompleted) {
    if (retestedOperator != null) {
      limits.retests().finishRetest(retestedOperator, hasCompleted, driver.getNanoTime());
      retestedOperator = null;
    }
  }

  private void preemptIncumbent() {
    cancelRun(incumbent);
    preemptedRunCount++;
    finishRetest(false);
    setHedgeCounted(false);
    suspension = Suspension.PREEMPTED;
    incumbent = incumbent.createRestart(getElapsedNanos());
    timerNanos = RaceTiming.computeRestartTime(getElapsedNanos());
  }

  private void resumeIncumbent() {
    suspension = Suspension.NONE;
    incumbent = incumbent.createRestart(getElapsedNanos());
    timerNanos = challenger == null ? 0 : 2.0 * incumbent.startNanos;
    driver.startRun(incumbent);
  }

  private void recordHedgeOutcome(Outcome outcome) {
    setHedgeCounted(false);
    limits.hedges().recordOutcome(lateOperators, outcome, driver.getNanoTime());
  }

  /** A hedge whose incumbent has been suspended adds no load, so it must delay no other hedge. */
  private void setHedgeCounted(boolean isCounted) {
    if (isCounted && !isHedgeCounted) {
      limits.hedges().recordStart(lateOperators);
    } else if (!isCounted && isHedgeCounted) {
      limits.hedges().recordStop(lateOperators);
    }
    isHedgeCounted = isCounted;
  }

  /**
   * Tests whether {@code delayNanos}, lengthened by the limiter, has elapsed; else sets the timer.
   */
  private boolean isHedgeDue(double delayNanos) {
    long elapsedNanos = getElapsedNanos();
    double dueNanos =
        delayNanos * limits.hedges().getDelayFactor(lateOperators, driver.getNanoTime());
    if (elapsedNanos >= dueNanos) {
      return true;
    }
    // The factor may fall meanwhile.
    timerNanos = Math.min(dueNanos, Math.max(delayNanos, 2.0 * elapsedNanos));
    return false;
  }

  private Run startChallenger(Challenger started, Role role, StallSet stalls, double allowedNanos) {
    long elapsedNanos = getElapsedNanos();
    Run run =
        new Run(
            started.plan(),
            role,
            stalls,
            elapsedNanos,
            elapsedNanos + allowedNanos,
            started.getWarmUpNanos());
    challenger = run;
    driver.startRun(run);
    return run;
  }

  private void finishQuery(Run run, List<PlanSample> samples) {
    finisher = run;
    timerNanos = Double.POSITIVE_INFINITY;
    driver.finishQuery(run, samples);
    if (suspension != Suspension.NONE) {
      return;
    }
    Run loser = run.getRole() == Role.INCUMBENT ? challenger : incumbent;
    if (loser != null
        && run.result != null
        && run.result.status() == Status.COMPLETED
        && (loser.getRole() == Role.EXPERIMENT || run.getRole() == Role.EXPERIMENT)) {
      timerNanos = RaceTiming.computeCutOff(loser, getElapsedNanos() - run.startNanos);
    } else if (run.getRole() == Role.HEDGE && getElapsedNanos() < incumbent.lateNanos) {
      // Only an incumbent that gets its usual time shows whether its operator still stalls.
      timerNanos = incumbent.lateNanos;
    } else {
      cancelRun(loser);
    }
  }

  /** Returns the challenger that started without waiting for the incumbent to be late. */
  private @Nullable Run findPairedRun() {
    return finisher != null && finisher.getRole() == Role.HEDGE && !stallingStatements.isEmpty()
        ? finisher
        : experiment;
  }

  private boolean avoidsStallingOperators(PhysicalPlan plan) {
    return limits.hedges().listStallingStatements(plan, driver.getNanoTime()).isEmpty();
  }

  private void cancelRun(@Nullable Run run) {
    if (run != null && run.result == null && !run.isCancelled) {
      run.isCancelled = true;
      driver.cancelRun(run);
    }
  }

  private LateRun describeLateRun(Run run) {
    return new LateRun(run.getPlan().getPlanId(), driver.listPendingStatements(run));
  }

  private long getElapsedNanos() {
    return driver.getNanoTime() - startNanos;
  }
}
