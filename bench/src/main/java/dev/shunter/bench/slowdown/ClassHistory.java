package dev.shunter.bench.slowdown;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.history.Execution;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The runs of one query class since the last drift, and the plans that are known for it. */
final class ClassHistory {
  /** A plan is known after this many completed runs; the first plan of a class, after one. */
  static final int KNOWN_RUN_COUNT = 5;

  /** The time that a measurement gets to reach every planner's model. */
  static final Duration MODEL_LAG = Duration.ofSeconds(3);

  private final List<Run> runs;
  private final Map<String, Long> knownNanosByPlan = new HashMap<>();
  private final Map<String, Run> medianRunsByPlan = new HashMap<>();

  /** The execution times that the planners report, in ascending order. */
  private final Map<String, List<Double>> reportedMillisByPlan = new HashMap<>();

  /**
   * @param runs the answered runs, in order of their start
   * @param completions all completed executions, also those that answered no client, in order
   */
  ClassHistory(List<Run> runs, List<Execution> completions) {
    this.runs = runs;
    for (Execution execution : completions) {
      List<Double> reportedMillis =
          reportedMillisByPlan.computeIfAbsent(execution.planId(), _ -> new ArrayList<>());
      reportedMillis.add(execution.breakdown().executionMillis());
      if (reportedMillis.size() == KNOWN_RUN_COUNT || knownNanosByPlan.isEmpty()) {
        knownNanosByPlan.putIfAbsent(
            execution.planId(), execution.endNanos() + MODEL_LAG.toNanos());
      }
    }
    reportedMillisByPlan.values().forEach(Collections::sort);
    runs.stream()
        .sorted(Comparator.comparingDouble(Run::getMillis))
        .collect(Collectors.groupingBy(Run::getPlanId))
        .forEach(
            (planId, sorted) -> medianRunsByPlan.put(planId, sorted.get((sorted.size() - 1) / 2)));
  }

  List<Run> getRuns() {
    return runs;
  }

  List<String> listKnownPlans(long timeNanos) {
    return knownNanosByPlan.entrySet().stream()
        .filter(plan -> plan.getValue() <= timeNanos)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the run with the median time among those that {@code planId} answered. */
  Run getMedianRun(String planId) {
    return requireNonNull(medianRunsByPlan.get(planId));
  }

  /**
   * Returns a {@code quantile} below 1 of a plan's reported execution times, which include earlier
   * phases and experiments; NaN if there are fewer than {@link #KNOWN_RUN_COUNT}.
   */
  double getReportedMillis(String planId, double quantile) {
    List<Double> millis = reportedMillisByPlan.getOrDefault(planId, List.of());
    return millis.size() < KNOWN_RUN_COUNT
        ? Double.NaN
        : millis.get((int) (quantile * millis.size()));
  }

  /** Returns the lowest median client time of the plans known at {@code timeNanos}, or NaN. */
  double getBestKnownMillis(long timeNanos) {
    return findBestMedianRun(timeNanos).map(Run::getMillis).orElse(Double.NaN);
  }

  Optional<Run> findBestMedianRun(long timeNanos) {
    return listKnownPlans(timeNanos).stream()
        .filter(medianRunsByPlan::containsKey)
        .map(this::getMedianRun)
        .min(Comparator.comparingDouble(Run::getMillis));
  }
}
