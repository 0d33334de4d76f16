package dev.shunter.systemtest.conformance;

import static dev.shunter.configuration.RelationPatterns.compilePatterns;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.RelationFilter;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The keys {@code include} and {@code exclude} with partitioned PostgreSQL tables. */
final class PostgresExclusionTest {
  /** ADM21. */
  @Test
  void hidesThePartitionsOfAnExcludedTable() throws SQLException {
    try (PostgresFixture server = new PostgresFixture()) {
      server.executeStatement(
          """
          CREATE SCHEMA parts;
          CREATE TABLE pay (id int) PARTITION BY LIST (id);
          CREATE TABLE parts.rest PARTITION OF pay DEFAULT PARTITION BY LIST (id);
          CREATE TABLE leaf PARTITION OF parts.rest DEFAULT;
          CREATE TABLE one PARTITION OF pay FOR VALUES IN (1)
          """);
      try (ConnectorHarness all = server.createHarness(Map.of());
          ConnectorHarness oneSchema = server.createHarness(Map.of("schema", "public"))) {
        assertThat(listTables(all, "*", "pay")).isEmpty();
        assertThat(listTables(oneSchema, "*", "shop.pay")).isEmpty();
        assertThat(listTables(all, "*", "shop_parts.*")).containsExactly("one", "pay");
        assertThat(listTables(oneSchema, "*", "rest")).containsExactly("leaf", "one", "pay");
        assertThat(listTables(all, "leaf", "one")).containsExactly("leaf");
      }
    }
  }

  private static List<String> listTables(ConnectorHarness harness, String include, String exclude) {
    RelationFilter filter =
        RelationFilter.createDifference(
            compilePatterns(List.of(include)), compilePatterns(List.of(exclude)));
    return harness
        .getConnector()
        .discoverRelations(filter)
        .selectRelations(filter)
        .tables()
        .stream()
        .map(Table::name)
        .toList();
  }
}
