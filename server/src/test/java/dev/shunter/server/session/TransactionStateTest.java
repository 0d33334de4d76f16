package dev.shunter.server.session;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.readRows;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.TestNode;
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
