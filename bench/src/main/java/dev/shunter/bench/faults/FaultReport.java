package dev.shunter.bench.faults;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.history.Execution;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.slowdown.Run;
import dev.shunter.bench.workload.QueryClass;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints what the clients of a history experienced. Times are seconds since the first arrival. */
final class FaultReport {
  private static final int EXAMPLES_PER_RULE = 6;

  private final History history;
  private final long originNanos;

  FaultReport(History history) {
    this.history = history;
    originNanos =
        history.getRecords().stream().mapToLong(QueryRecord::scheduledNanos).min().orElse(0);
  }

  /** Prints one row per fault. Unaffected queries need none of the failed processes. */
  void printOutages() {
    System.out.println();
    var table =
        new TextTable(
            history.outages().stream()
                .mapToInt(outage -> outage.fault().toString().length())
                .reduce("fault".length(), Math::max),
            "fault",
            "start s",
            "recovery s",
            "unaffected",
            "errors",
            "p99 ms",
            "max ms",
            "longest refusal s");
    table.printHeadings();
    for (History.Outage outage : history.outages()) {
      List<History.Operation> operations =
          history.operations().stream().filter(each -> outage.overlaps(each.record())).toList();
      // From the send time: the pool's queue also holds the queries of the failed processes.
      LatencySummary unaffected =
          LatencySummary.summarizeLatencies(
              operations.stream()
                  .filter(each -> !isAffected(outage, each))
                  .map(History.Operation::record)
                  .mapToDouble(
                      record ->
                          record.getLatencyMillis()
                              - (record.startNanos() - record.scheduledNanos()) / 1e6));
      double refusalSeconds =
          operations.stream()
              .filter(each -> ErrorCheck.needsRefusal(history, outage.fault(), each))
              .map(History.Operation::record)
              .filter(record -> record.error() != null)
              .mapToLong(
                  record -> record.endNanos() - Math.max(record.startNanos(), outage.startNanos()))
              .max()
              .orElse(0);
      table.printRow(
          outage.fault().toString(),
          getSecond(outage.startNanos()),
          (outage.endNanos() - outage.repairNanos()) / 1e9,
          unaffected.queryCount(),
          unaffected.errorCount(),
          unaffected.p99Millis(),
          unaffected.maximumMillis(),
          refusalSeconds / 1e9);
    }
  }

  void printTotals() {
    List<History.Operation> answered = history.getAnsweredOperations();
    System.out.printf(
        "%n%d queries, %d answers, %d ledger writes; errors: %s%n",
        history.operations().size(),
        answered.size(),
        history.writes().size(),
        countErrors(_ -> true));
    System.out.printf(
        "errors outside all faults: %s%n", countErrors(record -> !history.isDuringOutage(record)));
    LatencySummary lag =
        LatencySummary.summarizeLatencies(
            answered.stream()
                .filter(operation -> operation.observationId() != null)
                .mapToDouble(
                    operation -> 1000 * DurabilityCheck.getLagSeconds(history, operation)));
    System.out.printf(
        "%d observations followed; from answer to model: p99 %.1f s, maximum %.1f s%n",
        lag.queryCount(), lag.p99Millis() / 1000, lag.maximumMillis() / 1000);
    System.out.printf("%d model checksums compared%n", history.checksumsByVersion().size());
  }

  private Map<String, Long> countErrors(Predicate<QueryRecord> isIncluded) {
    return history.getRecords().stream()
        .filter(record -> record.error() != null && isIncluded.test(record))
        .collect(
            Collectors.groupingBy(
                record -> requireNonNull(record.error()).sqlState(),
                TreeMap::new,
                Collectors.counting()));
  }

  /** Returns the runs of the peak mix that needed no process while it had failed. */
  List<Run> listUnaffectedRuns() {
    List<QueryRecord> records = new ArrayList<>();
    var observationIds = new IdentityHashMap<QueryRecord, @Nullable String>();
    for (History.Operation operation : history.operations()) {
      if (operation.record().query().queryClass() != QueryClass.AD_HOC
          && history.outages().stream()
              .noneMatch(
                  outage -> outage.overlaps(operation.record()) && isAffected(outage, operation))) {
        records.add(operation.record());
        observationIds.put(operation.record(), operation.observationId());
      }
    }
    return Run.matchExecutions(records, observationIds::get, history.executions());
  }

  void printViolations(List<Violation> violations) {
    violations.stream()
        .sorted(Comparator.comparingLong(Violation::timeNanos))
        .collect(Collectors.groupingBy(Violation::rule, TreeMap::new, Collectors.toList()))
        .forEach(
            (rule, group) -> {
              System.out.printf("%d violations of: %s%n", group.size(), rule);
              int exampleCount = Math.min(group.size(), EXAMPLES_PER_RULE);
              for (int index = 0; index < exampleCount; index++) {
                Violation example = group.get(index * group.size() / exampleCount);
                System.out.printf(
                    "  at %.2f s: %s%n", getSecond(example.timeNanos()), example.detail());
              }
            });
  }

  void writeViolations(Path file, Collection<Violation> violations) throws IOException {
    Files.write(
        file,
        violations.stream()
            .sorted(Comparator.comparingLong(Violation::timeNanos))
            .map(
                each ->
                    "%.4f\t%s\t%s"
                        .formatted(getSecond(each.timeNanos()), each.rule(), each.detail()))
            .toList());
  }

  /** Writes one tab-separated line per query. */
  void writeOperations(Path file) throws IOException {
    try (var output = new PrintWriter(Files.newBufferedWriter(file))) {
      output.println("start_s\tend_s\tplanner\tversion\tobservation_id\tlag_s\toutcome\tquery");
      for (History.Operation operation : history.operations()) {
        QueryRecord record = operation.record();
        output.printf(
            "%.4f\t%.4f\t%s\t%d\t%s\t%.1f\t%s\t%s%n",
            getSecond(record.startNanos()),
            getSecond(record.endNanos()),
            operation.planner(),
            record.modelVersion(),
            operation.observationId(),
            operation.observationId() == null
                ? Double.NaN
                : DurabilityCheck.getLagSeconds(history, operation),
            record.error() == null
                ? requireNonNull(record.answer()).rows().size() + " rows"
                : record.error().sqlState() + " " + record.error().message(),
            record.query());
      }
    }
  }

  /** Writes one tab-separated line per row of {@code shunter.queries}. */
  void writeExecutions(Path file) throws IOException {
    try (var output = new PrintWriter(Files.newBufferedWriter(file))) {
      output.println(
          "end_s\tplanner\tclass_id\tplan_id\treason\telapsed_ms\terror_code\tplacement");
      for (Execution run : history.executions()) {
        output.printf(
            "%.4f\t%s\t%s\t%s\t%s\t%.2f\t%s\t%s%n",
            getSecond(run.endNanos()),
            run.planner(),
            run.classId(),
            run.planId(),
            run.reason(),
            run.elapsedMillis(),
            run.errorCode(),
            run.placement());
      }
    }
  }

  private static boolean isAffected(History.Outage outage, History.Operation operation) {
    return outage.fault().removesMajority()
        || outage.fault().listProcesses().stream()
            .anyMatch(
                name ->
                    name.equals(operation.planner())
                        || ErrorCheck.readsBackend(operation.record(), name));
  }

  private double getSecond(long timeNanos) {
    return (timeNanos - originNanos) / 1e9;
  }
}
