package dev.shunter.server.view;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongColumnViewTest {
  /** ADM44. The backend first names a column as release 98c91eca did. */
  @Test
  void replacesAViewThatStoresALongName(@TempDir Path directory) throws Exception {
    MemoryBackend backend = new MemoryBackend();
    backend.noteColumnName = "x".repeat(70);
    try (TestNode node = new TestNode(directory, TestNode.BASE_CONFIGURATION, backend);
        Connection connection = node.connect("admin")) {
      runSql(
          connection,
          "CREATE VIEW reports.copy AS TABLE sales.orders",
          "CREATE VIEW reports.dependent AS TABLE reports.copy");
    }
    backend.noteColumnName = "x".repeat(63);
    try (TestNode node = new TestNode(directory, TestNode.BASE_CONFIGURATION, backend);
        Connection connection = node.connect("admin")) {
      String replacement = "CREATE OR REPLACE VIEW reports.copy AS ";
      assertThat(
              catchState(connection, replacement + "SELECT id, 'a' AS b, amount FROM sales.orders"))
          .isEqualTo("42P16");
      assertThat(runSql(connection, replacement + "TABLE sales.orders", "TABLE reports.dependent"))
          .isEqualTo(runSql(connection, "TABLE sales.orders"));
    }
  }
}
