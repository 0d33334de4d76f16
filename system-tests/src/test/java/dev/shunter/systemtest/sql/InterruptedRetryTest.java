package dev.shunter.systemtest.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.PostgresServer;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** DDL in one backend while each run of a query waits for another backend. */
class InterruptedRetryTest {
  private static final String TABLES =
      """
      CREATE SCHEMA IF NOT EXISTS sales;
      CREATE SCHEMA IF NOT EXISTS billing;
      CREATE TABLE sales.orders AS SELECT 1 AS id;
      CREATE MATERIALIZED VIEW sales.totals AS SELECT 1 AS id
      """;

  /** Each read of the view lasts until a {@code REFRESH} in the backend sales has ended. */
  private static final String REFRESHING_VIEW =
      """
      CREATE EXTENSION dblink;
      CREATE FUNCTION billing.refresh_totals() RETURNS integer STABLE SECURITY DEFINER RETURN
        sign(length(dblink_exec(%s, 'REFRESH MATERIALIZED VIEW sales.totals')));
      CREATE VIEW billing.delayed AS SELECT billing.refresh_totals() AS id
      """;

  @Test
  @KnownBug(id = "STR644", symptom = "the outcome beside REFRESH.*but was: \"40001\"")
  void answersAQueryWhoseWaitsOverlapARefresh() throws SQLException {
    try (Sandbox sandbox = TwoBackendFixture.startSandbox("interrupted-retry", TABLES);
        Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      String salesUrl = ((PostgresServer) sandbox.getBackendServer("sales")).getJdbcUrl();
      TwoBackendFixture.runScript(
          ((PostgresServer) sandbox.getBackendServer("billing")).openConnection(),
          REFRESHING_VIEW.formatted(Sql.quoteLiteral(salesUrl.substring("jdbc:".length()))));
      assertThat(ViewReader.readOutcome(connection, "TABLE billing.delayed")).isEqualTo("[[1]]");
      Sql.executeStatement(connection, "SET shunter.policy = ordered");

      assertThat(
              ViewReader.readOutcome(
                  connection,
                  "SELECT count(*) FROM sales.totals a JOIN billing.delayed d ON d.id = a.id"
                      + " JOIN sales.orders b ON b.id = d.id * d.id"))
          .as("the outcome beside REFRESH")
          .isEqualTo("[[1]]");
    }
  }
}
