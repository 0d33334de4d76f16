package dev.shunter.bench.scale;

import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.QueryRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Shows which planners' clients a fault affected, and when. */
final class PlannerTimeline {
  private PlannerTimeline() {}

  /** Takes {@code records} in order of arrival. */
  static void printTimeline(List<QueryRecord> records, int plannerCount, Duration interval) {
    System.out.println("time s: p99 in ms (errors) of each planner");
    records.stream()
        .collect(
            Collectors.groupingBy(
                record ->
                    (record.scheduledNanos() - records.getFirst().scheduledNanos())
                        / interval.toNanos(),
                TreeMap::new,
                Collectors.groupingBy(QueryRecord::endpointIndex)))
        .forEach(
            (index, recordsByPlanner) ->
                System.out.printf(
                    "%6d: %s%n",
                    index * interval.toSeconds(), formatCells(recordsByPlanner, plannerCount)));
  }

  private static String formatCells(
      Map<Integer, List<QueryRecord>> recordsByPlanner, int plannerCount) {
    StringJoiner cells = new StringJoiner(" ");
    for (int index = 0; index < plannerCount; index++) {
      LatencySummary latency =
          LatencySummary.summarizeRecords(recordsByPlanner.getOrDefault(index, List.of()));
      cells.add("%6.0f (%d)".formatted(latency.p99Millis(), latency.errorCount()));
    }
    return cells.toString();
  }
}
