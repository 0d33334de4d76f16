package dev.shunter.systemtest.sql;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.ManagedServer;
import dev.shunter.sandbox.engine.PostgresServer;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** A planner over the PostgreSQL backends {@code sales} and {@code billing}. */
final class TwoBackendFixture {
  private TwoBackendFixture() {}

  /** Starts the servers, and runs {@code script} in both backends. */
  static Sandbox startSandbox(String name, String script) throws SQLException {
    Sandbox sandbox =
        Sandbox.up(
            SandboxOptions.createBuilder(SharedFixtures.createDirectory(name))
                .schema(
                    new DatasetSchema(
                        Map.of("sales", BackendKind.ROW_STORE, "billing", BackendKind.ROW_STORE),
                        List.of()))
                .dataDirectory(SharedFixtures.createDirectory(name + "-data"))
                .engines(Engines.REAL)
                .plannerCount(1)
                .build());
    for (ManagedServer server : sandbox.getServers()) {
      if (server instanceof PostgresServer backend) {
        runScript(backend.openConnection(), script);
      }
    }
    return sandbox;
  }

  /** Runs {@code script}, and closes {@code connection}. */
  static void runScript(Connection connection, String script) throws SQLException {
    try (connection) {
      Sql.executeStatement(connection, script);
    }
  }
}
