package dev.shunter.model.training;

import static java.util.stream.Collectors.groupingBy;

import dev.shunter.model.Model;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanSample;
import java.util.List;
import java.util.Map;

/** Routes plan samples to the history of their query class. */
final class HistoryTrainer {
  private final Model model;
  private final Map<Long, PlanHistory> updates;
  private final long time;

  HistoryTrainer(Model model, Map<Long, PlanHistory> updates, long time) {
    this.model = model;
    this.updates = updates;
    this.time = time;
  }

  void addSamples(List<PlanSample> samples) {
    samples.stream()
        .filter(sample -> Float.isFinite(sample.logLoad()))
        .collect(groupingBy(PlanSample::classKey))
        .forEach(this::updateClass);
  }

  private void updateClass(long classKey, List<PlanSample> samples) {
    updates.put(
        classKey, PlanHistoryUpdate.applyRound(model.histories().find(classKey), samples, time));
  }
}
