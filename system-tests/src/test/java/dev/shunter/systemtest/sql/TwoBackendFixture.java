package dev.shunter.systemtest.sql;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.ManagedServer;
import dev.shunter.sandbox.engine.PostgresServer;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;

/** A planner over the PostgreSQL backends {@code sales} and {@code billing}. */
final class TwoBackendFixture {
  private TwoBackendFixture() {}

  /** Starts the servers, and runs {@code script} in both backends. */
  static Sandbox startSandbox(String name, String script) throws SQLException {
    Sandbox sandbox =
        Sandbox.up(
            SharedFixtures.createEmptySandboxOptions(
                    name, Map.of("sales", BackendKind.ROW_STORE, "billing", BackendKind.ROW_STORE))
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
