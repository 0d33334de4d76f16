package dev.shunter.server.account;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.server.TestNode;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** CREATE, ALTER and DROP ROLE, GRANT and REVOKE. */
class AccountStatementTest extends AuditedNodeFixture {
  private static final String CREATE_BOB = "CREATE USER bob PASSWORD '" + TestNode.PASSWORD + "'";

  @Test
  void grantsAndRevokesTablesColumnsAndRoles() throws Exception {
    runSql(admin, CREATE_BOB, "CREATE ROLE hr ROLE bob", "GRANT USAGE ON SCHEMA sales TO hr");
    try (Connection bob = node.connect("bob")) {
      assertThat(catchState(bob, "SELECT id FROM sales.salaries")).isEqualTo("42501");
      runSql(admin, "SET search_path = sales", "GRANT SELECT (id) ON salaries TO hr");
      assertThat(runSql(bob, "SELECT id FROM sales.salaries")).hasSize(10);
      assertThat(catchState(bob, "SELECT amount FROM sales.salaries")).isEqualTo("42501");
      runSql(admin, "REVOKE ALL ON salaries FROM hr, PUBLIC", "GRANT analysts TO bob");
      assertThat(catchState(bob, "SELECT id FROM sales.salaries")).isEqualTo("42501");
      assertThat(runSql(bob, "TABLE sales.orders")).hasSize(10);
      runSql(admin, "DROP ROLE analysts", "DROP ROLE IF EXISTS analysts");
      assertThat(catchState(bob, "TABLE sales.orders")).isEqualTo("42501");
    }
  }

  @Test
  void reportsTheGrantOfANativeQuery() throws Exception {
    String query =
        """
        SELECT has_function_privilege('bob', 'sales.native_query(text)', 'execute')
        UNION ALL SELECT has_function_privilege('bob', 'round(numeric(5,2), int)', 'execute')
        """;
    runSql(admin, CREATE_BOB, "GRANT ALL ON SCHEMA sales TO bob");
    assertThat(runSql(admin, query)).containsExactlyInAnyOrder("f", "t");
    runSql(admin, "GRANT EXECUTE ON FUNCTION sales.native_query(text) TO bob");
    assertThat(runSql(admin, query)).containsExactly("t", "t");
  }

  @Test
  void coversFutureRelationsOnlyWithAGrantOnTheSchema() throws Exception {
    runSql(
        admin,
        CREATE_BOB,
        "CREATE VIEW team.first AS SELECT 1",
        "GRANT SELECT ON ALL TABLES IN SCHEMA team TO bob",
        "CREATE VIEW team.second AS SELECT 2");
    try (Connection bob = node.connect("bob")) {
      assertThat(runSql(bob, "TABLE team.first")).containsExactly("1");
      assertThat(catchState(bob, "TABLE team.second")).isEqualTo("42501");
      runSql(admin, "GRANT SELECT ON SCHEMA team TO bob");
      assertThat(runSql(bob, "TABLE team.second")).containsExactly("2");
      assertThat(catchState(admin, "REVOKE SELECT ON team.first FROM bob")).isEqualTo("0LP01");
      runSql(admin, "REVOKE SELECT ON ALL TABLES IN SCHEMA team FROM bob");
      assertThat(catchState(bob, "TABLE team.first")).isEqualTo("42501");
    }
  }

  @Test
  void keepsTheGrantsOfNamesThatResembleOtherGrantsApart() throws Exception {
    runSql(
        admin,
        CREATE_BOB,
        "CREATE VIEW team.a AS SELECT 1",
        "CREATE VIEW team.\"a(b)\" AS SELECT 2",
        "CREATE VIEW \"team.a\".hidden AS SELECT 3",
        "CREATE VIEW team.\"c:create\" AS SELECT 4",
        "GRANT SELECT ON team.a, team.\"c:create\" TO bob");
    node.runCommands("user alter bob --grant team.a(b)");
    try (Connection bob = node.connect("bob")) {
      for (String text :
          List.of(
              "TABLE team.\"a(b)\"",
              "TABLE \"team.a\".hidden",
              "CREATE VIEW \"team.c\".own AS SELECT 5")) {
        assertThat(catchState(bob, text)).as(text).isEqualTo("42501");
      }
      runSql(admin, "GRANT SELECT ON team.\"a(b)\" TO bob");
      assertThat(runSql(bob, "TABLE team.\"a(b)\"")).containsExactly("2");
    }
  }

  @Test
  void commitsWithTheTransaction() throws Exception {
    runSql(admin, "BEGIN", CREATE_BOB, "ROLLBACK");
    assertThat(catchState(admin, "DROP USER bob")).isEqualTo("42704");
    runSql(
        admin,
        "BEGIN",
        CREATE_BOB,
        "CREATE VIEW team.one AS SELECT 1",
        "GRANT SELECT ON team.one TO bob",
        "SAVEPOINT s",
        "ALTER USER bob SUPERUSER",
        "ROLLBACK TO s");
    assertThat(catchState(() -> node.connect("bob"))).isEqualTo("28P01");
    runSql(admin, "COMMIT");
    try (Connection bob = node.connect("bob")) {
      assertThat(runSql(bob, "TABLE team.one")).containsExactly("1");
      assertThat(runSql(bob, "SHOW is_superuser")).containsExactly("off");
    }
  }

  @Test
  void refusesTheCommitOfAFormerAdministrator() throws Exception {
    runSql(admin, CREATE_BOB + " SUPERUSER");
    try (Connection bob = node.connect("bob")) {
      runSql(bob, "BEGIN", "ALTER USER ana SUPERUSER");
      runSql(admin, "ALTER USER bob NOSUPERUSER");
      assertThat(catchState(bob, "COMMIT")).isEqualTo("42501");
    }
    assertThat(runSql(admin, "SELECT rolname FROM pg_roles WHERE rolsuper AND rolcanlogin"))
        .containsExactly("admin");
  }

  @Test
  void givesANameThatOneTransactionReusesNothingOfTheEarlierAccount() throws Exception {
    runSql(admin, CREATE_BOB, "GRANT CREATE ON SCHEMA team TO bob", "GRANT bob TO ana");
    try (Connection earlier = node.connect("bob")) {
      runSql(earlier, "CREATE VIEW team.own AS SELECT 1");
      runSql(admin, "BEGIN", "DROP VIEW team.own", "DROP USER bob", CREATE_BOB, "COMMIT");
      assertThat(catchState(earlier, "SELECT 1")).isNotNull();
    }
    try (Connection bob = node.connect("bob");
        Connection ana = node.connect("ana")) {
      assertThat(catchState(bob, "CREATE VIEW team.own AS SELECT 1")).isEqualTo("42501");
      assertThat(catchState(ana, "SET ROLE bob")).isEqualTo("42501");
    }
  }

  @Test
  void letsAUserChangeOnlyTheirOwnPassword() throws Exception {
    try (Connection ana = node.connect("ana")) {
      for (String text :
          List.of(
              "ALTER USER admin PASSWORD 'x'",
              "ALTER USER ana SUPERUSER PASSWORD 'x'",
              "ALTER ROLE analysts RESET ALL",
              "GRANT SELECT ON sales.salaries TO ana",
              "CREATE ROLE other")) {
        assertThat(catchState(ana, text)).as(text).isEqualTo("42501");
      }
      runSql(ana, "ALTER USER CURRENT_USER PASSWORD 'other'");
      assertThat(catchState(() -> node.connect("ana"))).isEqualTo("28P01");
      String verifier = ScramVerifier.createFromPassword(TestNode.PASSWORD).format();
      runSql(ana, "ALTER USER ana PASSWORD '" + verifier + "'");
      node.connect("ana").close();
    }
  }

  @Test
  void recordsNoPassword() throws Exception {
    runSql(admin, "CREATE USER bob PASSWORD 'hunter2' SUPERUSER");
    for (String text :
        List.of(
            "CREATE USER bob PASSWORD 'hunter2'",
            "ALTER USER bob PASSWORD hunter2",
            "ALTER/**/ROLE bob PASSWORD 'x' 'hunter2'")) {
      assertThat(catchState(admin, text)).isNotNull();
    }
    assertThat(runSql(admin, "SELECT h::text FROM shunter.query_history h"))
        .anyMatch(row -> row.contains("<redacted>"))
        .noneMatch(row -> row.contains("hunter2"));
    assertThat(directory.resolve("audit.log"))
        .content()
        .contains("CREATE USER bob PASSWORD <redacted> SUPERUSER")
        .doesNotContain("hunter2");
  }

  @Test
  void namesTheCauseOfAnInvalidStatement() {
    Map<String, String> statesByText =
        ImmutableMap.<String, String>builder()
            .put("CREATE ROLE ana", "42710")
            .put("CREATE ROLE shunter", "42939")
            .put("CREATE ROLE pg_x", "42939")
            .put("CREATE USER x LOGIN NOLOGIN", "42601")
            .put("CREATE USER x VALID UNTIL '2030-01-01'", "0A000")
            .put("CREATE USER x CONNECTION LIMIT -2", "22023")
            .put("DROP USER admin", "55006")
            .put("GRANT SELECT ON sales.absent TO ana", "42P01")
            .put("GRANT SELECT (absent) ON sales.orders TO ana", "42703")
            .put("GRANT SELECT ON sales.orders TO absent", "42704")
            .put("GRANT SELECT ON SCHEMA absent TO ana", "3F000")
            .put("GRANT USAGE ON sales.orders TO ana", "0LP01")
            .put("GRANT SELECT ON sales.orders TO PUBLIC", "0A000")
            .put("GRANT CREATE ON SCHEMA \"sales.salaries\" TO ana", "0A000")
            .put("REVOKE USAGE ON SCHEMA sales FROM analysts", "0A000")
            .put("ALTER ROLE analysts SET shunter.queue_share = 0", "22023")
            .put("ALTER ROLE analysts SET shunter.wait_on_overload = sometimes", "22023")
            .buildOrThrow();
    statesByText.forEach(
        (text, state) -> assertThat(catchState(admin, text)).as(text).isEqualTo(state));
  }

  @Test
  void listsEachUsersStatementsPerBackend() throws Exception {
    try (Connection ana = node.connect("ana")) {
      runSql(ana, "TABLE sales.orders");
      assertThat(catchState(ana, "TABLE shunter.usage")).isEqualTo("42501");
    }
    assertThat(
            runSql(
                admin,
                "SELECT transferred_rows FROM shunter.usage WHERE user_name = 'ana' AND backend = 'sales' AND backend_ms > 0"))
        .containsExactly("10");
    assertThat(runSql(admin, "SELECT oid FROM pg_class GROUP BY oid HAVING count(*) > 1"))
        .isEmpty();
    assertThat(runSql(admin, "SELECT tablename FROM pg_tables WHERE schemaname = 'shunter'"))
        .contains("usage");
  }

  @Test
  void refusesToDropTheOwnerOfAView() throws Exception {
    runSql(admin, CREATE_BOB, "GRANT CREATE ON SCHEMA team TO bob", "BEGIN", "DROP USER bob");
    try (Connection bob = node.connect("bob")) {
      runSql(bob, "CREATE VIEW team.own AS SELECT 1");
      assertThat(catchState(admin, "COMMIT")).isEqualTo("2BP01");
      assertThatThrownBy(() -> runSql(admin, "DROP USER bob"))
          .hasMessageContaining("role \"bob\" cannot be dropped because it owns view team.own");
      assertThat(runSql(bob, "TABLE team.own")).containsExactly("1");
    }
    runSql(admin, "DROP VIEW team.own", "DROP USER bob");
    assertThat(catchState(() -> node.connect("bob"))).isEqualTo("28P01");
  }

  @Test
  void revokesTheGrantOfAnAbsentView() throws Exception {
    node.writeUsers(
        TestNode.BASE_USERS.replace("roles: [analysts]", "roles: [analysts], grants: [team.one]"));
    node.importUsers();
    assertThat(catchState(admin, "REVOKE SELECT ON team.other FROM ana")).isEqualTo("42P01");
    runSql(admin, "REVOKE SELECT ON team.one FROM ana", "CREATE VIEW team.one AS SELECT 2");
    try (Connection ana = node.connect("ana")) {
      assertThat(catchState(ana, "TABLE team.one")).isEqualTo("42501");
    }
  }

  @Test
  void importsNoEditOfAnEntryThatSqlHasChanged() throws Exception {
    runSql(
        admin,
        "GRANT SELECT ON sales.salaries TO ana",
        "REVOKE SELECT ON sales.salaries FROM ana",
        "GRANT SELECT ON reports.total_pay TO analysts");
    node.writeUsers(
        TestNode.BASE_USERS.replace(
            "roles: [analysts]", "roles: [analysts], grants: [sales.salaries]"));
    assertThatThrownBy(node::importUsers)
        .hasMessageContaining("both the file and a command have changed user \"ana\"");

    node.writeUsers(TestNode.BASE_USERS);
    node.importUsers();
    try (Connection ana = node.connect("ana")) {
      assertThat(catchState(ana, "TABLE sales.salaries")).isEqualTo("42501");
      assertThat(runSql(ana, "TABLE reports.total_pay")).hasSize(1);
    }
  }

  @Test
  void removesAUserAsPostgresqlsManualDescribes() throws Exception {
    runSql(
        admin,
        CREATE_BOB,
        "GRANT CREATE ON SCHEMA team TO bob",
        "SET ROLE bob",
        "CREATE VIEW team.own AS SELECT 1",
        "RESET ROLE");
    runSql(admin, "BEGIN", "REASSIGN OWNED BY bob TO analysts", "DROP OWNED BY bob", "COMMIT");
    assertThat(runSql(admin, "SELECT has_schema_privilege('bob', 'team', 'create')"))
        .containsExactly("f");
    runSql(admin, "DROP USER bob");
    try (Connection ana = node.connect("ana")) {
      assertThat(runSql(ana, "TABLE team.own")).containsExactly("1");
    }
  }
}
