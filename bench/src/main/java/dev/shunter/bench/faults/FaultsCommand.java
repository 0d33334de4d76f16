package dev.shunter.bench.faults;

import dev.shunter.bench.answer.AnswerCheck;
import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.environment.EnvironmentOptions;
import dev.shunter.bench.load.LoadOptions;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.report.CheckList;
import dev.shunter.bench.slowdown.BoundCheck;
import dev.shunter.bench.slowdown.PinnedComparison;
import dev.shunter.bench.slowdown.PlanReplay;
import dev.shunter.bench.slowdown.Run;
import dev.shunter.bench.slowdown.SlowdownCheck;
import dev.shunter.bench.slowdown.SlowdownReport;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.SandboxSpecification;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.FreightGenerator;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.engine.ManagedServer;
import dev.shunter.sandbox.network.NetworkConditions;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import dev.shunter.sandbox.write.Writers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Records a history of queries while processes fail, and checks it against P1 to P5. */
@Command(
    name = "faults",
    subcommands = LedgerDataCommand.class,
    description =
        "Fails planners and backends under load and writes, and checks what the clients saw"
            + " against every promise.")
public final class FaultsCommand implements Callable<Integer> {
  private static final Set<BackendKind> KINDS_WITHOUT_SNAPSHOTS =
      Set.of(BackendKind.WAREHOUSE, BackendKind.GRAPH_STORE);

  /** The load before each fault, and after its recovery. */
  private static final Duration HEALTHY_INTERVAL = Duration.ofSeconds(2);

  private final ViewCheck viewCheck = new ViewCheck();
  private final PinnedComparison comparison = new PinnedComparison();

  @Mixin private EnvironmentOptions environmentOptions = new EnvironmentOptions();
  @Mixin private LoadOptions load = new LoadOptions();

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND[+KIND...]",
      converter = FaultGroup.Converter.class,
      description =
          "The faults, in order; those joined by + overlap. Backend faults take the backends in rotation.")
  private List<FaultGroup> faults =
      Stream.of(FaultKind.values()).map(kind -> new FaultGroup(List.of(kind))).toList();

  @Option(
      names = "--announcement-port",
      paramLabel = "PORT",
      description =
          "Inject no faults into the sandbox of --dir, but record those that are announced on this"
              + " loopback port.")
  private @Nullable Integer announcementPort;

  @Option(
      names = "--fault-duration",
      paramLabel = "SECONDS",
      description = "The time from a fault to its repair.")
  private int faultSeconds = 8;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Rising load before the first fault; it is checked too.")
  private int warmUpSeconds = 60;

  @Option(
      names = "--write-interval",
      paramLabel = "MILLISECONDS",
      description = "The pause between two writes to one backend.")
  private int writeIntervalMillis = 1000;

  @Option(
      names = "--lake-write-interval",
      paramLabel = "MILLISECONDS",
      description =
          "The same for the lake, where each write adds a file; by default, --write-interval.")
  private @Nullable Integer lakeWriteIntervalMillis;

  @Option(names = "--write-all-tables", description = "Also run the writers of \"sandbox write\".")
  private boolean writesAllTables;

  @Option(
      names = "--replace-view",
      description = "Also replace a view every 5 s, and read it on every planner.")
  private boolean replacesView;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "Keep the history and the processes' logs in this directory.")
  private @Nullable Path outputDirectory;

  @Override
  public Integer call() throws IOException, SQLException {
    load.validateOptions(
        faultSeconds, warmUpSeconds, writeIntervalMillis, getLakeWriteIntervalMillis());
    if (environmentOptions.directory == null && announcementPort != null) {
      throw new SandboxException("--announcement-port needs --dir");
    }
    if (environmentOptions.directory != null
        && announcementPort == null
        && faults.stream()
            .flatMap(group -> group.kinds().stream())
            .anyMatch(FaultKind::destroysData)) {
      throw new SandboxException(
          "--dir needs --announcement-port, or --faults that destroy no data");
    }
    if (environmentOptions.plannerCount < 3) {
      throw new SandboxException(
          "bench faults needs 3 or more planners, but --planners is "
              + environmentOptions.plannerCount);
    }
    // A writer would reuse a connection that a power loss has ended without notice.
    System.setProperty("jdk.httpclient.keepalive.timeout", "2");
    Path dataDirectory = Files.createTempDirectory("shunter-faults-");
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> LocalFiles.deleteRecursively(dataDirectory)));
    try (var environment =
        new BenchEnvironment(environmentOptions, builder -> addLedgers(builder, dataDirectory))) {
      try {
        return checkHistory(recordHistory(environment), environment);
      } finally {
        saveLogs(environment.getSandbox());
      }
    }
  }

  private void addLedgers(SandboxOptions.Builder builder, Path dataDirectory) {
    SandboxSpecification specification = builder.build().specification();
    DatasetSchema schema = specification.schema();
    Tasks.runStep(
        "write the data",
        () -> {
          if (specification.dataDirectory() == null) {
            FreightGenerator.generate(dataDirectory, specification.scale(), specification.seed());
          } else {
            for (TableDefinition table : schema.tables()) {
              Files.copy(
                  Path.of(specification.dataDirectory(), table.getFileName()),
                  dataDirectory.resolve(table.getFileName()));
            }
          }
          Ledger.writeInitialEntries(schema, dataDirectory);
        });
    builder.schema(Ledger.addTables(schema)).dataDirectory(dataDirectory);
    if (specification.network() == null) {
      builder.network(NetworkConditions.UNRESTRICTED);
    }
  }

  private History recordHistory(BenchEnvironment environment) throws IOException, SQLException {
    Sandbox sandbox = environment.getSandbox();
    long seed = environmentOptions.seed;
    Duration faultDuration = Duration.ofSeconds(faultSeconds);
    try (var monitor = new ClusterMonitor(environment.listPlanners("learned"))) {
      var writer = new LedgerWriter(sandbox);
      var clients =
          new FaultClients(environment, load, monitor, writer, comparison, faultDuration, seed);
      var recorder = new OutageRecorder(sandbox, writer);
      recorder.waitUntilRecovered();
      try (writer;
          viewCheck;
          Writers _ =
              writesAllTables
                  ? new Writers(
                      sandbox, environment.getDataset(), sandbox::openWriteSession, _ -> {})
                  : null;
          FaultSource source = openFaultSource(sandbox, recorder)) {
        Tasks.runStep("read the ledgers", recorder::requireUnusedLedgers);
        writer.startWrites(
            Duration.ofMillis(writeIntervalMillis),
            Duration.ofMillis(getLakeWriteIntervalMillis()));
        if (replacesView) {
          viewCheck.startClients(environment.listPlanners("learned"));
        }
        System.out.println("Warming up");
        clients.runLoadDuring(
            load.createWarmUpRate(warmUpSeconds),
            () -> Thread.sleep(Duration.ofSeconds(warmUpSeconds)));
        // Each group of faults gets new connections.
        var isFinished = new AtomicBoolean();
        while (!isFinished.get()) {
          clients.runLoadDuring(
              _ -> load.rate,
              () -> {
                Thread.sleep(HEALTHY_INTERVAL);
                if (source.runNextGroup()) {
                  Thread.sleep(HEALTHY_INTERVAL);
                } else {
                  isFinished.set(true);
                }
              });
        }
      }
      return monitor.completeHistory(
          clients.getOperations(), recorder.getOutages(), writer.getWrites());
    }
  }

  private int getLakeWriteIntervalMillis() {
    return Objects.requireNonNullElse(lakeWriteIntervalMillis, writeIntervalMillis);
  }

  private FaultSource openFaultSource(Sandbox sandbox, OutageRecorder recorder) throws IOException {
    if (announcementPort == null) {
      return new LocalFaults(
          sandbox, recorder, faults, Duration.ofSeconds(faultSeconds), environmentOptions.seed);
    }
    Set<String> processNames =
        new TreeSet<>(sandbox.getSpecification().schema().backends().keySet());
    sandbox.getCluster().planners().forEach(planner -> processNames.add(planner.name()));
    return new ExternalFaults(
        recorder, announcementPort, processNames, sandbox.getSpecification().plannerCount());
  }

  private int checkHistory(History history, BenchEnvironment environment)
      throws IOException, SQLException {
    var report = new FaultReport(history);
    report.printOutages();
    report.printTotals();
    if (outputDirectory != null) {
      report.writeOperations(LocalFiles.createDirectories(outputDirectory).resolve("history.tsv"));
      report.writeExecutions(outputDirectory.resolve("executions.tsv"));
    }
    Map<String, List<Violation>> violationsByCheck = new TreeMap<>();
    violationsByCheck.put("P1: torn or stale snapshots", SnapshotCheck.findViolations(history));
    violationsByCheck.put("P2: lost or late observations", DurabilityCheck.findViolations(history));
    violationsByCheck.put("stale or lost views", viewCheck.getViolations());
    violationsByCheck.put("P4: version conflicts", VersionCheck.findViolations(history));
    violationsByCheck.put(
        "P5: unexplained errors",
        ErrorCheck.findViolations(
            history, listBackendsWithoutSnapshots(environment.getSandbox()), writesAllTables));
    violationsByCheck.values().forEach(report::printViolations);

    var mixOperations = new IdentityHashMap<QueryRecord, History.Operation>();
    history.operations().stream()
        .filter(operation -> !operation.isVersionQuery())
        .filter(operation -> Ledger.findBackend(operation.record().query()) == null)
        .forEach(operation -> mixOperations.put(operation.record(), operation));
    Queue<Violation> violations = new ConcurrentLinkedQueue<>();
    violationsByCheck.values().forEach(violations::addAll);
    AnswerCheck answers =
        AnswerCheck.checkAnswers(
            List.copyOf(mixOperations.keySet()),
            environment.getReference()::openConnection,
            (record, difference) ->
                violations.add(
                    Violation.describeOperation(
                        "answers equal the reference's",
                        Objects.requireNonNull(mixOperations.get(record)),
                        difference)));
    answers.printSummary();
    if (outputDirectory != null) {
      report.writeViolations(outputDirectory.resolve("violations.tsv"), violations);
    }
    var checks = new CheckList();
    Queue<String> replayFailures = new ArrayDeque<>();
    try (var replay = new PlanReplay(environment, replayFailures)) {
      List<Run> runs = report.listUnaffectedRuns();
      SlowdownReport slowdowns =
          SlowdownCheck.checkRuns(
              runs, history.executions(), replay, run -> history.isDuringOutage(run.record()));
      BoundCheck.addChecks(checks, "P3", runs, history.executions(), slowdowns, comparison);
    }
    replayFailures.forEach(System.out::println);
    checks.requireAtMost("replay: errors and wrong answers", replayFailures.size(), 0);
    checks.requireAtLeast("answers compared with the reference", answers.checkedCount(), 1);
    checks.requireAtLeast(
        "answers compared with the writes",
        history.getAnsweredOperations().stream()
            .filter(operation -> Ledger.findBackend(operation.record().query()) != null)
            .count(),
        1);
    checks.requireAtLeast("reads of the view", viewCheck.getReadCount(), replacesView ? 1 : 0);
    checks.requireAtLeast("faults", history.outages().size(), 1);
    checks.requireAtLeast("executions read from the planners", history.executions().size(), 1);
    checks.requireAtMost(
        "failed ledger writes",
        history.writes().stream().filter(History.LedgerWrite::hasFailed).count(),
        0);
    checks.requireAtMost("P1, P5: wrong or partial answers", answers.failures().size(), 0);
    violationsByCheck.forEach((name, found) -> checks.requireAtMost(name, found.size(), 0));
    return checks.printChecks("faults");
  }

  private static Set<String> listBackendsWithoutSnapshots(Sandbox sandbox) {
    SandboxSpecification specification = sandbox.getSpecification();
    return specification.schema().backends().keySet().stream()
        .filter(_ -> specification.engines() == Engines.REAL)
        .filter(name -> KINDS_WITHOUT_SNAPSHOTS.contains(specification.schema().getKind(name)))
        .collect(Collectors.toSet());
  }

  private void saveLogs(Sandbox sandbox) throws IOException {
    if (outputDirectory != null) {
      for (ManagedServer server : sandbox.getServers()) {
        String name = server.getAddress().name();
        Files.copy(
            sandbox.getLogFile(name),
            Files.createDirectories(outputDirectory).resolve(name + ".log"),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }
}
