package dev.shunter.model.training;

import dev.shunter.model.PlanComparison;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanHistory.Baseline;
import dev.shunter.model.PlanRecord;
import dev.shunter.model.PlanSample;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies one round of runs to the history of their query class: means, drift and promotion. */
final class PlanHistoryUpdate {
  private static final int MAXIMUM_PLAN_COUNT = 12;

  /** Over the variance of one run, the gain at which noise moves the recent mean by about 16%. */
  private static final double GAIN_VARIANCE = 0.05;

  private static final double BASELINE_GAIN = 0.03;

  /** A slowdown is drift after this many rounds, or timeouts. A pause lasts fewer. */
  private static final int DRIFT_ROUND_COUNT = 3;

  /** A class counts as in use for this long after a run, so a rare class ages by its runs. */
  private static final long ACTIVE_MILLIS = 2_000;

  /** This many runs of the incumbent pay off one lost experiment. */
  private static final double RUNS_PER_LOSS = 500;

  /**
   * No pause or cold start explains this difference, so one pair with a gain of 1.5 times decides.
   */
  private static final double DECISIVE_SAVING_NANOS = 10e9;

  private final List<PlanRecordBuilder> plans = new ArrayList<>();
  private final long templateId;
  private final long time;
  private double baselineLogCost;
  private double variance;
  private double logLoad;
  private double lossCount;
  private int driftCount;
  private long driftTime;
  private int changeCount;

  private PlanHistoryUpdate(PlanHistory history, long time) {
    this.time = time;
    templateId = history.templateId();
    baselineLogCost = history.baseline().logCost();
    variance = history.baseline().variance();
    logLoad = history.baseline().logLoad();
    lossCount = history.lossCount();
    driftCount = history.driftCount();
    driftTime = history.driftTime();
    changeCount = history.changeCount();
    for (PlanRecord record : history.plans()) {
      plans.add(new PlanRecordBuilder(record));
      plans.getLast().idleMillis += Math.clamp(time - history.updateTime(), 0, ACTIVE_MILLIS);
    }
  }

  /**
   * Returns a history that satisfies the promotion invariant. {@code samples} is not empty.
   *
   * @param commonLogRatio the slowdown that most classes share, which is no drift
   */
  static PlanHistory applyRound(
      @Nullable PlanHistory known, double commonLogRatio, List<PlanSample> samples, long time) {
    PlanHistory history = known == null ? createHistory(samples, time) : known;
    long incumbentId = history.getBestPlan().planId();
    List<PlanSample> incumbentRuns =
        samples.stream().filter(sample -> sample.planId() == incumbentId).toList();
    PlanHistoryUpdate update = new PlanHistoryUpdate(history, time);
    update.addIncumbentRuns(incumbentRuns, commonLogRatio);
    update.expireDelayedComparisons();
    // The timeouts of one round share their cause, so they give each fallback only one pair.
    Set<Long> fallbackIds = new HashSet<>();
    for (int index = 0; index < samples.size(); index++) {
      PlanSample sample = samples.get(index);
      if (sample.planId() != incumbentId
          && (index == 0
              || !followsTimeout(sample, samples.get(index - 1))
              || fallbackIds.add(sample.planId()))) {
        update.addChallengerRun(sample);
      }
    }
    update.promoteAcceptedChallenger();
    return update.restoreInvariant();
  }

  /** The two samples of a query that a fallback has answered are adjacent. */
  private static boolean followsTimeout(PlanSample sample, PlanSample previous) {
    return previous.isLowerBound()
        && previous.planId() == sample.pairedPlanId()
        && previous.costNanos() == sample.pairedCostNanos();
  }

  private static PlanHistory createHistory(List<PlanSample> samples, long time) {
    PlanSample best =
        Collections.min(
            samples,
            Comparator.comparing(PlanSample::isLowerBound)
                .thenComparingLong(PlanSample::costNanos));
    PlanRecord record = new PlanRecordBuilder(best).build();
    return new PlanHistory(
        best.templateId(), List.of(record), Baseline.create(record.logCost()), 0, 0, 0, 0, time);
  }

  private void addIncumbentRuns(List<PlanSample> samples, double commonLogRatio) {
    PlanRecordBuilder incumbent = plans.getFirst();
    lossCount -= samples.size() / RUNS_PER_LOSS;
    long previousRunCount = incumbent.runCount;
    double driftLogRatio = Math.log(PlanHistory.DRIFT_RATIO);
    List<PlanSample> informative = new ArrayList<>();
    int lowerBoundCount = 0;
    for (PlanSample sample : samples) {
      incumbent.countRun(sample, time);
      logLoad = sample.logLoad();
      double error = sample.getLogCost() - incumbent.logCost;
      if (!sample.isLowerBound() || error > 0) {
        informative.add(sample);
        lowerBoundCount += sample.isLowerBound() ? 1 : 0;
        variance += BASELINE_GAIN / samples.size() * Math.min(error * error - variance, 1);
      }
    }
    int count = informative.size();
    if (count == 0) {
      return;
    }
    informative.sort(Comparator.comparingDouble(PlanSample::getLogCost));
    PlanSample lower = informative.get((count - 1) / 2);
    PlanSample upper = informative.get(count / 2);
    double costError = (lower.getLogCost() + upper.getLogCost()) / 2 - incumbent.logCost;
    double censoring =
        lower.isLowerBound() ? Math.min(costError, PlanSample.LOWER_BOUND_LOG_EXCESS) : 0;
    costError += censoring;
    double elapsedError =
        (lower.getLogElapsed() + upper.getLogElapsed()) / 2 + censoring - incumbent.logElapsed;
    // The first run includes the warm-up, so a faster second run replaces it.
    boolean isRestart = previousRunCount == 0 || (previousRunCount == 1 && costError < 0);
    double meanGain = (double) count / (previousRunCount + count);
    double gain =
        Math.clamp(count * GAIN_VARIANCE / Math.max(variance, GAIN_VARIANCE), meanGain, 1);
    double stepLimit =
        Math.max(1, 2 * lowerBoundCount - count) * driftLogRatio / (DRIFT_ROUND_COUNT - 0.5);
    gain = gain * costError > stepLimit ? stepLimit / costError : gain;
    double shift = incumbent.logCost + gain * costError - baselineLogCost;
    double ownLogRatio = incumbent.logCost + costError - baselineLogCost - commonLogRatio;
    if (isRestart || Math.min(shift, ownLogRatio) > driftLogRatio) {
      if (!isRestart) {
        recordDrift(incumbent.logCost + costError - baselineLogCost);
      }
      gain = 1;
      baselineLogCost = incumbent.logCost + costError;
    } else {
      // It falls slowly too, so that a fluctuating cost is one drift, and not one per rise.
      baselineLogCost += Math.max(BASELINE_GAIN, shift < 0 ? meanGain : 0) * shift;
    }
    incumbent.logCost += gain * costError;
    incumbent.logElapsed += gain * elapsedError;
  }

  private void recordDrift(double logRatio) {
    recordIncumbentBaseline();
    for (PlanRecordBuilder plan : getChallengers()) {
      if (plan.comparison.isWinning() && !plan.comparison.isRejected() && !plan.isStale()) {
        // A challenger wins pairs before the drift is detected, and a stall can drift several
        // times.
        plan.comparison = plan.comparison.rescaleIncumbent(logRatio);
        continue;
      }
      if (plan.comparison.pairCount() > 0 && !plan.isStale()) {
        // The plan's own mean may date from a cold start, whereas its ratio held until the drift.
        plan.logCost = baselineLogCost + plan.comparison.pairedMean();
      }
      plan.setStale(true);
    }
    driftCount++;
    driftTime = time;
  }

  /** Pairs from a cold or overloaded period mostly measured a delay that has since ended. */
  private void expireDelayedComparisons() {
    double limit = plans.getFirst().logElapsed + Math.log(PlanHistory.DRIFT_RATIO);
    for (PlanRecordBuilder plan : getChallengers()) {
      if (plan.comparison.pairCount() > 0 && plan.rivalLogElapsed > limit && !plan.isStale()) {
        lossCount--;
        plan.setStale(true);
      }
    }
  }

  private void recordIncumbentBaseline() {
    PlanRecordBuilder incumbent = plans.getFirst();
    if (incumbent.runCount > 0) {
      incumbent.formerLogCost = Math.min(incumbent.formerLogCost, getUsualLogCost());
    }
  }

  private void addChallengerRun(PlanSample sample) {
    PlanRecordBuilder incumbent = plans.getFirst();
    PlanRecordBuilder plan = findPlan(sample.planId());
    long warmUpNanos = plan == null ? PlanSample.WARM_UP_NANOS : 0;
    if (plan == null) {
      plan = new PlanRecordBuilder(sample);
      plan.setStale(true);
      plans.add(plan);
    }
    plan.countRun(sample, time);
    if (sample.pairedPlanId() == incumbent.planId) {
      addPairedRun(plan, sample, warmUpNanos);
    }
    if (plan.comparison.pairCount() == 0
        && (!sample.isLowerBound() || sample.getLogCost() > plan.logCost)) {
      plan.moveMeans(sample, 1);
    }
  }

  private void addPairedRun(PlanRecordBuilder plan, PlanSample sample, long warmUpNanos) {
    double logRatio =
        PlanComparison.combineRatios(
            Math.log(Math.max(1.0, sample.costNanos()) / Math.max(1, sample.pairedCostNanos())),
            sample.getLogElapsed() - Math.log(Math.max(1, sample.pairedElapsedNanos())));
    boolean isWarmUp =
        warmUpNanos > 0 && sample.elapsedNanos() <= sample.pairedElapsedNanos() + warmUpNanos;
    lossCount += sample.isLowerBound() || logRatio > -PlanComparison.RUN_DEVIATION ? 1 : 0;
    if (logRatio <= 0 ? !sample.isLowerBound() : !isWarmUp) {
      addPair(plan, sample, logRatio);
    }
    plan.setStale(false);
  }

  /**
   * One pair confirms a stale comparison, unless it is a win, which starts a new test. A large win
   * continues an unfinished test that the plan was winning.
   */
  private void addPair(PlanRecordBuilder plan, PlanSample sample, double logRatio) {
    double unpairedLogRatio = compareWithUsualRun(sample);
    boolean confirmsWins =
        plan.comparison.isWinning()
            && plan.comparison.pairCount() < PlanHistory.SUFFICIENT_PAIR_COUNT
            && Math.max(logRatio, unpairedLogRatio) < -Math.log(PlanHistory.TOLERATED_RATIO);
    if (plan.isStale() && logRatio < -PlanComparison.HYSTERESIS && !confirmsWins) {
      plan.comparison = PlanComparison.NONE;
    }
    plan.comparison = plan.comparison.addPair(logRatio, unpairedLogRatio);
    int pairCount = plan.comparison.pairCount();
    double logElapsed = plans.getFirst().logElapsed;
    plan.rivalLogElapsed = pairCount == 1 ? logElapsed : Math.min(logElapsed, plan.rivalLogElapsed);
    plan.moveMeans(sample, plan.isStale() ? 1 : 1.0 / pairCount);
  }

  private double compareWithUsualRun(PlanSample sample) {
    PlanRecordBuilder incumbent = plans.getFirst();
    return PlanComparison.combineRatios(
            sample.getLogCost() + sample.logLoad() - incumbent.logCost - logLoad,
            sample.getLogElapsed() - incumbent.logElapsed)
        + incumbent.logCost
        - getUsualLogCost();
  }

  /**
   * An incumbent that has never completed yields to any plan that has. A class with more runs needs
   * more pairs: it gets them sooner, and a wrong promotion would affect more queries. So does a
   * class whose plan has changed before.
   */
  private void promoteAcceptedChallenger() {
    boolean hasCompleted = plans.getFirst().runCount > 0;
    double runCount = plans.stream().mapToDouble(plan -> plan.runCount).sum();
    getChallengers().stream()
        .filter(plan -> hasCompleted ? isAccepted(plan, runCount) : plan.runCount > 0)
        .min(Comparator.comparingDouble(plan -> plan.logCost))
        .ifPresent(this::promoteChallenger);
  }

  private boolean isAccepted(PlanRecordBuilder plan, double classRunCount) {
    if (!plan.isStale()
        && plan.runCount > 0
        && plan.comparison.getLogRatio() < -Math.log(PlanHistory.TOLERATED_RATIO)
        && -Math.expm1(plan.comparison.getLogRatio()) * Math.exp(getUsualLogCost())
            > DECISIVE_SAVING_NANOS) {
      return true;
    }
    if (plan.isStale()) {
      return false;
    }
    int pairCount = plan.comparison.pairCount();
    double requiredPairCount = Math.log(classRunCount / plan.runCount) + changeCount;
    // P3 counts this plan as known, and a rare class would repeat its test only much later.
    if (plan.runCount >= PlanHistory.SUFFICIENT_PAIR_COUNT
        && pairCount >= requiredPairCount
        && plan.comparison.exceedsTolerance()) {
      return true;
    }
    return plan.comparison.isAccepted()
        && pairCount >= Math.min(PlanHistory.SUFFICIENT_PAIR_COUNT, requiredPairCount);
  }

  private void promoteChallenger(PlanRecordBuilder winner) {
    // A lower bound is no measurement to compare with.
    PlanComparison result =
        plans.getFirst().runCount == 0 && winner.comparison.pairedMean() > 0
            ? PlanComparison.NONE
            : winner.comparison;
    recordIncumbentBaseline();
    PlanRecordBuilder previous = plans.getFirst();
    for (PlanRecordBuilder plan : getChallengers()) {
      plan.comparison = plan.isStale() ? PlanComparison.NONE : plan.comparison.rebase(result);
      plan.rivalLogElapsed += winner.logElapsed - previous.logElapsed;
    }
    previous.rivalLogElapsed = winner.logElapsed;
    previous.comparison =
        PlanComparison.create(result.pairCount(), -result.pairedMean(), -result.unpairedMean());
    previous.retestMillis = PlanRecordBuilder.FIRST_RETEST_MILLIS;
    winner.comparison = PlanComparison.NONE;
    winner.setStale(false);
    plans.removeIf(plan -> plan.planId == winner.planId);
    plans.addFirst(winner);
    baselineLogCost = winner.logCost;
    changeCount++;
  }

  /**
   * A plan that violates the invariant has not been accepted, so its pairs contradict its mean or
   * each other. It is tested again at once.
   */
  private PlanHistory restoreInvariant() {
    PlanHistory history = buildHistory();
    while (history.findInvariantViolation() instanceof PlanRecord violation) {
      plans.get(history.plans().indexOf(violation)).setStale(true);
      history = buildHistory();
    }
    return history;
  }

  private PlanHistory buildHistory() {
    getChallengers()
        .sort(Comparator.comparingDouble(plan -> Math.min(plan.logCost, plan.formerLogCost)));
    return new PlanHistory(
        templateId,
        plans.stream().limit(MAXIMUM_PLAN_COUNT).map(PlanRecordBuilder::build).toList(),
        new Baseline((float) baselineLogCost, (float) variance, (float) logLoad),
        (float) Math.max(0, lossCount),
        driftCount,
        driftTime,
        changeCount,
        time);
  }

  private List<PlanRecordBuilder> getChallengers() {
    return plans.subList(1, plans.size());
  }

  private double getUsualLogCost() {
    return Math.min(plans.getFirst().logCost, baselineLogCost);
  }

  private @Nullable PlanRecordBuilder findPlan(long planId) {
    return plans.stream().filter(plan -> plan.planId == planId).findAny().orElse(null);
  }
}
