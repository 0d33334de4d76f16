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
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagedAdmissionTest {
  /** Equal statements would be shared. */
  private static final String SCAN = "SELECT max(bucket) FROM store.charges WHERE bucket < %d";

  /** Only a count tells how selective the filter is. */
  private static final String COUNTED_QUERY =
      "SELECT max(c.bucket) FROM store.accounts a JOIN store.charges c ON c.account = a.id"
          + " WHERE (a.id % 1000)::text ~ '^[1-9]'";

  /** HIST42: the short counts of a query's inputs must not admit its long statements. */
  @Test
  void refusesALongQueryBeforeItsInputsAreCounted(@TempDir Path directory) throws Exception {
    var backend = new SequenceBackend();
    backend.rowCounts.putAll(Map.of("accounts", 20_000L, "charges", 4_000_000_000L));
    // The second connection is reserved for short statements, such as the counts.
    String configuration =
        TestNode.BASE_CONFIGURATION
            + "  store: {type: sequence, max_connections: 2, max_queued: 1}\n";
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
        var node = new TestNode(directory, configuration, new MemoryBackend(), backend);
        Connection connection = node.connect("admin")) {
      waitUntil(
          () ->
              assertThat(runSql(connection, "SELECT row_count FROM shunter.tables"))
                  .contains("20000", "4000000000"));
      for (int index = 0; index < 2; index++) {
        String scan = SCAN.formatted(100 + index);
        var _ = clients.submit(() -> runScan(node, scan));
        String query =
            "SELECT name FROM shunter.backends WHERE active_connections > 0 AND queued_requests = "
                + index;
        waitUntil(() -> assertThat(runSql(connection, query)).contains("store"));
      }
      runSql(connection, "SET statement_timeout = '2s'");
      waitUntil(() -> assertThat(catchState(connection, SCAN.formatted(99))).isEqualTo("53000"));

      runSql(connection, "SET statement_timeout = '20s'");
      assertThat(catchState(connection, COUNTED_QUERY)).isEqualTo("53000");
      runSql(
          connection,
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()");
    }
  }

  private static String runScan(TestNode node, String scan) throws SQLException {
    try (Connection connection = node.connect("admin")) {
      return catchState(connection, scan);
    }
  }
}
