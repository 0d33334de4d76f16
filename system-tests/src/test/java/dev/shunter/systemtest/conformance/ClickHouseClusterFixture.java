package dev.shunter.systemtest.conformance;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.ClickHouseServer;
import dev.shunter.sandbox.engine.ServerAddress;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.SharedFixtures;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;

/**
 * Distributed tables on three servers. The configured server is the first shard of the cluster
 * "main", and the other two are the replicas of its second shard and the shards of "remote".
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ClickHouseClusterFixture {
  static final String HOST = "127.0.0.1";
  static final String COLUMNS = " (k Int32, v Int32) ";

  final List<ClickHouseServer> servers = new ArrayList<>();
  private int databaseCount;
  String database;

  @BeforeAll
  void configureServers() {
    int basePort = PortAllocator.allocateRange(6);
    for (int index = 0; index < 3; index++) {
      Path directory = SharedFixtures.createDirectory("cluster");
      Path usersFile =
          LocalFiles.writeText(
              directory.resolve("users.xml"),
              ConformanceData.readResource("clickhouse-cluster-users.xml"));
      LocalFiles.writeText(
          LocalFiles.createDirectories(directory.resolve("users.d")).resolve("test.xml"),
          ConformanceData.readResource("clickhouse-slow-policy-user.xml"));
      LocalFiles.writeText(
          LocalFiles.createDirectories(directory.resolve("clickhouse.d")).resolve("test.xml"),
          ConformanceData.readResource("clickhouse-cluster.xml")
              .formatted(
                  usersFile, basePort + 3 + index, basePort + 3, basePort + 4, basePort + 5));
      servers.add(
          new ClickHouseServer(
              new ServerAddress("server" + index, directory, HOST, basePort + index),
              ConformanceData.getFor(Engines.REAL).getDataset(BackendKind.WAREHOUSE).schema()));
    }
  }

  /** A new configured server also forgets which replicas have failed. */
  @BeforeEach
  void startServers() throws Exception {
    if (!servers.stream().allMatch(server -> server.getProcess().isRunning())) {
      servers.forEach(server -> server.getProcess().kill());
      for (ClickHouseServer server : servers) {
        server.start();
        server.executeStatement("SYSTEM START LISTEN TCP");
      }
    }
    database = "database" + databaseCount++;
    executeOnAll("CREATE DATABASE @ ENGINE = Atomic", "CREATE TABLE @.t" + COLUMNS + "ORDER BY k");
    executeOn(
        0,
        "CREATE TABLE @.d" + COLUMNS + "ENGINE = Distributed(main, @, t)",
        "CREATE VIEW @.viewed AS SELECT k, v FROM @.d");
  }

  @AfterAll
  void stopServers() {
    servers.forEach(server -> server.getProcess().kill());
  }

  /** As a planner, repeats the discovery while a slow shard leaves the catalog outdated. */
  static List<String> readAfterDiscovery(
      ConnectorHarness own, String query, int maximumAttemptCount) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return own.discoverTables().readRows(query);
      } catch (SqlException exception) {
        if (exception.getState() != SqlState.SERIALIZATION_FAILURE
            || attemptCount == maximumAttemptCount) {
          throw exception;
        }
      }
    }
  }

  ConnectorHarness createHarness(String user) {
    return createHarness(Map.of("user", user));
  }

  ConnectorHarness createHarness(Map<String, Object> overrides) {
    int port = servers.getFirst().getAddress().port();
    Map<String, Object> configuration =
        new HashMap<>(
            Map.of("type", "clickhouse", "host", HOST, "port", port, "database", database));
    configuration.putAll(overrides);
    return new ConnectorHarness(ConformanceData.BACKEND, configuration).discoverTables();
  }

  void executeOnAll(String... statements) throws Exception {
    for (int index = 0; index < servers.size(); index++) {
      executeOn(index, statements);
    }
  }

  /** Runs statements in which "@" stands for the test's database. */
  void executeOn(int serverIndex, String... statements) throws Exception {
    for (String statement : statements) {
      servers.get(serverIndex).executeStatement(statement.replace("@", database));
    }
  }
}
