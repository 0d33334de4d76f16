package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Relations that convert a column of the tables below them to another type. */
final class ClickHouseConvertedColumnTest extends ClickHouseClusterFixture {
  private static final String LAST_SECOND = " WHERE at = '2025-01-31 23:59:59+00'";

  /** QRY1024. */
  @Test
  void filtersTheConvertedValuesOfAKeyColumn() throws Exception {
    executeOn(
        0,
        "CREATE TABLE @.loads (id Int32, at DateTime('UTC')) ORDER BY at AS SELECT number, toDateTime('2025-01-01', 'UTC') + number * 10 FROM numbers(100000)",
        "CREATE VIEW @.daily (id Int32, at Date) AS SELECT id, at FROM @.loads",
        "CREATE VIEW @.nested AS SELECT id, at FROM @.daily",
        "CREATE TABLE @.buffered (id Int32, at Date) ENGINE = Buffer(@, loads, 1, 10, 100, 1000, 10000, 100000, 1000000)");
    try (ConnectorHarness own = createHarness(Map.of())) {
      for (String relation : new String[] {"daily", "nested", "buffered"}) {
        assertThat(own.readRows("SELECT count(*) FROM " + relation + " WHERE at = '2025-01-05'"))
            .as(relation)
            .containsExactly("8640");
      }
    }
  }

  /** QRY1024. */
  @Test
  void detectsAnotherKeyTypeBelowAView() throws Exception {
    executeOn(
        0,
        "CREATE TABLE @.scans (at DateTime('UTC')) ORDER BY at",
        "CREATE VIEW @.recent AS SELECT at FROM @.scans",
        "CREATE TABLE @.migrated (at DateTime64(3, 'UTC')) ORDER BY at",
        "INSERT INTO @.migrated VALUES ('2025-01-31 23:59:59.250')");
    try (ConnectorHarness own = createHarness(Map.of())) {
      executeOn(0, "EXCHANGE TABLES @.scans AND @.migrated");

      assertCountAfterDiscovery(own, "recent" + LAST_SECOND);
    }
  }

  /** COPY1250 and COPY1251. Midnight in that zone is on the previous day in UTC. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "LEFT JOIN @.sales USING day",
        "LEFT JOIN @.sales USING ((day))",
        "LEFT JOIN @.sales USING (day AS at)",
        "NATURAL LEFT JOIN @.sales"
      })
  void filtersTheCommonTypeOfAJoinColumn(String join) throws Exception {
    executeOn(
        0,
        "CREATE TABLE @.targets (day Date, target Int32) ORDER BY day AS SELECT '2025-01-30', 10",
        "CREATE TABLE @.sales (day DateTime('Asia/Kolkata'), at DateTime('Asia/Kolkata')) ORDER BY day",
        "CREATE VIEW @.report AS SELECT day, target FROM @.targets " + join);
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.readRows("SELECT target FROM report WHERE day = '2025-01-30 00:00+05:30'"))
          .containsExactly("10");
    }
  }

  /** QRY1171 and COPY1252. The view fails a statement that reads all orders. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE customer_id IN (SELECT id FROM @.customers)",
        "LEFT JOIN @.customers USING id"
      })
  void prunesByAColumnWhoseNameAnotherTableHasWithAnotherType(String clause) throws Exception {
    executeOn(
        0,
        "CREATE TABLE @.orders (id Int64, customer_id Int32) ORDER BY id AS SELECT number, 1 FROM numbers(1000000)",
        "CREATE TABLE @.customers (id Int32) ORDER BY id AS SELECT 1",
        "CREATE VIEW @.known AS SELECT id FROM @.orders "
            + clause
            + " SETTINGS max_rows_to_read = 500000");
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.readRows("SELECT id FROM known WHERE id = 12345")).containsExactly("12345");
      assertThatThrownBy(() -> own.readRows("SELECT sum(id) FROM known"))
          .hasMessageContaining("TOO_MANY_ROWS");
    }
  }

  /** QRY1022. */
  @Test
  void detectsOtherTypesOnAShard() throws Exception {
    executeOnAll(
        "CREATE TABLE @.scans (at DateTime('UTC'), price Decimal(18, 2), status String) ORDER BY ()");
    executeOn(0, "CREATE TABLE @.sharded AS @.scans ENGINE = Distributed(remote, @, scans)");
    try (ConnectorHarness own = createHarness(Map.of())) {
      executeOn(
          1,
          "ALTER TABLE @.scans MODIFY COLUMN at DateTime64(3, 'UTC'), MODIFY COLUMN price Decimal(18, 4), MODIFY COLUMN status Enum8('open' = 1, 'delivered' = 2)",
          "INSERT INTO @.scans VALUES ('2025-01-31 23:59:59.250', 1.2345, 'open')");

      assertCountAfterDiscovery(own, "sharded" + LAST_SECOND);
      for (String condition : new String[] {"price <= 1.23", "status > 'delivered'"}) {
        assertThat(own.readRows("SELECT count(*) FROM sharded WHERE " + condition))
            .as(condition)
            .containsExactly("1");
      }
      assertThat(own.readRows("SELECT sum(price * 100) FROM sharded")).containsExactly("123.00");
    }
  }

  /**
   * QRY1022, and QRY1400 for the merge table. The relation keeps the types that the shards had at
   * its creation.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "VIEW @.called AS SELECT * FROM cluster(remote, @, scans)",
        "VIEW @.called AS SELECT * FROM cluster(main, @, scans)",
        "VIEW @.called AS SELECT * FROM remote('127.0.0.1:PORT', @, scans)",
        "VIEW @.called AS SELECT * FROM merge(@, '^sharded$')",
        "TABLE @.called AS cluster(remote, @, scans)",
        "TABLE @.called AS merge(@, '^sharded$')"
      })
  void evaluatesConvertedValuesAboveATableFunction(String definition) throws Exception {
    executeOnAll(
        "CREATE TABLE @.scans (at DateTime('UTC'), price Decimal(18, 2), status String) ORDER BY ()");
    String port = servers.get(1).executeStatement("SELECT tcpPort()").strip();
    executeOn(
        0,
        "CREATE TABLE @.sharded AS @.scans ENGINE = Distributed(remote, @, scans)",
        "CREATE " + definition.replace("PORT", port));
    for (int serverIndex : new int[] {1, 2}) {
      executeOn(
          serverIndex,
          "ALTER TABLE @.scans MODIFY COLUMN at DateTime64(3, 'UTC'), MODIFY COLUMN price Decimal(18, 4), MODIFY COLUMN status Enum8('open' = 1, 'delivered' = 2)",
          "INSERT INTO @.scans VALUES ('2025-01-31 23:59:59.250', 1.2345, 'open')");
    }
    try (ConnectorHarness own = createHarness("without_indexes")) {
      var prices = own.readRows("SELECT price FROM called");
      assertThat(prices).containsOnly("1.23");
      for (String clause :
          new String[] {LAST_SECOND, " WHERE price <= 1.23", " WHERE status > 'delivered'"}) {
        assertThat(own.readRows("SELECT price FROM called" + clause)).as(clause).isEqualTo(prices);
      }
      assertThat(own.readRows("SELECT max(price * 100) FROM called")).containsExactly("123.00");
    }
  }

  private static void assertCountAfterDiscovery(ConnectorHarness own, String fromClause) {
    String query = "SELECT count(*) FROM " + fromClause;
    assertThatThrownBy(() -> own.readRows(query)).hasMessageContaining("was altered or replaced");
    assertThat(readAfterDiscovery(own, query, 10)).containsExactly("1");
  }
}
