package dev.shunter.bench.scale;

import dev.shunter.bench.answer.AnswerCheck;
import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.environment.EnvironmentOptions;
import dev.shunter.bench.load.ErrorReport;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.load.RateSearch;
import dev.shunter.bench.load.Timeline;
import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.support.SandboxException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The peak mix against the number of planners, and through the loss of a minority of them. */
@Command(
    name = "scale",
    description =
        "Measures latency and throughput per planner count. With --dir, measures that sandbox,"
            + " which may span machines.")
public final class ScaleCommand implements Callable<Integer> {
  private static final Duration TIMELINE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(30);

  @Mixin private EnvironmentOptions environmentOptions = new EnvironmentOptions();

  @Option(
      names = "--planner-counts",
      split = ",",
      paramLabel = "COUNT",
      description = "Measures a new sandbox of each size in turn; by default, of --planners.")
  private List<Integer> plannerCounts = List.of();

  @Option(
      names = "--rates",
      split = ",",
      paramLabel = "RATE",
      description = "Queries per second; each is measured in turn.")
  private List<Double> rates = List.of(1200.0);

  @Option(
      names = "--connections",
      paramLabel = "COUNT",
      description = "The total over all planners.")
  private int connectionCount = 640;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Load before the first measurement, rising to the first rate.")
  private int warmUpSeconds = 60;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The length of each measurement.")
  private int durationSeconds = 30;

  @Option(
      names = "--find-max-rate",
      description = "Also searches for the highest rate with p99 <= 1 s.")
  private boolean findsHighestRate;

  @Option(
      names = "--fault",
      description =
          "Finally runs the first rate for twice the duration, and halfway fails the largest minority,"
              + " the leader included: kill or pause. With external, you cause a lasting fault.")
  private MinorityFault.@Nullable Kind faultKind;

  @Option(
      names = "--fault-planners",
      split = ",",
      paramLabel = "NAME",
      description = "The planners that --fault fails, such as those of one zone.")
  private List<String> faultPlanners = List.of();

  @Option(
      names = "--checked-answers",
      paramLabel = "COUNT",
      description = "The size of the even sample of answers that is compared with PostgreSQL.")
  private int checkedAnswerCount = 100_000;

  private final List<String> resultLines = new ArrayList<>();
  private final List<QueryRecord> sampledRecords = new ArrayList<>();

  @Override
  public Integer call() throws SQLException {
    if (!rates.stream().allMatch(rate -> rate > 0)
        || plannerCounts.stream().anyMatch(count -> count < 1)
        || connectionCount < 1
        || durationSeconds < 1
        || warmUpSeconds < 0
        || checkedAnswerCount < 0) {
      throw new SandboxException(
          "--rates, --planner-counts, --connections and --duration must be positive, and --warm-up"
              + " and --checked-answers must not be negative");
    }
    if (environmentOptions.directory != null && !plannerCounts.isEmpty()) {
      throw new SandboxException("--planner-counts cannot resize the sandbox of --dir");
    }
    boolean hasPassed = true;
    for (int count :
        plannerCounts.isEmpty() ? List.of(environmentOptions.plannerCount) : plannerCounts) {
      try (var environment =
          new BenchEnvironment(environmentOptions, builder -> builder.plannerCount(count))) {
        hasPassed &= measureCluster(new ScaleTarget(environment, environmentOptions.seed));
      }
    }
    resultLines.forEach(System.out::println);
    return hasPassed ? 0 : 1;
  }

  private boolean measureCluster(ScaleTarget target) throws SQLException {
    Supplier<Query> workload = target.createWorkload();
    Duration duration = Duration.ofSeconds(durationSeconds);
    int plannerCount = target.getEndpoints().size();
    double firstRate = rates.getFirst();
    boolean hasPassed = true;
    sampledRecords.clear();
    System.out.printf("%n%d planners, %d connections%n", plannerCount, connectionCount);
    try (var driver =
        new LoadDriver(
            target.getEndpoints(), connectionCount, QUERY_TIMEOUT, environmentOptions.seed)) {
      try (var timeline = new Timeline(TIMELINE_INTERVAL)) {
        List<QueryRecord> warmUpRecords =
            driver.runLoad(
                workload,
                second -> firstRate * Math.min(1, 0.1 + 1.8 * second / Math.max(1, warmUpSeconds)),
                Duration.ofSeconds(warmUpSeconds),
                timeline);
        ErrorReport.printErrors(warmUpRecords);
        for (double rate : rates) {
          Instant start = Instant.now();
          List<QueryRecord> records = driver.runLoad(workload, _ -> rate, duration, timeline);
          hasPassed &= reportRate(target, rate, start, records);
        }
      }
      if (findsHighestRate) {
        double rate =
            RateSearch.findHighestRate(
                driver, workload, rates.getLast(), duration, this::sampleRecords);
        resultLines.add(
            TextTable.formatResultLine("planners", plannerCount, "max_rate", Math.round(rate)));
      }
      if (faultKind != null) {
        MinorityFault.Outcome outcome =
            new MinorityFault(target, faultKind, faultPlanners)
                .runLoad(driver, workload, firstRate, duration);
        sampleRecords(outcome.records());
        resultLines.add(outcome.resultLine());
        hasPassed &= outcome.hasPassed();
      }
    }
    if (checkedAnswerCount == 0) {
      return hasPassed;
    }
    AnswerCheck check = target.checkAnswers(selectEvenly(sampledRecords));
    check.printSummary();
    resultLines.add(
        TextTable.formatResultLine(
            "planners",
            plannerCount,
            "checked_answers",
            check.checkedCount(),
            "wrong_answers",
            check.failures().size()));
    return hasPassed && check.failures().isEmpty();
  }

  private boolean reportRate(
      ScaleTarget target, double rate, Instant start, List<QueryRecord> records) {
    ErrorReport.printErrors(records);
    PlannerTimeline.printTimeline(records, target.getEndpoints().size(), TIMELINE_INTERVAL);
    sampleRecords(records);
    LatencySummary latency = LatencySummary.summarizeRecords(records);
    LatencySummary durability = target.readDurability(start);
    int regressionCount = VersionOrder.countRegressions(records);
    resultLines.add(
        TextTable.formatResultLine(
            "planners", target.getEndpoints().size(),
            "rate", Math.round(rate),
            "errors", latency.errorCount(),
            "version_regressions", regressionCount,
            "p50_ms", latency.p50Millis(),
            "p99_ms", latency.p99Millis(),
            "p999_ms", latency.p999Millis(),
            "max_ms", latency.maximumMillis(),
            "durability_p50_ms", durability.p50Millis(),
            "durability_p99_ms", durability.p99Millis()));
    return latency.errorCount() == 0 && regressionCount == 0;
  }

  private void sampleRecords(List<QueryRecord> records) {
    sampledRecords.addAll(selectEvenly(records));
  }

  private List<QueryRecord> selectEvenly(List<QueryRecord> records) {
    int count = Math.min(records.size(), checkedAnswerCount);
    List<QueryRecord> sample = new ArrayList<>();
    for (long index = 0; index < count; index++) {
      sample.add(records.get((int) (index * records.size() / count)));
    }
    return sample;
  }
}
