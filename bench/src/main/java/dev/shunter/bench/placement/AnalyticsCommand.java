package dev.shunter.bench.placement;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.answer.AnswerComparison;
import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.environment.EnvironmentOptions;
import dev.shunter.bench.environment.SuiteOptions;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.trino.ReorderedTemplates;
import dev.shunter.bench.trino.TrinoServer;
import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.suite.Suite;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.data.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times large queries alternately on Shunter and on Trino, over the same real engines. */
@Command(
    name = "analytics",
    description = "Compares Shunter with Trino on the ad hoc or TPC-H suite, one query at a time.")
public final class AnalyticsCommand implements Callable<Integer> {
  private static final List<String> SYSTEM_NAMES = List.of("shunter", "trino", "trino tuned");

  /** A query as one system gets it. */
  private record Contender(String systemName, Connection connection, Query query) {}

  @Mixin private EnvironmentOptions environmentOptions = new EnvironmentOptions();

  @Mixin private SuiteOptions suiteOptions = new SuiteOptions();

  @Option(names = "--suite", description = "One of ${COMPLETION-CANDIDATES}.")
  private Suite suite = Suite.ADHOC;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "How long the queries run in turn on all systems before the first is measured.")
  private int warmUpSeconds = 180;

  @Option(
      names = "--repeat-below",
      paramLabel = "SECONDS",
      description = "A run of Trino that takes longer counts as it is, and is not repeated.")
  private double repetitionLimitSeconds = 5;

  private final List<String> failures = new ArrayList<>();

  public AnalyticsCommand() {
    environmentOptions.engines = Engines.REAL;
  }

  @Override
  public Integer call() throws SQLException {
    String resultLine;
    try (BenchEnvironment environment =
        BenchEnvironment.createForSuite(environmentOptions, suite)) {
      List<Query> queries =
          suiteOptions.selectQueries(environment.createQueries(suite, UnaryOperator.identity()));
      List<Query> reorderedQueries =
          suiteOptions.selectQueries(
              environment.createQueries(suite, ReorderedTemplates::reorderJoins));
      Map<Query, Answer> expectedAnswers = suiteOptions.computeAnswers(environment, queries);
      TrinoServer server = new TrinoServer(environment);
      String timeout = suiteOptions.timeoutSeconds + "s";
      Endpoint trino = server.createEndpoint(Map.of("query_max_execution_time", timeout));
      Connection tunedConnection =
          environment.registerResource(
              server
                  .createEndpoint(
                      Map.of(
                          "query_max_execution_time",
                          timeout,
                          "join_distribution_type",
                          "BROADCAST",
                          "distributed_sort",
                          "false"))
                  .openConnection());
      Connection trinoConnection = environment.registerResource(trino.openConnection());
      Connection shunterConnection =
          environment.registerResource(
              environment.listPlanners("learned").getFirst().openConnection());
      Sql.executeStatement(
          shunterConnection, "SET statement_timeout = " + suiteOptions.timeoutSeconds * 1000);
      Map<Query, List<Contender>> contenders = new LinkedHashMap<>();
      for (int index = 0; index < queries.size(); index++) {
        contenders.put(
            queries.get(index),
            List.of(
                new Contender(SYSTEM_NAMES.get(0), shunterConnection, queries.get(index)),
                new Contender(
                    SYSTEM_NAMES.get(1),
                    trinoConnection,
                    trino.dialect().apply(queries.get(index))),
                new Contender(
                    SYSTEM_NAMES.get(2),
                    tunedConnection,
                    trino.dialect().apply(reorderedQueries.get(index)))));
      }
      long endNanos = System.nanoTime() + Duration.ofSeconds(warmUpSeconds).toNanos();
      System.out.printf("Warming up for %d s%n", warmUpSeconds);
      // This policy trains nothing, so each query's first run is still to come.
      Sql.executeStatement(shunterConnection, "SET shunter.policy = prior");
      for (int index = 0; System.nanoTime() < endNanos; index++) {
        Query query = queries.get(index % queries.size());
        for (Contender contender : requireNonNull(contenders.get(query))) {
          timeQuery(contender, requireNonNull(expectedAnswers.get(query)));
        }
      }
      Sql.executeStatement(shunterConnection, "SET shunter.policy = learned");
      resultLine = printComparison(contenders, expectedAnswers);
    }
    failures.stream().distinct().forEach(System.out::println);
    System.out.println(resultLine);
    return failures.isEmpty() ? 0 : 1;
  }

  private String printComparison(
      Map<Query, List<Contender>> contenders, Map<Query, Answer> expectedAnswers) {
    TextTable table =
        new TextTable(42, "ms", "first run", SYSTEM_NAMES, "first speedup", "speedup");
    table.printHeadings();
    List<Double> writtenRatios = new ArrayList<>();
    List<Double> firstRatios = new ArrayList<>();
    List<Double> laterRatios = new ArrayList<>();
    contenders.forEach(
        (query, systems) -> {
          List<List<Timing>> runs =
              measureQuery(systems, requireNonNull(expectedAnswers.get(query)));
          Timing firstRun = runs.getFirst().getFirst();
          List<Timing> medians = runs.stream().map(AnalyticsCommand::getLaterMedian).toList();
          double trinoMillis = Math.min(medians.get(1).millis(), medians.get(2).millis());
          writtenRatios.add(medians.get(1).millis() / medians.getFirst().millis());
          firstRatios.add(trinoMillis / firstRun.millis());
          laterRatios.add(trinoMillis / medians.getFirst().millis());
          table.printRow(
              query.templateName(),
              firstRun,
              medians,
              firstRatios.getLast(),
              laterRatios.getLast());
        });
    return TextTable.formatResultLine(
        List.of("suite", suite.getLabel(), "queries", contenders.size()),
        List.of("failures", failures.stream().distinct().count()),
        List.of("speedup_as_written", computeMean(writtenRatios)),
        summarizeSpeedups("", laterRatios),
        summarizeSpeedups("first_", firstRatios));
  }

  private static List<Object> summarizeSpeedups(String prefix, List<Double> ratios) {
    return List.of(
        prefix + "speedup", computeMean(ratios),
        prefix + "speedup_min", Collections.min(ratios),
        prefix + "speedup_max", Collections.max(ratios),
        prefix + "slower_1_5x", ratios.stream().filter(ratio -> ratio < 1 / 1.5).count());
  }

  private static double computeMean(List<Double> ratios) {
    return LatencySummary.computeGeometricMean(ratios.stream().mapToDouble(Double::doubleValue));
  }

  /** Returns the median of the runs after the first, or the only run. */
  private static Timing getLaterMedian(List<Timing> runs) {
    return Timing.getMedian(runs.subList(Math.min(1, runs.size() - 1), runs.size()));
  }

  /** Returns the runs of each contender. Shunter starts, so it meets the coldest caches. */
  private List<List<Timing>> measureQuery(List<Contender> contenders, Answer expected) {
    Map<Contender, List<Timing>> runs = new LinkedHashMap<>();
    contenders.forEach(contender -> runs.put(contender, new ArrayList<>()));
    for (int repetition = 0; repetition <= suiteOptions.repetitionCount; repetition++) {
      runs.forEach(
          (contender, timings) -> {
            if (timings.isEmpty() || isRepeated(contender, timings.getLast())) {
              timings.add(timeQuery(contender, expected));
            }
          });
    }
    return List.copyOf(runs.values());
  }

  private boolean isRepeated(Contender contender, Timing lastRun) {
    return !lastRun.isLowerBound()
        && (contender.systemName().equals(SYSTEM_NAMES.getFirst())
            || lastRun.millis() < repetitionLimitSeconds * 1000);
  }

  private Timing timeQuery(Contender contender, Answer expected) {
    double timeoutMillis = suiteOptions.timeoutSeconds * 1000.0;
    long startNanos = System.nanoTime();
    Timing timing = Timing.FAILED;
    String difference;
    try {
      Answer answer = Answer.executeQuery(contender.connection(), contender.query());
      timing = new Timing((System.nanoTime() - startNanos) / 1e6, false);
      difference = AnswerComparison.findDifference(contender.query(), expected, answer);
    } catch (SQLException e) {
      if ((System.nanoTime() - startNanos) / 1e6 >= timeoutMillis) {
        return new Timing(timeoutMillis, true);
      }
      difference =
          QueryRecord.QueryError.convertException(e).message().replaceFirst("\\(#\\w+\\)", "");
    }
    if (difference != null) {
      failures.add(
          contender.query().templateName() + " on " + contender.systemName() + ": " + difference);
    }
    return timing;
  }
}
