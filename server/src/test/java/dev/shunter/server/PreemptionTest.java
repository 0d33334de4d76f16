package dev.shunter.server;

import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreemptionTest {
  /** HIST30. */
  @Test
  void repeatsAPreemptedQueryBeyondItsLimitOfRetries(@TempDir Path directory) throws Exception {
    try (TestNode node = new TestNode(directory);
        Connection connection = node.connect("admin")) {
      node.backend.preemptionCount.set(200);
      assertThat(runSql(connection, "TABLE sales.orders")).hasSize(MemoryBackend.ROW_COUNT);
    }
  }
}
