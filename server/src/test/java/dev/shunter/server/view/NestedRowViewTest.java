package dev.shunter.server.view;

import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MemoryBackend;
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

/** Created views that receive a table's whole row from another view or from a function. */
class NestedRowViewTest {
  private TestNode node;
  private Connection connection;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    node = new TestNode(directory, TestNode.BASE_CONFIGURATION, new MemoryBackend());
    connection = node.connect("admin");
    runSql(
        connection,
        "CREATE VIEW order_rows AS SELECT o AS item, ARRAY[o] AS items FROM sales.orders o WHERE id = 1");
    runSql(connection, "CREATE VIEW forwarded_rows AS TABLE order_rows");
  }

  @AfterEach
  void stopNode() throws SQLException {
    connection.close();
    node.close();
  }

  /** QRY601. Each view keeps the columns that the table had at the creation of that view. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (item).* FROM order_rows",
        "SELECT (item).* FROM forwarded_rows",
        "SELECT u.* FROM order_rows, unnest(items) u",
        "SELECT to_jsonb(s) FROM (SELECT (item).* FROM order_rows) s",
        "SELECT (SELECT added FROM (SELECT (item).* FROM order_rows) s) FROM (SELECT -5 AS added) t"
      })
  void expandsTheRowOfAnInnerViewAsAtTheCreation(String query) throws SQLException {
    runSql(connection, "CREATE VIEW earlier AS " + query);
    List<String> earlierRows = runSql(connection, query);
    addColumn();
    List<String> laterRows = runSql(connection, query);
    runSql(connection, "CREATE VIEW later AS " + query);
    assertThat(laterRows).isNotEqualTo(earlierRows);
    assertThat(runSql(connection, "TABLE earlier")).isEqualTo(earlierRows);
    assertThat(runSql(connection, "TABLE later")).isEqualTo(laterRows);
  }

  @Test
  void addsALaterColumnToTheRowOfAFunction() throws SQLException {
    String query =
        "SELECT to_jsonb(u) FROM unnest(ARRAY(SELECT o FROM sales.orders o WHERE id = 1)) u";
    runSql(connection, "CREATE VIEW documents AS " + query);
    addColumn();
    assertThat(runSql(connection, "TABLE documents"))
        .as("the row of unnest")
        .isEqualTo(runSql(connection, query));
  }

  /** QRY604. */
  @Test
  void keepsTheExpansionOfAFunctionsRowInAnOuterView() throws SQLException {
    runSql(
        connection,
        "CREATE VIEW function_rows AS SELECT u FROM unnest(ARRAY(SELECT o FROM sales.orders o WHERE id = 1)) u (order_id)",
        "CREATE VIEW expanded AS SELECT (u).* FROM function_rows");
    List<String> earlierRows = runSql(connection, "TABLE expanded");
    addColumn();
    assertThat(runSql(connection, "TABLE expanded")).isEqualTo(earlierRows);
    assertThat(runSql(connection, "SELECT (u).added FROM function_rows")).containsExactly("1");
  }

  private void addColumn() throws SQLException {
    node.backend.hasAddedColumn = true;
    runSql(connection, "SELECT added FROM sales.orders");
  }
}
