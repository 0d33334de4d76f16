package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.PlannerDescription;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.engine.ReplicatedPostgres;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three planner processes, which share a backend's accepted primary through their catalog. */
final class PostgresFailoverClusterTest {
  private static final String BALANCE = "SELECT amount FROM shop.balances";
  private static final String RESET = "SELECT shunter.reset_primary('shop')";
  private static final String CONFLICT = "HV00N .*conflicting primaries.*";

  /** KA24, HIST11 and REL91. */
  @Test
  void remembersTheSuccessorAcrossARestartOfAllPlanners() throws Exception {
    try (var servers = new ReplicatedPostgres(SharedFixtures.createDirectory("replicated"))) {
      servers.primary.executeStatement(
          """
          CREATE ROLE reader LOGIN IN ROLE pg_read_all_data;
          CREATE TABLE balances AS SELECT 1 AS amount
          """);
      try (Sandbox sandbox =
          Sandbox.up(
              SharedFixtures.createSandboxOptions("failover")
                  .backends("sales")
                  .plannerSetting(
                      "backends.shop",
                      PostgresStandbyTest.createConfiguration(
                          servers.primary.getPort(), List.of(servers.standby.getPort())))
                  .build())) {
        waitForOutcome(sandbox, "1");
        servers.primary.stop();
        waitForOutcome(sandbox, "HV00N .*no host responds as the primary.*");

        servers.standby.executeStatement("SELECT pg_promote()");
        servers.standby.executeStatement("UPDATE balances SET amount = 3");
        waitForOutcome(sandbox, "3");

        List<PlannerDescription> planners = sandbox.getCluster().planners();
        planners.forEach(planner -> sandbox.kill(planner.name()));
        servers.standby.stop();
        servers.primary.start();
        planners.parallelStream().forEach(planner -> sandbox.start(planner.name()));
        waitForOutcome(sandbox, CONFLICT);

        servers.standby.start();
        assertThat(readOutcome(planners.getFirst(), RESET))
            .matches("55000 .*exactly one running primary.*");
        assertThat(readOutcome(planners.getFirst(), RESET.replace("shop", "sales")))
            .matches("42704 .*failover_hosts.*");
        servers.primary.stop();
        waitForOutcome(sandbox, CONFLICT);

        assertThat(readOutcome(planners.getLast(), RESET))
            .isEqualTo("127.0.0.1:" + servers.standby.getPort());
        waitForOutcome(sandbox, "3");
      }
    }
  }

  /**
   * Waits until each planner's outcome matches {@code pattern}. No other balance may precede it.
   */
  private static void waitForOutcome(Sandbox sandbox, String pattern) throws InterruptedException {
    for (PlannerDescription planner : sandbox.getCluster().planners()) {
      waitUntil(
          "the outcome of %s matches %s".formatted(planner.name(), pattern),
          Duration.ofSeconds(60),
          () -> {
            String outcome = readOutcome(planner, BALANCE);
            assertThat(outcome).matches(pattern + "|(HV00N|57P03) .*");
            return outcome.matches(pattern);
          });
    }
  }

  /** Returns the value of {@code query}, or the SQLSTATE and the message of its error. */
  private static String readOutcome(PlannerDescription planner, String query) {
    try (Connection connection = DriverManager.getConnection(planner.jdbcUrl())) {
      return Queries.readValue(connection, query);
    } catch (SQLException error) {
      return error.getSQLState() + " " + error.getMessage().replace('\n', ' ');
    }
  }
}
