package dev.shunter.bench.peak;

import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.QueryRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The queries of one period of load at a constant rate, and the resources per query. */
record Measurement(double rate, List<QueryRecord> records, ResourceUsage usage) {
  /** Stands for a period that did not run; its figures are NaN. */
  static final Measurement NONE =
      new Measurement(
          Double.NaN,
          List.of(),
          new ResourceUsage(Map.of("planners", Double.NaN), Double.NaN, Double.NaN));

  static Measurement measureLoad(Target target, double rate, Supplier<List<QueryRecord>> load) {
    ResourceUsage start = ResourceUsage.readUsage(target);
    List<QueryRecord> records = load.get();
    return new Measurement(
        rate,
        records,
        ResourceUsage.readUsage(target).subtractUsage(start).divideBy(records.size()));
  }

  LatencySummary summarizeLatency() {
    return LatencySummary.summarizeRecords(records);
  }

  /** Returns the RESULT keys and values of the CPU time in total and per process group. */
  List<Object> listCpuResults(String keyPrefix) {
    List<Object> results =
        new ArrayList<>(
            List.of(
                keyPrefix + "cpu_ms_per_query",
                usage.getServerCpuMillis(),
                keyPrefix + "planner_cpu_ms_per_query",
                usage.cpuMillis().getOrDefault("planners", Double.NaN)));
    usage
        .cpuMillis()
        .forEach(
            (group, millis) -> {
              if (!group.equals("planners")) {
                Collections.addAll(results, keyPrefix + group + "_cpu_ms", millis);
              }
            });
    return results;
  }
}
