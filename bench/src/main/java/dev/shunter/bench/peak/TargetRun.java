package dev.shunter.bench.peak;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.answer.AnswerCheck;
import dev.shunter.bench.answer.WriteHistory;
import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.load.ErrorReport;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.load.RateSearch;
import dev.shunter.bench.load.Timeline;
import dev.shunter.bench.load.WorkerAddress;
import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.workload.Mix;
import dev.shunter.bench.workload.ParameterDomains;
import dev.shunter.bench.workload.PeakWorkload;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The phases of {@code bench peak} on one target, and their check. Used once. */
final class TargetRun {
  private static final Duration TIMELINE_INTERVAL = Duration.ofSeconds(5);

  private final RunOptions options;
  private final BenchEnvironment environment;
  private final PeakCommand.TargetKind kind;
  private final Target target;
  private final Mix mix;
  private final ParameterDomains domains;
  private final long seed;
  private final RunClock clock = new RunClock();
  private final PeakWorkload workload;
  private final List<WorkerAddress> workers;
  private final MachineMeter machines;
  private final List<QueryRecord> checkedRecords = new ArrayList<>();

  TargetRun(
      RunOptions options,
      BenchEnvironment environment,
      PeakCommand.TargetKind kind,
      Target target,
      Mix mix,
      ParameterDomains domains,
      long seed) {
    this.options = options;
    this.environment = environment;
    this.kind = kind;
    this.target = target;
    this.mix = mix;
    this.domains = domains;
    this.seed = seed;
    workload = new PeakWorkload(mix, domains.withClock(clock), seed, target.rewrite());
    workers = options.listWorkers(environment.getSandbox().getSecrets().readPassword());
    machines = new MachineMeter(environment.getSandbox(), !kind.isPostgres(), workers);
  }

  /** Returns whether the first rate had no error, and no answer was wrong, stale or undecided. */
  boolean measureTarget(String policy, Consumer<String> resultLines) throws SQLException {
    double rate = options.loadOptions.rate;
    int connectionCount =
        kind == PeakCommand.TargetKind.POSTGRES_FDW
            ? Math.min(
                options.loadOptions.connectionCount, PostgresPeers.FOREIGN_DATA_CONNECTION_COUNT)
            : options.loadOptions.connectionCount;
    System.out.printf(
        "%n%s: %.0f queries/s over %d connections, %s writers; %d s of warm-up, then %d s measured%n",
        kind.name().toLowerCase(Locale.ROOT),
        rate,
        connectionCount,
        options.isStatic ? "without" : "with",
        options.warmUpSeconds,
        options.durationSeconds);
    // Trino reads a static copy of the graph and a fixed list of lake partitions, so it misses
    // their changes.
    Map<String, List<Long>> hotKeys =
        options.isAppendOnly || kind.isTrino() ? Map.of() : domains.listHotKeys();
    WriteLoad writes =
        options.isStatic ? null : new WriteLoad(environment, target, hotKeys, !kind.isTrino());
    Measurement measurement;
    Measurement fastest = Measurement.NONE;
    MemoryUsage memory;
    try (writes) {
      try (var driver =
          new LoadDriver(
              target.endpoints(),
              connectionCount,
              LoadDriver.DEFAULT_TIMEOUT,
              seed,
              options.checkShare,
              workers)) {
        clock.startRun(writes);
        try (Timeline timeline = new Timeline(TIMELINE_INTERVAL)) {
          addRecords(
              driver.runLoad(
                  workload,
                  options.loadOptions.createWarmUpRate(options.warmUpSeconds),
                  Duration.ofSeconds(options.warmUpSeconds),
                  timeline));
          measurement = measureRate(driver, rate, timeline);
        }
        memory = MemoryUsage.readUsage(target);
        ErrorReport.printErrors(checkedRecords);
        TimeReport.printReport(target, measurement);
        if (RateSearch.isWithinLimit(measurement.summarizeLatency())) {
          measureFurtherRates(driver, writes, resultLines);
        }
        if (options.findsHighestRate) {
          fastest = findHighestRate(driver, measurement);
        }
      }
      if (options.saturationSeconds > 0) {
        RandomGenerator random = new SplittableRandom(seed);
        SaturationReport.measureSaturation(
                target, workload, Duration.ofSeconds(options.saturationSeconds), fastest.rate())
            .stream()
            .filter(_ -> random.nextDouble() < options.checkShare)
            .forEach(checkedRecords::add);
      }
    }
    PeakReport.printReport(
        workload.getTemplateNames(),
        measurement.records(),
        measurement.usage(),
        options.profileSeconds == 0
            ? Map.of()
            : TemplateProfiler.profileTemplates(
                target, workload, Duration.ofMillis((long) (options.profileSeconds * 1000))));
    RunCheck run = checkRun(writes, resultLines);
    AnswerCheck check = run.answers();
    resultLines.accept(
        TextTable.formatResultLine(
            List.of("target", target.name(), "policy", policy),
            measurement.listCountResults(),
            List.of(
                "checked_answers", check.checkedCount(), "wrong_answers", check.failures().size()),
            measurement.listLatencyResults(),
            measurement.listCpuResults(""),
            List.of("max_rate", fastest.rate(), "mix", mix.label(), "writers", !options.isStatic),
            listWriteResults("", writes, measurement),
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
            listWriteResults("max_rate_", writes, fastest),
            List.of("undecided_answers", run.countUndecidedAnswers()),
            measurement.listClassResults(),
            measurement.listErrorResults()));
    return measurement.summarizeLatency().errorCount() == 0 && run.hasPassed();
  }

  private Measurement measureRate(LoadDriver driver, double rate, Timeline timeline) {
    Duration duration = Duration.ofSeconds(options.durationSeconds);
    Measurement measurement =
        Measurement.measureLoad(
            target, machines, rate, () -> driver.runLoad(workload, _ -> rate, duration, timeline));
    addRecords(measurement.records());
    return measurement;
  }

  private void measureFurtherRates(
      LoadDriver driver, @Nullable WriteLoad writes, Consumer<String> resultLines) {
    for (double rate : options.furtherRates) {
      System.out.printf("%n%.0f queries/s for %d s%n", rate, options.durationSeconds);
      Measurement step;
      try (Timeline timeline = new Timeline(TIMELINE_INTERVAL)) {
        step = measureRate(driver, rate, timeline);
      }
      TimeReport.printReport(target, step);
      ErrorReport.printErrors(step.records());
      PeakReport.printReport(workload.getTemplateNames(), step.records(), step.usage(), Map.of());
      resultLines.accept(
          TextTable.formatResultLine(
              List.of("further_rate_of", target.name()),
              step.listCountResults(),
              step.listLatencyResults(),
              step.listCpuResults(""),
              listWriteResults("", writes, step),
              step.listClassResults(),
              step.listErrorResults()));
      if (!RateSearch.isWithinLimit(step.summarizeLatency())) {
        return;
      }
    }
  }

  /** Returns the period that confirmed the highest rate, whose answers are checked too. */
  private Measurement findHighestRate(LoadDriver driver, Measurement measurement) {
    System.out.println("\nSearching for the highest rate with p99 <= 1 s");
    boolean hasPassed = RateSearch.isWithinLimit(measurement.summarizeLatency());
    double confirmedRate =
        hasPassed && options.durationSeconds >= options.confirmationSeconds
            ? measurement.rate()
            : 0;
    AtomicReference<Measurement> lastStep = new AtomicReference<>(measurement);
    double highestRate =
        RateSearch.findHighestRate(
            (rate, duration) -> {
              Measurement step =
                  Measurement.measureLoad(
                      target,
                      machines,
                      rate,
                      () -> RateSearch.runStep(driver, workload, rate, duration));
              lastStep.set(step);
              return RateSearch.isWithinLimit(step.summarizeLatency());
            },
            hasPassed ? measurement.rate() : measurement.rate() / 2,
            confirmedRate,
            Duration.ofSeconds(options.stepSeconds),
            Duration.ofSeconds(options.confirmationSeconds));
    if (highestRate > confirmedRate) {
      Measurement confirmation = requireNonNull(lastStep.get());
      addRecords(confirmation.records());
      TimeReport.printReport(target, confirmation);
      return confirmation;
    }
    return highestRate > 0
        ? measurement
        : new Measurement(0, List.of(), Measurement.NONE.usage(), List.of());
  }

  /** Retains the records that have an answer to check or an error to report. */
  private void addRecords(List<QueryRecord> records) {
    records.stream()
        .filter(record -> record.answer() != null || record.error() != null)
        .forEach(checkedRecords::add);
  }

  private RunCheck checkRun(@Nullable WriteLoad writes, Consumer<String> resultLines)
      throws SQLException {
    List<QueryRecord> ledgerRecords = writes == null ? List.of() : writes.getLedgerRecords();
    long startNanos = System.nanoTime();
    RunCheck run =
        RunCheck.checkRun(
            environment,
            options.referenceEngine,
            checkedRecords,
            ledgerRecords,
            writes == null ? WriteHistory.EMPTY : writes.createHistory(),
            Duration.ofSeconds(options.searchSeconds));
    System.out.printf("The check took %.0f s%n", (System.nanoTime() - startNanos) / 1e9);
    run.answers().printSummary();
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
              .formatted(run.countUndecidedAnswers(), options.searchSeconds));
    }
    return run;
  }

  private static List<Object> listWriteResults(
      String keyPrefix, @Nullable WriteLoad writes, Measurement measurement) {
    return List.of(
        keyPrefix + "write_lag_ms",
        writes == null ? Double.NaN : writes.computeWriteLagMillis(measurement.records()),
        keyPrefix + "commits_per_s",
        writes == null ? Double.NaN : writes.computeCommitRate(measurement.records()));
  }
}
