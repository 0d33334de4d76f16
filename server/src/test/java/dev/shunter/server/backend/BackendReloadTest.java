package dev.shunter.server.backend;

import static dev.shunter.server.TestNode.BASE_CONFIGURATION;
import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
