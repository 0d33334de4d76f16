package dev.shunter.systemtest.conformance;

import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.VersionedEngine;
import dev.shunter.sandbox.support.Tasks;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/** An empty PostgreSQL server, and connectors to it under the backend name {@code shop}. */
final class PostgresFixture implements AutoCloseable {
  private final ReferenceDatabase server =
      ReferenceDatabase.startEmpty(
          SharedFixtures.createDirectory("postgresql"),
          VersionedEngine.POSTGRESQL.getSelectedVersion());
  private final Connection connection =
      Tasks.callStep("connect to PostgreSQL", server::openConnection);

  /** Returns a superuser's connection to the database {@code postgres}. */
  Connection getConnection() {
    return connection;
  }

  int getPort() {
    return server.getPort();
  }

  ConnectorHarness createHarness(Map<String, Object> overrides) {
    Map<String, Object> configuration =
        new HashMap<>(
            Map.of(
                "type",
                "postgresql",
                "host",
                "127.0.0.1",
                "database",
                "postgres",
                "user",
                "postgres"));
    configuration.put("port", getPort());
    configuration.putAll(overrides);
    return new ConnectorHarness("shop", configuration);
  }

  Connection openDatabase(String database) throws SQLException {
    return DriverManager.getConnection(
        server.getJdbcUrl().replace("/postgres?", "/" + database + "?"));
  }

  void executeIn(String database, String text) throws SQLException {
    try (Connection other = openDatabase(database)) {
      Sql.executeStatement(other, text);
    }
  }

  void executeStatement(String text) throws SQLException {
    Sql.executeStatement(connection, text);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
    server.close();
  }
}
