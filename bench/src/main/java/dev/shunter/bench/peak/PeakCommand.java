package dev.shunter.bench.peak;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.answer.AnswerCheck;
import dev.shunter.bench.answer.WriteHistory;
import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.environment.EnvironmentOptions;
import dev.shunter.bench.load.ClosedLoop;
import dev.shunter.bench.load.ErrorReport;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.LoadOptions;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.load.RateSearch;
import dev.shunter.bench.load.Timeline;
import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.trino.TrinoServer;
import dev.shunter.bench.workload.Mix;
import dev.shunter.bench.workload.ParameterDomains;
import dev.shunter.bench.workload.PeakWorkload;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.support.SandboxException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The main job: the peak mix under open-loop load, with every answer checked. */
@Command(
    name = "peak",
    description =
        "Runs the peak mix under open-loop load, and checks every answer against PostgreSQL.")
public final class PeakCommand implements Callable<Integer> {
  private static final Duration TIMELINE_INTERVAL = Duration.ofSeconds(5);

  private enum TargetKind {
    SHUNTER,
    PULL,
    PUSH,
    BIND,
    ORDERED,
    PRIOR,
    POSTGRESQL,
    POSTGRES_FDW,
    TRINO,
    TRINO_REORDERED;

    boolean isTrino() {
      return this == TRINO || this == TRINO_REORDERED;
    }
  }

  @Mixin private EnvironmentOptions environmentOptions = new EnvironmentOptions();

  @Option(
      names = "--target",
      split = ",",
      paramLabel = "TARGET",
      description =
          "The systems to measure in turn: shunter, a fixed policy (pull, push, bind, ordered, prior), postgresql (one server with all the data), postgres_fdw (a second server that federates that one), trino, trino_reordered (joins ordered by hand).")
  private List<TargetKind> targetKinds = List.of(TargetKind.SHUNTER);

  @Option(names = "--policy", description = "The value of shunter.policy.")
  private String policy = "learned";

  @Option(
      names = "--mix",
      paramLabel = "NAME|DIRECTORY",
      description =
          "The templates: peak, validation, portal, dispatch, billing, operations, stationary, or a directory with your own.")
  private String mixName = "peak";

  @Option(
      names = "--append-only",
      description =
          "Let the writers change no row of the dataset, and wait until each commit is durable. Trino always runs so.")
  private boolean isAppendOnly;

  @Option(names = "--no-writers", description = "Write to no backend during the run.")
  private boolean isStatic;

  @Option(
      names = "--check-timeout",
      paramLabel = "SECONDS",
      description =
          "How long the answer check may search the many states that slow queries can have seen. An answer that is then undecided fails the run.")
  private int searchSeconds = 900;

  @Mixin private LoadOptions loadOptions = new LoadOptions();

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Load before the measurement, during which the rate rises for the first half.")
  private int warmUpSeconds = 60;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The length of the measurement.")
  private int durationSeconds = 60;

  @Option(
      names = "--profile",
      paramLabel = "SECONDS",
      description =
          "How long each template then runs alone to measure its CPU and rows; 0 omits this.")
  private double profileSeconds = 0.4;

  @Option(
      names = "--find-max-rate",
      description = "Also search for the highest rate with p99 <= 1 s.")
  private boolean findsHighestRate;

  @Option(
      names = "--step-duration",
      paramLabel = "SECONDS",
      description = "The length of the steps that locate that rate.")
  private int stepSeconds = 8;

  @Option(
      names = "--confirm-duration",
      paramLabel = "SECONDS",
      description = "How long that rate must then hold.")
  private int confirmationSeconds = 60;

  @Option(
      names = "--saturate",
      paramLabel = "SECONDS",
      description =
          "How long a closed loop then runs the mix, and its look-ups alone, for the CPU per query at saturation and the roofline rate; 0 omits this.")
  private int saturationSeconds;

  @Option(
      names = "--trino-warm-up",
      paramLabel = "SECONDS",
      description = "Saturating load after Trino starts, for its JIT compiler.")
  private int trinoWarmUpSeconds = 180;

  private @Nullable TrinoServer trino;
  private Mix mix = Mix.PEAK;
  private ParameterDomains domains = ParameterDomains.EMPTY;

  @Override
  public Integer call() throws SQLException {
    loadOptions.validateOptions(durationSeconds, stepSeconds, confirmationSeconds);
    if (warmUpSeconds < 0 || saturationSeconds < 0 || !(profileSeconds >= 0)) {
      throw new SandboxException("--warm-up, --saturate and --profile must not be negative");
    }
    if (!isStatic && environmentOptions.rotation != 0) {
      throw new SandboxException("--rotate-backends needs --no-writers");
    }
    mix = Mix.readMix(mixName);
    List<String> resultLines = new ArrayList<>();
    boolean isCorrect = true;
    try (BenchEnvironment environment =
        new BenchEnvironment(environmentOptions, this::omitUnusedProcesses)) {
      domains =
          ParameterDomains.readDomains(
              environment.getDataset(), environmentOptions.seed, mix.domains());
      for (TargetKind kind : targetKinds) {
        Target target =
            switch (kind) {
              case SHUNTER, PULL, PUSH, BIND, ORDERED, PRIOR ->
                  Target.createShunter(environment, getPolicy(kind));
              case POSTGRESQL, POSTGRES_FDW ->
                  Target.createPostgres(environment, kind == TargetKind.POSTGRES_FDW);
              case TRINO, TRINO_REORDERED ->
                  prepareTrino(environment, kind == TargetKind.TRINO_REORDERED);
            };
        isCorrect &= measureTarget(environment, kind, target, resultLines::add);
      }
    }
    resultLines.forEach(System.out::println);
    return isCorrect ? 0 : 1;
  }

  private Target prepareTrino(BenchEnvironment environment, boolean isReordered)
      throws SQLException {
    if (trino == null) {
      trino = new TrinoServer(environment);
      Target target = Target.createTrino(environment, trino, true);
      System.out.printf("Warming Trino up for %d s%n", trinoWarmUpSeconds);
      try (ClosedLoop loop =
          new ClosedLoop(target.endpoints(), Runtime.getRuntime().availableProcessors() / 2 + 1)) {
        loop.runQueries(
            new PeakWorkload(mix, domains, ~environmentOptions.seed, target.rewrite()),
            Duration.ofSeconds(trinoWarmUpSeconds));
      }
    }
    return Target.createTrino(environment, trino, isReordered);
  }

  private void omitUnusedProcesses(SandboxOptions.Builder builder) {
    if (targetKinds.stream()
        .allMatch(
            kind ->
                kind.isTrino()
                    || kind == TargetKind.POSTGRESQL
                    || kind == TargetKind.POSTGRES_FDW)) {
      builder.plannerCount(0);
    }
  }

  private String getPolicy(TargetKind kind) {
    return kind == TargetKind.SHUNTER ? policy : kind.name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether the measurement had no error, and no answer was wrong, stale or undecided. */
  private boolean measureTarget(
      BenchEnvironment environment, TargetKind kind, Target target, Consumer<String> resultLines)
      throws SQLException {
    var clock = new RunClock();
    var workload =
        new PeakWorkload(mix, domains.withClock(clock), environmentOptions.seed, target.rewrite());
    List<QueryRecord> checkedRecords = new ArrayList<>();
    Measurement measurement;
    Measurement fastest = Measurement.NONE;
    MemoryUsage memory;
    int connectionCount =
        kind == TargetKind.POSTGRES_FDW
            ? Math.min(loadOptions.connectionCount, PostgresPeers.FOREIGN_DATA_CONNECTION_COUNT)
            : loadOptions.connectionCount;
    System.out.printf(
        "%n%s: %.0f queries/s over %d connections, %s writers; %d s of warm-up, then %d s measured%n",
        kind.name().toLowerCase(Locale.ROOT),
        loadOptions.rate,
        connectionCount,
        isStatic ? "without" : "with",
        warmUpSeconds,
        durationSeconds);
    // Trino reads a static copy of the graph and a fixed list of lake partitions, so it misses
    // their changes.
    Map<String, List<Long>> hotKeys =
        isAppendOnly || kind.isTrino() ? Map.of() : domains.listHotKeys();
    WriteLoad writes =
        isStatic ? null : new WriteLoad(environment, target, hotKeys, !kind.isTrino());
    try (writes) {
      try (var driver =
          new LoadDriver(
              target.endpoints(),
              connectionCount,
              LoadDriver.DEFAULT_TIMEOUT,
              environmentOptions.seed)) {
        clock.startRun(writes);
        try (Timeline timeline = new Timeline(TIMELINE_INTERVAL)) {
          checkedRecords.addAll(
              driver.runLoad(
                  workload,
                  loadOptions.createWarmUpRate(warmUpSeconds),
                  Duration.ofSeconds(warmUpSeconds),
                  timeline));
          measurement =
              Measurement.measureLoad(
                  target,
                  loadOptions.rate,
                  () ->
                      driver.runLoad(
                          workload,
                          _ -> loadOptions.rate,
                          Duration.ofSeconds(durationSeconds),
                          timeline));
        }
        memory = MemoryUsage.readUsage(target);
        checkedRecords.addAll(measurement.records());
        ErrorReport.printErrors(checkedRecords);
        if (findsHighestRate) {
          fastest = findHighestRate(target, driver, workload, measurement, checkedRecords);
        }
      }
      if (saturationSeconds > 0) {
        checkedRecords.addAll(
            SaturationReport.measureSaturation(
                target, workload, Duration.ofSeconds(saturationSeconds), fastest.rate()));
      }
    }
    PeakReport.printReport(
        workload.getTemplateNames(),
        measurement.records(),
        measurement.usage(),
        profileSeconds == 0
            ? Map.of()
            : TemplateProfiler.profileTemplates(
                target, workload, Duration.ofMillis((long) (profileSeconds * 1000))));
    List<QueryRecord> ledgerRecords = writes == null ? List.of() : writes.getLedgerRecords();
    RunCheck run =
        RunCheck.checkRun(
            environment,
            checkedRecords,
            ledgerRecords,
            writes == null ? WriteHistory.EMPTY : writes.createHistory(),
            Duration.ofSeconds(searchSeconds));
    AnswerCheck check = run.answers();
    check.printSummary();
    if (writes != null) {
      writes.printCommitTimes();
      ErrorReport.printErrors(ledgerRecords);
      System.out.printf(
          "Ledgers: %d answers checked, %d wrong%n",
          run.ledgers().checkedCount(), run.ledgers().failures().size());
      run.describeLedgerFailures().forEach(resultLines);
    }
    if (run.countUndecidedAnswers() > 0) {
      resultLines.accept(
          "Undecided answers: %d equal none of the states that were tried, and may be wrong. Unless a writer has failed, raise --check-timeout from %d"
              .formatted(run.countUndecidedAnswers(), searchSeconds));
    }
    LatencySummary summary = measurement.summarizeLatency();
    resultLines.accept(
        TextTable.formatResultLine(
            List.of(
                "target",
                target.name(),
                "policy",
                target.hasBackendCounters() ? getPolicy(kind) : "none"),
            List.of("rate", Math.round(loadOptions.rate)),
            List.of("queries", summary.queryCount(), "errors", summary.errorCount()),
            List.of(
                "checked_answers", check.checkedCount(), "wrong_answers", check.failures().size()),
            List.of("mean_ms", summary.meanMillis(), "p50_ms", summary.p50Millis()),
            List.of("p99_ms", summary.p99Millis(), "p999_ms", summary.p999Millis()),
            List.of("max_ms", summary.maximumMillis()),
            List.of("rows_per_query", measurement.usage().transferredRowCount()),
            measurement.listCpuResults(""),
            List.of("max_rate", fastest.rate(), "mix", mix.label(), "writers", !isStatic),
            List.of(
                "write_lag_ms",
                writes == null ? Double.NaN : writes.computeWriteLagMillis(measurement.records())),
            List.of(
                "ledger_answers",
                run.ledgers().checkedCount(),
                "ledger_violations",
                run.ledgers().failures().size(),
                "failed_writers",
                run.writerFailures().size()),
            List.of("ledger_unanswered", run.unansweredLedgerCount()),
            List.of("planner_rss_mb", memory.residentMegabytes()),
            List.of("planner_peak_rss_mb", MemoryUsage.readUsage(target).peakResidentMegabytes()),
            fastest.listCpuResults("max_rate_"),
            List.of(
                "max_rate_write_lag_ms",
                writes == null ? Double.NaN : writes.computeWriteLagMillis(fastest.records())),
            List.of("undecided_answers", run.countUndecidedAnswers()),
            measurement.listClassResults(),
            measurement.listErrorResults()));
    return summary.errorCount() == 0 && run.hasPassed();
  }

  /** Returns the period that confirmed the highest rate, and adds it to {@code checkedRecords}. */
  private Measurement findHighestRate(
      Target target,
      LoadDriver driver,
      PeakWorkload workload,
      Measurement measurement,
      List<QueryRecord> checkedRecords) {
    System.out.println("\nSearching for the highest rate with p99 <= 1 s");
    boolean hasPassed = RateSearch.isWithinLimit(measurement.summarizeLatency());
    double confirmedRate =
        hasPassed && durationSeconds >= confirmationSeconds ? measurement.rate() : 0;
    AtomicReference<Measurement> lastStep = new AtomicReference<>(measurement);
    double highestRate =
        RateSearch.findHighestRate(
            (rate, duration) -> {
              Measurement step =
                  Measurement.measureLoad(
                      target, rate, () -> RateSearch.runStep(driver, workload, rate, duration));
              lastStep.set(step);
              return RateSearch.isWithinLimit(step.summarizeLatency());
            },
            hasPassed ? measurement.rate() : measurement.rate() / 2,
            confirmedRate,
            Duration.ofSeconds(stepSeconds),
            Duration.ofSeconds(confirmationSeconds));
    if (highestRate > confirmedRate) {
      Measurement confirmation = requireNonNull(lastStep.get());
      checkedRecords.addAll(confirmation.records());
      return confirmation;
    }
    return highestRate > 0 ? measurement : new Measurement(0, List.of(), Measurement.NONE.usage());
  }
}
