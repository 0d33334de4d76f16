package dev.shunter.bench.operators;

import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.report.TextTable;
import dev.shunter.sandbox.PlannerDescription;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.DoubleStream;
import org.duckdb.DuckDBConnection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times Shunter's own operators and DuckDB alternately, on the same local Parquet files. */
@Command(
    name = "operators",
    description = "Compares Shunter's executor with DuckDB on local Parquet files.")
public final class OperatorsCommand implements Callable<Integer> {
  private static final String ROWS =
      """
      SELECT range AS id, (hash(range, %1$d) %% 4)::INTEGER AS kind, (hash(range, 'a') %% (%2$d // 8))::BIGINT AS account,
        (hash(range, 'b') >> 1)::BIGINT AS token, (hash(range, %1$d, 'c') %% 100000)::INTEGER AS quantity,
        ((1 + hash(range, 'd') %% 1000000) / 100)::DECIMAL(12, 2) AS amount,
        DATE '2024-01-01' + (hash(range, 'e') %% 1000)::INTEGER AS due_date
      FROM range(%2$d)""";

  /** Lines of a name and a query whose result is one integer. */
  private static final String QUERIES =
      """
      scan: SELECT sum(id) + sum(account) + sum(quantity) FROM files.t1
      few groups: SELECT max(total) FROM (SELECT kind, sum(quantity) + count(*) AS total FROM files.t1 GROUP BY 1) g
      8 rows per group: SELECT max(total) FROM (SELECT account, sum(quantity) AS total FROM files.t1 GROUP BY 1) g
      distinct groups: SELECT max(total) FROM (SELECT token, sum(quantity) AS total FROM files.t1 GROUP BY 1) g
      join, dense key: SELECT max(a.quantity + b.quantity) FROM files.t1 a JOIN files.t2 b USING (id)
      join, two keys: SELECT max(a.quantity + b.quantity) FROM files.t1 a JOIN files.t2 b USING (token, account)
      lag: SELECT max(step) FROM (SELECT quantity - lag(quantity) OVER (PARTITION BY account ORDER BY id) AS step FROM files.t1) w
      median: SELECT max(m) FROM (SELECT kind, percentile_disc(0.5) WITHIN GROUP (ORDER BY quantity) AS m FROM files.t1 GROUP BY 1) g
      """;

  /** One execution, with the CPU time of its whole process. */
  private record Run(long answer, double millis, double cpuMillis) {}

  @Option(names = "--rows", description = "The rows of each of the two tables.")
  private long rowCount = 8_000_000;

  @Option(
      names = "--repetitions",
      description = "The runs of each query, after as many for warming up.")
  private int repetitionCount = 3;

  @Override
  public Integer call() throws IOException, SQLException {
    Path directory = Files.createTempDirectory("shunter-operators");
    try (DuckDBConnection duckDb = DuckDb.openInMemory()) {
      Path lake = LocalFiles.createDirectories(directory.resolve("files"));
      Sql.executeStatement(duckDb, "RESET threads; RESET memory_limit; CREATE SCHEMA files");
      for (int number : List.of(1, 2)) {
        Path file =
            LocalFiles.createDirectories(lake.resolve("t" + number)).resolve("data.parquet");
        Sql.executeStatement(
            duckDb,
            "COPY (%s) TO %s".formatted(ROWS.formatted(number, rowCount), Sql.quoteLiteral(file)));
        Sql.executeStatement(
            duckDb, "CREATE VIEW files.t%d AS FROM %s".formatted(number, Sql.quoteLiteral(file)));
      }
      SandboxOptions options =
          SandboxOptions.createBuilder(directory.resolve("sandbox"))
              .scale(0.01)
              .plannerCount(1)
              .backends("sales")
              .plannerSetting("backends.files.type", "lake")
              .plannerSetting("backends.files.location", lake.toString())
              .build();
      try (Sandbox sandbox = Sandbox.up(options)) {
        return compareQueries(sandbox.getCluster().planners().getFirst(), duckDb) ? 0 : 1;
      }
    } finally {
      LocalFiles.deleteRecursively(directory);
    }
  }

  private boolean compareQueries(PlannerDescription planner, Connection duckDb)
      throws SQLException {
    TextTable table = new TextTable(20, "median ms", "Shunter", "CPU", "DuckDB", "CPU", "ratio");
    table.printHeadings();
    DoubleStream.Builder ratios = DoubleStream.builder();
    int wrongCount = 0;
    try (Connection shunter = DriverManager.getConnection(planner.jdbcUrl())) {
      // This policy reads no copies, and runs no experiments.
      Sql.executeStatement(shunter, "SET shunter.policy = pull");
      for (String line : QUERIES.lines().toList()) {
        String[] parts = line.split(": ", 2);
        List<Run> runs = new ArrayList<>();
        List<Run> peerRuns = new ArrayList<>();
        for (int index = 0; index < 2 * repetitionCount; index++) {
          runs.add(timeQuery(shunter, parts[1], ProcessHandle.of(planner.pid()).orElseThrow()));
          peerRuns.add(timeQuery(duckDb, parts[1], ProcessHandle.current()));
          wrongCount += runs.getLast().answer() == peerRuns.getLast().answer() ? 0 : 1;
        }
        Run run = selectWarmMedian(runs);
        Run peerRun = selectWarmMedian(peerRuns);
        ratios.add(run.millis() / peerRun.millis());
        table.printRow(
            parts[0],
            run.millis(),
            run.cpuMillis(),
            peerRun.millis(),
            peerRun.cpuMillis(),
            run.millis() / peerRun.millis());
      }
    }
    System.out.println(
        TextTable.formatResultLine(
            "rows",
            rowCount,
            "wrong_answers",
            wrongCount,
            "time_ratio",
            LatencySummary.computeGeometricMean(ratios.build())));
    return wrongCount == 0;
  }

  private Run selectWarmMedian(List<Run> runs) {
    return runs.stream()
        .skip(repetitionCount)
        .sorted(Comparator.comparingDouble(Run::millis))
        .toList()
        .get(repetitionCount / 2);
  }

  private static Run timeQuery(Connection connection, String query, ProcessHandle process)
      throws SQLException {
    Duration startCpu = process.info().totalCpuDuration().orElseThrow();
    long startNanos = System.nanoTime();
    long answer = Sql.queryLong(connection, query);
    return new Run(
        answer,
        (System.nanoTime() - startNanos) / 1e6,
        process.info().totalCpuDuration().orElseThrow().minus(startCpu).toNanos() / 1e6);
  }
}
