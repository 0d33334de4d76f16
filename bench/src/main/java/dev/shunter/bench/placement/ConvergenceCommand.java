package dev.shunter.bench.placement;

import dev.shunter.bench.answer.AnswerCheck;
import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.environment.EnvironmentOptions;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.ErrorReport;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.LoadOptions;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.peak.ResourceUsage;
import dev.shunter.bench.peak.Target;
import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.workload.PeakWorkload;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.write.Writers;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures how fast a new cluster learns the peak mix, and what that gains over fixed policies. */
@Command(
    name = "convergence",
    description =
        "Runs the peak mix with writers on a new cluster, and then alternates learned with fixed policies under the same load.")
public final class ConvergenceCommand implements Callable<Integer> {
  private static final int WINDOW_SECONDS = 10;
  private static final int EARLY_SECOND = 60;
  private static final int FINAL_WINDOW_SECONDS = 30;
  private static final int ROUND_COUNT = 3;

  /** A fixed policy first has to search a plan for each class. */
  private static final Duration POLICY_WARM_UP = Duration.ofSeconds(4);

  @Mixin private EnvironmentOptions environmentOptions = new EnvironmentOptions();
  @Mixin private LoadOptions loadOptions = new LoadOptions();

  @Option(
      names = "--learn",
      paramLabel = "SECONDS",
      description = "How long the new cluster runs; at least 100.")
  private int learningSeconds = 180;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The length of each of a policy's three rounds.")
  private int roundSeconds = 20;

  @Option(
      names = "--policies",
      split = ",",
      paramLabel = "POLICY",
      description = "The policies to compare with learned.")
  private List<String> fixedPolicies = List.of("bind");

  @Option(
      names = "--candidates",
      paramLabel = "COUNT",
      description =
          "Then run each template alone under learned, the policies and this many candidates, and print their latency and CPU; 0 omits this.")
  private int candidateLimit;

  private final List<QueryRecord> checkedRecords = new ArrayList<>();

  @Override
  public Integer call() throws SQLException {
    loadOptions.validateOptions(roundSeconds);
    if (learningSeconds < EARLY_SECOND + WINDOW_SECONDS + FINAL_WINDOW_SECONDS) {
      throw new SandboxException("--learn must be at least 100");
    }
    try (BenchEnvironment environment = new BenchEnvironment(environmentOptions)) {
      PeakWorkload workload = environment.createWorkload();
      double earlyRatio;
      double policyRatio;
      Sandbox sandbox = environment.getSandbox();
      try (var _ =
          new Writers(sandbox, environment.getDataset(), sandbox::openWriteSession, _ -> {})) {
        earlyRatio = measureLearning(environment, workload);
        printPlanningTimes(environment);
        policyRatio = comparePolicies(environment, workload);
        if (candidateLimit > 0) {
          new CandidateProfiler(environment, workload, fixedPolicies, candidateLimit)
              .printProfiles();
        }
      }
      AnswerCheck check =
          AnswerCheck.checkAnswers(checkedRecords, environment.getReference()::openConnection);
      check.printSummary();
      System.out.println(
          TextTable.formatResultLine(
              "mean_at_60s_over_final", earlyRatio,
              "best_fixed_p99_over_learned", policyRatio,
              "wrong", check.failures().size()));
      return check.failures().isEmpty() && Double.isFinite(earlyRatio) ? 0 : 1;
    }
  }

  /**
   * Returns the mean latency after the first minute over the final one; an error makes it infinite.
   */
  private double measureLearning(BenchEnvironment environment, PeakWorkload workload) {
    List<QueryRecord> records;
    try (LoadDriver driver = createDriver(environment, PolicyRunner.LEARNED)) {
      records = driver.runLoad(workload, loadOptions.rate, Duration.ofSeconds(learningSeconds));
    }
    ErrorReport.printErrors(records);
    TextTable table = new TextTable(8, "second", LatencySummary.HEADINGS);
    table.printHeadings();
    for (int second = 0; second < learningSeconds; second += WINDOW_SECONDS) {
      table.printRow(second, summarizeWindow(records, second, WINDOW_SECONDS).getCells());
    }
    LatencySummary early = summarizeWindow(records, EARLY_SECOND, WINDOW_SECONDS);
    LatencySummary last =
        summarizeWindow(records, learningSeconds - FINAL_WINDOW_SECONDS, FINAL_WINDOW_SECONDS);
    return early.errorCount() + last.errorCount() > 0
        ? Double.POSITIVE_INFINITY
        : early.meanMillis() / last.meanMillis();
  }

  /** Prints the time that the first planner took to choose its latest plans, cached and new. */
  private static void printPlanningTimes(BenchEnvironment environment) throws SQLException {
    TextTable table = new TextTable(12, "planning", "queries", "p50 µs", "p99 µs");
    table.printHeadings();
    try (Connection connection =
        environment.listPlanners(PolicyRunner.LEARNED).getFirst().openConnection()) {
      for (String reason : List.of("best_known", "predicted")) {
        Answer times =
            Answer.executeText(
                connection,
                "SELECT 1000 * planning_ms FROM shunter.queries WHERE reason = "
                    + Sql.quoteLiteral(reason));
        LatencySummary summary =
            LatencySummary.summarizeLatencies(
                times.rows().stream().mapToDouble(Double::parseDouble));
        table.printRow(reason, summary.queryCount(), summary.p50Millis(), summary.p99Millis());
      }
    }
  }

  private static LatencySummary summarizeWindow(
      List<QueryRecord> records, int firstSecond, int seconds) {
    long startNanos =
        records.getFirst().scheduledNanos() + Duration.ofSeconds(firstSecond).toNanos();
    long endNanos = startNanos + Duration.ofSeconds(seconds).toNanos();
    return LatencySummary.summarizeRecords(
        records.stream()
            .filter(
                record ->
                    startNanos <= record.scheduledNanos() && record.scheduledNanos() < endNanos)
            .toList());
  }

  /** Returns the lowest p99 of a fixed policy over that of learned, each over all its rounds. */
  private double comparePolicies(BenchEnvironment environment, PeakWorkload workload) {
    Map<String, List<QueryRecord>> recordsByPolicy = new LinkedHashMap<>();
    recordsByPolicy.put(PolicyRunner.LEARNED, new ArrayList<>());
    fixedPolicies.forEach(policy -> recordsByPolicy.put(policy, new ArrayList<>()));
    Target target = Target.createShunter(environment, PolicyRunner.LEARNED);
    TextTable table =
        new TextTable(
            8, "policy", LatencySummary.HEADINGS, ResourceUsage.readUsage(target).getHeadings());
    table.printHeadings();
    for (int round = 0; round < ROUND_COUNT; round++) {
      recordsByPolicy.forEach(
          (policy, policyRecords) -> {
            try (LoadDriver driver = createDriver(environment, policy)) {
              driver.runLoad(workload, loadOptions.rate, POLICY_WARM_UP);
              ResourceUsage start = ResourceUsage.readUsage(target);
              List<QueryRecord> records =
                  driver.runLoad(workload, loadOptions.rate, Duration.ofSeconds(roundSeconds));
              table.printRow(
                  policy,
                  LatencySummary.summarizeRecords(records).getCells(),
                  ResourceUsage.readUsage(target)
                      .subtractUsage(start)
                      .divideBy(records.size())
                      .getCells());
              policyRecords.addAll(records);
            }
          });
    }
    printTemplates(workload, recordsByPolicy);
    Map<String, Double> p99ByPolicy = new LinkedHashMap<>();
    recordsByPolicy.forEach(
        (policy, records) -> {
          checkedRecords.addAll(records);
          p99ByPolicy.put(policy, LatencySummary.summarizeRecords(records).p99Millis());
        });
    double learnedMillis = Objects.requireNonNull(p99ByPolicy.remove(PolicyRunner.LEARNED));
    return p99ByPolicy.values().stream()
        .mapToDouble(millis -> millis / learnedMillis)
        .min()
        .orElse(Double.NaN);
  }

  /** Prints each template's latency, and how many of the slowest 1% of all queries it has. */
  private static void printTemplates(
      PeakWorkload workload, Map<String, List<QueryRecord>> recordsByPolicy) {
    List<String> headings = new ArrayList<>();
    Map<String, List<Object>> rows = new LinkedHashMap<>();
    recordsByPolicy.forEach(
        (policy, records) -> {
          headings.addAll(List.of(policy + " p50", "mean", "above p99"));
          double p99Millis = LatencySummary.summarizeRecords(records).p99Millis();
          for (String name : workload.getTemplateNames()) {
            List<QueryRecord> runs =
                records.stream().filter(run -> run.query().templateName().equals(name)).toList();
            LatencySummary summary = LatencySummary.summarizeRecords(runs);
            long slowCount =
                runs.stream().filter(run -> run.getLatencyMillis() > p99Millis).count();
            rows.computeIfAbsent(name, _ -> new ArrayList<>())
                .addAll(List.of(summary.p50Millis(), summary.meanMillis(), slowCount));
          }
        });
    TextTable table = new TextTable(34, "template", headings);
    table.printHeadings();
    rows.forEach(table::printRow);
  }

  private LoadDriver createDriver(BenchEnvironment environment, String policy) {
    return new LoadDriver(
        environment.listPlanners(policy),
        loadOptions.connectionCount,
        LoadDriver.DEFAULT_TIMEOUT,
        environmentOptions.seed);
  }
}
