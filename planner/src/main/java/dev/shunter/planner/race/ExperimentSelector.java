package dev.shunter.planner.race;

import dev.shunter.model.PlanComparison;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanRecord;
import dev.shunter.planner.Decision;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.StallSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the challenger of a class whose next measurement is expected to save the most. */
final class ExperimentSelector {
  /** The error of a predicted ratio if the plan avoids the incumbent's costliest table access. */
  private static final double INDEPENDENT_DEVIATION = 1.8;

  /** The error otherwise, when most of the two plans' errors cancel out. */
  private static final double CORRELATED_DEVIATION = 0.6;

  /** The saving that justifies a first experiment. It grows with the plans and pairs measured. */
  private static final double MINIMUM_SAVED_SHARE = 0.004;

  /** A challenger, and the share of the incumbent's cost that measuring it is expected to save. */
  record Experiment(Challenger challenger, double savedShare) {}

  private ExperimentSelector() {}

  static @Nullable Experiment selectExperiment(
      Decision decision, List<PhysicalPlan> plans, long rowCap) {
    // A prediction above the row cap may be an overestimate, which matters if the incumbent's is
    // too.
    double transferLimit =
        decision.plan().getLargestTransfer() > rowCap ? Double.POSITIVE_INFINITY : rowCap;
    Experiment chosen = null;
    for (PhysicalPlan plan : plans) {
      if (plan.getPlanId() != decision.plan().getPlanId()
          && plan.getLargestTransfer() <= transferLimit) {
        Challenger challenger = Challenger.create(decision, plan);
        double share = estimateSavedShare(decision, challenger);
        if (share > (chosen == null ? 0 : chosen.savedShare())) {
          chosen = new Experiment(challenger, share);
        }
      }
    }
    return chosen;
  }

  /** Returns 0 for a challenger that is not due to run. */
  private static double estimateSavedShare(Decision decision, Challenger challenger) {
    PlanHistory history = decision.subject().findHistory();
    PlanRecord record = challenger.record();
    double predicted = challenger.predictedLogRatio();
    if (history == null || record == null) {
      StallSet costliest = new StallSet(decision.plan().getCostliestAccessShape(), Set.of());
      boolean isCorrelated = costliest.matchesAnyStatement(challenger.plan());
      return applyMinimum(
          computeSavedShare(predicted, isCorrelated ? CORRELATED_DEVIATION : INDEPENDENT_DEVIATION),
          history);
    }
    PlanComparison comparison = record.comparison();
    if (comparison.pairCount() > 0 && !comparison.isRejected()) {
      double share =
          computeSavedShare(
              comparison.pairedMean(), CORRELATED_DEVIATION / Math.sqrt(comparison.pairCount()));
      if (share >= MINIMUM_SAVED_SHARE * countComparedPlans(history) * comparison.pairCount()) {
        return share;
      }
    }
    double former = record.formerLogCost() - history.baseline().logCost();
    // A few slow runs of the incumbent lower the challenger's ratio, but justify no retest.
    double measured = comparison.pairCount() > 0 ? comparison.getLogRatio() : challenger.logRatio();
    // Pairs override the prediction until a backend drifts.
    boolean isPredictionNewer =
        comparison.pairCount() == 0
            || record.updateTime() < decision.subject().getBackendDriftTime();
    double optimistic =
        Math.min(Math.min(measured, former), isPredictionNewer ? predicted : measured);
    if (comparison.pairCount() == 0
        && (record.runCount() > 0 || record.updateTime() < history.driftTime())) {
      // The plan has had only its warm-up, or drift has discarded its comparison.
      return applyMinimum(computeSavedShare(optimistic, INDEPENDENT_DEVIATION), history);
    }
    if (comparison.pairCount() == 0) {
      // Its runs ended before the incumbent's, and the next may too, so other plans go first.
      double dueShare = Math.min(1, (double) record.idleMillis() / record.retestMillis());
      return applyMinimum(
          dueShare * computeSavedShare(challenger.logRatio(), CORRELATED_DEVIATION), history);
    }
    // The least of three noisy estimates is too low by about one deviation.
    double share =
        computeSavedShare(optimistic + PlanComparison.RUN_DEVIATION, PlanComparison.RUN_DEVIATION);
    boolean hasDriftedWhileIdle =
        history.updateTime() + record.retestMillis() < decision.subject().getBackendDriftTime()
            && predicted < -PlanComparison.RUN_DEVIATION;
    return hasDriftedWhileIdle || share * record.idleMillis() >= record.retestMillis() ? share : 0;
  }

  private static double applyMinimum(double share, @Nullable PlanHistory history) {
    return share >= MINIMUM_SAVED_SHARE * Math.pow(countComparedPlans(history), 2) ? share : 0;
  }

  private static int countComparedPlans(@Nullable PlanHistory history) {
    int planCount = 1;
    for (PlanRecord plan : history == null ? List.<PlanRecord>of() : history.plans()) {
      planCount += plan.comparison().pairCount() > 0 ? 1 : 0;
    }
    return planCount;
  }

  /** Returns the expected gain beyond the hysteresis, for a logistic distribution of the ratio. */
  private static double computeSavedShare(double logRatio, double deviation) {
    double scale = deviation * Math.sqrt(3) / Math.PI;
    double logGain = scale * Math.log1p(Math.exp((-PlanComparison.HYSTERESIS - logRatio) / scale));
    double probability = -Math.expm1(-logGain / scale);
    return logGain == 0 ? 0 : -probability * Math.expm1(-logGain / probability);
  }
}
