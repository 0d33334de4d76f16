package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.MySqlServer;
import dev.shunter.systemtest.conformance.ConnectorHarness.PushedRun;
import dev.shunter.systemtest.support.EmptyBackend;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;

/** A user's own database, with a password, and with server defaults that would change answers. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class MySqlDatabaseFixture {
  protected static final ZoneId UTC = ZoneId.of("UTC");

  /** Precedes a SELECT, and defines the numbers n from 1 to 900. */
  protected static final String SERIES =
      "WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 900)";

  private static final String PASSWORD = "pa&ss=wo;rd";

  protected final Engines engines;
  protected Sandbox sandbox;
  protected Connection writer;
  protected ConnectorHarness harness;

  MySqlDatabaseFixture(Engines engines) {
    this.engines = engines;
  }

  @BeforeAll
  void startBackend() throws SQLException {
    sandbox =
        Sandbox.up(EmptyBackend.createOptions(BackendKind.ROW_STORE).engines(engines).build());
    writer = ((MySqlServer) sandbox.getBackendServer(EmptyBackend.NAME)).openConnection();
    executeScript(
        """
        USE store; SET sql_mode = 'ALLOW_INVALID_DATES,NO_BACKSLASH_ESCAPES';
        CREATE USER reader@localhost IDENTIFIED BY '%s'; GRANT SELECT ON store.* TO reader@localhost;
        SET GLOBAL sql_mode = 'ANSI,TRADITIONAL,PAD_CHAR_TO_FULL_LENGTH', GLOBAL time_zone = '+05:30',
          GLOBAL sql_select_limit = 2, GLOBAL max_sort_length = 64, GLOBAL div_precision_increment = 0,
          GLOBAL autocommit = 0, GLOBAL sql_auto_is_null = 1;
        SET GLOBAL TRANSACTION ISOLATION LEVEL READ UNCOMMITTED\
        """
            .formatted(PASSWORD));
    harness = createHarness(Map.of());
  }

  @AfterAll
  void stopBackend() throws SQLException {
    try (Sandbox _ = sandbox;
        Connection _ = writer;
        ConnectorHarness _ = harness) {
      // All are closed, even if one of them was never created.
    }
  }

  protected final ConnectorHarness createHarness(Map<String, Object> replacedKeys) {
    Map<String, Object> keys = new HashMap<>(sandbox.getBackendConfiguration(EmptyBackend.NAME));
    keys.putAll(Map.of("user", "reader", "password", PASSWORD));
    keys.putAll(replacedKeys);
    return new ConnectorHarness(EmptyBackend.NAME, keys);
  }

  /** Returns the sum of the server's counters whose names match {@code pattern}. */
  protected final long readCounters(String pattern) throws SQLException {
    long sum = 0;
    try (Statement statement = writer.createStatement();
        ResultSet counters = statement.executeQuery("SHOW GLOBAL STATUS LIKE '" + pattern + "'")) {
      while (counters.next()) {
        sum += counters.getLong(2);
      }
    }
    return sum;
  }

  protected final void assertPushedRows(String query, String... expectedRows) {
    PushedRun run = harness.runPushed(query, UTC);
    assertThat(run.outcome()).as("%s", run).isEqualTo(new Outcome(List.of(expectedRows), null));
    assertThat(run.shortfall()).as("%s: %s", query, run).isNull();
  }

  protected final void assertIndependentOfPushdown(String query) {
    PushedRun run = harness.runPushed(query, UTC);
    UnaryOperator<Outcome> ordering =
        query.contains("ORDER BY") ? UnaryOperator.identity() : Outcome::sortRows;
    assertThat(ordering.apply(run.outcome()))
        .as("%s: %s", query, run)
        .isEqualTo(ordering.apply(harness.runUnpushed(query, UTC)));
    assertThat(run.outcome().errorCode()).as(query).isIn(null, "22003");
  }

  protected final void createTables(String script) throws SQLException {
    executeScript(script);
    harness.discoverTables();
  }

  protected final void executeScript(String script) throws SQLException {
    Sql.executeStatement(writer, script);
  }
}
