package dev.shunter.model.training;

import dev.shunter.model.PlanComparison;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanHistory.Baseline;
import dev.shunter.model.PlanRecord;
import dev.shunter.model.PlanSample;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies one round of runs to the history of their query class: means, drift and promotion. */
final class PlanHistoryUpdate {
  private static final int MAXIMUM_PLAN_COUNT = 12;

  /** Over the variance of one run, the gain at which noise moves the recent mean by about 16%. */
  private static final double GAIN_VARIANCE = 0.05;

  private static final double BASELINE_GAIN = 0.03;

  /** A slowdown is drift after this many rounds, or races lost to hedges. A pause lasts fewer. */
  private static final int DRIFT_ROUND_COUNT = 3;

  /** A class counts as in use for this long after a run, so a rare class ages by its runs. */
  private static final long ACTIVE_MILLIS = 2_000;

  private final List<PlanRecordBuilder> plans = new ArrayList<>();
  private final long templateId;
  private final long time;
  private double baselineLogCost;
  private double variance;
  private double logLoad;
  private int driftCount;
  private long driftTime;
  private int changeCount;

  private PlanHistoryUpdate(PlanHistory history, long time) {
    this.time = time;
    templateId = history.templateId();
    baselineLogCost = history.baseline().logCost();
    variance = history.baseline().variance();
    logLoad = history.baseline().logLoad();
    driftCount = history.driftCount();
    driftTime = history.driftTime();
    changeCount = history.changeCount();
    for (PlanRecord record : history.plans()) {
      plans.add(new PlanRecordBuilder(record));
      plans.getLast().idleMillis += Math.clamp(time - history.updateTime(), 0, ACTIVE_MILLIS);
    }
  }

  /** Returns a history that satisfies the promotion invariant. {@code samples} is not empty. */
  static PlanHistory applyRound(@Nullable PlanHistory known, List<PlanSample> samples, long time) {
    PlanHistory history = known == null ? createHistory(samples, time) : known;
    long incumbentId = history.getBestPlan().planId();
    List<PlanSample> incumbentRuns =
        samples.stream().filter(sample -> sample.planId() == incumbentId).toList();
    PlanHistoryUpdate update = new PlanHistoryUpdate(history, time);
    update.addIncumbentRuns(incumbentRuns);
    for (PlanSample sample : samples) {
      if (sample.planId() != incumbentId) {
        update.addChallengerRun(sample);
      }
    }
    update.promoteAcceptedChallenger();
    return update.restoreInvariant();
  }

  private static PlanHistory createHistory(List<PlanSample> samples, long time) {
    PlanSample best =
        Collections.min(
            samples,
            Comparator.comparing(PlanSample::isLowerBound)
                .thenComparingLong(PlanSample::costNanos));
    PlanRecord record = new PlanRecordBuilder(best).build();
    return new PlanHistory(
        best.templateId(), List.of(record), Baseline.create(record.logCost()), 0, 0, 0, time);
  }

  private void addIncumbentRuns(List<PlanSample> samples) {
    PlanRecordBuilder incumbent = plans.getFirst();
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
    if (isRestart || Math.abs(shift) > driftLogRatio) {
      if (!isRestart && shift > 0) {
        discardComparisons();
      }
      gain = 1;
      baselineLogCost = incumbent.logCost + costError;
    } else {
      baselineLogCost += Math.max(BASELINE_GAIN, shift < 0 ? meanGain : 0) * shift;
    }
    incumbent.logCost += gain * costError;
    incumbent.logElapsed += gain * elapsedError;
  }

  private void discardComparisons() {
    recordIncumbentBaseline();
    for (PlanRecordBuilder plan : plans) {
      if (plan.comparison.pairCount() > 0) {
        // The plan's own mean may date from a cold start, whereas its ratio held until the drift.
        plan.logCost = baselineLogCost + plan.comparison.pairedMean();
      }
      plan.comparison = PlanComparison.NONE;
      plan.idleMillis = 0;
      plan.retestMillis = PlanRecordBuilder.FIRST_RETEST_MILLIS;
    }
    driftCount++;
    driftTime = time;
  }

  private void recordIncumbentBaseline() {
    PlanRecordBuilder incumbent = plans.getFirst();
    if (incumbent.runCount > 0) {
      incumbent.formerLogCost = Math.min(incumbent.formerLogCost, baselineLogCost);
    }
  }

  private void addChallengerRun(PlanSample sample) {
    PlanRecordBuilder incumbent = plans.getFirst();
    PlanRecordBuilder plan = findPlan(sample.planId());
    long warmUpNanos = plan == null ? PlanSample.WARM_UP_NANOS : 0;
    if (plan == null) {
      plan = new PlanRecordBuilder(sample);
      plans.add(plan);
    }
    plan.countRun(sample, time);
    double costNanos = Math.max(1, sample.costNanos());
    double usualNanos = Math.exp(incumbent.logCost + logLoad);
    boolean isPaired = sample.pairedPlanId() == incumbent.planId;
    double rivalNanos = isPaired ? Math.max(1, sample.pairedCostNanos()) : usualNanos;
    boolean isWin = !sample.isLowerBound() && costNanos <= rivalNanos;
    boolean isLoss = costNanos > rivalNanos + warmUpNanos && (isPaired || !sample.isLowerBound());
    if (isWin || isLoss) {
      plan.comparison =
          plan.comparison.addPair(
              Math.log(costNanos / rivalNanos), Math.log(costNanos / usualNanos));
      plan.moveMeans(sample, 1.0 / plan.comparison.pairCount());
    } else if (plan.comparison.pairCount() == 0 && sample.getLogCost() > plan.logCost) {
      plan.moveMeans(sample, 1);
    }
  }

  /** An incumbent that has never completed yields to any plan that has. */
  private void promoteAcceptedChallenger() {
    boolean hasCompleted = plans.getFirst().runCount > 0;
    plans.stream()
        .filter(plan -> hasCompleted ? plan.comparison.isAccepted() : plan.runCount > 0)
        .min(Comparator.comparingDouble(plan -> plan.comparison.unpairedMean()))
        .ifPresent(this::promoteChallenger);
  }

  private void promoteChallenger(PlanRecordBuilder winner) {
    // A lower bound is no measurement to compare with.
    PlanComparison result =
        plans.getFirst().runCount == 0 && winner.comparison.pairedMean() > 0
            ? PlanComparison.NONE
            : winner.comparison;
    recordIncumbentBaseline();
    plans.forEach(plan -> plan.comparison = plan.comparison.rebase(result));
    PlanRecordBuilder previous = plans.getFirst();
    previous.comparison =
        PlanComparison.create(result.pairCount(), -result.pairedMean(), -result.unpairedMean());
    previous.retestMillis = PlanRecordBuilder.FIRST_RETEST_MILLIS;
    winner.comparison = PlanComparison.NONE;
    plans.removeIf(plan -> plan.planId == winner.planId);
    plans.addFirst(winner);
    baselineLogCost = winner.logCost;
    changeCount++;
  }

  /**
   * Promotes each plan that violates the invariant, unless its pairs contradict its mean. Its runs
   * are then not comparable with the incumbent's recent ones, so its test starts again.
   */
  private PlanHistory restoreInvariant() {
    PlanHistory history = buildHistory();
    while (history.findInvariantViolation() instanceof PlanRecord violation) {
      PlanRecordBuilder plan = plans.get(history.plans().indexOf(violation));
      if (plan.comparison.pairedMean() < -PlanComparison.HYSTERESIS) {
        promoteChallenger(plan);
      } else {
        plan.comparison = PlanComparison.NONE;
      }
      history = buildHistory();
    }
    return history;
  }

  private PlanHistory buildHistory() {
    plans
        .subList(1, plans.size())
        .sort(Comparator.comparingDouble(plan -> Math.min(plan.logCost, plan.formerLogCost)));
    return new PlanHistory(
        templateId,
        plans.stream().limit(MAXIMUM_PLAN_COUNT).map(PlanRecordBuilder::build).toList(),
        new Baseline((float) baselineLogCost, (float) variance, (float) logLoad),
        driftCount,
        driftTime,
        changeCount,
        time);
  }

  private @Nullable PlanRecordBuilder findPlan(long planId) {
    return plans.stream().filter(plan -> plan.planId == planId).findAny().orElse(null);
  }
}
