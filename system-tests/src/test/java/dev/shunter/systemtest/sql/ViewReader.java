package dev.shunter.systemtest.sql;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxSecrets;
import dev.shunter.systemtest.support.AccountCommands;
import dev.shunter.systemtest.support.Queries;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/**
 * The user {@code viewer}, with the administrator's password and only the grant {@code reports}.
 */
final class ViewReader {
  private ViewReader() {}

  static void addAccount(Sandbox sandbox) {
    AccountCommands.runCommand(
        sandbox, sandbox.getSecrets().readPassword(), "user add viewer --grant reports");
  }

  static Connection openConnection(Sandbox sandbox) throws SQLException {
    String url = sandbox.getCluster().planners().getFirst().jdbcUrl();
    return DriverManager.getConnection(
        url.replace("user=" + SandboxSecrets.ADMINISTRATOR, "user=viewer"));
  }

  /** Returns the rows of the query {@code text}, or its SQLSTATE. */
  static String readOutcome(Connection connection, String text) {
    try {
      return Queries.readRows(connection, text).toString();
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }
}
