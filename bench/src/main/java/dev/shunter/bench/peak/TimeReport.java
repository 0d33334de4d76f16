package dev.shunter.bench.peak;

import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.workload.QueryClass;
import dev.shunter.sandbox.machine.MachineCounters;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/** Prints where the time of a measurement went: per machine, per planner and per query class. */
final class TimeReport {
  private static final int LABEL_WIDTH = 34;
  private static final int NAMED_TEMPLATE_COUNT = 5;

  /** A part of the queries of a class, by their rank in time. */
  private enum Band {
    TYPICAL("fastest 90%"),
    TAIL("slowest 1%");

    private final String label;

    Band(String label) {
      this.label = label;
    }

    <T> List<T> selectElements(List<T> elements, ToDoubleFunction<T> millis) {
      List<T> sorted = elements.stream().sorted(Comparator.comparingDouble(millis)).toList();
      return this == TYPICAL
          ? sorted.subList(0, Math.ceilDiv(9 * sorted.size(), 10))
          : sorted.subList(sorted.size() - Math.ceilDiv(sorted.size(), 100), sorted.size());
    }
  }

  private TimeReport() {}

  /** Call directly after the load, while the planners still list its last queries. */
  static void printReport(Target target, Measurement measurement) {
    printMachines(measurement.machines());
    List<QueryRecord> records = measurement.records();
    printEndpoints(target.endpoints(), records);
    List<PlannerTimes.Row> rows =
        target.hasBackendCounters()
            ? PlannerTimes.readRows(target.endpoints(), records)
            : List.of();
    printClasses(records.stream().filter(record -> record.error() == null).toList(), rows);
    for (Band band : Band.values()) {
      printParts(rows, band);
    }
    System.out.println(
        "The slowest 1% of all queries, errors included: "
            + formatTemplateShares(
                Band.TAIL.selectElements(records, QueryRecord::getLatencyMillis)));
  }

  private static void printMachines(List<MachineMeter.Reading> machines) {
    System.out.println("\nMachines: percent of all cores' time, then MB/s, and memory at the end");
    var table =
        new TextTable(
            LABEL_WIDTH,
            List.of("machine", "computing", "kernel", "stolen", "disk wait", "idle"),
            List.of("sent", "received", "disk read", "disk written", "memory MB"));
    table.printHeadings();
    for (MachineMeter.Reading machine : machines) {
      table.printRow(
          machine.host() + " " + machine.role(),
          machine.counters() instanceof MachineCounters counters ? listCells(counters) : List.of());
    }
  }

  private static List<Double> listCells(MachineCounters counters) {
    double[] millis = {
      counters.userMillis(),
      counters.kernelMillis(),
      counters.stolenMillis(),
      counters.diskWaitMillis(),
      counters.idleMillis()
    };
    double totalMillis = DoubleStream.of(millis).sum();
    List<Double> cells = new ArrayList<>();
    DoubleStream.of(millis).forEach(part -> cells.add(100 * part / totalMillis));
    DoubleStream.of(
            counters.sentBytes(),
            counters.receivedBytes(),
            counters.diskReadBytes(),
            counters.diskWrittenBytes())
        .forEach(bytes -> cells.add(bytes / 1e3 / counters.elapsedMillis()));
    cells.add(counters.processMemoryBytes() / 1e6);
    return cells;
  }

  private static void printEndpoints(List<Endpoint> endpoints, List<QueryRecord> records) {
    System.out.println();
    var table = new TextTable(LABEL_WIDTH, "server", LatencySummary.HEADINGS);
    table.printHeadings();
    groupElements(records, QueryRecord::endpointIndex)
        .forEach(
            (index, group) ->
                table.printRow(
                    index < 0 ? "none" : formatAddress(endpoints.get(index)),
                    LatencySummary.summarizeRecords(group).getCells()));
  }

  private static String formatAddress(Endpoint endpoint) {
    return URI.create(endpoint.jdbcUrl().substring("jdbc:".length())).getAuthority();
  }

  private static void printClasses(List<QueryRecord> records, List<PlannerTimes.Row> rows) {
    System.out.println(
        "\nMeans of the answered queries: at the client, and its wait for a connection; then of those that shunter.queries still lists");
    List<String> columnNames =
        rows.isEmpty() ? List.of() : List.copyOf(rows.getFirst().values().keySet());
    var table =
        new TextTable(
            LABEL_WIDTH, "class", "queries", "client_ms", "connection_ms", "listed", columnNames);
    table.printHeadings();
    Map<QueryClass, List<PlannerTimes.Row>> rowsByClass =
        groupElements(rows, PlannerTimes.Row::queryClass);
    groupElements(records, record -> record.query().queryClass())
        .forEach(
            (queryClass, group) -> {
              for (Band band : Band.values()) {
                List<QueryRecord> selected =
                    band.selectElements(group, QueryRecord::getLatencyMillis);
                List<PlannerTimes.Row> listed =
                    band.selectElements(
                        rowsByClass.getOrDefault(queryClass, List.of()),
                        PlannerTimes.Row::getElapsedMillis);
                table.printRow(
                    queryClass.getLabel() + ", " + band.label,
                    selected.size(),
                    computeMean(selected, QueryRecord::getLatencyMillis),
                    computeMean(
                        selected,
                        record -> Math.max(0, record.startNanos() - record.scheduledNanos()) / 1e6),
                    listed.size(),
                    columnNames.stream()
                        .map(
                            name ->
                                computeMean(
                                    listed, row -> row.values().getOrDefault(name, Double.NaN)))
                        .toList());
              }
            });
  }

  /** Prints one line for each activity and backend, the largest first. The lines add up. */
  private static void printParts(List<PlannerTimes.Row> rows, Band band) {
    List<String> labels =
        rows.stream().flatMap(row -> row.parts().keySet().stream()).distinct().toList();
    if (labels.isEmpty()) {
      return;
    }
    Map<String, List<PlannerTimes.Row>> groups = new LinkedHashMap<>(Map.of("all", rows));
    groupElements(rows, PlannerTimes.Row::queryClass)
        .forEach((queryClass, group) -> groups.put(queryClass.getLabel(), group));
    groups.replaceAll((_, group) -> band.selectElements(group, PlannerTimes.Row::getElapsedMillis));
    Map<String, List<Double>> meansByLabel = new TreeMap<>();
    for (String label : labels) {
      meansByLabel.put(
          label,
          groups.values().stream()
              .map(group -> computeMean(group, row -> row.parts().getOrDefault(label, 0.0)))
              .toList());
    }
    System.out.println(
        "\nMean milliseconds of the "
            + band.label
            + " of the listed queries, by activity and backend");
    var table = new TextTable(LABEL_WIDTH, "part", List.copyOf(groups.keySet()));
    table.printHeadings();
    meansByLabel.entrySet().stream()
        .sorted(Comparator.comparingDouble(entry -> -entry.getValue().getFirst()))
        .forEach(entry -> table.printRow(entry.getKey(), entry.getValue()));
  }

  private static String formatTemplateShares(List<QueryRecord> records) {
    return groupElements(records, record -> record.query().templateName()).entrySet().stream()
        .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
        .limit(NAMED_TEMPLATE_COUNT)
        .map(entry -> entry.getKey() + " " + 100 * entry.getValue().size() / records.size() + "%")
        .collect(Collectors.joining(", "));
  }

  private static <K extends Comparable<K>, T> Map<K, List<T>> groupElements(
      List<T> elements, Function<T, K> key) {
    return elements.stream().collect(Collectors.groupingBy(key, TreeMap::new, Collectors.toList()));
  }

  private static <T> double computeMean(List<T> elements, ToDoubleFunction<T> value) {
    return elements.stream().mapToDouble(value).average().orElse(Double.NaN);
  }
}
