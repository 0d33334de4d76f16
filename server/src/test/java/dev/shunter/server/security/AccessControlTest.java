package dev.shunter.server.security;

import static dev.shunter.server.TestNode.BASE_USERS;
import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.readRows;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccessControlTest {
  private static TestNode node;

  private Connection administrator;
  private Connection analyst;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws Exception {
    String views =
        """
        views:
          reports.paid_notes: SELECT s.note FROM sales.salaries s JOIN sales.orders o ON o.id = s.id + 8
          reports.visible: SELECT s.* FROM sales.salaries s JOIN sales.orders o ON o.id = s.id + 8
          reports.scaled: SELECT DISTINCT id, id::int * 1000000000 AS scaled FROM reports.visible
        """;
    node =
        new TestNode(
            directory, TestNode.BASE_CONFIGURATION.replace("views:\n", views), new MemoryBackend());
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @BeforeEach
  void openConnections() throws SQLException {
    administrator = node.connect("admin");
    analyst = node.connect("ana");
  }

  @AfterEach
  void restoreUsers() throws Exception {
    applyUsers(BASE_USERS);
    administrator.close();
    analyst.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE sales.salaries",
        "SELECT 1 FROM sales.salaries WHERE false",
        "SELECT (SELECT max(amount) FROM sales.salaries) FROM sales.orders",
        "WITH orders AS (TABLE sales.salaries) TABLE orders",
        "EXPLAIN TABLE sales.salaries",
        "EXPLAIN ANALYZE TABLE reports.total_pay",
        "PREPARE p AS TABLE sales.salaries",
        "DECLARE c CURSOR WITH HOLD FOR TABLE sales.salaries",
        "TABLE shunter.plans",
        "SET shunter.policy = 'pull'",
        "SELECT set_config('shunter.policy', 'push', false)",
        "SELECT pg_reload_conf()"
      })
  void refusesWhatOnlyTheAdministratorMayDo(String text) {
    assertThat(catchState(administrator, text)).isNull();
    assertThat(catchState(analyst, text)).isEqualTo("42501");
  }

  @Test
  void letsOnlyTheAdministratorResetAPrimary() {
    String text = "SELECT shunter.reset_primary('sales')";
    assertThat(catchState(administrator, text))
        .as("sales has no failover_hosts")
        .isEqualTo("42704");
    assertThat(catchState(analyst, text)).isEqualTo("42501");
  }

  private void applyRole(String keys) throws Exception {
    applyUsers(BASE_USERS.replace("grants: [sales.orders, reports]", keys));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE sales.salaries",
        "SELECT id FROM sales.salaries WHERE amount > 5",
        "SELECT id FROM sales.salaries ORDER BY amount",
        "SELECT s::text FROM sales.salaries s",
        "SELECT id FROM sales.salaries NATURAL JOIN (SELECT 1 AS amount) v",
        "SELECT (SELECT 1 FROM generate_series(1, 9) g WHERE g = s.amount) FROM sales.salaries s",
        "SELECT id FROM reports.visible"
      })
  void columnGrantRevealsNoOtherColumn(String text) throws Exception {
    applyRole("grants: [sales.salaries(id), reports.visible(id)]");
    assertThat(runSql(analyst, "SELECT max(id), count(*) FROM sales.salaries"))
        .isEqualTo(runSql(administrator, "SELECT max(id), count(*) FROM sales.salaries"));
    assertThat(catchState(analyst, text)).isEqualTo("42501");
  }

  @Test
  void combinesAColumnGrantWithAViewOverOtherColumns() throws Exception {
    applyRole("grants: [sales.salaries(id), reports]");
    assertThat(
            runSql(analyst, "SELECT id, total FROM sales.salaries, reports.total_pay WHERE id = 1"))
        .containsExactly("1|82.50");
  }

  @Test
  void privilegeFunctionsReportColumnGrants() throws Exception {
    applyRole("grants: [sales.salaries(id)]");
    assertThat(
            runSql(
                analyst,
                """
        SELECT has_table_privilege(t, 'select'), has_any_column_privilege(t, 'select'),
          has_column_privilege(t, 'amount', 'select'), has_column_privilege(t, 1::int2, 'select')
        FROM (VALUES ('sales.salaries')) v(t)"""))
        .containsExactly("f|t|f|t");
  }

  @Test
  void sessionCannotRaiseItsRoleTimeout() throws Exception {
    runSql(analyst, "SET statement_timeout = 0");
    applyRole("statement_timeout: 100ms");
    assertThat(catchState(analyst, "SELECT pg_sleep(30)")).isEqualTo("57014");
  }

  @Test
  void roleLimitsConcurrentQueries() throws Exception {
    applyRole("concurrent_queries: 1");
    String sleepers = " FROM pg_stat_activity WHERE usename = 'ana' AND state = 'active'";
    try (Connection second = node.connect("ana")) {
      var first =
          CompletableFuture.supplyAsync(
              () -> catchState(analyst, "SELECT pg_sleep(60)"), Thread::startVirtualThread);
      var other =
          CompletableFuture.supplyAsync(
              () -> catchState(second, "SELECT pg_sleep(60)"), Thread::startVirtualThread);
      assertThat(CompletableFuture.anyOf(first, other).join()).isEqualTo("53000");
      runSql(administrator, "SELECT pg_cancel_backend(pid)" + sleepers);
      assertThat(List.of(first.join(), other.join())).containsExactlyInAnyOrder("53000", "57014");
      assertThat(runSql(second, "SELECT 1")).containsExactly("1");
    }
  }

  @Test
  void refusesCopyAndAStartupPolicyWithoutThePrivilege() throws SQLException {
    assertThat(catchState(analyst, "COPY sales.salaries TO STDOUT")).isEqualTo("42501");
    String options = "options=-c%20shunter.policy=pull";
    assertThat(catchState(() -> node.connect("ana", options))).isEqualTo("42501");
    try (Connection connection = node.connect("admin", options)) {
      assertThat(runSql(connection, "SHOW shunter.policy")).containsExactly("pull");
    }
  }

  @Test
  void grantsAViewWithoutItsTables() throws SQLException {
    assertThat(runSql(analyst, "TABLE reports.total_pay")).containsExactly("82.50");
    assertThat(runSql(analyst, "SELECT tablename FROM pg_tables WHERE schemaname = 'sales'"))
        .containsExactly("orders");
    assertThat(runSql(analyst, "SELECT has_table_privilege('sales.salaries', 'select')"))
        .containsExactly("f");
  }

  /** The view has the rows 1 and 2, and each query would fail on the hidden row 5. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "reports.visible JOIN (VALUES ('a'), ('b')) s(x) ON x = current_setting(note)",
        "reports.visible JOIN pg_class c ON c.oid = note::regclass",
        "reports.visible JOIN (VALUES (1), (2)) s(x) ON x = 1 / (id - 5)",
        "(SELECT * FROM reports.visible WHERE id::int * 1000000000 > 0) s",
        "(SELECT * FROM reports.visible WHERE note ~ '(') s",
        "(SELECT * FROM reports.visible WHERE substr(note, 1, -1) = '') s",
        "(SELECT * FROM reports.visible WHERE note::int IN (SELECT id FROM sales.orders)) s",
        "(SELECT * FROM reports.scaled WHERE scaled > 0) s"
      })
  void evaluatesNoExpressionOnAHiddenRow(String source) throws SQLException {
    // A volatile query is not repeated after an error, so the first plan's outcome shows.
    assertThat(runSql(analyst, "SELECT random() FROM " + source + " WHERE id = 5")).isEmpty();
  }

  @Test
  void leavesConnectionsForAdministrators(@TempDir Path directory) throws Exception {
    String configuration =
        TestNode.BASE_CONFIGURATION.replace("listen: {", "listen: {max_connections: 4, ");
    try (TestNode small = new TestNode(directory, configuration, new MemoryBackend());
        Connection _ = small.connect("ana");
        Connection _ = small.connect("ana")) {
      assertThat(catchState(() -> small.connect("ana"))).isEqualTo("53300");
      try (Connection connection = small.connect("admin")) {
        assertThat(runSql(connection, "SELECT 1")).containsExactly("1");
      }
    }
  }

  @Test
  void reportsRoleMembership() throws SQLException {
    assertThat(
            runSql(
                analyst,
                "SELECT pg_has_role('analysts', 'member'), pg_has_role('admin', 'member')"))
        .containsExactly("t|f");
  }

  @Test
  void omitsTheValuesOfAViewsTablesFromErrors() {
    String text = "SELECT 1 FROM reports.paid_notes v JOIN sales.orders o ON o.id = v.note::int";
    assertThatThrownBy(() -> runSql(administrator, text)).hasMessageContaining("n,");
    assertThat(catchState(analyst, text)).isEqualTo("22P02");
    assertThatThrownBy(() -> runSql(analyst, text)).message().doesNotContain("n,");
  }

  /** As in PostgreSQL, the grants of a cursor are checked at its declaration. */
  @Test
  void keepsTheRowsOfAnOpenCursorAfterARevocation() throws Exception {
    try (Connection connection = node.connect("ana")) {
      runSql(connection, "DECLARE earlier CURSOR WITH HOLD FOR TABLE sales.orders");
      applyUsers(BASE_USERS.replace("sales.orders, ", ""));
      assertThat(catchState(() -> runSql(connection, "TABLE sales.orders"))).isEqualTo("42501");
      try (PreparedStatement fetch = connection.prepareStatement("FETCH ALL FROM earlier")) {
        assertThat(readRows(fetch.executeQuery())).hasSize(10);
      }
    }
  }

  @Test
  void appliesARevocationToPreparedStatements() throws Exception {
    try (Connection connection = node.connect("ana", "prepareThreshold=1");
        PreparedStatement statement = connection.prepareStatement("TABLE sales.orders")) {
      assertThat(readRows(statement.executeQuery())).hasSize(10);
      applyUsers(BASE_USERS.replace("sales.orders, ", ""));
      assertThat(catchState(statement::executeQuery)).isEqualTo("42501");
    }
  }

  @Test
  void closesTheConnectionsOfARemovedUser() throws Exception {
    node.runCommands("user add bob");
    try (Connection session = node.connect("bob")) {
      node.runCommands("user remove bob");
      assertThat(session.isValid(10)).isFalse();
    }
    assertThat(catchState(() -> node.connect("bob"))).isEqualTo("28P01");
  }

  @Test
  void keepsTheUsersWhenTheirFileBecomesInvalid() throws Exception {
    node.writeUsers("users: [");
    assertThat(catchState(administrator, "SELECT pg_reload_conf()")).isEqualTo("F0000");
    node.connect("ana").close();
  }

  @Test
  void enforcesAUsersConnectionLimit() throws Exception {
    applyUsers(BASE_USERS.replace("[analysts]}", "[analysts], connection_limit: 1}"));
    assertThat(catchState(() -> node.connect("ana"))).isEqualTo("53300");
    analyst.close();
    waitUntil(() -> node.connect("ana").close());
  }

  @Test
  void hidesTheStatementsOfOtherUsers() throws SQLException {
    String processId = runSql(administrator, "SELECT pg_backend_pid()").getFirst();
    runSql(administrator, "SELECT id FROM sales.orders WHERE note = 'confidential'");
    runSql(analyst, "SELECT id FROM sales.orders WHERE note = 'my own'");
    assertThat(runSql(analyst, "TABLE pg_stat_activity").toString()).doesNotContain("confidential");
    assertThat(runSql(analyst, "TABLE shunter.queries").toString())
        .contains("my own")
        .doesNotContain("confidential");
    assertThat(runSql(analyst, "SELECT pg_terminate_backend(" + processId + ")"))
        .containsExactly("f");
    assertThat(runSql(administrator, "TABLE shunter.queries").toString()).contains("my own");
  }

  private void applyUsers(String text) throws Exception {
    node.writeUsers(text);
    node.importUsers();
  }
}
