package dev.shunter.model.training;

import static java.util.stream.Collectors.groupingBy;

import dev.shunter.model.Model;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanSample;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Routes plan samples to the history of their query class. */
final class HistoryTrainer {
  /** Fewer classes in one round may all have the same cause of drift. */
  private static final int MINIMUM_CLASS_COUNT = 8;

  private final Model model;
  private final Map<Long, PlanHistory> updates;
  private final long time;

  HistoryTrainer(Model model, Map<Long, PlanHistory> updates, long time) {
    this.model = model;
    this.updates = updates;
    this.time = time;
  }

  void addSamples(List<PlanSample> samples) {
    Map<Long, List<PlanSample>> samplesByClass =
        samples.stream()
            .filter(sample -> Float.isFinite(sample.logLoad()))
            .collect(groupingBy(PlanSample::classKey));
    double commonLogRatio = estimateCommonSlowdown(samplesByClass);
    samplesByClass.forEach((classKey, runs) -> updateClass(classKey, runs, commonLogRatio));
  }

  private void updateClass(long classKey, List<PlanSample> samples, double commonLogRatio) {
    PlanHistory known = model.histories().find(classKey);
    updates.put(classKey, PlanHistoryUpdate.applyRound(known, commonLogRatio, samples, time));
  }

  /**
   * Returns the logarithm of the median class's slowdown, such as a lack of CPU causes. The sites'
   * load factors lag behind it. It is bounded, since a real change can also affect most classes.
   */
  private double estimateCommonSlowdown(Map<Long, List<PlanSample>> samplesByClass) {
    List<Double> logRatios = new ArrayList<>();
    samplesByClass.forEach(
        (classKey, samples) -> {
          if (model.histories().find(classKey) instanceof PlanHistory history) {
            samples.stream()
                .filter(sample -> sample.planId() == history.getBestPlan().planId())
                .mapToDouble(sample -> sample.getLogCost() - history.baseline().logCost())
                .average()
                .ifPresent(logRatios::add);
          }
        });
    logRatios.sort(null);
    return logRatios.size() < MINIMUM_CLASS_COUNT
        ? 0
        : Math.clamp(logRatios.get(logRatios.size() / 2), 0, Math.log(PlanHistory.SLOWDOWN_BOUND));
  }
}
