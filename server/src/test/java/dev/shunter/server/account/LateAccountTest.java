package dev.shunter.server.account;

import static dev.shunter.server.TestNode.BASE_USERS;
import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.access.account.StoredView;
import dev.shunter.peers.Json;
import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.server.MixedCluster;
import dev.shunter.server.TestNode;
import dev.shunter.testing.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** ADM132. The hand-written account {@code zoe} is added between the upgrade and the import. */
class LateAccountTest {
  private static final String VIEW_DEFINITION = "CREATE VIEW team.own AS TABLE sales.orders";
  private static final String HISTORY_QUERY =
      "SELECT text FROM shunter.query_history WHERE error_code = '22P02'";

  @TempDir Path directory;
  private TestNode node;

  @BeforeEach
  void createRecords() throws Exception {
    Files.createDirectories(directory.resolve("shunter-data/cluster"));
    node = new TestNode(directory);
    reloadUsers(node, createUsersWithNewVerifier());
    try (Connection session = node.connect("zoe")) {
      waitUntil(() -> runSql(session, VIEW_DEFINITION));
      assertThat(catchState(session, "SELECT 'confidential'::int")).isEqualTo("22P02");
    }
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void keepsItsRecordsWithANewPassword() throws Exception {
    reloadUsers(node, createUsersWithNewVerifier());
    assertOwnership(true);
    node = node.restart();
    assertOwnership(true);

    assertThat(node.importUsers()).contains("view team.own cannot be read");
    assertOwnership(false);
    assertThat(node.importUsers("--adopt")).doesNotContain("team.own");
    assertOwnership(true);
  }

  @Test
  void keepsItsRecordsIfOnlyTheImportedFileHasTheNewPassword() throws Exception {
    node.writeUsers(createUsersWithNewVerifier());
    node.importUsers("--adopt");
    assertOwnership(true);
  }

  @Test
  void getsTheRecordsFromBeforeARemovalOnlyByUserAdopt() throws Exception {
    reloadUsers(node, BASE_USERS);
    reloadUsers(node, createUsersWithNewVerifier());
    assertOwnership(false);
    assertThat(node.importUsers("--adopt")).contains("view team.own cannot be read");
    assertOwnership(false);

    node.runCommands("user adopt zoe");
    node.importUsers("--adopt");
    assertOwnership(true);
  }

  @Test
  void getsItsRecordsByUserAdoptIfNoPlannerKnowsItsEarlierId() throws Exception {
    node.writeUsers(createUsersWithNewVerifier());
    Files.delete(directory.resolve("shunter-data/earlier-names.json"));
    node = node.restart();
    assertOwnership(false);
    assertThat(node.importUsers("--adopt")).contains("view team.own cannot be read");

    node.runCommands("user adopt zoe");
    assertOwnership(true);
  }

  @Test
  void passesNothingToASuccessorAfterTheImport() throws Exception {
    node.importUsers();
    node.runCommands("user remove zoe");
    node.writeUsers(createUsersWithNewVerifier());
    node = node.restart();
    node.connect("admin").close();

    assertThat(node.importUsers("--adopt")).doesNotContain("team.own");
    assertOwnership(false);
    node.runCommands("user adopt zoe");
    assertOwnership(false);
  }

  @Test
  void takesNoViewOfASuccessorWhoseEntryWasLoadedBeforeUserAdopt() throws Exception {
    node.importUsers();
    node.writeUsers(createUsersWithNewVerifier());
    node = node.restart();
    node.connect("admin").close();
    node.runCommands("user adopt zoe", "user remove zoe");
    node.importUsers();

    try (Connection successor = node.connect("zoe")) {
      assertThat(runSql(successor, VIEW_DEFINITION.replace("own", "next"), "TABLE team.next"))
          .hasSize(10);
    }
  }

  /** A plain name would also give the view to the name's predecessor on an earlier release. */
  @Test
  @KnownBug(id = "ADM132", symptom = "owner that an earlier release reads")
  void storesAnOwnerThatAnEarlierReleaseFinds() throws Exception {
    Files.createDirectories(directory.resolve("current/shunter-data/cluster"));
    try (MixedCluster cluster = new MixedCluster(directory)) {
      reloadUsers(cluster.current, createUsersWithNewVerifier());
      try (Connection session = cluster.current.connect("zoe")) {
        waitUntil(() -> runSql(session, VIEW_DEFINITION));
      }
      waitUntil(() -> assertThat(cluster.listEarlierDefinitions()).isNotEmpty());

      assertThat(cluster.listEarlierDefinitions())
          .extracting(value -> Json.decodeValue(value, StoredView.class).creation().owner())
          .as("owner that an earlier release reads")
          .containsExactly("zoe");
    }
  }

  private void assertOwnership(boolean isOwner) throws SQLException {
    try (Connection session = node.connect("zoe")) {
      assertThat(catchState(session, "TABLE team.own")).isEqualTo(isOwner ? null : "42501");
      assertThat(runSql(session, HISTORY_QUERY)).hasSize(isOwner ? 1 : 0);
    }
  }

  private static String createUsersWithNewVerifier() {
    return BASE_USERS
        + "  zoe: {password: '%s', roles: [analysts], grants: ['team:create']}\n"
            .formatted(ScramVerifier.createFromPassword(TestNode.PASSWORD).format());
  }

  private static void reloadUsers(TestNode planner, String text) throws Exception {
    planner.writeUsers(text);
    try (Connection administrator = planner.connect("admin")) {
      runSql(administrator, "SELECT pg_reload_conf()");
    }
  }
}
