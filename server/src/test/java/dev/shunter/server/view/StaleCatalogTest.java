package dev.shunter.server.view;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Created views over tables that changed after the last discovery. */
class StaleCatalogTest {
  private TestNode node;
  private Connection connection;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
    connection = node.connect("admin");
  }

  @AfterEach
  void stopNode() throws SQLException {
    connection.close();
    node.close();
  }

  /** USER11. */
  @ParameterizedTest
  @ValueSource(strings = {"VIEW", "TEMP VIEW"})
  void expandsAStarToTheCurrentColumns(String kind) throws SQLException {
    node.backend.hasAddedColumn = true;
    runSql(connection, "CREATE " + kind + " recent AS SELECT * FROM sales.orders WHERE id = 1");
    assertThat(runSql(connection, "TABLE recent")).containsExactly("1|n,1|1.50|1");
  }

  /** USER11. */
  @Test
  void storesNoViewWhoseTablesCannotBeRead() {
    node.backend.isDown = true;
    assertThat(catchState(connection, "CREATE VIEW recent AS TABLE sales.orders"))
        .isEqualTo("HV00N");
  }

  /** USER12. */
  @Test
  void discoversATableThatOnlyAViewNames() throws SQLException {
    runSql(
        connection,
        "CREATE VIEW inner_view AS TABLE sales.orders",
        "CREATE VIEW outer_view AS TABLE inner_view");
    node.backend.tableNames = List.of("salaries");
    assertThat(catchState(connection, "TABLE outer_view")).isEqualTo("42P01");
    node.backend.tableNames = List.of("orders", "salaries");
    assertThat(runSql(connection, "TABLE outer_view")).hasSize(10);
  }

  /** CORE7. */
  @Test
  void detectsANewDependentOfAViewThatWasDroppedAndCreatedAgain() throws SQLException {
    runSql(connection, "CREATE VIEW base AS SELECT 1 AS one");
    runSql(connection, "BEGIN", "DROP VIEW base", "CREATE VIEW base AS SELECT 2 AS two");
    try (Connection other = node.connect("admin")) {
      runSql(other, "CREATE VIEW dependent AS SELECT one FROM base");
    }
    assertThat(catchState(connection, "COMMIT")).isEqualTo("40001");
    assertThat(runSql(connection, "TABLE dependent")).containsExactly("1");
    runSql(
        connection,
        "BEGIN",
        "DROP VIEW base CASCADE",
        "CREATE VIEW base AS SELECT 2 AS two",
        "CREATE VIEW dependent AS SELECT two FROM base",
        "COMMIT");
    assertThat(runSql(connection, "TABLE dependent")).containsExactly("2");
  }
}
