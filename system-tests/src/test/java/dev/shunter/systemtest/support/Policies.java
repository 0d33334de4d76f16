package dev.shunter.systemtest.support;

import dev.shunter.sandbox.data.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/** Sets the placement policy of a test's queries so that a failure can be repeated. */
public final class Policies {
  private static final int MAXIMUM_SEED = 999_999;

  private Policies() {}

  /**
   * Sets {@code policy}, and returns the value to report. The policy {@code random} gets a seed
   * that depends only on {@code queryText} and {@code runIndex}.
   */
  public static String applyPolicy(
      Connection connection, String policy, String queryText, int runIndex) throws SQLException {
    String value =
        policy.equals("random")
            ? "random:" + (1 + Math.floorMod(queryText.hashCode() + runIndex, MAXIMUM_SEED))
            : policy;
    Sql.executeStatement(connection, "SET shunter.policy = " + Sql.quoteLiteral(value));
    return value;
  }
}
