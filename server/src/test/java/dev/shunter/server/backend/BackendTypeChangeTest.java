package dev.shunter.server.backend;

import static dev.shunter.server.TestNode.BASE_CONFIGURATION;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import dev.shunter.connector.lake.LakeConnectorFactory;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import dev.shunter.testing.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries that overlap a reload which changes their backend's type. */
class BackendTypeChangeTest {
  @TempDir Path directory;

  /** OPS1365. After a reload during planning, the lake gets the old table or fragment. */
  @Test
  @KnownBug(id = "OPS1365", symptom = "internal error .(ClassCast|NullPointer)Exception")
  void finishesAQueryOnTheOldBackendAfterAChangeOfItsType() throws Exception {
    String configuration =
        BASE_CONFIGURATION.replace("sum(amount) AS total FROM sales.salaries", "1");
    Files.copy(
        Path.of("../connectors/lake/src/test/resources/polars-nan.parquet"),
        Files.createDirectory(directory.resolve("lake")).resolve("orders.parquet"));
    try (TestNode node =
            new TestNode(
                directory, configuration, new MemoryBackend(), new LakeConnectorFactory());
        Connection connection = node.connect("admin");
        Connection operator = node.connect("admin")) {
      node.writeConfiguration(
          configuration.replace("memory, password: backend-secret", "lake, location: lake"));
      var reload = new FutureTask<>(() -> runSql(operator, "SELECT pg_reload_conf()"));
      node.backend.preparationListener =
          () -> {
            // The planner's background search also prepares fragments, so each caller must wait.
            reload.run();
            Futures.getUnchecked(reload);
          };

      assertThat(runSql(connection, "TABLE sales.orders")).hasSize(MemoryBackend.ROW_COUNT);

      assertThat(reload).succeedsWithin(0, TimeUnit.SECONDS);
    }
  }
}
