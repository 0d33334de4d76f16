package dev.shunter.server.account;

import static dev.shunter.server.TestNode.BASE_CONFIGURATION;
import static dev.shunter.server.TestNode.BASE_USERS;
import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Two accounts that have the same name, one after the other. */
class AccountIdentityTest {
  private static final String HISTORY_QUERY =
      "SELECT text FROM shunter.%s WHERE text LIKE '%%confid' || 'ential%%'";
  private static final List<String> HISTORY_VIEWS =
      List.of("queries", "local_queries", "query_history");

  @TempDir Path directory;
  private TestNode node;
  private Connection administrator;

  @BeforeEach
  void startNode() throws Exception {
    node = new TestNode(directory);
    administrator = node.connect("admin");
    node.runCommands(
        "user add max --grant sales.orders,team:create", "user alter ana --grant team:create");
  }

  @AfterEach
  void stopNode() throws Exception {
    administrator.close();
    node.close();
  }

  /** ADM31. */
  @Test
  void closesTheSessionOfAReplacedAccount() throws Exception {
    try (Connection session = node.connect("max");
        Connection _ = node.connect("max")) {
      node.runCommands("user password max", "user alter max --grant reports");
      assertThat(runSql(session, "TABLE reports.total_pay")).hasSize(1);

      node.runCommands("user remove max", "user add max --administrator");
      assertThat(catchState(session, "TABLE sales.salaries")).isNotNull();
      waitUntil(
          () ->
              assertThat(runSql(administrator, "SELECT usename FROM pg_stat_activity"))
                  .containsExactly("admin"));
    }
  }

  @Test
  void reportsAPromotionAndADemotion() throws Exception {
    try (Connection session = node.connect("max")) {
      for (String value : new String[] {"on", "off"}) {
        node.runCommands("user alter max --" + (value.equals("on") ? "" : "no-") + "administrator");
        assertThat(runSql(session, "SHOW is_superuser")).containsExactly(value);
        assertThat(session.unwrap(PGConnection.class).getParameterStatus("is_superuser"))
            .isEqualTo(value);
      }
    }
  }

  /** ADM17. A command added {@code max}, and {@code ana} was written by hand. */
  @ParameterizedTest
  @ValueSource(strings = {"max", "ana"})
  void keepsRecordsAcrossANewPasswordButNotARemoval(String name) throws Exception {
    try (Connection session = node.connect(name)) {
      runSql(session, "CREATE VIEW team.sums AS TABLE sales.orders");
      runSql(session, "SELECT id AS confidential FROM sales.orders");
      catchState(session, "SELECT 'confidential'::int");
      node.runCommands("user password " + name);
      assertThat(runSql(session, "TABLE team.sums")).hasSize(10);
      assertThat(runSql(session, "SELECT viewowner FROM pg_views WHERE viewname = 'sums'"))
          .containsExactly(name);
      for (String view : HISTORY_VIEWS) {
        assertThat(runSql(session, HISTORY_QUERY.formatted(view))).as(view).isNotEmpty();
      }
    }

    node.runCommands(
        "user remove " + name,
        "user add " + name + " --grant sales.orders,team:create",
        "user adopt " + name);

    try (Connection session = node.connect(name)) {
      for (String view : HISTORY_VIEWS) {
        assertThat(runSql(session, HISTORY_QUERY.formatted(view))).as(view).isEmpty();
      }
      assertThat(catchState(session, "TABLE team.sums")).isEqualTo("42501");
      assertThat(catchState(session, "DROP VIEW team.sums")).isEqualTo("42501");
      assertThat(catchState(administrator, "TABLE team.sums")).isEqualTo("42501");
      runSql(administrator, "CREATE OR REPLACE VIEW team.sums AS TABLE sales.orders");
      assertThat(runSql(administrator, "TABLE team.sums")).hasSize(10);
      assertThat(catchState(session, "DROP VIEW team.sums")).isEqualTo("42501");
    }
  }

  /** ADM17. The edit can mean a new password or another person. */
  @Test
  void refusesAnEditThatMayReassignAName() throws Exception {
    node.writeUsers(
        BASE_USERS.replaceAll("  ana:.*\n", "")
            + "  ana: {password: \"%s\"}\n"
                .formatted(ScramVerifier.createFromPassword("other").format()));

    assertThatThrownBy(() -> runSql(administrator, "SELECT pg_reload_conf()"))
        .hasMessageContaining("the edits of user \"ana\" have no effect");
    assertThatThrownBy(node::importUsers).hasMessageContaining("may be another person's");
    node.connect("ana").close();
  }

  /** ADM92, ADM100, ADM124. */
  @Test
  void keepsAnAccountThatTheFileLacksAtARestart() throws Exception {
    try (Connection session = node.connect("ana")) {
      runSql(session, "CREATE VIEW team.sums AS TABLE sales.orders");
      catchState(session, "SELECT 'confidential'::int");
    }
    node.runCommands("user password ana");
    node.writeUsers(BASE_USERS.replace("ana:", "bob:"));
    node = node.restart();

    try (Connection session = node.connect("ana")) {
      assertThat(runSql(session, "TABLE team.sums")).hasSize(10);
      assertThat(runSql(session, HISTORY_QUERY.formatted("query_history"))).hasSize(1);
    }
    assertThat(catchState(() -> node.connect("bob"))).isEqualTo("28P01");
    assertThat(node.runCommands("cluster status"))
        .contains("the edits of user \"ana\", user \"bob\" have no effect");
  }

  /** ADM39. */
  @Test
  void givesTheViewsOfAPlannerWithoutUsersToTheFirstAccountOfTheirOwner() throws Exception {
    stopNode();
    directory = directory.resolve("other");
    node =
        new TestNode(
            directory, BASE_CONFIGURATION.replaceAll("security:.*\n", ""), new MemoryBackend());
    try (Connection owner = node.connect("ana")) {
      runSql(owner, "CREATE VIEW team.sums AS TABLE sales.orders");
    }
    node.writeConfiguration(BASE_CONFIGURATION);
    node.writeUsers(
        BASE_USERS.replace(
            "[analysts]}", "[analysts], grants: ['created_at=" + Instant.now() + "']}"));
    node = node.restart();
    administrator = node.connect("admin");
    try (Connection owner = node.connect("ana")) {
      assertThat(runSql(owner, "TABLE team.sums")).hasSize(10);
    }

    node.runCommands("user remove ana", "user add ana --grant sales.orders");
    node.importUsers("--adopt");
    assertThat(catchState(administrator, "TABLE team.sums")).isEqualTo("42501");
  }

  @Test
  void requiresPasswordsAfterTheUsersFileLeavesTheConfiguration() throws Exception {
    node.writeConfiguration(BASE_CONFIGURATION.replaceAll("security:.*\n", ""));
    node = node.restart();

    assertThat(catchState(() -> node.connect("stranger"))).isEqualTo("28P01");
    try (Connection session = node.connect("max")) {
      assertThat(catchState(session, "TABLE sales.salaries")).isEqualTo("42501");
    }
  }
}
