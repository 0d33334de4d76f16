package dev.shunter.server.session;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.readRows;
import static dev.shunter.server.TestNode.runSql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.TestNode;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;

/** The message at which the state of a session changes. */
class TransactionStateTest {
  private static TestNode node;

  private Connection connection;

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
    connection = node.connect("admin");
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  /** USER3. */
  @Test
  void convertsAParameterWithTheTimeOfItsOwnTransaction() throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT ?::timestamptz = now(), ?::date = current_date - 1")) {
      statement.setObject(1, "now", Types.OTHER);
      statement.setObject(2, "yesterday", Types.OTHER);
      for (int index = 0; index < 8; index++) {
        assertThat(readRows(statement.executeQuery())).containsExactly("t|t");
      }
    }
  }

  /** USER26. */
  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "ROLLBACK"})
  void convertsALiteralWithTheTimeOfItsOwnTransaction(String end) throws SQLException {
    try (Connection client = node.connect("admin", "preferQueryMode=simple")) {
      runSql(client, "BEGIN", "SELECT pg_sleep(0.01)");
      runSql(
          client, end + "; SELECT set_config('my.same', (timestamptz 'now' = now())::text, false)");
      assertThat(runSql(client, "SHOW my.same")).containsExactly("true");
    }
  }

  /** The request is parsed as a whole before its first statement runs. */
  @Test
  void runsNoStatementOfARequestWithASyntaxError() throws SQLException {
    try (Connection client = node.connect("admin", "preferQueryMode=simple")) {
      runSql(client, "CREATE TEMP VIEW totals AS SELECT 1");
      assertThat(catchState(client, "DROP VIEW totals; COMMIT; CREATE TEMP VIEW totals AS SELEC 2"))
          .isEqualTo("42601");
      assertThat(runSql(client, "TABLE totals")).containsExactly("1");
    }
  }

  @Test
  void declaresACursorInTheImplicitBlockOfARequest() throws SQLException {
    try (Connection client = node.connect("admin", "preferQueryMode=simple")) {
      assertThat(catchState(client, "DECLARE numbers CURSOR FOR VALUES (1); FETCH 1 FROM numbers"))
          .as("the SQLSTATE of the request")
          .isNull();
    }
  }

  /** Sequelize sends this statement on each new connection. */
  @Test
  void setsTheTimeZoneToAnInterval() throws SQLException {
    assertThat(catchState(connection, "SET TIME ZONE INTERVAL '+02:00' HOUR TO MINUTE"))
        .as("the SQLSTATE of SET")
        .isNull();
    assertThat(runSql(connection, "SELECT timestamptz '2020-01-01 12:00+00'::text"))
        .containsExactly("2020-01-01 14:00:00+02");
  }

  @Test
  void copiesInTheEncodingOfTheClient() throws Exception {
    try (Connection client = node.connect("admin", "allowEncodingChanges=true")) {
      runSql(client, "SET client_encoding = 'WIN1252'");
      var output = new ByteArrayOutputStream();
      client
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY (SELECT chr(233)) TO STDOUT (ENCODING 'WIN1252')", output);
      assertThat(output.toByteArray()).containsExactly(233, '\n');
    }
  }

  /** With a fetch size, pgJDBC suspends the portal of FETCH. */
  @Test
  void keepsTheRowsOfASuspendedFetchAfterItsCursorIsClosed() throws SQLException {
    connection.setAutoCommit(false);
    runSql(connection, "DECLARE numbers CURSOR FOR SELECT generate_series(1, 20000)");
    try (PreparedStatement statement = connection.prepareStatement("FETCH ALL FROM numbers")) {
      statement.setFetchSize(1000);
      ResultSet rows = statement.executeQuery();
      runSql(connection, "CLOSE numbers");
      assertThat(catchState(() -> assertThat(readRows(rows)).hasSize(20_000)))
          .as("the SQLSTATE of the remaining rows")
          .isNull();
    }
  }

  /** As asyncpg's {@code cursor.forward()} does. */
  @Test
  void movesInAPortalThatWasBoundButNotExecuted() throws Exception {
    runSql(connection, "BEGIN", "PREPARE series AS SELECT generate_series(1, 10)");
    bindPortal("numbers", "series");
    assertThat(catchState(connection, "MOVE FORWARD 5 numbers"))
        .as("the SQLSTATE of MOVE")
        .isNull();
    assertThat(runSql(connection, "FETCH 1 FROM numbers")).containsExactly("6");
  }

  /** USER306. */
  @ParameterizedTest
  @ValueSource(strings = {"CLOSE numbers", "CLOSE ALL"})
  void closesAPortalThatWasBoundButNotExecuted(String command) throws Exception {
    runSql(connection, "BEGIN", "PREPARE series AS SELECT generate_series(1, 10)");
    bindPortal("numbers", "series");
    runSql(connection, command);
    assertThat(runSql(connection, "SELECT name FROM pg_cursors")).isEmpty();
  }

  /** USER306. */
  @Test
  void fetchesFromAPortalThatWasBoundButNotExecuted() throws Exception {
    runSql(connection, "BEGIN", "PREPARE series AS SELECT generate_series(1, 10)");
    bindPortal("numbers", "series");
    assertThat(runSql(connection, "FETCH 2 FROM numbers")).containsExactly("1", "2");
  }

  /** Sends Bind and Flush on pgJDBC's stream, since its API executes each portal that it binds. */
  private void bindPortal(String portalName, String statementName) throws Exception {
    Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
    field.setAccessible(true);
    var stream = (PGStream) field.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
    // The three counts of formats and parameters are 0, in two bytes each.
    byte[] body = (portalName + "\0" + statementName + "\0" + "\0".repeat(6)).getBytes(UTF_8);
    stream.sendChar('B');
    stream.sendInteger4(Integer.BYTES + body.length);
    stream.send(body);
    stream.sendChar('H');
    stream.sendInteger4(Integer.BYTES);
    stream.flush();
    assertThat((char) stream.receiveChar()).as("the type of BindComplete").isEqualTo('2');
    assertThat(stream.receiveInteger4()).isEqualTo(Integer.BYTES);
  }

  /** USER8. */
  @Test
  void refusesAnotherIsolationLevelInsideASavepoint() throws SQLException {
    runSql(connection, "BEGIN", "SAVEPOINT s", "SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
    assertThat(catchState(connection, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"))
        .isEqualTo("25001");
    assertThat(runSql(connection, "ROLLBACK TO s", "SHOW transaction_isolation"))
        .containsExactly("read committed");
  }

  /** USER8. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE sales.orders; RESET ALL; TABLE sales.orders",
        "TABLE sales.orders; SET default_transaction_isolation = 'read committed'; TABLE sales.orders",
        "TABLE sales.orders; EXPLAIN ANALYZE TABLE sales.orders",
        "RESET transaction_isolation"
      })
  void keepsTheIsolationLevelOfTheRunningTransaction(String script) throws SQLException {
    runSql(connection, "SET default_transaction_isolation = 'repeatable read'", "BEGIN");
    assertThat(catchState(connection, script)).isEqualTo("0A000");
  }

  /** USER8. */
  @Test
  void appliesARaisedDefaultLevelToTheNextTransaction() throws SQLException {
    runSql(connection, "BEGIN", "SET default_transaction_isolation = 'serializable'");
    assertThat(runSql(connection, "TABLE sales.orders", "TABLE sales.orders")).hasSize(10);
    assertThat(runSql(connection, "COMMIT", "SHOW transaction_isolation"))
        .containsExactly("serializable");
  }

  /** USER9. pgJDBC accepts no other encoding at the end of a request. */
  @Test
  void appliesTheEncodingToTheRestOfARequest() throws Exception {
    try (PreparedStatement statement =
            connection.prepareStatement(
                "SELECT 'ü', set_config('client_encoding', 'LATIN1', true)");
        ResultSet rows = statement.executeQuery()) {
      assertThat(rows.next()).isTrue();
      assertThat(rows.getBytes(1)).isEqualTo("ü".getBytes(StandardCharsets.ISO_8859_1));
    }
  }

  /** USER10. */
  @Test
  void closesTheCursorsOfARolledBackSavepoint() throws SQLException {
    String declaration = "DECLARE later CURSOR WITH HOLD FOR SELECT 2";
    runSql(connection, "BEGIN", "DECLARE earlier CURSOR FOR SELECT 1", "SAVEPOINT s", declaration);
    runSql(connection, "ROLLBACK TO s", declaration, "ROLLBACK TO s");
    assertThat(runSql(connection, "FETCH earlier", "COMMIT")).containsExactly("1");
    assertThat(catchState(connection, "FETCH later")).isEqualTo("34000");
  }

  /** QRY14. */
  @Test
  void keepsTheInstantOfATimeLiteralOfAPreparedStatement() throws SQLException {
    runSql(
        connection,
        "SET TimeZone = 'UTC'",
        """
        PREPARE p AS SELECT extract(epoch FROM timestamptz '1970-01-01 12:00')::int,
          'now'::timestamptz < now(), timestamptz '1970-01-01 12:00'::text""",
        "SELECT pg_sleep(0.01)",
        "SET TimeZone = 'Asia/Tokyo'");
    assertThat(runSql(connection, "EXECUTE p")).containsExactly("43200|t|1970-01-01 21:00:00+09");
  }

  @Test
  void seeksInBothDirectionsOfACursorOfSeveralBatches() throws SQLException {
    runSql(connection, "BEGIN", "DECLARE c CURSOR FOR SELECT * FROM generate_series(1, 20000)");
    assertThat(runSql(connection, "FETCH LAST c")).containsExactly("20000");
    assertThat(runSql(connection, "FETCH BACKWARD ALL c"))
        .isEqualTo(IntStream.range(1, 20000).mapToObj(index -> "" + (20000 - index)).toList());
    assertThat(runSql(connection, "FETCH ABSOLUTE 8193 c")).containsExactly("8193");
  }
}
