package dev.shunter.systemtest.operations;

import static dev.shunter.systemtest.support.Queries.readValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexAdviceTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      sales.orders | total_amount BETWEEN 5 AND 6 AND origin_hub_id = 7 | origin_hub_id, total_amount | CREATE INDEX CONCURRENTLY ON "sales"."orders" ("origin_hub_id", "total_amount")
      events.carrier_events | location_city = 'Oslo' | location_city | "createIndexes": "carrier_events", "indexes": [{"key": {"location.city": 1}
      routes.lanes | transit_hours = 7 | transit_hours | CREATE INDEX FOR ()-[e:`LANE`]-() ON (e.`transit_hours`)
      """)
  void advisesAnIndexForAnUnindexedFilter(
      String table, String filter, String columnNames, String expectedDdl) throws Exception {
    try (Connection connection =
        SharedFixtures.openConnection(SharedFixtures.getRealSandbox(), 0)) {
      readValue(connection, "SELECT count(*) FROM " + table + " WHERE " + filter);
      readValue(connection, "SELECT count(*) FROM sales.orders WHERE customer_id = 7");
      String query =
          "SELECT max(ddl) FROM shunter.advice WHERE table_name = ? AND column_names = ? AND estimated_saving_ms BETWEEN 0 AND measured_ms";
      assertThat(readValue(connection, query, table, columnNames)).contains(expectedDdl);
      assertThat(readValue(connection, query, "sales.orders", "customer_id")).isNull();
    }
  }
}
