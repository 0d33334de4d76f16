package dev.shunter.server.view;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import dev.shunter.testing.KnownBug;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backend that keeps column names of over 63 bytes, as the lake does. */
class LongStoredNameTest {
  private static final String LONG_NAME = "x".repeat(70);

  @TempDir Path directory;

  /** FILE45. */
  @Test
  @KnownBug(id = "FILE45", symptom = "column \"x{63}\" does not exist")
  void selectsAColumnByItsLongName() throws Exception {
    try (TestNode node = startNode(LONG_NAME);
        Connection connection = node.connect("admin")) {
      assertThat(runSql(connection, "SELECT id, " + LONG_NAME + ", amount FROM sales.orders"))
          .isEqualTo(runSql(connection, "TABLE sales.orders"));
    }
  }

  /** FILE50 and FILE52. The new column's name shares at least 58 bytes with the dropped one's. */
  @ParameterizedTest
  @ValueSource(ints = {58, 65})
  void readsNoOtherColumnForADroppedOne(int sharedLength) throws Exception {
    try (TestNode node = startNode(LONG_NAME);
        Connection connection = node.connect("admin")) {
      runSql(connection, "CREATE VIEW reports.copy AS TABLE sales.orders");
    }
    try (TestNode node = startNode("x".repeat(sharedLength) + "_new");
        Connection connection = node.connect("admin")) {
      assertThat(catchState(connection, "TABLE reports.copy")).isEqualTo("42703");
    }
  }

  private TestNode startNode(String noteColumnName) throws Exception {
    MemoryBackend backend = new MemoryBackend();
    backend.noteColumnName = noteColumnName;
    return new TestNode(directory, TestNode.BASE_CONFIGURATION, backend);
  }
}
