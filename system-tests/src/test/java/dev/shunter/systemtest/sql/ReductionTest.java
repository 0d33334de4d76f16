package dev.shunter.systemtest.sql;

import static dev.shunter.systemtest.support.Queries.readRows;
import static dev.shunter.systemtest.support.Queries.readValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.support.Policies;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Draws random plans until one has a key range, an early DISTINCT or a lateral join, and checks
 * every answer.
 */
class ReductionTest {
  private static final int MAXIMUM_DRAW_COUNT = 3000;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          warehouse\\(shipments range; SELECT count(*), sum(s.cost) FROM sales.orders o JOIN warehouse.shipments s ON s.order_id = o.order_id WHERE o.order_id BETWEEN 500 AND 600 AND o.priority = 1
          range.* aggregate|aggregate range; SELECT count(*), max(e.event_id) FROM sales.orders o JOIN events.carrier_events e ON e.shipment_id = o.order_id WHERE o.priority = 99
          lake\\(fuel_prices range; SELECT o.order_id, f.price_per_litre FROM sales.orders o LEFT JOIN lake.fuel_prices f ON f.price_date = o.promised_date WHERE o.order_id < 40 ORDER BY 1, 2
          routes\\(hubs range; SELECT count(*), count(h.code) FROM events.carrier_events e LEFT JOIN routes.hubs h ON h.hub_id = e.hub_id WHERE e.event_id < 200 AND e.hub_id IS NULL
          sales\\(orders range; SELECT count(*) FROM lake.invoices i WHERE i.invoice_id < 300 AND NOT EXISTS (SELECT FROM sales.orders o WHERE o.order_id = i.order_id AND o.priority = 2)
          sales\\(orders limit sort; SELECT o.promised_date, s.is_late, count(DISTINCT s.carrier_id), sum(o.total_amount) FROM sales.orders o JOIN warehouse.shipments s USING (order_id) GROUP BY 1, 2 ORDER BY 1 DESC, 3, 2 LIMIT 15
          warehouse\\(shipments limit sort; SELECT s.delivered_at::date, count(*), max(o.status) FROM warehouse.shipments s LEFT JOIN sales.orders o USING (order_id) GROUP BY 1 HAVING count(*) % 3 <> 1 ORDER BY 1 DESC LIMIT 5
          events\\(carrier_events aggregate; SELECT h.hub_id, h.hub_id IN (SELECT hub_id FROM events.carrier_events WHERE event_id < 300) FROM routes.hubs h WHERE h.hub_id < 100 ORDER BY 1
          sales\\(orders sent (limit|aggregate); SELECT e.event_id, n.* FROM events.carrier_events e LEFT JOIN LATERAL (SELECT order_id, total_amount, 1 AS one FROM sales.orders WHERE order_id < e.delay_minutes ORDER BY order_id DESC LIMIT 2) n ON true WHERE e.event_id < 200 ORDER BY 1, 2
          sales\\(orders sent (limit|aggregate); SELECT h.hub_id, (SELECT max(order_id) FROM sales.orders WHERE order_id < h.hub_id) FROM routes.hubs h WHERE h.hub_id < 50 ORDER BY 1
          """)
  void givesTheReferenceAnswer(String placementPattern, String query) throws SQLException {
    try (Connection reference = SharedFixtures.getReference().openConnection();
        Connection connection = SharedFixtures.openConnection(SharedFixtures.getRealSandbox(), 0)) {
      List<List<String>> expected = readRows(reference, query);
      Sql.executeStatement(connection, "SET shunter.policy = random");
      String placement = "";
      for (int draw = 0;
          draw < MAXIMUM_DRAW_COUNT && !placement.matches(".*(" + placementPattern + ").*");
          draw++) {
        List<List<String>> rows = readRows(connection, query);
        placement =
            readValue(
                connection,
                "SELECT placement FROM shunter.local_queries WHERE observation_id = ?",
                readValue(connection, "SHOW shunter.last_observation_id"));
        assertThat(rows).as(placement).isEqualTo(expected);
      }
      assertThat(placement).containsPattern(placementPattern);
    }
  }

  /** A plan that evaluates subqueries first must not raise an error that no row causes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "order_id > 0 OR priority = (SELECT hub_id FROM routes.hubs)",
        "order_id < 0 AND (priority = 1 OR priority = (SELECT hub_id FROM routes.hubs))",
        "order_id = 5 OR CASE WHEN order_id < 0 THEN priority = 1 / (SELECT hub_id * 0 FROM routes.hubs WHERE hub_id = 2) END",
        "order_id = 5 OR order_id = (SELECT hub_id FROM routes.hubs WHERE hub_id = 7 AND priority = 99)",
        "order_id = ANY ((SELECT array_agg(hub_id) FROM routes.hubs WHERE hub_id < 0)::int[])",
        "order_id <> ALL ((SELECT array_agg(nullif(hub_id, 3)) FROM routes.hubs WHERE hub_id < 9)::int[])"
      })
  void filtersByTheValuesOfSubqueries(String condition) throws SQLException {
    assertReferenceAnswer("SELECT count(*), sum(order_id) FROM sales.orders WHERE " + condition);
  }

  /** QRY520. A partial aggregate without keys yields a row also for an empty input. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum((SELECT hub_id FROM routes.hubs WHERE hub_id = 2))",
        "avg((SELECT hub_id FROM routes.hubs WHERE hub_id = 2))",
        "count((SELECT hub_id FROM routes.hubs WHERE hub_id = 2))",
        "sum(priority * (SELECT hub_id FROM routes.hubs WHERE hub_id = 2))",
        "sum(100 / (SELECT hub_id * 0 FROM routes.hubs WHERE hub_id = 2))",
        "sum((SELECT hub_id FROM routes.hubs))",
        "sum(priority * (SELECT hub_id FROM routes.hubs))"
      })
  void aggregatesNoRowsOfAnEmptyInput(String aggregate) throws SQLException {
    assertReferenceAnswer("SELECT " + aggregate + " FROM sales.orders WHERE priority = 99");
  }

  private static void assertReferenceAnswer(String query) throws SQLException {
    try (Connection reference = SharedFixtures.getReference().openConnection();
        Connection connection = SharedFixtures.openConnection(SharedFixtures.getRealSandbox(), 0)) {
      List<List<String>> expected = readRows(reference, query);
      for (int index = 0; index < 20; index++) {
        String policy =
            Policies.applyPolicy(connection, index == 0 ? "prior" : "random", query, index);
        assertThat(readRows(connection, query)).as(policy).isEqualTo(expected);
      }
    }
  }
}
