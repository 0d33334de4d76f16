package dev.shunter.bench.placement;

import dev.shunter.bench.workload.Query;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One execution; {@code plan} is null if it failed or was cut off. */
record PlannedRun(Timing timing, @Nullable ExecutedPlan plan) {
  /** Runs each query once. The plans are read afterwards, so that the runs are not disturbed. */
  static List<PlannedRun> runQueries(
      PolicyRunner runner,
      PlanReader reader,
      List<Query> queries,
      String policy,
      double timeoutMillis)
      throws SQLException {
    List<Timing> timings = new ArrayList<>();
    List<String> observationIds = new ArrayList<>();
    for (Query query : queries) {
      timings.add(runner.timeQuery(query, policy, timeoutMillis));
      observationIds.add(runner.readLastObservationId());
    }
    List<PlannedRun> runs = new ArrayList<>();
    for (int index = 0; index < queries.size(); index++) {
      Timing timing = timings.get(index);
      boolean isAnswered = !timing.isLowerBound() && Double.isFinite(timing.millis());
      runs.add(
          new PlannedRun(timing, isAnswered ? reader.readPlan(observationIds.get(index)) : null));
    }
    return runs;
  }

  void printPlan(String label) {
    List<String> lines = plan == null ? List.of("no answer") : plan.formatLines();
    System.out.println("    " + label + ": " + String.join("\n    ", lines));
  }
}
