package dev.shunter.bench.interfaces;

import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.environment.EnvironmentOptions;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.report.TextTable;
import dev.shunter.sandbox.data.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times each client interface with one client, alternating between Shunter and PostgreSQL. */
@Command(
    name = "interfaces",
    description =
        "Times protocols, cursors, COPY, catalog queries, large results and SQL features beside PostgreSQL.")
public final class InterfacesCommand implements Callable<Integer> {
  @Mixin private EnvironmentOptions environmentOptions = new EnvironmentOptions();

  @Option(
      names = "--cases",
      paramLabel = "REGEX",
      description = "Run the cases whose names contain a match.")
  private Pattern casePattern = Pattern.compile(".");

  /** One server's connection and latencies for one case. */
  private static final class Client implements AutoCloseable {
    private final InterfaceCase interfaceCase;
    private final Endpoint endpoint;
    private final Connection connection;
    private final DoubleStream.Builder latencies = DoubleStream.builder();

    Client(Endpoint server, InterfaceCase interfaceCase) throws SQLException {
      this.interfaceCase = interfaceCase;
      Map<String, String> properties = new HashMap<>(server.properties());
      properties.putAll(interfaceCase.driverProperties());
      endpoint = new Endpoint(server.jdbcUrl(), properties, server.dialect());
      connection = endpoint.openConnection();
      Sql.executeStatement(connection, "SET statement_timeout = '30s'");
    }

    long runOperation(int runIndex) throws SQLException, IOException {
      long startNanos = System.nanoTime();
      long rowCount = interfaceCase.operation().run(endpoint, connection, runIndex);
      if (runIndex >= interfaceCase.runCount()) {
        latencies.add((System.nanoTime() - startNanos) / 1e6);
      }
      return rowCount;
    }

    LatencySummary summarizeLatencies() {
      return LatencySummary.summarizeLatencies(latencies.build());
    }

    @Override
    public void close() throws SQLException {
      connection.close();
    }
  }

  @Override
  public Integer call() throws SQLException, IOException {
    try (BenchEnvironment environment = new BenchEnvironment(environmentOptions)) {
      Endpoint planner = environment.listPlanners("learned").getFirst();
      Endpoint reference = new Endpoint(environment.getReference().getJdbcUrl());
      List<InterfaceCase> cases =
          new InterfaceCases(countOrders(reference))
              .listCases().stream()
                  .filter(interfaceCase -> casePattern.matcher(interfaceCase.name()).find())
                  .toList();
      TextTable table =
          new TextTable(
              32,
              "case",
              "rows or value",
              "Shunter p50 ms",
              "max ms",
              "PostgreSQL p50 ms",
              "max ms",
              "ratio");
      table.printHeadings();
      int mismatchCount = 0;
      int failureCount = 0;
      for (InterfaceCase interfaceCase : cases) {
        try {
          mismatchCount += measureCase(interfaceCase, planner, reference, table);
        } catch (SQLException e) {
          System.out.println(interfaceCase.name() + " FAILED: " + e.getMessage());
          failureCount++;
        }
      }
      System.out.println(
          TextTable.formatResultLine(
              "cases", cases.size(), "wrong_row_counts", mismatchCount, "failures", failureCount));
      return mismatchCount + failureCount == 0 ? 0 : 1;
    }
  }

  /** Returns the number of runs in which the servers' row counts differed. */
  private static int measureCase(
      InterfaceCase interfaceCase, Endpoint planner, Endpoint reference, TextTable table)
      throws SQLException, IOException {
    try (Client shunter = new Client(planner, interfaceCase);
        Client postgres = new Client(reference, interfaceCase)) {
      int mismatchCount = 0;
      long rowCount = 0;
      for (int runIndex = 0; runIndex < 2 * interfaceCase.runCount(); runIndex++) {
        rowCount = shunter.runOperation(runIndex);
        mismatchCount += rowCount == postgres.runOperation(runIndex) ? 0 : 1;
      }
      LatencySummary actual = shunter.summarizeLatencies();
      LatencySummary baseline = postgres.summarizeLatencies();
      table.printRow(
          interfaceCase.name() + (mismatchCount == 0 ? "" : " WRONG"),
          rowCount,
          actual.p50Millis(),
          actual.maximumMillis(),
          baseline.p50Millis(),
          baseline.maximumMillis(),
          actual.p50Millis() / baseline.p50Millis());
      return mismatchCount;
    }
  }

  private static long countOrders(Endpoint reference) throws SQLException {
    try (Connection connection = reference.openConnection()) {
      return Long.parseLong(
          Answer.executeText(connection, "SELECT count(*) FROM sales.orders")
              .getCells(0)
              .getFirst());
    }
  }
}
