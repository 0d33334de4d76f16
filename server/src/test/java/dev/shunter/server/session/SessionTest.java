package dev.shunter.server.session;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunter.server.TestNode;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Settings, transactions, cursors, prepared statements and COPY, in both query protocols. */
@ParameterizedClass
@ValueSource(strings = {"simple", "extended"})
class SessionTest {
  private static TestNode node;

  private final String queryMode;
  private Connection connection;

  SessionTest(String queryMode) {
    this.queryMode = queryMode;
  }

  @BeforeAll
  static void startNode(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @BeforeEach
  void openConnection() throws SQLException {
    connection = node.connect("admin", "preferQueryMode=" + queryMode);
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  /** STR9. The cursor's rows exist already, so only their transfer takes time. */
  @Test
  void appliesTheStatementTimeoutToTheSendingOfRows() throws SQLException {
    connection.setAutoCommit(false);
    run("DECLARE numbers CURSOR FOR SELECT generate_series(1, 1000000)");
    run("SET statement_timeout = 5");
    assertThat(TestNode.catchState(connection, "FETCH ALL FROM numbers")).isEqualTo("57014");
  }

  @Test
  void explainsAsJson() throws Exception {
    JsonNode root =
        new ObjectMapper()
            .readTree(
                run("EXPLAIN (ANALYZE, FORMAT JSON) SELECT count(*) FROM sales.orders").getFirst())
            .get(0);
    assertThat(root.get("Execution Time").doubleValue()).isPositive();
    assertThat(root.get("Plan").findValuesAsText("Node Type"))
        .containsSubsequence("Aggregate", "Statement", "Scan");
    assertThat(root.findParent("Remote SQL").get("Actual Rows").intValue()).isEqualTo(10);
    assertThat(run("EXPLAIN (FORMAT JSON) TABLE sales.orders").getFirst())
        .contains("Plan Rows")
        .doesNotContain("Actual");
  }

  @Test
  void scopesSettingsToTransactionsAndSavepoints() throws SQLException {
    run("SET application_name = 'outer'", "BEGIN", "SET LOCAL application_name = 'local'");
    assertThat(
            run(
                "SAVEPOINT s",
                "SET application_name = 'inner'",
                "ROLLBACK TO s",
                "SHOW application_name"))
        .containsExactly("local");
    assertThat(run("COMMIT", "SHOW application_name")).containsExactly("outer");
    assertThat(run("BEGIN", "SET application_name = 'x'", "ROLLBACK", "SHOW application_name"))
        .containsExactly("outer");
    assertThat(catchState(connection, "SET application_name = 'x'; SELECT 1 / 0"))
        .isEqualTo("22012");
    assertThat(getReportedParameter("application_name")).isEqualTo("outer");
  }

  /** QRY54. The expected values are PostgreSQL's. */
  @ParameterizedTest
  @CsvSource({
    "-7, <-07>+07",
    "+2, <+02>-02",
    "5.5, <+05:30>-05:30",
    "0, <+00>-00",
    "europe/berlin, Europe/Berlin",
    "+05:30, +05:30"
  })
  void storesTheCanonicalFormOfATimeZone(String value, String expected) throws SQLException {
    assertThat(
            run(
                "SET TIME ZONE '" + value + "'",
                "SELECT current_setting('TimeZone'), now() AT TIME ZONE current_setting('TimeZone') = now()::timestamp"))
        .containsExactly(expected + "|t");
  }

  /** QRY57. */
  @Test
  void listsATimeoutInMilliseconds() throws SQLException {
    assertThat(
            run(
                "SET statement_timeout = '90s'",
                "SELECT setting, unit FROM pg_settings WHERE name = 'statement_timeout'"))
        .containsExactly("90000|ms");
  }

  @Test
  void appliesTheTimeZoneAndTheSearchPath() throws SQLException {
    assertThat(run("SET TIME ZONE 'Asia/Kolkata'", "SELECT timestamptz '2025-01-01 00:00+00'"))
        .containsExactly("2025-01-01 05:30:00+05:30");
    assertThat(catchState(connection, "TABLE orders")).isEqualTo("42P01");
    assertThat(
            run("SET search_path = missing, sales", "SELECT count(*), current_schema FROM orders"))
        .containsExactly("10|sales");
    assertThat(catchState(connection, "DISCARD ALL", "TABLE orders")).isEqualTo("42P01");
  }

  @Test
  void refusesStatementsInAFailedTransaction() throws SQLException {
    assertThat(catchState(connection, "BEGIN", "SAVEPOINT s", "SELECT 1 / 0")).isEqualTo("22012");
    assertThat(catchState(connection, "SELECT 1")).isEqualTo("25P02");
    assertThat(run("ROLLBACK TO s", "SELECT 1", "COMMIT")).containsExactly("1");
  }

  @Test
  void keepsNowConstantInATransaction() throws SQLException {
    List<String> start = run("BEGIN", "SELECT now()");
    assertThat(run("SELECT pg_sleep(0.01)", "SELECT now()")).isEqualTo(start);
    assertThat(run("COMMIT", "SELECT now()")).isNotEqualTo(start);
  }

  @Test
  void refusesASecondSnapshotUnderRepeatableRead() throws SQLException {
    assertThat(run("BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE sales.orders")).hasSize(10);
    assertThat(catchState(connection, "TABLE sales.orders")).isEqualTo("0A000");
    assertThat(run("ROLLBACK", "BEGIN", "TABLE sales.orders", "TABLE sales.orders")).hasSize(10);
  }

  @Test
  void scrollsACursor() throws SQLException {
    run("BEGIN", "DECLARE c SCROLL CURSOR FOR SELECT id FROM sales.orders ORDER BY id");
    assertThat(run("FETCH 3 FROM c")).containsExactly("1", "2", "3");
    assertThat(run("FETCH BACKWARD 5 FROM c")).containsExactly("2", "1");
    assertThat(run("FETCH LAST FROM c")).containsExactly("10");
    assertThat(run("FETCH RELATIVE -2 FROM c")).containsExactly("8");
    assertThat(run("MOVE 1 IN c", "FETCH ALL FROM c")).containsExactly("10");
    assertThat(run("FETCH PRIOR FROM c")).containsExactly("10");
    assertThat(catchState(connection, "COMMIT", "FETCH c")).isEqualTo("34000");
  }

  @Test
  void keepsAHeldCursorOnlyIfItsTransactionCommits() throws SQLException {
    String declaration = " CURSOR WITH HOLD FOR SELECT 7";
    run("DECLARE kept" + declaration, "BEGIN", "DECLARE dropped" + declaration, "ROLLBACK");
    assertThat(run("SELECT name FROM pg_cursors")).containsExactly("kept");
    assertThat(run("FETCH kept")).containsExactly("7");
    assertThat(catchState(connection, "FETCH dropped")).isEqualTo("34000");
    assertThat(catchState(connection, "CLOSE kept", "FETCH kept")).isEqualTo("34000");
  }

  @Test
  void preparesAndDeallocatesStatements() throws SQLException {
    run("PREPARE p(int) AS SELECT amount FROM sales.orders WHERE id = $1");
    assertThat(run("EXECUTE p(1 + 2)")).containsExactly("4.50");
    assertThat(run("EXPLAIN EXECUTE p(3)")).isNotEmpty();
    assertThat(catchState(connection, "DEALLOCATE p", "EXECUTE p(1)")).isEqualTo("26000");
  }

  @Test
  void copiesAQueryAsCsv() throws Exception {
    StringWriter output = new StringWriter();
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut(
            "COPY (SELECT * FROM sales.orders WHERE id < 3 ORDER BY id) TO STDOUT CSV HEADER",
            output);
    assertThat(output).hasToString("id,note,amount\n1,\"n,1\",1.50\n2,,3.00\n");
  }

  /** QRY120. */
  @Test
  void resetsASettingThatSetConfigSetsToNull() throws SQLException {
    assertThat(run("SELECT set_config('app.tenant', '7', NULL)", "SHOW app.tenant"))
        .containsExactly("7");
    assertThat(run("SELECT set_config('app.tenant', NULL, false)", "SHOW app.tenant"))
        .containsExactly("");
    assertThat(run("SET TimeZone = 'Asia/Tokyo'", "SELECT set_config('TimeZone', NULL, false)"))
        .doesNotContain("Asia/Tokyo")
        .isEqualTo(run("SHOW TimeZone"));
    assertThat(catchState(connection, "SELECT set_config(NULL, '7', false)")).isEqualTo("22004");
  }

  @Test
  void reportsObservationsAndModelVersions() throws SQLException {
    assertThat(run("SELECT 1", "SHOW shunter.last_observation_id")).containsExactly("");
    String id =
        run("TABLE sales.orders", "SELECT 1", "SHOW shunter.last_observation_id").getFirst();
    assertThat(run("SELECT count(*) FROM shunter.queries WHERE observation_id = '" + id + "'"))
        .containsExactly("1");
    waitUntil(
        () ->
            assertThat(run("SELECT shunter.get_observation_version('" + id + "') > 0"))
                .containsExactly("t"));
    assertThat(run("SHOW shunter.model_version"))
        .containsExactly(getReportedParameter("shunter.model_version"));
  }

  @Test
  void terminatesAnIdleTransaction() throws SQLException {
    String processId = run("SELECT pg_backend_pid()").getFirst();
    run("SET idle_in_transaction_session_timeout = '100ms'", "BEGIN");
    try (Connection observer = node.connect("admin")) {
      waitUntil(
          () ->
              assertThat(runSql(observer, "SELECT pid FROM pg_stat_activity"))
                  .doesNotContain(processId));
    }
    assertThat(connection.isValid(10)).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          25006 | INSERT INTO sales.orders VALUES (1)
          25006 | CREATE TABLE sales.t (a int)
          25P01 | DECLARE c CURSOR FOR SELECT 1
          42704 | SET no_such_parameter = 1
          42704 | SET shunter.polcy = 'pull'
          22023 | SET shunter.policy = 'fastest'
          22023 | SET statement_timeout = 'soon'
          55P02 | SET server_version = '9'
          0A000 | SET IntervalStyle = 'iso_8601'
          0A000 | EXPLAIN (FORMAT XML) SELECT 1
          57014 | SET statement_timeout = 50; SELECT pg_sleep(60)
          """)
  void reportsTheErrorCode(String state, String text) throws SQLException {
    assertThat(catchState(connection, text)).isEqualTo(state);
    assertThat(run("SELECT 1")).containsExactly("1");
  }

  private List<String> run(String... texts) throws SQLException {
    return runSql(connection, texts);
  }

  private String getReportedParameter(String name) throws SQLException {
    return connection.unwrap(PGConnection.class).getParameterStatus(name);
  }
}
