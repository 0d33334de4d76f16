package dev.shunter.server.backend;

import static dev.shunter.server.TestNode.BASE_CONFIGURATION;
import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.shunter.access.reload.LiveConfiguration;
import dev.shunter.configuration.ConfigurationLoader;
import dev.shunter.core.connector.ConnectorFactory;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.PlannerNode;
import dev.shunter.server.TestNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a reload or a start must keep working. */
class BackendReloadTest {
  @TempDir Path directory;

  /** ADM9. */
  @Test
  void rejectsAReloadThatWouldBreakOrHideACreatedView() throws Exception {
    String configuration = BASE_CONFIGURATION + "  archive: {type: memory}\n";
    try (TestNode node = new TestNode(directory, configuration, new MemoryBackend());
        Connection connection = node.connect("admin")) {
      runSql(connection, "CREATE VIEW team.orders AS SELECT count(*) FROM archive.orders");
      for (String changed :
          List.of(
              configuration.replace("archive:", "renamed:"),
              configuration.replace("views:", "views:\n  team.orders: SELECT 1"),
              configuration + "  team: {type: memory}\n")) {
        node.writeConfiguration(changed);
        assertThatThrownBy(() -> runSql(connection, "SELECT pg_reload_conf()"))
            .hasMessageContaining("created view team.orders");
        assertThat(runSql(connection, "TABLE team.orders")).containsExactly("10");
      }
      runSql(connection, "DROP VIEW team.orders");
      assertThat(runSql(connection, "SELECT pg_reload_conf()", "TABLE team.orders")).hasSize(10);
    }
  }

  /** ADM90. */
  @ParameterizedTest
  @ValueSource(strings = {"user remove ana", "role set analysts --revoke sales.orders"})
  void excludesTheTableOfAViewWhoseOwnerCannotReadIt(String revocation) throws Exception {

    try (TestNode node = new TestNode(directory);
        Connection admin = node.connect("admin")) {
      node.runCommands("user alter ana --grant team:create");
      try (Connection owner = node.connect("ana")) {
        runSql(owner, "CREATE VIEW team.orders AS TABLE sales.orders");
      }
      node.writeConfiguration(BASE_CONFIGURATION.replace("memory,", "memory, exclude: [orders],"));
      assertThatThrownBy(() -> runSql(admin, "SELECT pg_reload_conf()"))
          .hasMessageContaining("created view team.orders");

      node.runCommands(revocation);
      runSql(admin, "SELECT pg_reload_conf()");
      assertThat(catchState(admin, "TABLE sales.orders")).isEqualTo("42P01");
    }
  }

  /** ADM93. */
  @Test
  void changesAnUnreachableBackendThatViewsRead() throws Exception {
    String configuration =
        BASE_CONFIGURATION.replace(
            "sum(amount) AS total FROM sales.salaries", "1 FROM sales.orders");
    try (TestNode node = new TestNode(directory, configuration, new MemoryBackend());
        Connection connection = node.connect("admin")) {
      runSql(connection, "CREATE VIEW team.orders AS SELECT count(*) FROM sales.orders");
      node.backend.isDown = true;
      node.writeConfiguration(configuration.replace("memory,", "memory, exclude: [salaries],"));
      runSql(connection, "SELECT pg_reload_conf()");

      node.backend.isDown = false;
      TestNode.waitUntil(
          () -> assertThat(runSql(connection, "TABLE team.orders")).containsExactly("10"));
      assertThat(catchState(connection, "TABLE sales.salaries")).isEqualTo("42P01");
    }
  }

  /** HIST50. */
  @Test
  void reportsFilesThatChangedDuringTheStart() throws Exception {
    Path configurationFile = directory.resolve("shunter.yaml");
    Path usersFile = directory.resolve("users.yaml");
    Files.writeString(configurationFile, BASE_CONFIGURATION);
    Files.writeString(usersFile, TestNode.BASE_USERS);
    var live =
        new LiveConfiguration(
            new ConfigurationLoader(configurationFile, List.of(new MemoryBackend())));
    Files.writeString(configurationFile, BASE_CONFIGURATION + "  archive: {type: memory}\n");
    Files.writeString(usersFile, TestNode.BASE_USERS.replace("  ana:", "  other:"));

    try (var _ = PlannerNode.start(live, Instant.now())) {
      assertThat(live.listWarnings().toString())
          .contains("shunter.yaml has changed", "users.yaml has changed");
    }
  }

  /** ADM97. The loader asks the factory for its settings after it has read the file. */
  @Test
  void reportsAConfigurationThatChangedDuringItsFirstLoad() throws Exception {
    Path file = Files.writeString(directory.resolve("shunter.yaml"), BASE_CONFIGURATION);
    Files.writeString(directory.resolve("users.yaml"), TestNode.BASE_USERS);
    Path replacement =
        Files.writeString(
            directory.resolve("new.yaml"), BASE_CONFIGURATION + "  archive: {type: memory}\n");
    var delegate = new MemoryBackend();
    ConnectorFactory<?> factory =
        Reflection.newProxy(
            ConnectorFactory.class,
            (_, method, arguments) -> {
              if (!method.getName().equals("getType") && Files.exists(replacement)) {
                Files.move(replacement, file, StandardCopyOption.ATOMIC_MOVE);
              }
              return method.invoke(delegate, arguments);
            });
    var live = new LiveConfiguration(new ConfigurationLoader(file, List.of(factory)));
    assertThat(replacement).doesNotExist();

    try (var _ = PlannerNode.start(live, Instant.now())) {
      assertThat(live.listWarnings())
          .singleElement()
          .asString()
          .contains("shunter.yaml has changed");
    }
  }

  /** HIST1590. */
  @Test
  void delaysAQueryUntilTheDiscoveryAfterAnOutageAtTheStart() throws Exception {
    MemoryBackend backend = new MemoryBackend();
    backend.isDown = true;
    try (TestNode node = new TestNode(directory, BASE_CONFIGURATION, backend);
        Connection connection = node.connect("admin")) {
      recoverWithBlockedDiscovery(backend, connection);
      runSql(connection, "RESET statement_timeout");
      backend.discoveryStart.completeOnTimeout(true, 1, TimeUnit.SECONDS);
      assertThat(runSql(connection, "TABLE sales.orders")).hasSize(MemoryBackend.ROW_COUNT);
    } finally {
      backend.discoveryStart.complete(true);
    }
  }

  /** HIST1600. The discovery of {@code sales} lasts until the end of the test. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 FROM archive.orders WHERE note = 'sales'",
        "SELECT 1 FROM archive.orders, sales.salaries",
        "SELECT 1 FROM sales.salaries, archive.orders"
      })
  void refusesAQueryOfADeadBackendDuringAnotherDiscovery(String query) throws Exception {
    MemoryBackend backend = new MemoryBackend();
    backend.isDown = true;
    String configuration = BASE_CONFIGURATION + "  archive: {type: memory, password: wrong}\n";
    try (TestNode node = new TestNode(directory, configuration, backend);
        Connection connection = node.connect("admin")) {
      recoverWithBlockedDiscovery(backend, connection);
      assertThat(catchState(connection, "SET statement_timeout = '4s'", query)).isEqualTo("HV00N");
    } finally {
      backend.discoveryStart.complete(true);
    }
  }

  /**
   * HIST1590. The query names the dead backend only in a literal, so it waits for {@code sales}.
   */
  @Test
  void delaysAQueryWhoseTextContainsTheNameOfADeadBackend() throws Exception {
    MemoryBackend backend = new MemoryBackend();
    backend.isDown = true;
    String configuration = BASE_CONFIGURATION + "  archive: {type: memory, password: wrong}\n";
    try (TestNode node = new TestNode(directory, configuration, backend);
        Connection connection = node.connect("admin")) {
      recoverWithBlockedDiscovery(backend, connection);
      assertThat(
              catchState(
                  connection, "SET statement_timeout = '4s'", "SELECT 'archive' FROM sales.orders"))
          .as("the outcome during the discovery")
          .isEqualTo("57014");
    } finally {
      backend.discoveryStart.complete(true);
    }
  }

  /** The search path's backend is not needed, although it could have a table named as a column. */
  @Test
  void delaysAQueryWhoseSearchPathHasADeadBackend() throws Exception {
    MemoryBackend backend = new MemoryBackend();
    backend.isDown = true;
    String configuration = BASE_CONFIGURATION + "  archive: {type: memory, password: wrong}\n";
    try (TestNode node = new TestNode(directory, configuration, backend);
        Connection connection = node.connect("admin")) {
      recoverWithBlockedDiscovery(backend, connection);
      runSql(connection, "SET search_path = archive", "SET statement_timeout = '1s'");
      assertThat(catchState(connection, "SELECT id FROM sales.orders")).isEqualTo("57014");
    } finally {
      backend.discoveryStart.complete(true);
    }
  }

  /** {@code sales} has returned, and its discovery lasts until the end of the test. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesTheBackendThatIsUnreachableNow(boolean wasArchiveDiscovered) throws Exception {
    MemoryBackend backend = new MemoryBackend();
    backend.downNames = wasArchiveDiscovered ? Set.of("sales") : Set.of("sales", "archive");
    String configuration = BASE_CONFIGURATION + "  archive: {type: memory}\n";
    try (TestNode node = new TestNode(directory, configuration, backend);
        Connection connection = node.connect("admin")) {
      backend.discoveryStart = new CompletableFuture<>();
      backend.downNames = Set.of("archive");
      waitForBlockedQuery(connection);
      runSql(connection, "RESET statement_timeout");
      assertThatThrownBy(() -> runSql(connection, "SELECT 1 FROM sales.orders, archive.orders a"))
          .hasMessageContaining("backend \"archive\" is unreachable");
    } finally {
      backend.discoveryStart.complete(true);
    }
  }

  @Test
  void readsTheTablesOfAQueryAheadOfTheFirstDiscovery() throws Exception {
    MemoryBackend backend = new MemoryBackend();
    backend.isDown = true;
    try (TestNode node = new TestNode(directory, BASE_CONFIGURATION, backend);
        Connection connection = node.connect("admin")) {
      recoverWithBlockedDiscovery(backend, connection);
      backend.readsByName = true;
      runSql(connection, "RESET statement_timeout");
      assertThat(runSql(connection, "TABLE reports.total_pay")).hasSize(1);
      assertThat(backend.readTableNames).containsExactly("salaries");
    } finally {
      backend.discoveryStart.complete(true);
    }
  }

  private static void recoverWithBlockedDiscovery(MemoryBackend backend, Connection connection)
      throws Exception {
    assertThat(catchState(connection, "TABLE sales.orders")).isEqualTo("HV00N");
    backend.discoveryStart = new CompletableFuture<>();
    backend.isDown = false;
    waitForBlockedQuery(connection);
  }

  private static void waitForBlockedQuery(Connection connection) {
    TestNode.waitUntil(
        () ->
            assertThat(catchState(connection, "SET statement_timeout = 500", "TABLE sales.orders"))
                .isEqualTo("57014"));
  }

  /** ADM15. */
  @Test
  void delaysAQueryUntilTheFirstDiscoveryOfAReachableBackend() throws Exception {
    MemoryBackend backend = new MemoryBackend();
    backend.discoveryStart = new CompletableFuture<>();
    try (TestNode node = new TestNode(directory, BASE_CONFIGURATION, backend);
        Connection connection = node.connect("admin")) {
      assertThat(catchState(connection, "SET statement_timeout = 500", "TABLE sales.orders"))
          .isEqualTo("57014");
      runSql(connection, "RESET statement_timeout");
      backend.isDown = true;
      assertThat(catchState(connection, "TABLE sales.orders")).isEqualTo("HV00N");
      backend.isDown = false;
      TestNode.waitUntil(
          () ->
              assertThat(runSql(connection, "SELECT error FROM shunter.backends"))
                  .containsExactly("null"));
      backend.discoveryStart.completeOnTimeout(true, 1, TimeUnit.SECONDS);
      assertThat(runSql(connection, "TABLE reports.total_pay")).hasSize(1);
    } finally {
      backend.discoveryStart.complete(true);
    }
  }
}
