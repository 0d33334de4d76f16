package dev.shunter.bench.learning;

import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.environment.EnvironmentOptions;
import dev.shunter.bench.load.ClosedLoop;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.load.ErrorReport;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.LoadOptions;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.load.RateSearch;
import dev.shunter.bench.overload.GoodputCheck;
import dev.shunter.bench.overload.IsolationCheck;
import dev.shunter.bench.overload.QuadraticQuery;
import dev.shunter.bench.overload.StartCheck;
import dev.shunter.bench.placement.PolicyRunner;
import dev.shunter.bench.report.CheckList;
import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.workload.Mix;
import dev.shunter.bench.workload.ParameterDomains;
import dev.shunter.bench.workload.PeakWorkload;
import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.QueryClass;
import dev.shunter.bench.workload.suite.Suite;
import dev.shunter.sandbox.PlannerDescription;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.support.Tasks;
import dev.shunter.sandbox.write.Writers;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Checks the queues: cold starts, a step in load, heavy queries beside light ones, and overload.
 */
@Command(
    name = "overload",
    description =
        "Checks cold starts, a step in load, fairness against heavy queries, and goodput above the sustainable rate.")
public final class OverloadCommand implements Callable<Integer> {
  private static final double IDLE_SHARE = 0.01;
  private static final double FAIRNESS_LIMIT = 1.5;

  /** About 1,000 times the time of a look-up. */
  private static final Duration SLOW_TEMPLATE_DURATION = Duration.ofSeconds(2);

  private static final Duration PAUSE_DURATION = Duration.ofSeconds(8);
  private static final int DASHBOARD_QUERY_COUNT = 40 * 12;

  private enum Part {
    COLD_START,
    STEP,
    DASHBOARDS,
    FAIRNESS,
    LONG_QUERIES,
    SLOW_TEMPLATE,
    OVERLOAD,
    BACKEND_PAUSE,
    BACKEND_RESTART,
    PLANNER_RESTART,
    CLUSTER_RESTART
  }

  @Mixin private EnvironmentOptions environmentOptions = new EnvironmentOptions();

  @Mixin private LoadOptions loadOptions = new LoadOptions();

  @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Load before the first phase.")
  private int warmUpSeconds = 60;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "The length of each phase.")
  private int phaseSeconds = 20;

  @Option(
      names = "--overload-connections",
      paramLabel = "COUNT",
      description = "The overload runs once behind each of these connection counts.",
      split = ",")
  private List<Integer> overloadConnectionCounts = List.of(640, 5000);

  @Option(
      names = "--overload-duration",
      paramLabel = "SECONDS",
      description = "The time above the sustainable rate.")
  private int overloadSeconds = 60;

  @Option(
      names = "--overload-factors",
      paramLabel = "FACTOR",
      description = "The multiples of the sustainable rate.",
      split = ",")
  private List<Integer> overloadFactors = List.of(2, 4);

  @Option(
      names = "--part",
      split = ",",
      paramLabel = "PART",
      description = "The parts to run: ${COMPLETION-CANDIDATES}.")
  private Set<Part> parts = EnumSet.allOf(Part.class);

  @Option(
      names = "--sustainable-rate",
      description = "The highest rate with p99 <= 1 s. By default it is searched for.")
  private double knownSustainableRate;

  @Option(
      names = "--failing-backend",
      paramLabel = "NAME",
      description = "The backend that is paused and restarted.")
  private String failingBackend = "routes";

  @Option(names = "--analysts", paramLabel = "COUNT", description = "The closed-loop analysts.")
  private int analystCount = 4;

  @Option(names = "--mix", paramLabel = "NAME", description = "The mix, as for bench peak.")
  private String mixName = "peak";

  @Option(
      names = "--long-query-duration",
      paramLabel = "SECONDS",
      description = "What each of the 20 long queries takes alone.")
  private int longQuerySeconds = 60;

  @Option(
      names = "--queue-timeout",
      paramLabel = "MILLISECONDS",
      description = "The pool's shunter.queue_timeout; 0 for none.")
  private int queueTimeoutMillis;

  @Option(names = "--no-writers", description = "Static data, which stand-ins always have.")
  private boolean isStatic;

  private final CheckList checks = new CheckList();
  private final TextTable table = new TextTable(28, "phase", LatencySummary.HEADINGS);

  public OverloadCommand() {
    environmentOptions.plannerCount = 9;
  }

  @Override
  public Integer call() throws SQLException {
    loadOptions.validateOptions(
        warmUpSeconds,
        phaseSeconds,
        overloadSeconds,
        analystCount,
        longQuerySeconds,
        Collections.min(overloadFactors),
        Collections.min(overloadConnectionCounts));
    Mix mix = Mix.readMix(mixName);
    try (BenchEnvironment environment = new BenchEnvironment(environmentOptions)) {
      long seed = environmentOptions.seed;
      var workload =
          new PeakWorkload(
              mix,
              ParameterDomains.readDomains(environment.getDataset(), seed, mix.domains()),
              seed,
              UnaryOperator.identity());
      Sandbox sandbox = environment.getSandbox();
      if (!isStatic && !environment.hasStandins()) {
        environment.registerResource(
            new Writers(sandbox, environment.getDataset(), sandbox::openWriteSession, _ -> {}));
      }
      var startCheck =
          new StartCheck(checks, workload, loadOptions.rate, Duration.ofSeconds(phaseSeconds));
      try (LoadDriver driver = createDriver(environment, loadOptions.connectionCount)) {
        if (parts.contains(Part.COLD_START)) {
          startCheck.checkStart("cold start", driver);
        }
        driver.runLoad(
            workload,
            loadOptions.createWarmUpRate(warmUpSeconds),
            Duration.ofSeconds(warmUpSeconds),
            LoadDriver.Listener.NONE);
        table.printHeadings();
        if (parts.contains(Part.STEP)) {
          runPhase("idle", driver, workload, IDLE_SHARE * loadOptions.rate);
          checks.requireAtMost(
              "errors after a step from 1% to the full rate",
              runPhase("step", driver, workload, loadOptions.rate).errorCount(), 0);
        }
        if (parts.contains(Part.DASHBOARDS)) {
          checkDashboards(driver, workload);
        }
        if (parts.contains(Part.FAIRNESS)) {
          checkFairness(environment, driver, workload);
        }
        checkIsolation(environment, driver, workload);
      }
      for (int connectionCount :
          parts.contains(Part.OVERLOAD) ? overloadConnectionCounts : List.<Integer>of()) {
        try (LoadDriver driver = createDriver(environment, connectionCount)) {
          checkOverload(driver, workload, connectionCount);
        }
      }

      checkRestarts(environment, startCheck);
    }
    return checks.printChecks("overload");
  }

  private LoadDriver createDriver(BenchEnvironment environment, int connectionCount) {
    Map<String, String> properties =
        queueTimeoutMillis == 0
            ? Map.of()
            : Map.of("options", "-c shunter.queue_timeout=" + queueTimeoutMillis);
    return new LoadDriver(
        environment.listPlanners(PolicyRunner.LEARNED).stream()
            .map(planner -> new Endpoint(planner.jdbcUrl(), properties, planner.dialect()))
            .toList(),
        connectionCount,
        LoadDriver.DEFAULT_TIMEOUT,
        environmentOptions.seed);
  }

  private void checkRestarts(BenchEnvironment environment, StartCheck startCheck) {
    Sandbox sandbox = environment.getSandbox();
    try (LoadDriver driver = createDriver(environment, loadOptions.connectionCount)) {
      if (parts.contains(Part.BACKEND_PAUSE)) {
        startCheck.checkRecovery(
            "backend pause",
            driver,
            () -> {
              sandbox.pause(failingBackend);
              Tasks.runStep("pause " + failingBackend, () -> Thread.sleep(PAUSE_DURATION));
              sandbox.resume(failingBackend);
            });
      }
      if (parts.contains(Part.BACKEND_RESTART)) {
        startCheck.checkRecovery(
            "backend restart",
            driver,
            () -> {
              sandbox.stop(failingBackend);
              sandbox.start(failingBackend);
            });
      }
    }
    if (parts.contains(Part.PLANNER_RESTART)) {
      String name = sandbox.getCluster().planners().getFirst().name();
      sandbox.kill(name);
      sandbox.start(name);
      try (LoadDriver driver = createDriver(environment, loadOptions.connectionCount)) {
        startCheck.checkStart("planner restart", driver);
      }
    }
    if (parts.contains(Part.CLUSTER_RESTART)) {
      List<String> names =
          sandbox.getCluster().planners().stream().map(PlannerDescription::name).toList();
      names.forEach(sandbox::kill);
      long startNanos = System.nanoTime();
      Tasks.runConcurrently("restart the planners", names, sandbox::start);
      checks.requireAtMost(
          "cluster restart: seconds until ready", (System.nanoTime() - startNanos) / 1e9, 10);
      try (LoadDriver driver = createDriver(environment, loadOptions.connectionCount)) {
        startCheck.checkStart("cluster restart", driver);
      }
    }
  }

  private void checkFairness(BenchEnvironment environment, LoadDriver driver, PeakWorkload workload)
      throws SQLException {
    Supplier<Query> dashboards =
        () ->
            Stream.generate(workload)
                .filter(
                    query ->
                        query.queryClass() == QueryClass.LOOKUP
                            || query.queryClass() == QueryClass.TILE)
                .findFirst()
                .orElseThrow();
    List<Query> heavyQueries = environment.createQueries(Suite.ADHOC, UnaryOperator.identity());
    AtomicInteger nextIndex = new AtomicInteger();
    LatencySummary alone = runPhase("dashboards alone", driver, dashboards, loadOptions.rate);
    try (ClosedLoop analysts =
        new ClosedLoop(environment.listPlanners(PolicyRunner.LEARNED), analystCount)) {
      CompletableFuture<List<QueryRecord>> heavyRecords =
          CompletableFuture.supplyAsync(
              () ->
                  analysts.runQueries(
                      () -> heavyQueries.get(nextIndex.getAndIncrement() % heavyQueries.size()),
                      Duration.ofSeconds(phaseSeconds)),
              task -> new Thread(task).start());
      List<QueryRecord> records =
          driver.runLoad(dashboards, loadOptions.rate, Duration.ofSeconds(phaseSeconds));
      LatencySummary shared = printPhase("dashboards beside analysts", records);
      table.printRow(
          "those analysts", LatencySummary.summarizeRecords(heavyRecords.join()).getCells());
      checks.requireAtMost(
          "dashboards' p99 beside " + analystCount + " analysts / alone",
          shared.p99Millis() / alone.p99Millis(),
          FAIRNESS_LIMIT);
      // The same number of heavy queries then arrives through the dashboards' connections.
      double heavyShare = (double) heavyRecords.join().size() / records.size();
      var random = new SplittableRandom(environmentOptions.seed).split();
      List<QueryRecord> pooled =
          driver.runLoad(
              () ->
                  random.nextDouble(1 + heavyShare) < 1
                      ? dashboards.get()
                      : heavyQueries.get(nextIndex.getAndIncrement() % heavyQueries.size()),
              loadOptions.rate * (1 + heavyShare),
              Duration.ofSeconds(phaseSeconds));
      checks.requireAtMost(
          "dashboards' p99 in one pool with the analysts / alone",
          printPhase(
                      "dashboards in a shared pool",
                      pooled.stream()
                          .filter(record -> record.query().queryClass() != QueryClass.AD_HOC)
                          .toList())
                  .p99Millis()
              / alone.p99Millis(),
          FAIRNESS_LIMIT);
    }
  }

  private void checkIsolation(
      BenchEnvironment environment, LoadDriver driver, PeakWorkload workload) throws SQLException {
    var check =
        new IsolationCheck(
            checks,
            workload,
            loadOptions.rate,
            Duration.ofSeconds(phaseSeconds),
            environmentOptions.seed);
    List<Endpoint> planners = environment.listPlanners("push");
    if (parts.contains(Part.LONG_QUERIES)) {
      Duration duration = Duration.ofSeconds(longQuerySeconds);
      check.checkLongQueries(
          driver,
          planners,
          QuadraticQuery.calibrateQueries(planners.getFirst(), duration),
          duration);
    }
    if (parts.contains(Part.SLOW_TEMPLATE)) {
      var slowQueries =
          QuadraticQuery.calibrateQueries(planners.getFirst(), SLOW_TEMPLATE_DURATION);
      check.checkSlowTemplates(driver, slowQueries, 1);
      check.checkSlowTemplates(driver, slowQueries, 4);
    }
  }

  /** Every 5 s, 40 dashboards of 12 queries refresh at once, beside the normal load. */
  private void checkDashboards(LoadDriver driver, PeakWorkload workload) {
    AtomicInteger burstCount = new AtomicInteger();
    List<QueryRecord> records =
        driver.runLoad(
            workload::get,
            second -> {
              if (burstCount.get() >= (int) (second / 5 + 1) * DASHBOARD_QUERY_COUNT) {
                return loadOptions.rate;
              }
              burstCount.incrementAndGet();
              return Double.MAX_VALUE;
            },
            Duration.ofSeconds(phaseSeconds),
            LoadDriver.Listener.NONE);
    checks.requireAtMost(
        "errors when 40 dashboards refresh at once",
        printPhase("40 dashboards at once", records).errorCount(),
        0);
  }

  private void checkOverload(LoadDriver driver, PeakWorkload workload, int connectionCount) {
    Duration duration = Duration.ofSeconds(phaseSeconds);
    double sustainableRate =
        knownSustainableRate > 0
            ? knownSustainableRate
            : RateSearch.findHighestRate(driver, workload, loadOptions.rate, duration, _ -> {});
    var check =
        new GoodputCheck(
            checks, workload, sustainableRate, duration, Duration.ofSeconds(overloadSeconds));
    for (int factor : overloadFactors) {
      check.checkOverload(driver, factor, "%dx, %d connections".formatted(factor, connectionCount));
    }
  }

  private LatencySummary runPhase(
      String name, LoadDriver driver, Supplier<Query> queries, double rate) {
    return printPhase(name, driver.runLoad(queries, rate, Duration.ofSeconds(phaseSeconds)));
  }

  private LatencySummary printPhase(String name, List<QueryRecord> records) {
    LatencySummary summary = LatencySummary.summarizeRecords(records);
    table.printRow(name, summary.getCells());
    ErrorReport.printErrors(records);
    return summary;
  }
}
