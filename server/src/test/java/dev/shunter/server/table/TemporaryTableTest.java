package dev.shunter.server.table;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import dev.shunter.testing.KnownBug;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

/** What a comparison with PostgreSQL cannot show: isolation, limits and resources. */
class TemporaryTableTest {
  private static final String NO_SPILL = "shunter_spill_bytes 0.0\n";
  private static final String CREATE_LARGE_TABLE =
      "CREATE TEMP TABLE %s AS SELECT g, md5(g::text) FROM generate_series(1, 150000) g";

  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws Exception {
    node =
        new TestNode(
            directory,
            TestNode.BASE_CONFIGURATION
                + "limits: {query_memory: 16MB, temporary_table_size: 20MB}",
            new MemoryBackend());
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @AfterEach
  void awaitReleaseOfAllRows() {
    waitUntil(
        () ->
            assertThat(TableNodes.fetchMetrics(node))
                .contains(NO_SPILL, "shunter_reserved_memory_bytes 0.0\n"));
  }

  @Test
  void separatesTheEqualTablesOfSessions() throws SQLException {
    try (Connection first = node.connect("ana");
        Connection second = node.connect("ana");
        Connection administrator = node.connect("admin")) {
      runSql(first, "CREATE TEMP TABLE t (id int)", "INSERT INTO t VALUES (1)");
      runSql(second, "CREATE TEMP TABLE t (id int)", "INSERT INTO t VALUES (2)");
      String query = "SELECT id FROM t JOIN sales.orders USING (id)";
      for (int run = 0; run < 20; run++) {
        assertThat(runSql(first, query)).containsExactly("1");
        assertThat(runSql(second, query)).containsExactly("2");
      }
      assertThat(catchState(administrator, query)).isEqualTo("42P01");
      assertThat(runSql(administrator, "SELECT 1 FROM pg_class WHERE relname = 't'")).isEmpty();
    }
  }

  @Test
  void separatesTheUsersOfOneSession() throws SQLException {
    try (Connection tool = node.connect("admin")) {
      waitUntil(() -> runSql(tool, "CREATE USER bob"));
      runSql(
          tool,
          "SET ROLE ana",
          "CREATE TEMP TABLE t AS TABLE sales.orders",
          "CREATE TEMP VIEW v AS TABLE sales.orders",
          "SET ROLE bob");
      for (String text :
          List.of(
              "TABLE t", "TABLE v", "DELETE FROM t RETURNING *", "CREATE TEMP VIEW w AS TABLE t")) {
        assertThat(catchState(tool, text)).as(text).isEqualTo("42501");
      }
      assertThat(runSql(tool, "SET ROLE ana", "SELECT count(*) FROM t, v")).containsExactly("100");
    }
  }

  @Test
  void trainsNoModelOnItsRows() throws SQLException {
    try (Connection connection = node.connect("admin")) {
      runSql(connection, "CREATE TEMP TABLE ids AS SELECT 1 AS id");
      assertThat(isLearned(connection, "(VALUES (1)) AS ids (id)")).isTrue();
      assertThat(isLearned(connection, "ids")).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          42501 | CREATE TEMP TABLE c AS SELECT * FROM sales.salaries
          42501 | CREATE TEMP TABLE c AS SELECT * FROM sales.salaries WITH NO DATA
          42501 | CREATE TEMP TABLE c (LIKE sales.salaries)
          42501 | INSERT INTO t SELECT id FROM sales.salaries
          42501 | DELETE FROM t USING sales.salaries s WHERE s.id = t.id
          0A000 | INSERT INTO t VALUES (1) RETURNING (SELECT max(id) FROM sales.salaries)
          0A000 | CREATE TEMP TABLE c (a int DEFAULT (SELECT max(id) FROM sales.salaries))
          0A000 | CREATE TEMP TABLE c (a int CHECK (a IN (SELECT id FROM sales.salaries)))
          25006 | UPDATE sales.orders SET id = 1
          25006 | DELETE FROM pg_class
          25006 | TRUNCATE sales.orders
          25006 | DROP TABLE IF EXISTS sales.absent
          25006 | CREATE TABLE sales.c (a int)
          25006 | COPY sales.orders FROM STDIN
          0A000 | COPY t FROM 'ids.csv'
          0A000 | EXPLAIN ANALYZE DELETE FROM t
          0A000 | COPY (DELETE FROM t RETURNING id) TO STDOUT
          0A000 | CREATE TEMP VIEW v AS WITH w AS (SELECT) DELETE FROM t
          0A000 | WITH w AS (DELETE FROM t RETURNING id) TABLE w
          """)
  void refusesStatement(String state, String text) throws SQLException {
    try (Connection connection = node.connect("ana")) {
      runSql(connection, "CREATE TEMP TABLE t AS SELECT 1 AS id");
      assertThat(catchState(connection, text)).isEqualTo(state);
      assertThat(runSql(connection, "TABLE t")).containsExactly("1");
    }
  }

  @Test
  void spillsWithinAQuotaPerUser() throws Exception {
    try (Connection first = node.connect("ana");
        Connection second = node.connect("ana");
        Connection other = node.connect("admin")) {
      runSql(first, CREATE_LARGE_TABLE.formatted("a"));
      assertThat(TableNodes.fetchMetrics(node)).doesNotContain(NO_SPILL);
      assertThat(catchState(second, CREATE_LARGE_TABLE.formatted("b"))).isEqualTo("53400");
      assertThat(catchState(second, "TABLE b")).isEqualTo("42P01");
      runSql(other, CREATE_LARGE_TABLE.formatted("c"));

      // A rollback can still restore the dropped rows.
      runSql(first, "BEGIN", "DROP TABLE a");
      assertThat(catchState(second, CREATE_LARGE_TABLE.formatted("b"))).isEqualTo("53400");
      assertThat(runSql(first, "ROLLBACK", "SELECT count(*) FROM a WHERE md5 = md5(g::text)"))
          .containsExactly("150000");
      runSql(first, "DISCARD TEMP");
      runSql(second, CREATE_LARGE_TABLE.formatted("b"));
    }
  }

  @Test
  void freesTheRowsThatOneTransactionReplaces() throws SQLException {
    try (Connection connection = node.connect("ana")) {
      runSql(
          connection, "BEGIN", CREATE_LARGE_TABLE.formatted("t"), "DELETE FROM t WHERE g > 30000");
      for (int run = 0; run < 20; run++) {
        runSql(connection, "UPDATE t SET g = g + 1");
      }
      assertThat(runSql(connection, "SELECT min(g) FROM t")).containsExactly("21");
    }
  }

  @Test
  void loadsNothingFromAnAbortedCopy() throws SQLException {
    byte[] data = "1\n".repeat(100_000).getBytes(UTF_8);
    try (Connection connection = node.connect("ana")) {
      runSql(connection, "CREATE TEMP TABLE t (id int)");
      CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t FROM STDIN");
      copy.writeToCopy(data, 0, data.length);
      copy.cancelCopy();
      assertThat(runSql(connection, "SELECT count(*) FROM t")).containsExactly("0");

      copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t FROM STDIN");
      copy.writeToCopy(data, 0, data.length);
      copy.flushCopy();
      connection.abort(Runnable::run);
    }
  }

  @Test
  void keepsTheCollationOfAQuery() throws Exception {
    try (Connection connection = node.connect("ana")) {
      runSql(connection, "CREATE TEMP TABLE t AS SELECT 'É' COLLATE \"C\" AS code");
      assertThat(runSql(connection, "SELECT lower(code) FROM t"))
          .as("the stored collation")
          .containsExactly("É");
    }
  }

  @Test
  void updatesARowOfAResultSet() throws Exception {
    try (Connection connection = node.connect("ana");
        Statement statement =
            connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)) {
      runSql(
          connection,
          "CREATE TEMP TABLE t (id int PRIMARY KEY, code text); INSERT INTO t VALUES (1, 'a')");
      try (ResultSet rows = statement.executeQuery("SELECT id, code FROM t")) {
        assertThat(rows.next()).isTrue();
        rows.updateString("code", "b");
        rows.updateRow();
      }
      assertThat(runSql(connection, "TABLE t")).containsExactly("1|b");
    }
  }

  @Test
  @KnownBug(id = "USER1081", symptom = "42601")
  void refusesToUpdateABackendsRowOfAResultSet() throws Exception {
    try (Connection connection = node.connect("ana");
        Statement statement =
            connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE);
        ResultSet rows = statement.executeQuery("SELECT id FROM sales.orders")) {
      rows.next();
      rows.updateInt("id", 0);
      assertThatThrownBy(rows::updateRow).hasFieldOrPropertyWithValue("SQLState", "25006");
    }
  }

  @Test
  void insertsAndDeletesRowsOfAResultSet() throws Exception {
    try (Connection connection = node.connect("ana");
        Statement statement =
            connection.createStatement(
                ResultSet.TYPE_SCROLL_INSENSITIVE, ResultSet.CONCUR_UPDATABLE)) {
      runSql(
          connection,
          "CREATE TEMP TABLE t (id int PRIMARY KEY, note text, code text);"
              + " INSERT INTO t VALUES (1, '', 'a'), (2, '', 'b')");
      try (ResultSet rows = statement.executeQuery("SELECT code, id FROM t ORDER BY id")) {
        rows.next();
        rows.updateString("code", "c");
        rows.updateRow();
        rows.next();
        rows.deleteRow();
        rows.moveToInsertRow();
        rows.updateInt("id", 3);
        rows.updateString("code", "d");
        rows.insertRow();
      }
      assertThat(runSql(connection, "SELECT id, code FROM t ORDER BY 1"))
          .containsExactly("1|c", "3|d");
    }
  }

  @Test
  void namesTheTableOfAResultColumnOnlyIfTheQueryReadsItDirectly() throws Exception {
    try (Connection connection = node.connect("ana");
        Statement statement = connection.createStatement()) {
      runSql(connection, "CREATE TEMP TABLE t (id int); CREATE TEMP VIEW v AS TABLE t");
      ResultSetMetaData columns =
          statement.executeQuery("SELECT t.id, t.id + 1, v.id FROM t, v").getMetaData();
      assertThat(List.of(columns.getTableName(1), columns.getTableName(2), columns.getTableName(3)))
          .containsExactly("t", "", "");
    }
  }

  @Test
  void refusesAColumnOfConflictingCollations() throws Exception {
    try (Connection connection = node.connect("ana")) {
      runSql(
          connection, "CREATE TEMP TABLE t AS SELECT 'a' COLLATE \"C\" a, 'b' COLLATE unicode b");
      assertThat(catchState(connection, "CREATE TEMP TABLE u AS SELECT a || b FROM t"))
          .isEqualTo("42P22");
    }
  }

  @Test
  void skipsAByteOrderMark() throws Exception {
    try (Connection connection = node.connect("ana")) {
      runSql(connection, "CREATE TEMP TABLE t (code text)");
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY t FROM STDIN CSV", new StringReader("\ufeffa\n\\.\nb\n\\.\n"));
      assertThat(runSql(connection, "TABLE t")).containsExactly("a", "\\.", "b");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2;2025-11-23 | The line has 1 of 2 fields. Check DELIMITER
          ''           | The line has 1 of 2 fields
          2,23.11.2025 | SET DateStyle
          """)
  void namesTheLineAndTheRemedyOfAnUpload(String line, String hint) throws Exception {
    try (Connection connection = node.connect("ana")) {
      runSql(connection, "CREATE TEMP TABLE t (id int, day date)");
      CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
      StringReader data = new StringReader("1,2025-03-04\n" + line + "\n");
      assertThatThrownBy(() -> copies.copyIn("COPY t FROM STDIN CSV", data))
          .hasMessageContainingAll("COPY t, line 2", hint);
      assertThat(runSql(connection, "TABLE t")).isEmpty();
    }
  }

  /** Tests whether the model has the plan of a join with {@code relation} after one run. */
  private static boolean isLearned(Connection connection, String relation) throws SQLException {
    runSql(connection, "SELECT amount FROM " + relation + " JOIN sales.salaries USING (id)");
    String id = runSql(connection, "SHOW shunter.last_observation_id").getFirst();
    String versionQuery = "SELECT shunter.get_observation_version('" + id + "') IS NOT NULL";
    waitUntil(() -> assertThat(runSql(connection, versionQuery)).containsExactly("t"));
    String planQuery =
        "SELECT FROM shunter.plans JOIN shunter.queries USING (template_id, plan_id) WHERE observation_id = '%s'";
    return !runSql(connection, planQuery.formatted(id)).isEmpty();
  }
}
