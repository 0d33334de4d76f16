package dev.shunter.systemtest.conformance;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.ClickHouseServer;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.sandbox.support.LocalFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.BeforeAll;

/**
 * A ClickHouse server with restricted users and two shards, on which each test has its own
 * database.
 */
abstract class ClickHouseFixture extends ConnectorFixture {
  private int databaseCount;
  private String database;

  ClickHouseFixture() {
    super(Engines.REAL, BackendKind.WAREHOUSE);
  }

  @BeforeAll
  void addUsersAndShards() throws Exception {
    restartServer(ConformanceData.readResource("clickhouse-users.xml"));
    executeStatements("CREATE DATABASE shard1", "CREATE DATABASE shard2");
  }

  void restartServer(String usersXml) throws Exception {
    Path directory = getServer().getAddress().directory();
    Path usersFile = LocalFiles.writeText(directory.resolve("users.xml"), usersXml);
    LocalFiles.writeText(
        LocalFiles.createDirectories(directory.resolve("clickhouse.d")).resolve("test.xml"),
        ConformanceData.readResource("clickhouse-server.xml")
            .formatted(usersFile, PortAllocator.allocateRange(1)));
    sandbox.kill(ConformanceData.BACKEND);
    sandbox.start(ConformanceData.BACKEND);
    executeStatement("SYSTEM START LISTEN TCP");
  }

  void createDatabase(String... statements) throws Exception {
    database = "database" + databaseCount++;
    executeStatement("CREATE DATABASE @ ENGINE = Atomic");
    executeStatements(statements);
  }

  CuttingProxy createProxy() throws IOException {
    return new CuttingProxy(ServerSocketFactory.getDefault(), getServer().getAddress().port());
  }

  String getDatabase() {
    return database;
  }

  ConnectorHarness createHarness(Map<String, Object> overrides) {
    Map<String, Object> configuration = new HashMap<>(getConfiguration());
    configuration.put("database", database);
    configuration.putAll(overrides);
    return new ConnectorHarness(ConformanceData.BACKEND, configuration).discoverTables();
  }

  /** Runs a statement in which "@" stands for the test's database. */
  String executeStatement(String text) throws Exception {
    return ((ClickHouseServer) getServer())
        .executeStatement(text.replace("@", String.valueOf(database)));
  }

  long countSelectedRows() throws Exception {
    return Long.parseLong(
        executeStatement("SELECT value FROM system.events WHERE event = 'SelectedRows'").strip());
  }

  void executeStatements(String... statements) throws Exception {
    for (String statement : statements) {
      executeStatement(statement);
    }
  }
}
