package dev.shunter.server.account;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.server.TestNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SET ROLE to a role of the user, and to another user. */
class SetRoleTest extends AuditedNodeFixture {
  private static final String NAMES = "SELECT current_user || ' ' || session_user";

  @Test
  void actsAsTheMembersOfAGrantedRole() throws Exception {
    try (Connection tool = connectTool()) {
      assertThat(catchState(tool, "SET ROLE ana")).isEqualTo("42501");
      runSql(admin, "GRANT IMPERSONATE ON ROLE analysts TO tool", "GRANT analysts TO admin");
      assertThat(catchState(tool, "TABLE sales.orders")).isEqualTo("42501");
      assertThat(catchState(tool, "SET ROLE admin")).isEqualTo("42501");
      assertThat(catchState(tool, "SET ROLE absent")).isEqualTo("22023");

      assertThat(runSql(tool, "SET ROLE ana", "RESET ALL", NAMES)).containsExactly("ana tool");
      assertThat(runSql(tool, "TABLE sales.orders")).hasSize(10);
      assertThat(catchState(tool, "ALTER USER ana PASSWORD 'x'")).isEqualTo("42501");
      assertThat(catchState(tool, "SELECT set_config('role', 'none', false)")).isEqualTo("0A000");
      assertThat(directory.resolve("audit.log"))
          .content()
          .containsPattern("\"user\":\"tool\".*TABLE sales.orders.*\"role\":\"ana\"");

      runSql(admin, "REVOKE IMPERSONATE ON ROLE analysts FROM tool");
      assertThat(catchState(tool, "TABLE sales.orders")).isEqualTo("42501");
      assertThat(runSql(tool, "RESET ROLE", NAMES)).containsExactly("tool tool");
    }
  }

  @Test
  void followsTransactionsAndDiscard() throws Exception {
    assertThat(runSql(admin, "BEGIN", "SET LOCAL ROLE ana", NAMES)).containsExactly("ana admin");
    assertThat(runSql(admin, "COMMIT", "BEGIN", "SET ROLE ana", "ROLLBACK", NAMES))
        .containsExactly("admin admin");
    assertThat(runSql(admin, "SET ROLE ana", "DISCARD ALL", NAMES)).containsExactly("admin admin");
  }

  @Test
  void dropsTheRightsOfTheSessionUser() throws Exception {
    runSql(admin, "PREPARE pay AS TABLE sales.salaries", "EXECUTE pay", "SET ROLE analysts");
    assertThat(runSql(admin, "TABLE sales.orders")).hasSize(10);
    assertThat(runSql(admin, "SHOW is_superuser")).containsExactly("off");
    assertThat(catchState(admin, "EXECUTE pay")).isEqualTo("42501");
    assertThat(catchState(admin, "CREATE ROLE other")).isEqualTo("42501");
    assertThat(runSql(admin, "SET ROLE NONE", "EXECUTE pay")).hasSize(10);
  }

  @Test
  void checksTheRoleOfTheStartupMessage() throws Exception {
    assertThat(catchState(() -> node.connect("ana", "options=-c%20role=admin"))).isEqualTo("42501");
    try (Connection session = node.connect("admin", "options=-c%20role=ana")) {
      assertThat(runSql(session, NAMES)).containsExactly("ana admin");
    }
  }

  @Test
  void readsAViewWithTheRightsOfItsOwner() throws Exception {
    runSql(
        admin,
        "CREATE VIEW team.granted AS SELECT id FROM sales.salaries",
        "CREATE VIEW team.hidden AS SELECT 1",
        "CREATE TEMPORARY VIEW pay AS TABLE sales.salaries",
        "GRANT SELECT ON team.granted TO analysts",
        "SET ROLE analysts");
    assertThat(runSql(admin, "TABLE team.granted")).hasSize(10);
    for (String text :
        List.of(
            "TABLE team.hidden",
            "TABLE pay",
            "EXPLAIN TABLE team.granted",
            "DROP VIEW team.granted")) {
      assertThat(catchState(admin, text)).as(text).isEqualTo("42501");
    }
  }

  @Test
  void hidesTheRowsOfAViewFromAStatementThatWasPreparedEarlier() throws Exception {
    runSql(
        admin,
        "CREATE VIEW team.some AS SELECT id FROM sales.salaries WHERE id::text || random()::text NOT LIKE '3%'",
        "GRANT SELECT ON team.some TO analysts",
        "PREPARE probe AS SELECT count(*) FROM team.some WHERE 1 / (id - 3) IS NOT NULL",
        "SET ROLE analysts");
    assertThat(runSql(admin, "EXECUTE probe")).containsExactly("9");
  }

  @Test
  void sharesTheViewsOfARoleAmongItsMembers() throws Exception {
    runSql(
        admin,
        "GRANT CREATE ON SCHEMA team TO analysts",
        "SET ROLE analysts",
        "CREATE VIEW team.shared AS SELECT id FROM sales.orders");
    assertThat(runSql(admin, "TABLE team.shared")).hasSize(10);
    assertThat(
            runSql(admin, "RESET ROLE", "SELECT viewowner FROM pg_views WHERE viewname = 'shared'"))
        .containsExactly("analysts");
    assertThat(catchState(admin, "DROP ROLE analysts")).isEqualTo("2BP01");
    try (Connection ana = node.connect("ana");
        Connection tool = connectTool()) {
      assertThat(runSql(ana, "TABLE team.shared")).hasSize(10);
      assertThat(catchState(tool, "TABLE team.shared")).isEqualTo("42501");
      runSql(admin, "REVOKE analysts FROM ana");
      assertThat(catchState(ana, "TABLE team.shared")).isEqualTo("42501");
      assertThatThrownBy(() -> node.runCommands("role remove analysts"))
          .hasMessageContaining("owns view team.shared");
      runSql(admin, "GRANT analysts TO ana");
      runSql(ana, "DROP VIEW team.shared");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"REVOKE ana FROM tool", "REVOKE analysts FROM ana", "DROP USER ana"})
  void returnsNoRowsAfterARevocationDuringTheQuery(String revocation) throws Exception {
    var release = new CompletableFuture<Boolean>();
    try (Connection tool = connectTool();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      runSql(admin, "GRANT ana TO tool");
      runSql(tool, "SET ROLE ana");
      node.backend.statementStart = release;
      Future<String> state = threads.submit(() -> catchState(tool, "TABLE sales.orders"));
      try {
        waitUntil(() -> assertThat(release.getNumberOfDependents()).isPositive());
        runSql(admin, revocation);
      } finally {
        release.complete(true);
      }
      assertThat(state.get()).isEqualTo("42501");
    }
  }

  @Test
  void showsOnlyTheOwnSessionsAndQueriesUnderARole() throws Exception {
    try (Connection ana = node.connect("ana")) {
      runSql(ana, "TABLE sales.orders");
      runSql(admin, "SET ROLE analysts", "TABLE sales.orders");
      assertThat(runSql(admin, "SELECT usename FROM pg_stat_activity")).containsExactly("admin");
      assertThat(runSql(admin, "SELECT DISTINCT user_name FROM shunter.queries"))
          .containsExactly("admin");
    }
  }

  private Connection connectTool() throws SQLException {
    runSql(admin, "CREATE USER tool PASSWORD '" + TestNode.PASSWORD + "'");
    return node.connect("tool");
  }
}
