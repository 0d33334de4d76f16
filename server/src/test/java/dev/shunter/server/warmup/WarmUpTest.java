package dev.shunter.server.warmup;

import static dev.shunter.server.TestNode.BASE_CONFIGURATION;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  /** Without a budget, no probe reads a table. */
  private static final String CONFIGURATION =
      BASE_CONFIGURATION
          + """
        failing: {type: memory, password: restricted}
      exploration: {query_share: 0, query_burst: 0, busy_share: 0}
      """;

  private final MemoryBackend backend = new MemoryBackend();

  @Test
  void readsOnlyIndexedTablesAndRecordsNothing(@TempDir Path directory) throws Exception {
    backend.indexedTableNames = List.of("orders");
    try (TestNode node = new TestNode(directory, CONFIGURATION, Duration.ofMinutes(1), backend);
        Connection connection = node.connect("admin")) {
      assertThat(backend.scannedTableNames.count("sales.orders")).isGreaterThan(1);
      assertThat(backend.scannedTableNames).doesNotContain("sales.salaries");
      assertThat(backend.scannedTableNames.count("failing.orders")).isEqualTo(1);
      for (String view : List.of("queries", "plans", "tables", "costs")) {
        assertThat(runSql(connection, "TABLE shunter." + view)).as(view).isEmpty();
      }
      assertThat(runSql(connection, "SELECT observation_count FROM shunter.budget"))
          .containsOnly("0");
    }
  }
}
