package dev.shunter.server.security;

import static dev.shunter.server.TestNode.PASSWORD;
import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.DefinitionStore;
import dev.shunter.core.catalog.View;
import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.MixedCluster;
import dev.shunter.server.TestCluster;
import dev.shunter.server.TestNode;
import dev.shunter.server.peer.Json;
import dev.shunter.testing.KnownBug;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

  @TempDir Path directory;
  private TestNode node;
  private Connection administrator;

  @BeforeEach
  void startNode() throws Exception {
    node = new TestNode(directory);
    administrator = node.connect("admin");
    applyCommands("user add max --grant sales.orders,team:create");
  }

  @AfterEach
  void stopNode() throws Exception {
    administrator.close();
    node.close();
  }

  /** ADM31. */
  @Test
  void closesTheSessionOfAReplacedAccount() throws Exception {
    try (Connection session = node.connect("max")) {
      applyCommands("user password max", "user alter max --grant reports");
      assertThat(runSql(session, "TABLE reports.total_pay")).hasSize(1);
      applyCommands("user remove max", "user add max --administrator");
      assertThat(catchState(session, "TABLE sales.salaries")).isNotNull();
      waitUntil(() -> assertThat(session.isValid(10)).isFalse());
    }
  }

  /** The parameter {@code is_superuser} follows the users file. */
  @Test
  void reportsAPromotionAndADemotion() throws Exception {
    try (Connection session = node.connect("max")) {
      for (String value : new String[] {"on", "off"}) {
        applyCommands("user alter max --" + (value.equals("on") ? "" : "no-") + "administrator");
        assertThat(runSql(session, "SHOW is_superuser")).containsExactly(value);
        assertThat(session.unwrap(PGConnection.class).getParameterStatus("is_superuser"))
            .isEqualTo(value);
      }
    }
  }

  /** USER27. A planner of 98c91eca stores a plain name as owner. */
  @Test
  void readsAViewThatAnEarlierReleaseCreatedForANewAccount() throws Exception {
    String users = Files.readString(directory.resolve("users.yaml"));
    try (MixedCluster cluster = new MixedCluster(directory);
        Connection session = cluster.current.connect("admin")) {
      loadUsers(cluster.current, users);
      long timeMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
      var dependency = new View.Dependency("sales", "orders", List.of("id"));
      var creation =
          new View.Creation(
              "max", List.of("id"), List.of("sales"), List.of(dependency), "UTC", timeMicros);
      View view = new View("team", "sums", "SELECT id FROM sales.orders", creation);
      DefinitionStore store = cluster.earlier.getDefinitionStore();
      waitUntil(() -> assertThat(store.isWritable()).isTrue());
      assertThat(
              store.changeDefinitions(
                  store.getDefinitions().getRevision(),
                  Map.of("team.sums", Json.encodeValue(view))))
          .isTrue();
      waitUntil(() -> assertThat(catchState(session, "TABLE team.sums")).isNull());
      assertThat(runSql(session, "TABLE team.sums")).hasSize(10);
    }
  }

  /** ADM61. The second planner serves the earlier account after the first has replaced it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesANewAccountNothingFromAPlannerWithTheEarlierFile(boolean isRestart) throws Exception {
    String users =
        TestNode.BASE_USERS.replace("[analysts]}", "[analysts], grants: ['team:create']}");
    String nextUsers = users.replace("'team:create'", "'created_at=" + Instant.now() + "'");
    List<TestNode> nodes =
        new ArrayList<>(
            TestCluster.startNodes(directory, TestNode.BASE_CONFIGURATION, "first", "second"));
    try {
      loadUsers(nodes.getFirst(), nextUsers);
      loadUsers(nodes.getLast(), users);
      try (Connection earlier = nodes.getLast().connect("ana");
          Connection successor = nodes.getFirst().connect("ana")) {
        runSql(earlier, "CREATE VIEW team.sums AS TABLE sales.orders");
        catchState(earlier, "SELECT 'confidential'::int");
        runSql(earlier, "SELECT id AS confidential FROM sales.orders");
        for (String view : new String[] {"queries", "query_history"}) {
          assertThat(runSql(successor, HISTORY_QUERY.formatted(view))).as(view).isEmpty();
        }
        for (String view : new String[] {"pg_stat_activity", "shunter.running_queries"}) {
          assertThat(runSql(successor, "SELECT pid FROM " + view)).as(view).hasSize(1);
        }
        assertThat(runSql(earlier, HISTORY_QUERY.formatted("query_history"))).hasSize(1);
      }
      if (isRestart) {
        nodes.getLast().close();
        Path nodeDirectory = directory.resolve("second");
        Files.writeString(nodeDirectory.resolve("next.yaml"), nextUsers);
        String configuration =
            Files.readString(nodeDirectory.resolve("shunter.yaml"))
                .replace("users.yaml", "next.yaml");
        nodes.set(1, new TestNode(nodeDirectory, configuration, new MemoryBackend()));
      } else {
        loadUsers(nodes.getLast(), nextUsers);
      }
      for (TestNode member : nodes) {
        try (Connection successor = member.connect("ana")) {
          assertThat(runSql(successor, HISTORY_QUERY.formatted("query_history"))).isEmpty();
          waitUntil(() -> assertThat(catchState(successor, "TABLE team.sums")).isEqualTo("42501"));
        }
      }
    } finally {
      for (TestNode member : nodes) {
        member.close();
      }
    }
  }

  /** USER27. A planner of 98c91eca refuses a view whose stored owner is not a plain name. */
  @Test
  void storesAnOwnerThatAnEarlierReleaseFinds() throws Exception {
    String users = Files.readString(directory.resolve("users.yaml"));
    try (MixedCluster cluster = new MixedCluster(directory);
        Connection reloader = cluster.current.connect("admin")) {
      cluster.current.writeUsers(users);
      runSql(reloader, "SELECT pg_reload_conf()");
      try (Connection session = cluster.current.connect("max")) {
        runSql(session, "CREATE VIEW team.sums AS TABLE sales.orders");
        runSql(session, "CREATE OR REPLACE VIEW team.sums AS TABLE sales.orders");
        assertThat(runSql(session, "TABLE team.sums")).hasSize(10);
      }
      waitUntil(
          () ->
              assertThat(cluster.earlier.getDefinitionStore().getDefinitions().values().values())
                  .extracting(value -> Json.decodeValue(value, View.class).creation().owner())
                  .containsExactly("max"));
    }
  }

  /** ADM60. A test node starts with a users file that lacks {@code eve}. */
  @Test
  void keepsTheViewsOfANameThatOnePlannerLackedAtItsStart() throws Exception {
    String users = TestNode.BASE_USERS.replace("admin:", "admin: &admin") + "  eve: *admin\n";
    List<TestNode> nodes =
        TestCluster.startNodes(directory, TestNode.BASE_CONFIGURATION, "first", "second");
    try (TestNode _ = nodes.getLast()) {
      try (TestNode first = nodes.getFirst()) {
        for (TestNode member : nodes) {
          loadUsers(member, users);
        }
        try (Connection owner = first.connect("eve")) {
          runSql(owner, "CREATE VIEW team.sums AS TABLE sales.orders");
        }
      }
      String configuration = Files.readString(directory.resolve("first/shunter.yaml"));
      try (TestNode first =
              new TestNode(directory.resolve("first"), configuration, new MemoryBackend());
          Connection session = first.connect("admin")) {
        loadUsers(first, users);
        waitUntil(() -> assertThat(catchState(session, "TABLE team.sums")).isNull());
      }
    }
  }

  /** ADM80. The third planner has {@code eve} all the time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheViewsOfANameThatTwoPlannersLacked(boolean isRestart) throws Exception {
    String users = TestNode.BASE_USERS.replace("admin:", "admin: &admin") + "  eve: *admin\n";
    String[] names = {"first", "second", "third"};
    List<TestNode> nodes =
        new ArrayList<>(TestCluster.startNodes(directory, TestNode.BASE_CONFIGURATION, names));
    try {
      for (TestNode member : nodes) {
        loadUsers(member, users);
      }
      try (Connection owner = nodes.getFirst().connect("eve")) {
        runSql(owner, "CREATE VIEW team.sums AS TABLE sales.orders");
      }
      for (int index = 0; index < 2; index++) {
        if (isRestart) {
          nodes.get(index).close();
          Path nodeDirectory = directory.resolve(names[index]);
          String configuration = Files.readString(nodeDirectory.resolve("shunter.yaml"));
          nodes.set(index, new TestNode(nodeDirectory, configuration, new MemoryBackend()));
        } else {
          loadUsers(nodes.get(index), TestNode.BASE_USERS);
        }
      }
      // The histories are merged once per second. The expected result is the same without a merge.
      Thread.sleep(1500);
      for (TestNode member : nodes.reversed()) {
        loadUsers(member, users);
      }
      for (TestNode member : nodes) {
        try (Connection session = member.connect("admin")) {
          waitUntil(() -> assertThat(catchState(session, "TABLE team.sums")).isNull());
        }
      }
    } finally {
      for (TestNode member : nodes) {
        member.close();
      }
    }
  }

  private static void loadUsers(TestNode member, String users) throws Exception {
    member.writeUsers(users);
    try (Connection session = member.connect("admin")) {
      runSql(session, "SELECT pg_reload_conf()");
    }
  }

  /** ADM51. Only the first planner loads a file without the name. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheViewsOfANameThatOnlyOnePlannerRemoved(boolean hasSameVerifier) throws Exception {
    String entry = "  eve: {password: \"%s\", administrator: true}\n";
    String users =
        TestNode.BASE_USERS + entry.formatted(ScramVerifier.createFromPassword(PASSWORD).format());
    List<TestNode> nodes =
        TestCluster.startNodes(directory, TestNode.BASE_CONFIGURATION, "first", "second");
    try (TestNode first = nodes.getFirst();
        TestNode second = nodes.getLast();
        Connection session = first.connect("admin");
        Connection peerSession = second.connect("admin")) {
      first.writeUsers(users);
      second.writeUsers(users);
      runSql(session, "SELECT pg_reload_conf()");
      runSql(peerSession, "SELECT pg_reload_conf()");
      try (Connection owner = first.connect("eve")) {
        runSql(owner, "CREATE VIEW team.sums AS TABLE sales.orders");
      }
      first.writeUsers(TestNode.BASE_USERS);
      runSql(session, "SELECT pg_reload_conf()");
      assertThat(catchState(session, "TABLE team.sums")).isEqualTo("42501");
      first.writeUsers(
          hasSameVerifier
              ? users
              : TestNode.BASE_USERS
                  + entry.formatted(ScramVerifier.createFromPassword(PASSWORD).format()));
      runSql(session, "SELECT pg_reload_conf()");
      if (hasSameVerifier) {
        waitUntil(() -> assertThat(catchState(session, "TABLE team.sums")).isNull());
      } else {
        // The peers are asked once per second.
        Thread.sleep(1500);
        assertThat(catchState(session, "TABLE team.sums")).isEqualTo("42501");
      }
    }
  }

  /** ADM17. */
  @Test
  void givesANewAccountNeitherViewsNorHistory() throws Exception {
    try (Connection session = node.connect("max")) {
      runSql(session, "CREATE VIEW team.sums AS TABLE sales.orders");
      runSql(session, "SELECT id AS confidential FROM sales.orders");
      catchState(session, "SELECT 'confidential'::int");
      applyCommands("user password max");
      assertThat(runSql(session, "TABLE team.sums")).hasSize(10);
      assertThat(runSql(session, "SELECT viewowner FROM pg_views WHERE viewname = 'sums'"))
          .containsExactly("max");
      for (String view : new String[] {"queries", "local_queries", "query_history"}) {
        assertThat(runSql(session, HISTORY_QUERY.formatted(view))).as(view).isNotEmpty();
      }
    }
    applyCommands("user remove max", "user add max --grant sales.orders,team:create");
    try (Connection session = node.connect("max")) {
      for (String view : new String[] {"queries", "local_queries", "query_history"}) {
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

  /** ADM53. The account {@code max} is older than the view of the name that it takes over. */
  @Test
  void givesAnAccountThatIsRenamedAtARestartNoViews() throws Exception {
    Path usersFile = directory.resolve("users.yaml");
    applyCommands("user alter ana --grant team:create");
    try (Connection session = node.connect("ana")) {
      runSql(session, "CREATE VIEW team.sums AS SELECT 1");
    }
    stopNode();
    assertThat(
            UserCommandTest.runCommand(usersFile, new StringWriter(), "", "user", "remove", "ana"))
        .isZero();
    Files.writeString(
        directory.resolve("renamed.yaml"), Files.readString(usersFile).replace("max:", "ana:"));
    String configuration = TestNode.BASE_CONFIGURATION.replace("users.yaml", "renamed.yaml");
    node = new TestNode(directory, configuration, new MemoryBackend());
    administrator = node.connect("admin");
    try (Connection session = node.connect("ana")) {
      assertThat(catchState(session, "DROP VIEW team.sums")).isEqualTo("42501");
    }
  }

  /** ADM17, for accounts that are written by hand without {@code created_at}. */
  @Test
  void givesAHandWrittenAccountNoHistory() throws Exception {
    try (Connection session = node.connect("ana")) {
      catchState(session, "SELECT 'confidential'::int");
    }
    for (String name : new String[] {"bob:", "ana:"}) {
      node.writeUsers(TestNode.BASE_USERS.replace("ana:", name));
      runSql(administrator, "SELECT pg_reload_conf()");
    }
    try (Connection session = node.connect("ana")) {
      assertThat(runSql(session, HISTORY_QUERY.formatted("query_history")))
          .as("inherited history")
          .isEmpty();
    }
  }

  /** The operator means the new verifier for another person. */
  @Test
  @KnownBug(id = "ADM17", symptom = "inherited history.*confidential")
  void givesANameThatOneEditReassignsNoHistory() throws Exception {
    assertThat(readHistoryAfterNewVerifier()).as("inherited history").isEmpty();
  }

  /** ADM17. The same edit, which the operator means as a change of the password. */
  @Test
  void keepsTheHistoryOfAHandWrittenAccountWithANewPassword() throws Exception {
    assertThat(readHistoryAfterNewVerifier()).hasSize(1);
  }

  private List<String> readHistoryAfterNewVerifier() throws Exception {
    try (Connection session = node.connect("ana")) {
      catchState(session, "SELECT 'confidential'::int");
    }
    node.writeUsers(
        TestNode.BASE_USERS.replaceAll("  ana:.*\n", "")
            + "  ana: {password: \"%s\", grants: [reports]}\n"
                .formatted(ScramVerifier.createFromPassword(PASSWORD).format()));
    runSql(administrator, "SELECT pg_reload_conf()");
    try (Connection session = node.connect("ana")) {
      return runSql(session, HISTORY_QUERY.formatted("query_history"));
    }
  }

  /** ADM17. The planner restarts between the removal and the reuse. */
  @Test
  void givesAHandWrittenAccountNoViews() throws Exception {
    Path other = Files.createDirectory(directory.resolve("other"));
    String users = TestNode.BASE_USERS.replace("admin:", "admin: &admin");
    try (TestNode first = new TestNode(other);
        Connection session = first.connect("admin")) {
      first.writeUsers(users + "  eve: *admin\n");
      runSql(session, "SELECT pg_reload_conf()");
      try (Connection owner = first.connect("eve")) {
        runSql(owner, "CREATE VIEW team.sums AS TABLE sales.orders");
      }
    }
    try (TestNode second = new TestNode(other);
        Connection session = second.connect("admin")) {
      second.writeUsers(users + "  eve: *admin\n");
      runSql(session, "SELECT pg_reload_conf()");
      assertThat(catchState(session, "TABLE team.sums")).isEqualTo("42501");
      try (Connection successor = second.connect("eve")) {
        runSql(successor, "CREATE OR REPLACE VIEW team.sums AS TABLE sales.orders");
      }
      assertThat(runSql(session, "TABLE team.sums")).hasSize(10);
    }
  }

  /** ADM39. */
  @Test
  void givesTheViewsOfAPlannerWithoutUsersToTheFirstAccountOfTheirOwner() throws Exception {
    createViewWithoutUsersFile();
    startNode();
    try (Connection owner = node.connect("max")) {
      assertThat(runSql(owner, "TABLE team.sums")).hasSize(10);
    }
    applyCommands("user remove max", "user add max --grant sales.orders");
    assertThat(catchState(administrator, "TABLE team.sums")).isEqualTo("42501");
  }

  /** A planner of 98c91eca writes no {@code user-names.json}. */
  @Test
  @KnownBug(id = "ADM39", symptom = "view owner .max. no longer exists")
  void keepsTheViewsOfAPlannerThatGetsItsFirstUsersFileWithItsUpgrade() throws Exception {
    createViewWithoutUsersFile();
    Files.delete(directory.resolve("shunter-data/user-names.json"));
    startNode();
    try (Connection owner = node.connect("max")) {
      assertThat(runSql(owner, "TABLE team.sums")).hasSize(10);
    }
  }

  /** Stops the node, and sets {@code directory} to that of a stopped planner with one view. */
  private void createViewWithoutUsersFile() throws Exception {
    stopNode();
    directory = Files.createDirectory(directory.resolve("other"));
    String configuration = TestNode.BASE_CONFIGURATION.replaceAll("security:.*\n", "");
    try (TestNode first = new TestNode(directory, configuration, new MemoryBackend());
        Connection owner = first.connect("max")) {
      runSql(owner, "CREATE VIEW team.sums AS TABLE sales.orders");
    }
  }

  /** Edits a copy of the users file, so that the node sees only the result of all commands. */
  private void applyCommands(String... commands) throws Exception {
    Path usersFile = directory.resolve("users.yaml");
    Path copy = Files.copy(usersFile, directory.resolve("copy.yaml"));
    for (String command : commands) {
      assertThat(UserCommandTest.runCommand(copy, new StringWriter(), PASSWORD, command.split(" ")))
          .isZero();
    }
    Files.move(copy, usersFile, StandardCopyOption.ATOMIC_MOVE);
    runSql(administrator, "SELECT pg_reload_conf()");
  }
}
