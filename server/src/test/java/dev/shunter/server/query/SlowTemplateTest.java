package dev.shunter.server.query;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowTemplateTest {
  private static final String REPORT = "SELECT max(parent) FROM store.a WHERE id < %d";
  private static final String LOOKUP = "SELECT id FROM sales.orders WHERE id = 1";

  /** REV1: the reports change between their plans, all of which stall. */
  @Test
  void refusesASlowTemplateOnAConnectionThatServesOthers(@TempDir Path directory) throws Exception {
    var backend = new StallingBackend(directory, 64);
    String configuration =
        TestNode.BASE_CONFIGURATION + "  store: {type: stalling}\nexploration: {query_share: 0}\n";
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
        var node = new TestNode(directory, configuration, new MemoryBackend(), backend);
        Connection shared = node.connect("admin")) {
      waitUntil(() -> runSql(shared, REPORT.formatted(2)));
      backend.shouldStall = _ -> true;
      List<Future<String>> reports = new ArrayList<>();
      for (int index = 0; index < 16; index++) {
        String report = REPORT.formatted(3 + index);
        reports.add(clients.submit(() -> runQuery(node, report)));
      }
      List<Connection> idleConnections = new ArrayList<>();
      for (int index = 0; index < 8; index++) {
        idleConnections.add(node.connect("admin"));
      }

      // No template counts as slow in the first 30 s of a planner.
      waitUntil(
          () ->
              assertThat(
                      catchState(
                          shared,
                          "RESET statement_timeout",
                          LOOKUP,
                          "SET statement_timeout = '100ms'",
                          REPORT.formatted(2)))
                  .isEqualTo("53000"));

      assertThat(runSql(shared, "RESET statement_timeout", LOOKUP)).containsExactly("1");
      backend.resumeStatementsUnless(_ -> false);
      for (Connection connection : idleConnections) {
        connection.close();
      }
      for (Future<String> report : reports) {
        assertThat(report.get()).isNull();
      }
    }
  }

  private static String runQuery(TestNode node, String text) throws SQLException {
    try (Connection connection = node.connect("admin")) {
      return catchState(connection, text);
    }
  }
}
