package dev.shunter.bench.learning;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.environment.ClusterControl;
import dev.shunter.bench.history.Poller;
import dev.shunter.bench.report.CheckList;
import dev.shunter.bench.report.TextTable;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.StandinServer;
import dev.shunter.sandbox.profile.StatementRecord;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Checks the exploration budget against the SQL stand-ins' own accounting. There, an experiment is
 * recognized by its timeout, which is far shorter than that of a client's query. On real engines,
 * only the share of queries is checked.
 */
final class BudgetAudit implements AutoCloseable {
  private static final double BUSY_SHARE = 0.05;
  private static final int QUERY_BURST = 200;
  private static final int CONCURRENT_EXPERIMENTS = 4;
  private static final int MAXIMUM_DURATION_SECONDS = 10;
  private static final int ROW_CAP = 2_000_000;

  /** Connectors round a timeout up by a tenth at most. */
  static final double LONGEST_STATEMENT_SECONDS = 1.1 * MAXIMUM_DURATION_SECONDS;

  /** The time that the backends have spent so far in experiments, and in all statements. */
  record BusyTime(long experimentMicros, long totalMicros) {
    double getExperimentShareSince(BusyTime start) {
      return (double) (experimentMicros - start.experimentMicros)
          / (totalMicros - start.totalMicros);
    }
  }

  private final ClusterControl cluster;
  private final Map<String, Queue<StatementRecord>> experiments = new LinkedHashMap<>();
  private final Map<String, Long> lastSequences = new ConcurrentHashMap<>();
  private final Map<String, Long> busyMicros = new ConcurrentHashMap<>();
  private final AtomicLong missedCount = new AtomicLong();
  private final Poller poller;

  BudgetAudit(ClusterControl cluster) {
    this.cluster = cluster;
    cluster
        .environment()
        .getSandbox()
        .getDataset()
        .schema()
        .backends()
        .forEach(
            (backend, kind) -> {
              if (kind != BackendKind.LAKE && cluster.environment().hasStandins()) {
                experiments.put(backend, new ConcurrentLinkedQueue<>());
                lastSequences.put(backend, getStandin(backend).readActivity().statementCount());
              }
            });
    poller =
        new Poller(
            "read the stand-ins' accounting",
            Duration.ofSeconds(1),
            () -> experiments.keySet().forEach(this::readNewStatements));
  }

  /** Declares the limits that {@link #checkBudget} assumes. */
  static void declareBudget(SandboxOptions.Builder builder) {
    builder
        .plannerSetting("exploration.busy_share", BUSY_SHARE)
        .plannerSetting("exploration.query_burst", QUERY_BURST)
        .plannerSetting("exploration.concurrent_experiments", CONCURRENT_EXPERIMENTS)
        .plannerSetting("exploration.max_duration", MAXIMUM_DURATION_SECONDS + "s")
        .plannerSetting("exploration.row_cap", ROW_CAP);
  }

  static boolean isExperimentTimeout(long timeoutMillis) {
    return timeoutMillis > 0 && timeoutMillis <= 1000 * LONGEST_STATEMENT_SECONDS;
  }

  BusyTime getBusyTime() {
    poller.pollNow();
    return new BusyTime(
        experiments.values().stream()
            .flatMap(Queue::stream)
            .mapToLong(StatementRecord::getBusyMicros)
            .sum(),
        busyMicros.values().stream().mapToLong(Long::longValue).sum());
  }

  /** The two arrays hold the times, in seconds, at which queries and experiments ended. */
  void checkBudget(CheckList checks, double[] querySeconds, double[] experimentSeconds)
      throws SQLException {
    double queryShare =
        Double.parseDouble(
            cluster.executeQuery("SELECT max(query_share) FROM shunter.budget").rows().getFirst());
    // The leader counts a query just before its client does, so only whole experiments are exact.
    checks.requireAtMost(
        "experiments beyond the query share, worst interval",
        Math.floor(
            TokenBucketCheck.findLargestExcess(
                Stream.concat(
                    Arrays.stream(querySeconds)
                        .mapToObj(second -> new TokenBucketCheck.Change(second, -queryShare)),
                    Arrays.stream(experimentSeconds)
                        .mapToObj(second -> new TokenBucketCheck.Change(second, 1))),
                0)),
        queryShare == 0 ? 0 : QUERY_BURST);
    checks.requireAtMost("statements missing from the stand-ins' accounting", missedCount.get(), 0);
    TextTable table =
        new TextTable(
            12, "backend", "experiment statements", "share of busy time %", "most at once");
    table.printHeadings();
    for (var entry : experiments.entrySet()) {
      String backend = entry.getKey();
      List<StatementRecord> statements = List.copyOf(entry.getValue());
      long slotCount =
          Long.parseLong(
                  cluster
                      .executeQuery(
                          "SELECT connection_limit FROM shunter.backends WHERE name = "
                              + Sql.quoteLiteral(backend))
                      .rows()
                      .getFirst())
              * cluster.getPlannerNames().size();
      double concurrency =
          TokenBucketCheck.findLargestExcess(
              statements.stream()
                  .flatMap(
                      statement ->
                          Stream.of(
                              new TokenBucketCheck.Change(statement.startMicros() / 1e6, 1),
                              new TokenBucketCheck.Change(statement.endMicros() / 1e6, -1))),
              0);
      table.printRow(
          backend,
          statements.size(),
          100.0
              * statements.stream().mapToLong(StatementRecord::getBusyMicros).sum()
              / busyMicros.getOrDefault(backend, 0L),
          Math.round(concurrency));
      checks.requireAtMost(
          backend + ": busy seconds beyond the share, worst interval",
          TokenBucketCheck.findLargestExcess(
              statements.stream()
                  .map(
                      statement ->
                          new TokenBucketCheck.Change(
                              statement.endMicros() / 1e6, statement.getBusyMicros() / 1e6)),
              BUSY_SHARE * slotCount),
          2 * MAXIMUM_DURATION_SECONDS);
      checks.requireAtMost(
          backend + ": seconds of the longest experiment statement",
          statements.stream()
                  .mapToLong(statement -> statement.endMicros() - statement.arrivalMicros())
                  .max()
                  .orElse(0)
              / 1e6,
          LONGEST_STATEMENT_SECONDS);
      checks.requireAtMost(
          backend + ": rows of the largest experiment statement",
          statements.stream().mapToLong(StatementRecord::rowCount).max().orElse(0),
          ROW_CAP);
      checks.requireAtMost(
          backend + ": statements still running after the load",
          getStandin(backend).readActivity().activeStatements().size(),
          CONCURRENT_EXPERIMENTS);
    }
  }

  @Override
  public void close() {
    poller.close();
  }

  private synchronized void readNewStatements(String backend) {
    for (StatementRecord statement :
        getStandin(backend).readStatements(lastSequences.getOrDefault(backend, 0L))) {
      missedCount.addAndGet(
          statement.sequence()
              - 1
              - requireNonNull(lastSequences.put(backend, statement.sequence())));
      busyMicros.merge(backend, statement.getBusyMicros(), Long::sum);
      if (isExperimentTimeout(statement.timeoutMillis())) {
        requireNonNull(experiments.get(backend)).add(statement);
      }
    }
  }

  private StandinServer getStandin(String backend) {
    return cluster.environment().getSandbox().getStandin(backend);
  }
}
