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
 * <p>The incumbent runs from the start, and is cancelled only after another plan has completed. At
 * most one challenger runs beside it: an experiment under a permit, or a hedge once the incumbent
 * is late. The first complete result answers the query.
 */
public final class Race {
  private final RaceLimits limits;
  private final RaceDriver driver;
  private final @Nullable QueryClass queryClass;
  private final long startNanos;
  private final Run incumbent;
  private final List<LateRun> lateChallengers = new ArrayList<>(0);

  /** The statements of the incumbent against whose operators other hedges are winning. */
  private List<Statement> stallingStatements;

  /**
   * The main operators of the incumbent's statements that the current hedge was started against.
   */
  private List<BackendOperator> lateOperators = List.of();

  private Decision decision;
  private @Nullable Experiment proposal;
  private double proposalPriority;
  private @Nullable Run experiment;

  /** The challenger that has started and not ended. */
  private @Nullable Run challenger;

  /** The run whose rows or error ended the query. */
  private @Nullable Run finisher;

  private boolean isSelectingHedge;

  /** The elapsed time at which {@link #handleTimer} is due. */
  private volatile double timerNanos;

  /**
   * Creates a race whose incumbent the caller starts at once.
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

  public Run getIncumbent() {
    return incumbent;
  }

  /** Returns the time until {@link #handleTimer} is due, which is infinite if it is not set. */
  public double getTimerDelayNanos(long nowNanos) {
    return timerNanos - (nowNanos - startNanos);
  }

  /** Tests whether the query and all its runs have ended. */
  public synchronized boolean isOver() {
    return incumbent.result != null && challenger == null;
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
    } else if (!isSelectingHedge && incumbent.result == null) {
      selectHedgeIfDue(queryClass);
    }
  }

  public synchronized void handleEnd(Run run, Result measured) {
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
    boolean hasWon = finisher == null && result.status() == Status.COMPLETED;
    if (run.getRole() != Role.INCUMBENT) {
      challenger = null;
    } else if (result.status() == Status.COMPLETED && !lateOperators.isEmpty()) {
      limits.hedges().recordCompletion(lateOperators, driver.getNanoTime());
    }
    if (run.getRole() == Role.HEDGE && !hasWon) {
      limits.hedges().recordEnd(lateOperators, Outcome.LOST, driver.getNanoTime());
    } else if (finisher != null && finisher.getRole() == Role.HEDGE) {
      Outcome outcome =
          hasLostToHedge
              ? Outcome.WON
              : result.status() == Status.CUT_OFF ? Outcome.OVERTOOK : Outcome.LOST;
      limits.hedges().recordEnd(lateOperators, outcome, driver.getNanoTime());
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
    LateRun lateIncumbent = describeLateRun(incumbent);
    boolean isEarly =
        !stallingStatements.isEmpty() && challenger == null && lateChallengers.isEmpty();
    if (isEarly) {
      // The incumbent may not have reached them yet.
      lateIncumbent = new LateRun(lateIncumbent.planId(), stallingStatements);
    }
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
      // The replaced challengers may only have needed more time, so they become eligible again.
      lateChallengers.clear();
      stallingStatements = List.of();
      timerNanos = Math.max(incumbent.lateNanos, LATE_RATIO * elapsedNanos);
      return;
    }
    if (!isHedgeDue(
        Math.max(
            hedge.expectedNanos() / LATE_RATIO, challenger == null ? 0 : challenger.lateNanos))) {
      return;
    }
    if (challenger == null) {
      limits.hedges().recordStart(lateOperators);
      // Each hedge gets twice the time of all before it, so that underestimated plans finish too.
      double allowedNanos =
          Math.max(
              LATE_RATIO * hedge.expectedNanos() + PlanSample.WARM_UP_NANOS, 2.0 * elapsedNanos);
      timerNanos =
          startChallenger(hedge.challenger(), Role.HEDGE, hedge.stalls(), allowedNanos).lateNanos;
    } else {
      // Its end sets the timer, so the hedge starts once the connections are free.
      lateChallengers.add(describeLateRun(challenger));
      cancelRun(challenger);
    }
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
    driver.startChallenger(run);
    return run;
  }

  private void finishQuery(Run run, List<PlanSample> samples) {
    finisher = run;
    timerNanos = Double.POSITIVE_INFINITY;
    driver.finishQuery(run, samples);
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
