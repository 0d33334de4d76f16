package dev.shunter.catalog.backend;

import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessPauseTest {
  private static final String COUNT = "SELECT count(id) FROM sales.orders";

  @Test
  void repeatsAQueryWhoseDriverTimedOutDuringAPause(@TempDir Path directory) throws Exception {
    String configuration = TestNode.BASE_CONFIGURATION + "exploration: {query_share: 0}\n";
    try (TestNode node = new TestNode(directory, configuration, new MemoryBackend());
        Connection connection = node.connect("admin")) {
      runSql(connection, "SET shunter.policy = pull", "SET statement_timeout = '2h'");
      waitUntil(() -> runSql(connection, COUNT));
      var sessionCount = new AtomicInteger();
      node.backend.sessionListener =
          options -> {
            // Probes have shorter timeouts than the test's connection.
            if (options.deadlineNanos() - System.nanoTime() > Duration.ofHours(1).toNanos()
                && sessionCount.incrementAndGet() == 1) {
              node.getServices()
                  .backends()
                  .pauses
                  .measurePause(System.nanoTime() + Duration.ofSeconds(2).toNanos());
              throw new BackendUnavailableException("sales", "the driver timed out", null);
            }
          };

      assertThat(runSql(connection, COUNT)).containsExactly("10");
      assertThat(sessionCount).hasValue(2);
    }
  }
}
