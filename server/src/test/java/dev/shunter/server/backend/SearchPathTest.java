package dev.shunter.server.backend;

import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An unqualified name whose relation is dropped, while the next schema has an unread table. */
class SearchPathTest {
  private static final String CONFIGURATION =
      TestNode.BASE_CONFIGURATION.replace("type: memory", "type: memory, refresh_interval: 1h")
          + "  archive: {type: memory, refresh_interval: 1h}\n";

  @TempDir Path directory;
  private final MemoryBackend backend = new MemoryBackend();

  @ParameterizedTest
  @ValueSource(strings = {"sales_europe, archive_europe, team", "sales_europe, archive_europe"})
  void findsTheNewTableInTheRetryAfterADrop(String searchPath) throws Exception {
    backend.derivedSchemas = Map.of("sales", List.of("sales_europe"));
    try (TestNode node = new TestNode(directory, CONFIGURATION, backend);
        Connection connection = node.connect("admin")) {
      runSql(
          connection,
          "CREATE VIEW team.orders AS SELECT 1 AS id",
          "TABLE archive.orders",
          "SET search_path = " + searchPath);
      assertThat(runSql(connection, "SELECT id FROM orders")).hasSize(MemoryBackend.ROW_COUNT);
      backend.derivedSchemas = Map.of("archive", List.of("archive_europe"));
      assertThat(runSql(connection, "SELECT id FROM orders")).hasSize(MemoryBackend.ROW_COUNT);
    }
  }

  @Test
  void findsTheNewTableForAPreparedStatementAfterADrop() throws Exception {
    try (TestNode node = new TestNode(directory, CONFIGURATION, backend);
        Connection connection = node.connect("admin")) {
      runSql(
          connection,
          "CREATE VIEW drafts.prices AS SELECT 1 AS id",
          "CREATE VIEW team.prices AS SELECT 1 AS id",
          "TABLE sales.orders",
          "SET search_path = drafts, sales, team",
          "PREPARE listing AS SELECT id FROM prices");
      assertThat(runSql(connection, "EXECUTE listing")).containsExactly("1");
      backend.tableNames = List.of("orders", "salaries", "prices");
      assertThat(runSql(connection, "DROP VIEW drafts.prices", "EXECUTE listing"))
          .hasSize(MemoryBackend.ROW_COUNT);
    }
  }
}
