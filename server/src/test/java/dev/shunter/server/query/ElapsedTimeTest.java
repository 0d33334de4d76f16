package dev.shunter.server.query;

import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query's time starts at the first byte of its request, and excludes earlier statements. */
class ElapsedTimeTest {
  private static final Duration ANALYSIS_DELAY = Duration.ofMillis(500);

  private TestNode node;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void includesAWaitDuringTheAnalysis(String queryMode) throws Exception {
    try (Connection connection = node.connect("admin", "preferQueryMode=" + queryMode);
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      waitUntil(() -> runSql(connection, "SELECT id FROM sales.orders"));
      CompletableFuture<Boolean> searchStart = new CompletableFuture<>();
      node.backend.nameSearchStart = searchStart;
      node.backend.discoveryStart = searchStart;
      node.backend.tableNames = List.of("orders", "salaries", "returns");
      int searchCount = node.backend.nameSearchCount.get();
      Future<?> query = clients.submit(() -> runSql(connection, "SELECT id FROM sales.returns"));
      try {
        waitUntil(() -> assertThat(node.backend.nameSearchCount).hasValueGreaterThan(searchCount));
        Thread.sleep(ANALYSIS_DELAY);
      } finally {
        searchStart.complete(true);
      }
      query.get();

      assertThat(readElapsedMillis(connection, "%sales.returns"))
          .isGreaterThanOrEqualTo(ANALYSIS_DELAY.toMillis());
    }
  }

  @Test
  void startsEachStatementOfAScriptAfterThePreviousOne() throws Exception {
    try (Connection connection = node.connect("admin", "preferQueryMode=simple")) {
      waitUntil(() -> runSql(connection, "SELECT id FROM sales.orders"));
      long startNanos = System.nanoTime();
      runSql(
          connection,
          "SELECT pg_sleep(0.5), id FROM sales.orders WHERE id = 1; SELECT id FROM sales.salaries");
      double scriptMillis = (System.nanoTime() - startNanos) / 1e6;

      assertThat(
              readElapsedMillis(connection, "SELECT pg_sleep%")
                  + readElapsedMillis(connection, "%FROM sales.salaries"))
          .isBetween(500.0, scriptMillis);
    }
  }

  private static double readElapsedMillis(Connection connection, String textPattern)
      throws Exception {
    return Double.parseDouble(
        runSql(
                connection,
                "SELECT elapsed_ms FROM shunter.queries WHERE NOT is_exploration AND text LIKE '%s'"
                    .formatted(textPattern))
            .getFirst());
  }
}
