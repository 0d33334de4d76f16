package dev.shunter.server.account;

import static dev.shunter.server.TestNode.BASE_CONFIGURATION;
import static dev.shunter.server.TestNode.BASE_USERS;
import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.access.account.StoredView;
import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.cluster.Protocol;
import dev.shunter.cluster.node.ReplicatedNode;
import dev.shunter.configuration.ConfigurationLoader;
import dev.shunter.engine.ModelAdapter;
import dev.shunter.peers.Json;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.MixedCluster;
import dev.shunter.server.TestCluster;
import dev.shunter.server.TestCommands;
import dev.shunter.server.TestNode;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A users file beside a cluster that holds the accounts, or is about to. */
class UsersImportTest {
  private static final String USERS_WITH_EVE =
      BASE_USERS.replace("ana: {", "ana: &ana {") + "  eve: *ana\n";

  @TempDir Path directory;

  @Test
  void importsOnlyTheEditsOfAFile() throws Exception {
    try (TestNode node = new TestNode(directory);
        Connection administrator = node.connect("admin")) {
      node.runCommands("role set analysts --revoke sales.orders", "user remove ana");
      node.writeUsers("\uFEFF" + USERS_WITH_EVE.replace("\n", "\r\n"));
      assertThat(node.runCommands("cluster status")).contains("users.yaml has changed");
      assertThat(catchState(administrator, "SELECT pg_reload_conf()")).isEqualTo("F0000");

      assertThat(node.importUsers()).contains("added user \"eve\"", "imported 1 ");

      runSql(administrator, "SELECT pg_reload_conf()");
      assertThat(node.runCommands("cluster status")).doesNotContain("warning");
      assertThat(node.runCommands("user list")).doesNotContain("user ana", "sales.orders");
      node.connect("eve").close();
    }
  }

  @Test
  void refusesAnImportThatRemovesAUserOrUndoesACommand() throws Exception {
    try (TestNode node = new TestNode(directory);
        Connection administrator = node.connect("admin")) {
      String listing = node.runCommands("role set analysts --revoke sales.orders", "user list");
      node.writeUsers(BASE_USERS.replace("ana:", "bob:").replace("reports", "hr"));

      assertThatThrownBy(node::importUsers)
          .hasMessageContainingAll(
              "the file lacks user \"ana\"",
              "both the file and a command have changed role \"analysts\"");

      node.writeUsers("format_version: 1\n");
      runSql(administrator, "SELECT pg_reload_conf()");
      assertThat(node.runCommands("user list")).isEqualTo(listing);
    }
  }

  @Test
  void refusesANewEntryWithARemovedRole() throws Exception {
    try (TestNode node = new TestNode(directory)) {
      node.runCommands("user remove ana", "role remove analysts");
      node.writeUsers(USERS_WITH_EVE);

      assertThatThrownBy(node::importUsers).hasMessageContaining("which a command has removed");
      node.connect("admin").close();
    }
  }

  /** ADM130. */
  @Test
  void refusesAnEditOfARemovedUser() throws Exception {
    try (TestNode node = new TestNode(directory)) {
      node.runCommands("user remove ana");
      node.writeUsers(BASE_USERS.replace("[analysts]}", "[analysts], grants: [hr]}"));

      assertThatThrownBy(node::importUsers)
          .hasMessageContaining("a command has removed user \"ana\"");
      assertThat(catchState(() -> node.connect("ana"))).isEqualTo("28P01");
    }
  }

  /** ADM130. */
  @Test
  void refusesARemovedUserInAnOlderFileButAcceptsANewAccountOfItsName() throws Exception {
    try (TestNode node = new TestNode(directory)) {
      node.runCommands("user remove ana");
      node.writeUsers(BASE_USERS.replaceAll("  ana:.*\n", ""));
      node.importUsers();

      node.writeUsers(BASE_USERS);
      assertThatThrownBy(node::importUsers)
          .hasMessageContaining("a command has removed user \"ana\"");

      node.writeUsers(
          BASE_USERS.replace(
              "[analysts]}", "[analysts], grants: ['created_at=2026-01-31T12:00:00Z']}"));
      assertThat(node.importUsers()).contains("added user \"ana\"");
      node.connect("ana").close();
    }
  }

  /** ADM133. */
  @Test
  void refusesANewUserOrRoleWithTheNameOfTheOtherKind() throws Exception {
    try (TestNode node = new TestNode(directory)) {
      String listing = node.runCommands("role set eve", "user add bob", "user list");
      assertThatThrownBy(() -> node.runCommands("user add analysts"))
          .hasMessageContaining("role \"analysts\" already exists");
      assertThatThrownBy(() -> node.runCommands("role set ana --grant sales"))
          .hasMessageContaining("user \"ana\" already exists");

      node.writeUsers(USERS_WITH_EVE.replace("roles:\n", "roles:\n  bob: {grants: [hr]}\n"));
      assertThatThrownBy(node::importUsers)
          .hasMessageContainingAll("share the name \"eve\"", "share the name \"bob\"");
      assertThat(node.runCommands("user list")).isSubstringOf(listing);
    }
  }

  /** ADM133. */
  @Test
  void importsAndChangesAUserAndARoleThatAlreadyShareAName() throws Exception {
    Files.createDirectories(directory.resolve("shunter-data/cluster"));
    Files.writeString(directory.resolve("users.yaml"), BASE_USERS.replace("analysts", "ana"));
    try (TestNode node = new TestNode(directory);
        Connection session = node.connect("ana")) {
      node.importUsers("--adopt");
      node.writeUsers(USERS_WITH_EVE.replace("analysts", "ana").replace("reports", "hr"));
      node.importUsers();
      node.runCommands("role set ana --grant sales", "user alter ana --grant reports");

      assertThat(runSql(session, "TABLE reports.total_pay", "TABLE sales.salaries")).hasSize(10);
    }
  }

  /** ADM134. */
  @Test
  void reportsThatAReloadWithAnIgnoredEditAppliedTheConfiguration() throws Exception {
    try (TestNode node = new TestNode(directory);
        Connection administrator = node.connect("admin")) {
      node.writeUsers(USERS_WITH_EVE);
      node.writeConfiguration(BASE_CONFIGURATION.replace("total_pay", "payroll"));
      assertThatThrownBy(() -> runSql(administrator, "SELECT pg_reload_conf()"))
          .hasMessageContainingAll("the configuration was applied", "have no effect");
      assertThat(runSql(administrator, "TABLE reports.payroll")).hasSize(1);

      node.writeConfiguration(BASE_CONFIGURATION + "unknown_key: 1\n");
      assertThatThrownBy(() -> runSql(administrator, "SELECT pg_reload_conf()"))
          .hasMessageContainingAll("unknown_key", "have no effect")
          .hasMessageNotContaining("was applied");

      node.writeUsers(BASE_USERS);
      assertThatThrownBy(() -> runSql(administrator, "SELECT pg_reload_conf()"))
          .hasMessageContainingAll("the users file was loaded", "unknown_key");
    }
  }

  /** ADM92. No planner's file decides for the others. */
  @Test
  void foundsAClusterOnlyWithEqualFiles() throws Exception {
    Files.writeString(
        Files.createDirectory(directory.resolve("second")).resolve("users.yaml"), USERS_WITH_EVE);
    List<TestNode> nodes = TestCluster.startNodes(directory, BASE_CONFIGURATION, "first", "second");
    try (TestNode first = nodes.getFirst();
        TestNode second = nodes.getLast();
        Connection administrator = first.connect("admin");
        Connection session = second.connect("eve")) {
      runSql(administrator, "CREATE VIEW reports.copy AS TABLE sales.salaries");
      runSql(session, "CREATE TEMP VIEW own AS TABLE reports.copy");
      assertThatThrownBy(() -> first.runCommands("user remove ana"))
          .hasMessageContaining("the users file of ");
      assertThatThrownBy(first::importUsers)
          .hasMessageContaining("the file lacks user \"eve\", which second serves");

      first.writeUsers(USERS_WITH_EVE);
      runSql(administrator, "SELECT pg_reload_conf()");
      first.runCommands("user remove ana");

      assertThat(catchState(() -> second.connect("ana"))).isEqualTo("28P01");
      assertThat(runSql(session, "TABLE own", "DROP VIEW own")).hasSize(10);
    }
  }

  /** USER27. A planner of 98c91eca refuses a view whose stored owner is not a plain name. */
  @Test
  void storesAnOwnerThatAnEarlierReleaseFinds() throws Exception {
    Files.createDirectories(directory.resolve("current/shunter-data/cluster"));
    Files.writeString(
        directory.resolve("current/users.yaml"),
        BASE_USERS.replace("true}", "true, grants: ['created_at=2020-01-31T12:00:00Z']}"));
    try (MixedCluster cluster = new MixedCluster(directory);
        Connection session = cluster.current.connect("admin")) {
      waitUntil(() -> runSql(session, "CREATE VIEW team.sums AS TABLE sales.orders"));
      runSql(session, "CREATE OR REPLACE VIEW team.sums AS TABLE sales.orders");

      assertThat(runSql(session, "TABLE team.sums")).hasSize(10);
      waitUntil(
          () ->
              assertThat(cluster.listEarlierDefinitions())
                  .extracting(value -> Json.decodeValue(value, StoredView.class).creation().owner())
                  .containsExactly("admin"));
    }
  }

  /** OPS621. */
  @Test
  void refusesAUserThatCommandsHaveAddedAndRemoved() throws Exception {
    try (TestNode node = new TestNode(directory)) {
      node.runCommands("user list");
      node.writeUsers(USERS_WITH_EVE);
      node.runCommands("user add eve", "user remove eve");

      assertThatThrownBy(node::importUsers)
          .hasMessageContaining("a command have changed user \"eve\"");
      assertThat(catchState(() -> node.connect("eve"))).isEqualTo("28P01");
    }
  }

  /** OPS622. The commands of 95c7bc85 leave no changed entries. */
  @Test
  void refusesAnEditThatCommandsOfAnEarlierReleaseMayHaveUndone() throws Exception {
    String editedUsers = BASE_USERS.replace("[analysts]}", "[analysts], grants: [hr]}");
    try (TestNode node = new TestNode(directory)) {
      node.runCommands("user alter ana --grant hr", "user alter ana --revoke hr");
    }
    var loader =
        new ConfigurationLoader(directory.resolve("shunter.yaml"), List.of(new MemoryBackend()));
    try (var member = new ReplicatedNode<>(loader.loadClusterOptions(), new ModelAdapter())) {
      assertThat(member.waitUntilReady(Duration.ofSeconds(60))).isTrue();
      member.beginStatement().finish();
      var section =
          new CatalogSection<>("changed_entries", Boolean.class, 1 << 20, Protocol.CATALOG);
      new CatalogStore(member.getDefinitionStore())
          .commitChanges(
              transaction ->
                  transaction
                      .getEntries(section)
                      .keySet()
                      .forEach(key -> transaction.removeEntry(section, key)));
    }

    try (TestNode node = new TestNode(directory)) {
      node.writeUsers(editedUsers);
      assertThatThrownBy(node::importUsers)
          .hasMessageContaining("may have made and revoked the edits of user \"ana\"");

      node.writeUsers(BASE_USERS);
      node.importUsers();
      node.writeUsers(editedUsers);
      assertThat(node.importUsers()).contains("changed user \"ana\"");
    }
  }

  /** OPS830 */
  @Test
  void ignoresSpacesBeforeTheFirstRoleOrGrantOfAnOption() throws Exception {
    try (TestNode node = new TestNode(directory)) {
      String listing = node.runCommands("role set auditors", "user list");
      String expected = node.runCommands("user alter ana --role auditors --grant hr", "user list");

      alterUser("--revoke-role", " auditors", "--revoke", " hr");
      assertThat(node.runCommands("user list")).isEqualTo(listing);
      alterUser("--role", " auditors", "--grant", " hr");
      assertThat(node.runCommands("user list")).isEqualTo(expected);
    }
  }

  private void alterUser(String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("user", "alter", "ana", "--config", directory + "/shunter.yaml"));
    arguments.addAll(List.of(options));
    StringWriter output = new StringWriter();
    assertThat(TestCommands.runCommand(output, "", arguments)).as(output::toString).isZero();
  }

  /** OPS541. Each second command restores the entry of the previous import. */
  @Test
  void refusesAnEditThatOneCommandHasMadeAndAnotherHasUndone() throws Exception {
    try (TestNode node = new TestNode(directory)) {
      String listing = node.runCommands("user list");
      node.writeUsers(
          USERS_WITH_EVE
              .replace("[analysts]}", "[analysts], grants: [hr]}")
              .replace("reports]}", "reports, hr]}\n  auditors: {grants: [hr]}"));
      node.runCommands(
          "user alter ana --grant hr",
          "user alter ana --revoke hr",
          "role set analysts --grant hr",
          "role set analysts --revoke hr",
          "role set auditors --grant hr",
          "role remove auditors");

      assertThatThrownBy(node::importUsers)
          .hasMessageContainingAll(
              "a command have changed user \"ana\"",
              "a command have changed role \"analysts\"",
              "a command have changed role \"auditors\"");
      assertThat(node.runCommands("user list")).isEqualTo(listing);

      node.writeUsers(BASE_USERS);
      node.importUsers();
      node.writeUsers(BASE_USERS.replace("[analysts]}", "[analysts], grants: [hr]}"));
      assertThat(node.importUsers()).contains("changed user \"ana\"");
    }
  }
}
