package dev.shunter.server.table;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scheduled refreshes beside users' statements, and the names of schemas. */
class MaterializedViewTest {
  private static final String CREATE =
      "CREATE MATERIALIZED VIEW m WITH (refresh_interval = '1 s') AS ";

  private static TestNode node;
  private static String configuration;

  private Connection first;
  private Connection second;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws Exception {
    configuration =
        "workspace: {location: %s}\n".formatted(TableNodes.createWorkspace(directory))
            + TestNode.BASE_CONFIGURATION;
    node = new TestNode(directory, configuration, new MemoryBackend());
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    first = node.connect("admin", "currentSchema=team");
    second = node.connect("admin", "currentSchema=team");
    waitUntil(() -> runSql(first, "CREATE TABLE t AS SELECT 1 AS a"));
  }

  @AfterEach
  void dropSchema() throws SQLException {
    first.close();
    runSql(second, "DROP SCHEMA team CASCADE");
    second.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'Pacific/Auckland'", "13"})
  void refreshesInTheTimeZoneOfTheCreation(String zone) throws SQLException {
    runSql(
        first,
        "SET TIME ZONE " + zone,
        CREATE + "SELECT a, (timestamptz '2025-01-01 12:00Z' + a * interval '1 s')::date FROM t");
    runSql(second, "SET TIME ZONE 'UTC'", "BEGIN", "REFRESH MATERIALIZED VIEW m");
    assertThat(runSql(second, "SELECT *, current_setting('TimeZone') FROM m"))
        .containsExactly("1|2025-01-02|UTC");
    runSql(second, "COMMIT", "UPDATE t SET a = 2");
    waitUntil(() -> assertThat(runSql(second, "TABLE m")).containsExactly("2|2025-01-02"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          REFRESH MATERIALIZED VIEW m                        |
          DROP MATERIALIZED VIEW m                           |
          ALTER MATERIALIZED VIEW m RESET (refresh_interval) |
          CREATE UNIQUE INDEX ON m (a)                       | 40001
          """)
  void commitsBesideAScheduledRefresh(String change, String state) throws SQLException {
    runSql(first, CREATE + "TABLE t", "BEGIN", change);
    runSql(second, "INSERT INTO t VALUES (1)");
    waitUntil(() -> assertThat(runSql(second, "TABLE m")).hasSize(2));
    assertThat(catchState(first, "COMMIT")).isEqualTo(state);
    if (change.startsWith("ALTER")) {
      assertThat(runSql(second, "TABLE m")).hasSize(2);
    }
  }

  @Test
  void reportsTheAgeOfAViewWhoseRefreshFails() throws Exception {
    runSql(first, CREATE + "SELECT 1 / a FROM t", "UPDATE t SET a = 0");
    waitUntil(
        () ->
            assertThat(TableNodes.fetchMetrics(node))
                .containsPattern("shunter_refresh_delay_seconds [1-9]")
                .contains("shunter_materialized_view_age_seconds{schema=\"team\",view=\"m\"}"));
    String changeTime = "SELECT changed_at FROM shunter.saved_tables WHERE table_name = 'm'";
    List<String> expected = runSql(first, changeTime);
    assertThat(runSql(first, "COMMENT ON MATERIALIZED VIEW m IS 'x'", changeTime))
        .isEqualTo(expected);
  }

  @Test
  void keepsTheSchemaOfATableFromABackend() throws Exception {
    runSql(
        first, "CREATE TABLE sales_eu.orders AS TABLE t", "CREATE TABLE sales_us.orders (a int)");
    runSql(first, "DROP TABLE sales_us.orders", "CREATE TABLE team.orders AS SELECT 7 AS id");
    node.backend.derivedSchemas = Map.of("sales", List.of("sales_eu", "sales_us", "sales_uk"));
    try {
      node.writeConfiguration(configuration + "  team: {type: memory}\n");
      runSql(first, "SELECT pg_reload_conf()");
      assertThat(runSql(first, "TABLE team.orders")).containsExactly("7");
      assertThat(catchState(first, "TABLE team.salaries")).isEqualTo("42P01");
      assertThat(catchState(first, "TABLE sales_us.orders")).isEqualTo("42P01");
      assertThat(runSql(first, "TABLE sales_uk.orders")).hasSize(MemoryBackend.ROW_COUNT);
      assertThat(runSql(first, "TABLE sales_eu.orders")).containsExactly("1");
    } finally {
      node.backend.derivedSchemas = Map.of();
      node.writeConfiguration(configuration);
      runSql(first, "SELECT pg_reload_conf()", "DROP TABLE sales_eu.orders");
    }
  }
}
