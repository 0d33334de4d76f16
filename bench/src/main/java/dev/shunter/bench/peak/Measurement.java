package dev.shunter.bench.peak;

import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.QueryRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The queries of one period of load at a constant rate, the resources per query, and each machine's
 * in total.
 */
record Measurement(
    double rate,
    List<QueryRecord> records,
    ResourceUsage usage,
    List<MachineMeter.Reading> machines) {
  /** Stands for a period that did not run; its figures are NaN. */
  static final Measurement NONE =
      new Measurement(
          Double.NaN,
          List.of(),
          new ResourceUsage(Map.of("planners", Double.NaN), Double.NaN, Double.NaN),
          List.of());

  /** If a server of {@code target} is on another machine, CPU times are those of whole machines. */
  static Measurement measureLoad(
      Target target, MachineMeter meter, double rate, Supplier<List<QueryRecord>> load) {
    ResourceUsage start = ResourceUsage.readUsage(target);
    List<MachineMeter.Reading> machinesAtStart = meter.readCounters();
    List<QueryRecord> records = load.get();
    List<MachineMeter.Reading> machines = meter.readIncrease(machinesAtStart);
    ResourceUsage usage = ResourceUsage.readUsage(target).subtractUsage(start);
    if (target.processGroups().values().stream().anyMatch(processIds -> processIds.contains(0L))) {
      usage =
          new ResourceUsage(
              MachineMeter.sumBusyMillis(machines),
              usage.statementCount(),
              usage.transferredRowCount());
    }
    return new Measurement(rate, records, usage.divideBy(records.size()), machines);
  }

  LatencySummary summarizeLatency() {
    return LatencySummary.summarizeRecords(records);
  }

  List<Object> listCountResults() {
    return List.of(
        "rate",
        Math.round(rate),
        "queries",
        records.size(),
        "errors",
        summarizeLatency().errorCount());
  }

  List<Object> listLatencyResults() {
    LatencySummary summary = summarizeLatency();
    return List.of(
        "mean_ms", summary.meanMillis(),
        "p50_ms", summary.p50Millis(),
        "p99_ms", summary.p99Millis(),
        "p999_ms", summary.p999Millis(),
        "max_ms", summary.maximumMillis(),
        "rows_per_query", usage.transferredRowCount());
  }

  /** Returns the RESULT keys and values of each query class's latency. */
  List<Object> listClassResults() {
    List<Object> results = new ArrayList<>();
    records.stream()
        .collect(
            Collectors.groupingBy(
                record -> record.query().queryClass(), TreeMap::new, Collectors.toList()))
        .forEach(
            (queryClass, group) -> {
              LatencySummary summary = LatencySummary.summarizeRecords(group);
              String label = queryClass.getLabel();
              Collections.addAll(results, label + "_p50_ms", summary.p50Millis());
              Collections.addAll(results, label + "_p99_ms", summary.p99Millis());
              Collections.addAll(results, label + "_p999_ms", summary.p999Millis());
              Collections.addAll(results, label + "_max_ms", summary.maximumMillis());
            });
    return results;
  }

  /** Returns the RESULT keys and values of each SQLSTATE's error count. */
  List<Object> listErrorResults() {
    List<Object> results = new ArrayList<>();
    records.stream()
        .map(QueryRecord::error)
        .filter(Objects::nonNull)
        .collect(
            Collectors.groupingBy(
                QueryRecord.QueryError::sqlState, TreeMap::new, Collectors.counting()))
        .forEach((sqlState, count) -> Collections.addAll(results, "errors_" + sqlState, count));
    return results;
  }

  /** Returns the RESULT keys and values of the CPU time in total and per process group. */
  List<Object> listCpuResults(String keyPrefix) {
    List<Object> results =
        new ArrayList<>(
            List.of(
                keyPrefix + "cpu_ms_per_query",
                usage.getServerCpuMillis(),
                keyPrefix + "planner_cpu_ms_per_query",
                usage.cpuMillis().getOrDefault("planners", Double.NaN),
                keyPrefix + "engine_cpu_ms_per_query",
                usage.getEngineCpuMillis()));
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
