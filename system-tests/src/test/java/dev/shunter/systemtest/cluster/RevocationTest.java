package dev.shunter.systemtest.cluster;

import static dev.shunter.systemtest.support.Queries.readValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.PostgresServer;
import dev.shunter.systemtest.support.AccountCommands;
import dev.shunter.systemtest.support.Conditions;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Statements that reach a planner before it has learned of a change of the accounts. */
class RevocationTest {
  private static final String PASSWORD = "secret";

  /** The planner is paused during the changes, and finds the requests queued when it resumes. */
  @Test
  void appliesEveryReturnedChangeOnAPlannerThatMissedIt() throws Exception {
    try (Sandbox sandbox =
            Sandbox.up(
                SharedFixtures.createSandboxOptions("revocation").backends("sales").build());
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      runCommands(
          sandbox,
          "role set analysts --grant sales",
          "user add ana --role analysts",
          "user add bob",
          "user add eve",
          "user add root --administrator");
      String url =
          "jdbc:postgresql://127.0.0.1:"
              + sandbox.getCluster().planners().getLast().port()
              + "/shunter?sslmode=disable&preferQueryMode=simple";
      record Check(String user, String text, String expectedOutcome) {}
      String query = "SELECT count(*) > 0 FROM sales.carriers";
      List<Check> checks =
          List.of(
              new Check("ana", query, "42501"),
              new Check("ana", "EXPLAIN " + query, "42501"),
              new Check("ana", "SELECT pg_has_role('analysts', 'member')", "f"),
              new Check("root", "SELECT pg_reload_conf()", "42501"),
              new Check("root", "SELECT count(DISTINCT usename) FROM pg_stat_activity", "1"),
              new Check("bob", query, "t"));
      List<Callable<String>> requests = new ArrayList<>();
      for (Check check : checks) {
        Connection connection = DriverManager.getConnection(url, check.user(), PASSWORD);
        requests.add(() -> readValue(connection, check.text()));
        assertThat(readOutcome(requests.getLast()))
            .as(check.text())
            .isNotEqualTo(check.expectedOutcome());
      }
      requests.add(
          () -> readValue(DriverManager.getConnection(url, "eve", PASSWORD), "SHOW is_superuser"));

      sandbox.pause("planner3");
      runCommands(
          sandbox,
          "user alter ana --revoke-role analysts",
          "user alter bob --role analysts",
          "user remove eve",
          "user alter root --no-administrator");
      List<Future<String>> outcomes =
          requests.stream().map(request -> threads.submit(() -> readOutcome(request))).toList();
      sandbox.resume("planner3");

      for (int index = 0; index < checks.size(); index++) {
        Check check = checks.get(index);
        assertThat(outcomes.get(index).get())
            .as(check.toString())
            .isEqualTo(check.expectedOutcome());
      }
      assertThat(outcomes.getLast().get()).isEqualTo("28P01");

      // ADM125: only the run before the revocation has a time and row counts.
      try (Connection connection = DriverManager.getConnection(url, "ana", PASSWORD)) {
        assertThat(
                readValue(
                    connection,
                    "SELECT count(*) FROM shunter.queries WHERE NOT is_exploration AND text = '"
                        + query
                        + "'"))
            .as("runs of the query")
            .isEqualTo("1");
      }
    }
  }

  /** ADM125. The planner had a majority moments ago, as it believes after its clock stood still. */
  @Test
  void runsNoQueryBeforeAMajorityHasConfirmedItsRights() throws Exception {
    try (Sandbox sandbox =
            Sandbox.up(
                SharedFixtures.createSandboxOptions("unconfirmed").backends("sales").build());
        Connection connection =
            DriverManager.getConnection(sandbox.getCluster().planners().getLast().jdbcUrl())) {
      // A run would report this limit, which depends on the rows.
      String query = "SELECT max(repeat('x', 1000000 + n)) FROM generate_series(1, 4096) n";
      assertThat(readOutcome(() -> readValue(connection, query))).isEqualTo("53200");
      readValue(connection, "SELECT 1");
      sandbox.pause("planner1");
      sandbox.pause("planner2");
      assertThatThrownBy(() -> readValue(connection, query))
          .hasFieldOrPropertyWithValue("SQLState", "57P03");
      sandbox.resume("planner1");
      sandbox.resume("planner2");
    }
  }

  /** OPS760. The planner cannot know of a revocation during the run, whose error quotes a value. */
  @Test
  void sendsNoErrorOfARunBeforeAMajorityHasConfirmedItsRights() throws Exception {
    try (Sandbox sandbox =
            Sandbox.up(
                SharedFixtures.createSandboxOptions("failed-run")
                    .engines(Engines.REAL)
                    .backends("sales")
                    .build());
        var threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection backend = ((PostgresServer) sandbox.getBackendServer("sales")).openConnection();
        Connection connection =
            DriverManager.getConnection(sandbox.getCluster().planners().getLast().jdbcUrl())) {
      String query = "SELECT max(name::integer) FROM sales.carriers";
      readValue(connection, "SELECT set_config('shunter.policy', 'push', false)");
      assertThat(readOutcome(() -> readValue(connection, query))).isEqualTo("22P02");
      Sql.executeStatement(backend, "BEGIN; LOCK sales.carriers");
      Future<Throwable> error =
          threads.submit(() -> catchThrowable(() -> readValue(connection, query)));
      Conditions.waitUntil(
          "the query waits for the lock",
          Duration.ofMinutes(1),
          () -> !readValue(backend, "SELECT count(*) FROM pg_locks WHERE NOT granted").equals("0"));
      sandbox.pause("planner1");
      sandbox.pause("planner2");
      Sql.executeStatement(backend, "COMMIT");
      assertThat(error.get()).hasFieldOrPropertyWithValue("SQLState", "57P03");
      sandbox.resume("planner1");
      sandbox.resume("planner2");
    }
  }

  private static void runCommands(Sandbox sandbox, String... commands) {
    for (String command : commands) {
      AccountCommands.runCommand(sandbox, PASSWORD, command);
    }
  }

  /** Returns the value or the SQLSTATE of the first attempt that finds a majority. */
  private static String readOutcome(Callable<String> request) throws Exception {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(90).toNanos();
    while (true) {
      try {
        return request.call();
      } catch (SQLException error) {
        if (!error.getSQLState().equals("57P03") || System.nanoTime() > deadlineNanos) {
          return error.getSQLState();
        }
      }
    }
  }
}
