package dev.shunter.server.table;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Read-only transactions, revocations and owners. {@code ana} owns the table {@code team.t}. */
class TableRightsTest {
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO t VALUES (2)",
          "UPDATE t SET a = 2 WHERE false",
          "DELETE FROM t",
          "COPY t FROM STDIN",
          "TRUNCATE t",
          "DROP TABLE t CASCADE",
          "ALTER TABLE t RENAME TO u",
          "ALTER TABLE t OWNER TO admin",
          "COMMENT ON TABLE t IS 'x'",
          "CREATE TABLE u (a int)",
          "SELECT 1 AS a INTO u",
          "CREATE TEMP TABLE u (a int)",
          "CREATE MATERIALIZED VIEW u AS TABLE t",
          "CREATE VIEW u AS TABLE t",
          "CREATE SCHEMA u",
          "GRANT SELECT ON t TO analysts",
          "DROP USER ana");

  private static TestNode node;

  private Connection ana;
  private Connection administrator;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws Exception {
    node =
        new TestNode(
            directory,
            TestNode.BASE_CONFIGURATION
                + "workspace: {location: %s}".formatted(TableNodes.createWorkspace(directory)),
            new MemoryBackend());
    try (Connection connection = node.connect("admin")) {
      waitUntil(() -> runSql(connection, "GRANT CREATE ON SCHEMA team TO analysts"));
    }
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    ana = node.connect("ana", "currentSchema=team");
    administrator = node.connect("admin", "currentSchema=team");
    runSql(ana, "CREATE TABLE t AS SELECT 1 AS a");
  }

  @AfterEach
  void dropSchema() throws SQLException {
    ana.close();
    runSql(administrator, "DROP SCHEMA team CASCADE; DROP USER IF EXISTS bob");
    administrator.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SET default_transaction_read_only = true                       |
          SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY           |
          SELECT set_config('default_transaction_read_only', 'on', false) |
          SELECT 1 | readOnly=true&readOnlyMode=always
          SELECT 1 | options=-c%20default_transaction_read_only=on
          """)
  void writesNothingOnAReadOnlyConnection(String setting, String properties) throws SQLException {
    try (Connection connection = node.connect("admin", "currentSchema=team&" + properties)) {
      runSql(connection, setting);
      assertThat(runSql(connection, "SHOW transaction_read_only")).containsExactly("on");
      for (String text : WRITES) {
        assertThat(catchState(connection, text)).as(text).isEqualTo("25006");
      }
      runSql(connection, "BEGIN READ WRITE", "INSERT INTO t VALUES (2)", "COMMIT");
      assertThat(runSql(connection, "TABLE t")).containsExactly("1", "2");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BEGIN READ ONLY; COMMIT AND CHAIN                              | 25006
          BEGIN; SET transaction_read_only = on                          | 25006
          BEGIN READ ONLY; SET TRANSACTION READ WRITE                    |
          BEGIN READ ONLY; TABLE t; SET TRANSACTION READ WRITE           | 25001
          BEGIN READ ONLY; SELECT set_config('transaction_read_only', 'off', true) | 25001
          BEGIN READ ONLY; SAVEPOINT s; SET TRANSACTION READ WRITE       | 25001
          BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; ROLLBACK TO s   |
          BEGIN READ ONLY; COMMIT                                        |
          """)
  void scopesTheReadOnlyModeLikePostgres(String statements, String state) throws SQLException {
    runSql(ana, "CREATE TEMP TABLE own (a int)");
    assertThat(
            catchState(ana, (statements + "; INSERT INTO own TABLE t; DELETE FROM t").split(";")))
        .isEqualTo(state);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO t VALUES (2)  | REVOKE analysts FROM bob | 42501
          DROP TABLE t              | REVOKE analysts FROM bob | 42501
          CREATE TABLE u (a int)    | REVOKE analysts FROM bob | 42501
          INSERT INTO t VALUES (2)  | ALTER TABLE t OWNER TO ana | 40001
          """)
  void refusesTheCommitAfterARevocation(String write, String revocation, String state)
      throws SQLException {
    try (Connection bob = createBob()) {
      runSql(administrator, "ALTER TABLE t OWNER TO analysts");
      runSql(bob, "BEGIN", write);
      runSql(administrator, revocation);
      assertThat(catchState(bob, "COMMIT")).isEqualTo(state);
    }
    assertThat(runSql(administrator, "SELECT table_name, row_count FROM shunter.saved_tables"))
        .containsExactly("t|1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"REASSIGN OWNED BY bob TO ana", "ALTER MATERIALIZED VIEW m OWNER TO analysts"})
  void dropsAUserOnlyAfterATransferThatKeepsTheRefreshesRunning(String transfer) throws Exception {
    runSql(administrator, "GRANT SELECT ON t TO analysts");
    try (Connection bob = createBob()) {
      runSql(
          bob,
          "CREATE MATERIALIZED VIEW m WITH (refresh_interval = '1 s') AS SELECT a, user FROM t");
    }
    assertThatThrownBy(() -> node.runCommands("user remove bob")).hasMessageContaining("team.m");
    assertThat(catchState(administrator, "DROP USER bob")).isEqualTo("2BP01");
    runSql(administrator, transfer + "; DROP USER bob");
    runSql(ana, "UPDATE t SET a = 2");
    String owner = transfer.substring(transfer.lastIndexOf(' ') + 1);
    waitUntil(() -> assertThat(runSql(ana, "TABLE m")).containsExactly("2|" + owner));
    runSql(administrator, "REVOKE SELECT ON t FROM analysts");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER VIEW v OWNER TO admin           | 42501
          ALTER TABLE t OWNER TO admin          | 42501
          REASSIGN OWNED BY ana TO admin        | 42501
          REASSIGN OWNED BY admin TO ana        | 42501
          ALTER TABLE t OWNER TO absent         | 42704
          ALTER VIEW t OWNER TO ana             | 42809
          ALTER TABLE sales.orders OWNER TO ana | 25006
          ALTER VIEW v OWNER TO analysts        |
          ALTER TABLE v OWNER TO CURRENT_USER   |
          """)
  void transfersOnlyToARoleThatTheUserMayBecome(String transfer, String state) throws SQLException {
    runSql(ana, "CREATE VIEW v AS TABLE sales.orders");
    assertThat(catchState(ana, transfer)).isEqualTo(state);
  }

  @Test
  void givesNoTableToAUserWhoIsDroppedBeforeTheCommit() throws SQLException {
    createBob().close();
    try (Connection other = node.connect("admin", "currentSchema=team")) {
      runSql(other, "BEGIN", "ALTER TABLE t OWNER TO bob");
      runSql(administrator, "DROP USER bob");
      assertThat(catchState(other, "COMMIT")).isEqualTo("22023");
    }
    assertThat(runSql(ana, "SELECT owner FROM shunter.saved_tables")).containsExactly("ana");
  }

  @Test
  void quotesNoHiddenRowOfATableInAnError() throws SQLException {
    runSql(
        ana,
        "CREATE TABLE u AS VALUES ('1', true), ('secret', false)",
        "CREATE VIEW v AS SELECT column1 FROM u WHERE column2",
        "CREATE VIEW w AS SELECT column1::int FROM u");
    try (Connection bob = createBob()) {
      runSql(administrator, "GRANT SELECT ON v, w TO bob");
      assertThat(runSql(bob, "SELECT * FROM v WHERE column1::int = 1")).containsExactly("1");
      assertThatThrownBy(() -> runSql(bob, "CREATE TEMP TABLE c AS TABLE w"))
          .hasMessageContaining("invalid text representation")
          .hasMessageNotContaining("secret");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GRANT SELECT ON t TO bob          | DROP TABLE t
          GRANT SELECT (a) ON t TO bob      | DROP TABLE t
          GRANT SELECT ON t TO analysts     | DROP TABLE t
          GRANT SELECT ON t TO bob          | ALTER TABLE t RENAME TO u
          GRANT SELECT ON t TO bob          | DROP SCHEMA team CASCADE
          """)
  void passesNoGrantToALaterTableOfTheSameName(String grant, String removal) throws SQLException {
    try (Connection bob = createBob()) {
      runSql(administrator, grant);
      assertThat(runSql(bob, "SELECT a FROM t")).containsExactly("1");
      runSql(ana, removal);
      runSql(administrator, "CREATE TABLE t AS SELECT 2 AS a");
      assertThat(catchState(bob, "SELECT a FROM t")).isEqualTo("42501");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t; CREATE TABLE t AS SELECT 2",
        "DROP TABLE t; CREATE VIEW t AS SELECT 2",
        "CREATE TABLE n AS SELECT 2; ALTER TABLE t RENAME TO u; ALTER TABLE n RENAME TO t",
        "SAVEPOINT s; DROP TABLE t; ROLLBACK TO s; UPDATE t SET a = 2"
      })
  void keepsTheGrantsOfATableThatOneTransactionReplaces(String statements) throws SQLException {
    try (Connection bob = createBob()) {
      runSql(administrator, "GRANT SELECT ON t TO bob");
      runSql(ana, ("BEGIN;" + statements + ";COMMIT").split(";"));
      assertThat(runSql(bob, "TABLE t")).containsExactly("2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "ALL TABLES IN SCHEMA team"})
  void commitsNoGrantOnATableThatWasDroppedConcurrently(String target) throws SQLException {
    try (Connection bob = createBob()) {
      runSql(administrator, "BEGIN", "GRANT SELECT ON " + target + " TO bob");
      runSql(ana, "DROP TABLE t", "CREATE TABLE t AS SELECT 2");
      assertThat(catchState(administrator, "COMMIT")).isEqualTo("40001");
      assertThat(catchState(bob, "TABLE t")).isEqualTo("42501");
    }
  }

  @ParameterizedTest
  @CsvSource({"admin, NONE", "bob, NONE", "bob, analysts"})
  void storesNoActivityOfTheUserWhoRefreshesTheViewOfARole(String userName, String role)
      throws SQLException {
    runSql(
        ana,
        "SET ROLE analysts",
        "CREATE MATERIALIZED VIEW m AS SELECT query FROM pg_stat_activity WITH NO DATA");
    createBob().close();
    try (Connection refresher = node.connect(userName, "currentSchema=team");
        Connection other = node.connect(userName)) {
      runSql(other, "SELECT 'secret'");
      runSql(refresher, "SET ROLE " + role, "REFRESH MATERIALIZED VIEW m");
    }
    assertThat(runSql(ana, "TABLE m")).isEmpty();
  }

  @Test
  void storesNoRowsThatAViewShowsOnlyToTheRefreshingUser() throws SQLException {
    runSql(
        administrator,
        "CREATE VIEW v AS SELECT * FROM unnest('{ana,admin}'::text[]) n WHERE n = session_user",
        "GRANT SELECT ON v TO ana");
    runSql(ana, "CREATE MATERIALIZED VIEW m AS TABLE v");
    runSql(administrator, "REFRESH MATERIALIZED VIEW m", "REVOKE SELECT ON v FROM ana");
    assertThat(runSql(ana, "TABLE m")).containsExactly("ana");
  }

  @Test
  void refreshesTheViewOfARoleAsAnImpersonatedMember() throws SQLException {
    runSql(ana, "SET ROLE analysts", "CREATE MATERIALIZED VIEW m AS SELECT user WITH NO DATA");
    try (Connection bob = createBob()) {
      runSql(administrator, "REVOKE analysts FROM bob; GRANT ana TO bob");
      runSql(bob, "SET ROLE ana", "REFRESH MATERIALIZED VIEW m");
      assertThat(runSql(bob, "SELECT m.*, user FROM m")).containsExactly("analysts|ana");
    }
  }

  @Test
  void passesNoGrantOfAViewToALaterTable() throws SQLException {
    try (Connection bob = createBob()) {
      runSql(ana, "CREATE VIEW former AS SELECT 1");
      runSql(administrator, "GRANT SELECT ON former TO bob");
      runSql(ana, "DROP VIEW former");
      runSql(administrator, "CREATE TABLE former AS SELECT 2");
      assertThat(catchState(bob, "TABLE former"))
          .as("the grant on the dropped view")
          .isEqualTo("42501");
    }
  }

  @Test
  void revokesTheGrantsOfARenamedViewUnlessItsNameIsReused() throws SQLException {
    try (Connection bob = createBob()) {
      runSql(ana, "CREATE VIEW shared AS SELECT 1", "CREATE VIEW staged AS SELECT 2");
      runSql(administrator, "GRANT SELECT ON shared, staged TO bob");
      runSql(ana, "ALTER VIEW shared RENAME TO backup; ALTER VIEW staged RENAME TO shared");
      runSql(ana, "CREATE VIEW staged AS SELECT 3");
      assertThat(runSql(bob, "TABLE shared")).containsExactly("2");
      assertThat(catchState(bob, "TABLE staged")).isEqualTo("42501");
    }
  }

  @Test
  void refusesAGrantOnAConcurrentlyDroppedView() throws SQLException {
    try (Connection bob = createBob()) {
      runSql(ana, "CREATE VIEW former AS SELECT 1");
      runSql(administrator, "BEGIN", "GRANT SELECT ON former TO bob");
      runSql(ana, "DROP VIEW former");
      assertThat(catchState(administrator, "COMMIT")).isEqualTo("40001");
      runSql(ana, "CREATE VIEW former AS SELECT 2");
      assertThat(catchState(bob, "TABLE former")).isEqualTo("42501");
    }
  }

  @Test
  void dropsAllObjectsOfAnOwner() throws SQLException {
    createBob().close();
    runSql(
        administrator,
        "GRANT CREATE ON SCHEMA owned TO bob",
        "SET ROLE bob",
        "CREATE TABLE owned.t AS SELECT 1 AS n",
        "CREATE VIEW owned.v AS TABLE owned.t",
        "CREATE MATERIALIZED VIEW owned.m AS TABLE owned.v",
        "CREATE VIEW owned.w AS TABLE owned.m",
        "RESET ROLE",
        "CREATE TABLE owned.kept AS SELECT 1",
        "GRANT SELECT ON owned.kept TO bob");
    String listing = "SELECT relname FROM pg_class WHERE relnamespace = 'owned'::regnamespace";
    assertThat(catchState(ana, "DROP OWNED BY bob")).isEqualTo("42501");
    runSql(administrator, "BEGIN", "DROP OWNED BY bob");
    assertThat(runSql(administrator, listing)).containsExactly("kept");
    runSql(administrator, "ROLLBACK", "CREATE VIEW owned.dependent AS TABLE owned.w");
    assertThat(catchState(administrator, "DROP OWNED BY bob")).isEqualTo("2BP01");
    assertThat(runSql(administrator, listing)).hasSize(6);

    runSql(administrator, "DROP OWNED BY bob CASCADE");

    assertThat(runSql(administrator, listing)).containsExactly("kept");
    assertThat(runSql(administrator, "SELECT has_table_privilege('bob', 'owned.kept', 'select')"))
        .containsExactly("f");
    runSql(administrator, "DROP SCHEMA owned CASCADE", "DROP USER bob");
  }

  @Test
  void appliesInterleavedChangesOfPrivilegesAndRolesInOrder() throws Exception {
    String rights =
        "SELECT has_table_privilege('bob', 'sales.orders', 'select'),"
            + " has_table_privilege('bob', 'sales.salaries', 'select')";
    runSql(
        administrator,
        "BEGIN",
        "CREATE USER bob",
        "GRANT SELECT ON sales.orders TO bob",
        "DROP USER bob",
        "CREATE USER bob",
        "GRANT SELECT ON SCHEMA sales TO bob",
        "SAVEPOINT s");
    assertThat(catchState(administrator, "REVOKE SELECT ON sales.orders FROM bob"))
        .isEqualTo("0LP01");
    runSql(
        administrator,
        "ROLLBACK TO s",
        "REVOKE SELECT ON SCHEMA sales FROM bob",
        "GRANT SELECT ON sales.salaries TO bob",
        "COMMIT");
    assertThat(runSql(administrator, rights)).containsExactly("f|t");
  }

  private Connection createBob() throws SQLException {
    runSql(
        administrator,
        "CREATE USER bob PASSWORD '%s'; GRANT analysts TO bob".formatted(TestNode.PASSWORD));
    return node.connect("bob", "currentSchema=team");
  }
}
