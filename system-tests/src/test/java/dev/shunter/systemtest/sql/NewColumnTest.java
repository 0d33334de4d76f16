package dev.shunter.systemtest.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.ClickHouseServer;
import dev.shunter.systemtest.support.LakeFiles;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** ANS1, ANS2: a new ClickHouse or lake column changes the meaning of a name in the next query. */
final class NewColumnTest {
  @TempDir static Path scratchDirectory;
  private static Sandbox sandbox;
  private static LakeFiles lake;
  private static int tableCount;

  @BeforeAll
  static void startServers() {
    Map<String, BackendKind> backends =
        Map.of("lake", BackendKind.LAKE, "warehouse", BackendKind.WAREHOUSE);
    sandbox = Sandbox.up(SharedFixtures.createEmptySandboxOptions("new-columns", backends).build());
    lake = new LakeFiles(sandbox, scratchDirectory);
  }

  @AfterAll
  static void stopServers() {
    sandbox.close();
  }

  /** Each table has the row with {@code id} 1 and {@code day} 4, and gains the column {@code v}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT (SELECT count(v) FROM %s WHERE id = 1 AND day = 4) FROM (VALUES (1)) o(w) | 42703 | 0
          SELECT (SELECT v IS NULL FROM %s WHERE day = 4) FROM (VALUES (1)) o(v) | f | t
          SELECT (SELECT v IS NULL FROM (SELECT * FROM %s) t WHERE day = 4) FROM (VALUES (1)) o(v) | f | t
          SELECT id AS v FROM %s WHERE day = 4 GROUP BY v | 1 | 42803
          SELECT v FROM %s, (VALUES (1)) o(v) WHERE day = 4 | 1 | 42702
          SELECT s.v FROM (SELECT * FROM %s, (VALUES (1)) o(v)) s WHERE s.day = 4 | 1 | 42702
          SELECT t.id FROM %s t CROSS JOIN (VALUES (1)) o(v) JOIN (VALUES (1)) p(v) USING (v) WHERE t.day = 4 | 1 | 42702
          SELECT count(*) FROM %s t NATURAL JOIN (VALUES (1, 1)) o(id, v) WHERE t.day = 4 | 1 | 0
          SELECT count(*) FROM (SELECT * FROM %s) t NATURAL JOIN (VALUES (1, 1)) o(id, v) WHERE t.day = 4 | 1 | 0
          WITH t AS (TABLE %s) SELECT count(*) FROM t NATURAL JOIN (VALUES (1, 1)) o(id, v) WHERE t.day = 4 | 1 | 0
          SELECT t.id FROM (SELECT * FROM %s) t JOIN (VALUES (1)) o(v) ON v = 1 WHERE t.day = 4 | 1 | 42702
          SELECT o.v FROM %s t, (VALUES (1)) o(v) WHERE t.day = 4 | 1 | 1
          """)
  void resolvesANameAgain(String text, String formerOutcome, String expectedOutcome)
      throws Exception {
    String name = createTableName();
    ClickHouseServer warehouse = getWarehouse();
    warehouse.executeStatement(
        "CREATE TABLE warehouse.%s ENGINE = MergeTree ORDER BY id AS SELECT 1 AS id, 4 AS day, 0 AS unread"
            .formatted(name));
    lake.putFile(name + "/day=4/0.parquet", "SELECT 1 AS id, 0 AS unread");
    lake.putFile(name + "/day=5/0.parquet", "SELECT 2 AS id, 0 AS unread");
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      String warehouseQuery = text.formatted("warehouse." + name);
      assertThat(readOutcome(connection, warehouseQuery)).isEqualTo(formerOutcome);
      warehouse.executeStatement(
          "ALTER TABLE warehouse.%s ADD COLUMN v Nullable(Int32)".formatted(name));
      assertThat(readOutcome(connection, warehouseQuery))
          .as("in ClickHouse")
          .isEqualTo(expectedOutcome);

      String lakeQuery = text.formatted("lake." + name);
      assertThat(readOutcome(connection, lakeQuery)).isEqualTo(formerOutcome);
      lake.putFile(name + "/day=5/0.parquet", "SELECT 2 AS id, 0 AS unread, 2 AS v");
      assertThat(readOutcome(connection, lakeQuery)).as("in the lake").isEqualTo(expectedOutcome);
    }
  }

  /** QRY740, QRY922. The columns (id, quantity, amount) become (id, amount, quantity). */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT sum(quantity) FROM (SELECT 0 AS id, 0 AS quantity, 0 AS amount UNION ALL SELECT * FROM %s) q | 3 | 30
          SELECT sum(quantity) FROM %s t (id, quantity, amount) | 3 | 30
          WITH q (id, quantity, amount) AS (TABLE %s) SELECT sum(quantity) FROM q | 3 | 30
          SELECT sum(quantity) FROM (TABLE %s) q (id, quantity, amount) | 3 | 30
          SELECT id FROM (SELECT * FROM %s ORDER BY 2 LIMIT 1) q | 1 | 2
          SELECT sum((ROW(t.*)).f2) FROM %s t | 3 | 30
          SELECT sum(column2) FROM %s t, LATERAL (VALUES (t.*)) q | 3 | 30
          SELECT sum((SELECT y FROM (SELECT t.*) q (x, y))) FROM %s t | 3 | 30
          """)
  void resolvesAPositionAgain(String text, String formerOutcome, String expectedOutcome)
      throws Exception {
    String name = createTableName();
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      for (String backend : List.of("warehouse", "lake")) {
        String query = text.formatted(backend + "." + name);
        replaceTable(backend, name, "1 AS id, 1 AS quantity, 20 AS amount", "2, 2, 10");
        assertThat(readOutcome(connection, query)).as(backend).isEqualTo(formerOutcome);
        replaceTable(backend, name, "1 AS id, 20 AS amount, 1 AS quantity", "2, 10, 2");
        assertThat(readOutcome(connection, query)).as(backend).isEqualTo(expectedOutcome);
      }
    }
  }

  /** QRY741. */
  @Test
  void returnsTheCurrentColumnsWithALimitOfZero() throws Exception {
    assertCurrentColumnsWithALimitOfZero("warehouse");
  }

  /** USER13. */
  @Test
  void describesTheCurrentColumnsOfAPlainParquetTable() throws Exception {
    String name = createTableName();
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      replaceTable("lake", name, "1 AS id", "2");
      assertThat(readOutcome(connection, "SELECT sum(id) FROM lake." + name)).isEqualTo("3");
      replaceTable("lake", name, "1 AS id, 1 AS added", "2, 2");
      try (PreparedStatement statement = connection.prepareStatement("TABLE lake." + name)) {
        assertThat(statement.getMetaData().getColumnCount()).isEqualTo(2);
      }
    }
  }

  /** QRY741. */
  @Test
  void returnsTheCurrentLakeColumnsWithALimitOfZero() throws Exception {
    assertCurrentColumnsWithALimitOfZero("lake");
  }

  private static void assertCurrentColumnsWithALimitOfZero(String backend) throws Exception {
    String name = createTableName();
    String query = "SELECT * FROM %s.%s LIMIT 0".formatted(backend, name);
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
        Statement statement = connection.createStatement()) {
      replaceTable(backend, name, "1 AS id", "2");
      assertThat(statement.executeQuery(query).getMetaData().getColumnCount()).isEqualTo(1);
      replaceTable(backend, name, "1 AS id, 1 AS added", "2, 2");
      assertThat(statement.executeQuery(query).getMetaData().getColumnCount())
          .as("the column count after the change")
          .isEqualTo(2);
    }
  }

  private static void replaceTable(String backend, String name, String firstRow, String secondRow)
      throws Exception {
    String rows = "SELECT %s UNION ALL SELECT %s".formatted(firstRow, secondRow);
    if (backend.equals("lake")) {
      lake.putFile(name + "/0.parquet", rows);
    } else {
      getWarehouse()
          .executeStatement(
              "CREATE OR REPLACE TABLE warehouse.%s ENGINE = MergeTree ORDER BY id AS SELECT * FROM (%s)"
                  .formatted(name, rows));
    }
  }

  private static String createTableName() {
    return "parcels" + (char) ('a' + tableCount++);
  }

  private static ClickHouseServer getWarehouse() {
    return Iterables.getOnlyElement(Iterables.filter(sandbox.getServers(), ClickHouseServer.class));
  }

  private static String readOutcome(Connection connection, String query) {
    try {
      return Queries.readValue(connection, query);
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }
}
