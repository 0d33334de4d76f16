package dev.shunter.systemtest.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.engine.PostgresServer;
import dev.shunter.systemtest.support.SharedFixtures;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/** Compares sessions with PostgreSQL's. A {@code |} separates the simple queries of a script. */
@Timeout(300)
class SessionScriptTest {
  private static Sandbox sandbox;

  @BeforeAll
  static void startSandbox() {
    sandbox =
        Sandbox.up(
            SandboxOptions.createBuilder(SharedFixtures.createDirectory("scripts"))
                .schema(new DatasetSchema(Map.of("store", BackendKind.ROW_STORE), List.of()))
                .dataDirectory(SharedFixtures.createDirectory("scripts-data"))
                .engines(Engines.REAL)
                .plannerCount(1)
                .build());
  }

  @AfterAll
  static void stopSandbox() {
    sandbox.close();
  }

  /** USER308. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELEC 2",
        "SELECT 1 FROM",
        "CREATE TEMP VIEW totals AS SELECT 1 +",
        "CREATE TEMP RECURSIVE VIEW totals (n) AS SELECT 1 +",
        "EXPLAIN SELECT 1 +",
        "PREPARE totals AS SELECT 1 +",
        "EXECUTE totals (1 +)",
        "EXPLAIN EXECUTE totals (1 +)",
        "DECLARE totals CURSOR FOR SELECT 1 +",
        "COPY (SELECT 1 +) TO STDOUT",
        "COPY (SELECT 1) TO STDOUT (FORMAT csv) totals",
        "SET search_path",
        "SELECT absent; SELEC 2",
        "DELETE FROM absent; SELEC 2",
        "SELECT absent",
        "SELECT 1 UNION SELECT 1, 2",
        "SELECT 'x'::int",
        "CREATE TEMP VIEW totals AS SELECT 1; TABLE totals",
        "PREPARE totals (int) AS SELECT $1; EXECUTE totals (1 + 1)"
      })
  void runsEarlierStatementsUnlessALaterOneHasASyntaxError(String statement) throws Exception {
    assertSameOutcomes(
        "SET my.step = 'first' | SET my.step = 'second'; COMMIT; " + statement + " | SHOW my.step");
  }

  /** QRY522. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DECLARE c CURSOR FOR VALUES (1), (2); FETCH 1 FROM c | FETCH 1 FROM c",
        "SELECT 1; DECLARE c CURSOR FOR VALUES (1) | DECLARE c CURSOR FOR VALUES (1);",
        "DECLARE c CURSOR FOR VALUES (1); COMMIT; FETCH c | DECLARE c CURSOR FOR VALUES (1)",
        "COMMIT; DECLARE c CURSOR FOR VALUES (1); FETCH c",
        "DECLARE c CURSOR FOR VALUES (1), (2); BEGIN | FETCH c | COMMIT | FETCH c",
        "DECLARE c CURSOR WITH HOLD FOR VALUES (1); SELECT 1 / 0 | FETCH c",
        "SELECT 1; DISCARD ALL | DISCARD ALL;; | DISCARD ALL",
        "SELECT 1; SAVEPOINT s | SELECT 1; COMMIT AND CHAIN | SELECT 1; RELEASE s"
      })
  void runsARequestInAnImplicitBlock(String script) throws Exception {
    assertSameOutcomes(script);
  }

  /** USER307. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INTERVAL '+02:00' HOUR TO MINUTE",
        "INTERVAL '+00:00' HOUR TO MINUTE",
        "INTERVAL '-09:30:45' HOUR TO MINUTE",
        "INTERVAL '1:10'",
        "INTERVAL '-5:45' HOUR",
        "INTERVAL '5' HOUR",
        "INTERVAL '90' MINUTE",
        "INTERVAL '90' HOUR TO MINUTE",
        "INTERVAL '90'",
        "INTERVAL(0) '-1:00:00.7'",
        "INTERVAL '1:00:00.7'",
        "INTERVAL(7) '1:00'",
        "INTERVAL '1' DAY",
        "INTERVAL '1 day'",
        "INTERVAL '1 month'",
        "INTERVAL 'infinity'",
        "INTERVAL 'east'"
      })
  void setsTheTimeZoneToAnInterval(String zone) throws Exception {
    assertSameOutcomes(
        "SET TIME ZONE 'UTC' | SET TIME ZONE "
            + zone
            + " | SHOW TIME ZONE | SELECT timestamptz '2020-01-01 12:00+00'::text");
  }

  /** USER412. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "COPY (SELECT 'é€' AS é, NULL) TO STDOUT (ENCODING 'win1252', HEADER, NULL '€')",
        "COPY (SELECT 'é') TO STDOUT WITH CSV ENCODING 'Latin-1'",
        "COPY (SELECT '€') TO STDOUT (ENCODING 'LATIN1')",
        "COPY (SELECT 1 AS €) TO STDOUT (ENCODING 'LATIN1', HEADER)",
        "COPY (SELECT NULL) TO STDOUT (ENCODING 'LATIN1', NULL '€')",
        "COPY (SELECT 'é') TO STDOUT (ENCODING 'UTF8')"
      })
  void copiesInTheNamedEncoding(String statement) throws Exception {
    assertSameOutcomes(statement);
  }

  private static void assertSameOutcomes(String script) throws Exception {
    PostgresServer postgres =
        Iterables.getOnlyElement(Iterables.filter(sandbox.getServers(), PostgresServer.class));
    try (Connection reference = postgres.openConnection();
        Connection planner =
            DriverManager.getConnection(sandbox.getCluster().planners().getFirst().jdbcUrl())) {
      assertThat(runScript(planner, script)).as(script).isEqualTo(runScript(reference, script));
    }
  }

  /** Returns the SQLSTATE or the output of each request. */
  private static List<String> runScript(Connection connection, String script) throws Exception {
    BaseConnection session = connection.unwrap(BaseConnection.class);
    session.getQueryExecutor().setPreferQueryMode(PreferQueryMode.SIMPLE);
    List<String> outcomes = new ArrayList<>();
    for (String request : Splitter.on('|').trimResults().split(script)) {
      try {
        outcomes.add(
            request.startsWith("COPY") ? readCopy(session, request) : readValues(session, request));
      } catch (SQLException error) {
        outcomes.add(error.getSQLState());
      }
    }
    return outcomes;
  }

  private static String readCopy(BaseConnection session, String request)
      throws SQLException, IOException {
    var output = new ByteArrayOutputStream();
    session.getCopyAPI().copyOut(request, output);
    return HexFormat.of().formatHex(output.toByteArray());
  }

  private static String readValues(Connection session, String request) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = session.createStatement()) {
      statement.setEscapeProcessing(false);
      for (boolean hasRows = statement.execute(request);
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        ResultSet rows = statement.getResultSet();
        while (hasRows && rows.next()) {
          values.add(rows.getString(1));
        }
      }
    }
    return values.toString();
  }
}
