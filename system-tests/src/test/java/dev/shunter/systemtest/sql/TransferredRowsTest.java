package dev.shunter.systemtest.sql;

import static dev.shunter.systemtest.support.Queries.readRows;
import static dev.shunter.systemtest.support.Queries.readValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.support.Policies;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each query moves thousands of rows without ranges beside its keys, a batch loop, or the pushdown
 * of one expression. The policy {@code prior} reads no copies and learns nothing, so its counts
 * repeat.
 */
class TransferredRowsTest {
  private static final int RANDOM_PLAN_COUNT = 25;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          a key and a range; 50; SELECT e.event_id FROM warehouse.shipments s JOIN events.carrier_events e ON e.carrier_id = s.carrier_id AND e.occurred_at BETWEEN s.delivered_at - interval '1 hour' AND s.delivered_at WHERE s.shipment_id = 7001 ORDER BY 1
          distant ranges in an outer join; 100; SELECT s.shipment_id, e.event_id FROM warehouse.shipments s LEFT JOIN events.carrier_events e ON e.carrier_id = s.carrier_id AND e.occurred_at BETWEEN s.delivered_at - interval '1 day' AND s.delivered_at WHERE s.shipment_id IN (5, 3000, 7001, 9000, 14000, 15000) ORDER BY 1, 2
          distant ranges without a key; 150; SELECT s.shipment_id, (SELECT sum(o.total_amount) FROM sales.orders o WHERE o.ordered_at > s.delivered_at - interval '1 day' AND o.ordered_at < s.delivered_at) FROM warehouse.shipments s WHERE s.shipment_id IN (5, 7001, 14000) ORDER BY 1
          the day of a timestamp in an anti join; 100; SELECT s.shipment_id FROM warehouse.shipments s WHERE s.shipment_id IN (5, 3000, 7001, 9000, 14000) AND NOT EXISTS (SELECT FROM events.carrier_events e WHERE e.carrier_id = s.carrier_id AND e.occurred_at::date = s.ship_date) ORDER BY 1
          dates between timestamps; 100; SELECT e.event_id, s.shipment_id FROM events.carrier_events e JOIN warehouse.shipments s ON s.carrier_id = e.carrier_id AND s.ship_date BETWEEN e.occurred_at - interval '3 days' AND e.occurred_at WHERE e.event_id IN (5, 4000, 9000, 19000) ORDER BY 1, 2
          more ranges than one statement has tiles; 1500; SELECT e.event_id, o.order_id FROM events.carrier_events e LEFT JOIN sales.orders o ON o.ordered_at BETWEEN e.occurred_at - interval '12 hours' AND e.occurred_at WHERE e.event_id IN (400, 800, 1200, 1600, 2000, 2400, 2800, 3200, 3600, 4000, 4400, 4800, 5200, 5600, 6000, 6400, 6800, 7200, 7600, 8000, 8400, 8800, 9200, 9600, 10000, 10400, 10800, 11200, 11600, 12000, 12400, 12800, 13200, 13600, 14000, 14400, 14800, 15200, 15600, 16000, 16400, 16800, 17200, 17600, 18000, 18400, 18800, 19200) ORDER BY 1, 2
          a partial aggregate in ranges; 1000; SELECT commodity, sum(amount), avg(weight_kg), count(*) FROM sales.order_lines GROUP BY 1 ORDER BY 1
          ranges in the lake; 300; SELECT o.order_id, i.invoice_id FROM sales.orders o JOIN lake.invoices i ON i.issued_on BETWEEN o.promised_date AND o.promised_date + 1 WHERE o.order_id IN (500, 5000, 9000) ORDER BY 1, 2
          a top-N of selective joins; 5000; SELECT s.shipment_id, c.name FROM warehouse.shipments s JOIN sales.orders o ON o.order_id = s.order_id JOIN sales.customers c ON c.customer_id = o.customer_id WHERE o.priority = 1 AND EXISTS (SELECT FROM events.carrier_events e WHERE e.shipment_id = s.shipment_id) ORDER BY s.revenue DESC, s.shipment_id LIMIT 5 OFFSET 2
          a limit in a subquery; 3000; SELECT count(*), count(occurred_at) FROM (SELECT e.occurred_at FROM sales.orders o JOIN warehouse.shipments s ON s.order_id = o.order_id JOIN events.carrier_events e ON e.shipment_id = s.shipment_id WHERE e.event_type = 'delayed' AND s.delivered_at::date > o.promised_date LIMIT 10) examples
          EXISTS; 1000; SELECT EXISTS (SELECT FROM sales.orders o JOIN warehouse.shipments s ON s.order_id = o.order_id WHERE s.cost < o.total_amount)
          sort keys of two tables; 3000; SELECT o.ordered_at, s.shipment_id FROM sales.orders o JOIN warehouse.shipments s ON s.order_id = o.order_id WHERE s.is_late ORDER BY o.ordered_at, s.shipment_id DESC LIMIT 20
          a computed sort key; 8000; SELECT s.shipment_id, o.status FROM warehouse.shipments s JOIN sales.orders o ON o.order_id = s.order_id WHERE NOT EXISTS (SELECT FROM events.carrier_events e WHERE e.shipment_id = s.shipment_id) ORDER BY s.revenue - s.cost DESC, s.shipment_id LIMIT 10
          ties; 3000; WITH latest AS MATERIALIZED (SELECT o.order_id, s.shipment_id FROM sales.orders o JOIN warehouse.shipments s ON s.order_id = o.order_id WHERE s.is_late ORDER BY o.order_id DESC FETCH FIRST 15 ROWS WITH TIES) SELECT * FROM latest ORDER BY 1, 2
          a quotient in a filter; 10; SELECT count(*) FROM warehouse.shipments WHERE (revenue - cost) / nullif(revenue, 0) < 0.1
          a quotient as a sort key; 20; SELECT shipment_id, round(cost / weight_kg, 2) FROM warehouse.shipments ORDER BY 2 DESC, 1 LIMIT 10
          a quotient in an average; 500; SELECT carrier_id, avg(revenue / weight_kg) FROM warehouse.shipments GROUP BY 1 ORDER BY 1
          an average in HAVING; 500; SELECT order_id FROM warehouse.shipments GROUP BY 1 HAVING avg(revenue) > 3000 ORDER BY 1
          percentiles; 500; SELECT carrier_id, percentile_disc(0.9) WITHIN GROUP (ORDER BY revenue), (percentile_cont(0.5) WITHIN GROUP (ORDER BY cost))::text, avg(cost) FROM warehouse.shipments GROUP BY 1 ORDER BY 1
          lag; 10; SELECT count(*), max(gap) FROM (SELECT ship_date - lag(ship_date) OVER (PARTITION BY lane_id ORDER BY ship_date, shipment_id) AS gap FROM warehouse.shipments) gaps WHERE gap > 30
          a multiple of an interval; 10; SELECT count(*) FROM warehouse.shipments WHERE delivered_at > ship_date + (distance_km / 500)::int * interval '1 day'
          differences of timestamps; 500; SELECT carrier_id, avg(delivered_at - ship_date::timestamp), sum(ship_date::timestamp - delivered_at) FILTER (WHERE is_late), min(delivered_at - timestamp '2025-06-01 10:00:00.25'), max(delivered_at - ship_date::timestamp) FROM warehouse.shipments GROUP BY 1 ORDER BY 1
          a constant range in MongoDB; 500; SELECT event_id FROM events.carrier_events WHERE occurred_at <@ tsrange('2025-06-01', '2025-06-04') ORDER BY 1
          an unbounded range in ClickHouse; 100; SELECT revenue FROM warehouse.shipments WHERE int8range(NULL, 50) @> shipment_id ORDER BY shipment_id
          buckets of a float; 500; SELECT count(*) FROM warehouse.shipments GROUP BY floor(distance_km / 100) ORDER BY 1
          NOT IN over a nullable column; 200; SELECT count(*) FROM warehouse.shipments WHERE shipment_id IN (5, 7001, 14000) AND order_id NOT IN (SELECT nullif(event_id, -1) FROM events.carrier_events)
          an inequality with all rows; 200; SELECT order_id FROM sales.orders WHERE order_id < 100 AND promised_date <= ALL (SELECT delivered_at::date FROM warehouse.shipments WHERE is_late) ORDER BY 1
          the array of a subquery; 200; SELECT sum(revenue) FROM warehouse.shipments WHERE order_id = ANY (ARRAY(SELECT order_id FROM sales.orders WHERE order_id < 30))
          the first ranks of a join; 3000; SELECT * FROM (SELECT s.shipment_id, o.status, rank() OVER (ORDER BY o.order_id DESC) AS position FROM warehouse.shipments s JOIN sales.orders o USING (order_id)) ranked WHERE position <= 10 ORDER BY 1
          a quotient below a join; 5000; SELECT k.mode, avg(s.revenue / s.weight_kg) FROM warehouse.shipments s JOIN sales.carriers k USING (carrier_id) GROUP BY 1 ORDER BY 1
          the first groups; 3000; SELECT o.order_id, o.status, count(e.event_id), max(e.occurred_at) FROM sales.orders o JOIN warehouse.shipments s ON s.order_id = o.order_id LEFT JOIN events.carrier_events e ON e.shipment_id = s.shipment_id GROUP BY o.order_id, o.status ORDER BY o.order_id DESC LIMIT 50
          the first groups that pass HAVING; 6000; SELECT o.order_id, count(*), sum(s.revenue) FROM sales.orders o JOIN warehouse.shipments s USING (order_id) GROUP BY 1 HAVING count(*) > 2 ORDER BY 1 LIMIT 20 OFFSET 3
          the first distinct rows; 10000; SELECT DISTINCT s.order_id, e.event_type FROM warehouse.shipments s JOIN events.carrier_events e USING (shipment_id) ORDER BY 1, 2 LIMIT 30
          any groups; 3000; SELECT count(*), count(revenue) FROM (SELECT o.order_id, sum(s.revenue) AS revenue FROM sales.orders o JOIN warehouse.shipments s USING (order_id) GROUP BY 1 LIMIT 10) examples
          the maximum of joins; 3000; SELECT max(o.ordered_at) FROM sales.orders o JOIN warehouse.shipments s USING (order_id) JOIN events.carrier_events e USING (shipment_id)
          both extremes of a nullable column; 10000; SELECT min(s.delivered_at), max(s.delivered_at) FROM warehouse.shipments s JOIN events.carrier_events e USING (shipment_id)
          a scalar subquery under OR; 100; SELECT order_id FROM sales.orders WHERE order_id = (SELECT order_id FROM warehouse.shipments WHERE shipment_id = 900) OR ordered_at = '2025-06-01' ORDER BY 1 DESC
          two scalar subqueries under OR; 100; SELECT event_id FROM events.carrier_events WHERE shipment_id = (SELECT max(order_id) FROM sales.orders) OR shipment_id = (SELECT shipment_id FROM warehouse.shipments WHERE shipment_id = 77) ORDER BY 1 DESC LIMIT 30
          an empty scalar subquery under OR; 100; SELECT count(*), sum(revenue) FROM warehouse.shipments WHERE order_id = (SELECT order_id FROM sales.orders WHERE order_id = -1) OR shipment_id < 10
          an aggregated array; 100; SELECT shipment_id FROM warehouse.shipments WHERE shipment_id = ANY ((SELECT array_agg(order_id) FROM sales.orders WHERE order_id < 11)::int[]) ORDER BY 1
          an array of one row; 100; SELECT invoice_id FROM lake.invoices WHERE order_id = ANY ((SELECT ARRAY[order_id, order_id + 1] FROM sales.orders WHERE order_id = 11)::bigint[]) ORDER BY 1
          a pattern from a subquery; 100; SELECT count(*) FROM events.carrier_events WHERE event_type LIKE (SELECT left(status, 1) || '%' FROM sales.orders WHERE order_id = 11)
          a condition as an indicator; 100; SELECT s.shipment_id FROM sales.orders o JOIN warehouse.shipments s USING (order_id) WHERE CASE WHEN o.order_id < 20 AND s.cost > 0 THEN 1 ELSE 0 END = 1 ORDER BY 1
          """)
  void movesFewRowsForTheReferenceAnswer(String name, long maximumRowCount, String query)
      throws SQLException {
    try (Connection reference = SharedFixtures.getReference().openConnection();
        Connection connection = SharedFixtures.openConnection(SharedFixtures.getRealSandbox(), 0)) {
      List<List<String>> expected = readRows(reference, query);
      for (int index = 0; index < RANDOM_PLAN_COUNT; index++) {
        String policy = Policies.applyPolicy(connection, "random", query, index);
        assertThat(readRows(connection, query)).as("%s under %s", name, policy).isEqualTo(expected);
      }
      Policies.applyPolicy(connection, "prior", query, 0);
      assertThat(readRows(connection, query)).as(name).isEqualTo(expected);
      List<String> record =
          readRows(
                  connection,
                  "SELECT transferred_rows, placement FROM shunter.local_queries WHERE observation_id = ?",
                  readValue(connection, "SHOW shunter.last_observation_id"))
              .getFirst();
      assertThat(Long.parseLong(record.getFirst()))
          .as("%s by %s", name, record.getLast())
          .isBetween(1L, maximumRowCount);
    }
  }

  /** Under {@code prior}, the unknown size of the inner table favours a second, keyed read. */
  @Test
  void hasAPlanThatReadsTheOuterTableOfADomainJoinOnce() throws SQLException {
    String query =
        "SELECT e.event_id, (SELECT count(*) FROM sales.carriers k WHERE k.carrier_id * e.carrier_id < e.hub_id) FROM events.carrier_events e WHERE e.event_id <= 2000 ORDER BY 1";
    List<Long> rowCounts = new ArrayList<>();
    try (Connection connection =
        SharedFixtures.openConnection(SharedFixtures.getRealSandbox(), 0)) {
      for (int index = 0; index < 8; index++) {
        Sql.executeStatement(connection, "SET shunter.policy = 'candidate:" + index + "'");
        assertThat(readRows(connection, query)).hasSize(2000);
        List<List<String>> records =
            readRows(
                connection,
                "SELECT transferred_rows FROM shunter.local_queries WHERE observation_id = ?",
                readObservationId(connection));
        rowCounts.add(Long.parseLong(records.getFirst().getFirst()));
      }
    }
    assertThat(rowCounts).anyMatch(rowCount -> rowCount >= 2000 && rowCount <= 2500);
  }

  /** The search for one NULL is priced as if it ended early, but it reads the whole collection. */
  @Test
  @KnownBug(id = "QRY1700", symptom = "statements that filter the subquery")
  void scansAnUnindexedSubqueryOfNotInOnce() throws SQLException {
    String query =
        "EXPLAIN SELECT count(*) FROM warehouse.shipments WHERE shipment_id IN (5, 7001, 14000) AND order_id NOT IN (SELECT nullif(event_id, -1) FROM events.carrier_events)";
    try (Connection connection =
        SharedFixtures.openConnection(SharedFixtures.getRealSandbox(), 0)) {
      Policies.applyPolicy(connection, "prior", query, 0);
      assertThat(readRows(connection, query))
          .filteredOn(row -> row.getFirst().contains("[events] Filter"))
          .as("the statements that filter the subquery")
          .hasSizeLessThan(2);
    }
  }

  /** Also resets the policy, since a query of a system view has fewer candidates. */
  private static String readObservationId(Connection connection) throws SQLException {
    Sql.executeStatement(connection, "RESET shunter.policy");
    return readValue(connection, "SHOW shunter.last_observation_id");
  }
}
