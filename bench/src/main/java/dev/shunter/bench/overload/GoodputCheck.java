package dev.shunter.bench.overload;

import dev.shunter.bench.load.ErrorReport;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.report.CheckList;
import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.workload.Query;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Offers a multiple of {@code capacity} queries per second, between two phases at half of it.
 *
 * @param duration the length of the phases before and after the overload
 */
public record GoodputCheck(
    CheckList checks,
    Supplier<Query> workload,
    double capacity,
    Duration duration,
    Duration overloadDuration) {
  private static final String OVERLOAD_STATE = "53000";
  private static final double TIMELY_MILLIS = 1000;
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(10);

  public void checkOverload(LoadDriver driver, int factor, String label) {
    TextTable table = new TextTable(28, label, LatencySummary.HEADINGS);
    table.printHeadings();
    List<QueryRecord> before = driver.runLoad(workload, capacity / 2, duration);
    long endNanos = System.nanoTime() + overloadDuration.toNanos();
    List<QueryRecord> records =
        driver.runLoad(
            workload,
            second -> second < overloadDuration.toSeconds() ? factor * capacity : capacity / 2,
            duration.plus(overloadDuration).plus(RECOVERY_TIME),
            LoadDriver.Listener.NONE);
    List<QueryRecord> overloaded = select(records, record -> record.scheduledNanos() < endNanos);
    LatencySummary normal = printRow(table, "before", before);
    LatencySummary all = printRow(table, "during the overload", overloaded);
    overloaded.stream()
        .collect(
            Collectors.groupingBy(
                record -> record.query().queryClass(), TreeMap::new, Collectors.toList()))
        .forEach((queryClass, members) -> printRow(table, "  " + queryClass.getLabel(), members));
    printRow(table, "  those answered", select(overloaded, record -> record.error() == null));
    LatencySummary after =
        printRow(
            table,
            "from 10 s afterwards",
            select(
                records, record -> record.scheduledNanos() >= endNanos + RECOVERY_TIME.toNanos()));
    ErrorReport.printErrors(records);

    List<QueryRecord> timely =
        select(overloaded, record -> record.getLatencyMillis() <= TIMELY_MILLIS);
    double servableCount = capacity * overloadDuration.toSeconds();
    checks.requireAtLeast(
        label + ": answers within 1 s / capacity", timely.size() / servableCount, 0.9);
    checks.requireAtLeast(
        label + ": the same, weighted by normal latency",
        sumWeights(timely, before) / servableCount,
        0.9);
    List<QueryRecord> refusals =
        select(
            overloaded,
            record -> record.error() != null && record.error().sqlState().equals(OVERLOAD_STATE));
    checks.requireAtMost(
        label + ": errors other than " + OVERLOAD_STATE, all.errorCount() - refusals.size(), 0);
    checks.requireAtMost(
        label + ": milliseconds until a refusal, median",
        LatencySummary.summarizeLatencies(
                refusals.stream()
                    .mapToDouble(record -> (record.endNanos() - record.scheduledNanos()) / 1e6))
            .p50Millis(),
        100);
    checks.requireAtMost(
        label + ": p99 from 10 s afterwards / before", after.p99Millis() / normal.p99Millis(), 2);
  }

  /** A query's weight is its template's mean latency in {@code normal}, over that of all. */
  private static double sumWeights(List<QueryRecord> records, List<QueryRecord> normal) {
    List<QueryRecord> answered = select(normal, record -> record.error() == null);
    double meanMillis = LatencySummary.summarizeRecords(answered).meanMillis();
    Map<String, Double> millisByTemplate =
        answered.stream()
            .collect(
                Collectors.groupingBy(
                    record -> record.query().templateName(),
                    Collectors.averagingDouble(QueryRecord::getLatencyMillis)));
    return records.stream()
            .mapToDouble(
                record -> millisByTemplate.getOrDefault(record.query().templateName(), meanMillis))
            .sum()
        / meanMillis;
  }

  private static List<QueryRecord> select(
      List<QueryRecord> records, Predicate<QueryRecord> filter) {
    return records.stream().filter(filter).toList();
  }

  private static LatencySummary printRow(TextTable table, String name, List<QueryRecord> records) {
    LatencySummary summary = LatencySummary.summarizeRecords(records);
    table.printRow(name, summary.getCells());
    return summary;
  }
}
