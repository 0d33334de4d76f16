package dev.shunter.bench.overload;

import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.load.ErrorReport;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.report.CheckList;
import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.QueryClass;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Compares the latency of {@code workload} beside slow queries with its latency alone. */
public record IsolationCheck(
    CheckList checks, Supplier<Query> workload, double rate, Duration duration, long seed) {
  private static final int LONG_QUERY_COUNT = 20;
  private static final double SLOW_TEMPLATE_SHARE = 0.025;
  private static final double P99_LIMIT = 3;

  /** Starts {@link #LONG_QUERY_COUNT} queries at once, each on its own connection. */
  public void checkLongQueries(
      LoadDriver driver,
      List<Endpoint> planners,
      IntFunction<Query> longQueries,
      Duration queryDuration) {
    List<QueryRecord> alone = driver.runLoad(workload, rate, duration);
    try (var analysts =
        new LoadDriver(
            planners, LONG_QUERY_COUNT, queryDuration.multipliedBy(LONG_QUERY_COUNT), seed)) {
      AtomicInteger sentCount = new AtomicInteger();
      CompletableFuture<List<QueryRecord>> longRecords =
          CompletableFuture.supplyAsync(
              () ->
                  analysts.runLoad(
                      () -> longQueries.apply(sentCount.get()),
                      _ -> sentCount.getAndIncrement() < LONG_QUERY_COUNT ? Double.MAX_VALUE : 0,
                      queryDuration,
                      LoadDriver.Listener.NONE),
              Thread.ofPlatform()::start);
      List<QueryRecord> shared = driver.runLoad(workload, rate, duration);
      TextTable table = createTable("long queries");
      for (QueryClass queryClass : List.of(QueryClass.LOOKUP, QueryClass.TILE)) {
        Predicate<Query> filter = query -> query.queryClass() == queryClass;
        String label = queryClass.getLabel();
        double aloneMillis = printRow(table, label + " alone", alone, filter).p99Millis();
        checks.requireAtMost(
            label + ": p99 beside long queries / alone",
            printRow(table, label + " beside them", shared, filter).p99Millis() / aloneMillis,
            P99_LIMIT);
      }
      checks.requireAtMost(
          "errors beside long queries",
          printRow(table, "all beside them", shared, _ -> true).errorCount(),
          0);
      ErrorReport.printErrors(shared);
      checks.requireAtMost(
          "errors of %d queries of %d s".formatted(LONG_QUERY_COUNT, queryDuration.toSeconds()),
          printRow(table, "the long queries", longRecords.join(), _ -> true).errorCount(),
          0);
      ErrorReport.printErrors(longRecords.join());
    }
  }

  /**
   * Makes {@link #SLOW_TEMPLATE_SHARE} of the queries of the same pool {@code slowQueries}, in
   * {@code templateCount} forms.
   */
  public void checkSlowTemplates(
      LoadDriver driver, IntFunction<Query> slowQueries, int templateCount) {
    String label = templateCount + " slow templates";
    String name = slowQueries.apply(0).templateName();
    Predicate<Query> isSlow = query -> query.templateName().equals(name);
    TextTable table = createTable(label);
    LatencySummary alone =
        printRow(table, "others alone", driver.runLoad(workload, rate, duration), _ -> true);
    var random = new SplittableRandom(seed).split();
    List<QueryRecord> records =
        driver.runLoad(
            () ->
                random.nextDouble() < SLOW_TEMPLATE_SHARE
                    ? addColumns(
                        slowQueries.apply(random.nextInt(10_000)), random.nextInt(templateCount))
                    : workload.get(),
            rate,
            duration);
    LatencySummary others = printRow(table, "others beside it", records, isSlow.negate());
    printRow(table, "the slow queries", records, isSlow);
    List<QueryRecord> admitted =
        records.stream()
            .filter(record -> record.error() == null || !record.error().sqlState().equals("53000"))
            .toList();
    checks.requireAtMost(
        label + ": errors of the admitted ones",
        printRow(table, "  those admitted", admitted, isSlow).errorCount(),
        0);
    ErrorReport.printErrors(records);
    checks.requireAtMost(label + ": errors of the others", others.errorCount(), 0);
    checks.requireAtMost(
        label + ": p99 of the others / alone", others.p99Millis() / alone.p99Millis(), P99_LIMIT);
  }

  private static Query addColumns(Query query, int columnCount) {
    return query.withText(
        query.text().replaceFirst("SELECT ", "SELECT " + "count(*), ".repeat(columnCount)));
  }

  private static TextTable createTable(String title) {
    TextTable table = new TextTable(28, title, LatencySummary.HEADINGS);
    table.printHeadings();
    return table;
  }

  private static LatencySummary printRow(
      TextTable table, String label, List<QueryRecord> records, Predicate<Query> filter) {
    LatencySummary summary =
        LatencySummary.summarizeRecords(
            records.stream().filter(record -> filter.test(record.query())).toList());
    table.printRow(label, summary.getCells());
    return summary;
  }
}
