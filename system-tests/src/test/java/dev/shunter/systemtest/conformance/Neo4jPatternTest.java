package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.systemtest.conformance.ConnectorHarness.PushedRun;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins of the freight graph's node and relationship tables, which include orphan keys. */
final class Neo4jPatternTest {
  private static final String SLOW_STATEMENT = "a statement that Neo4j compiles slowly";

  private static ConnectorHarness harness;

  @BeforeAll
  static void connect() {
    harness =
        new ConnectorHarness(
                "routes", SharedFixtures.getRealSandbox().getBackendConfiguration("routes"))
            .discoverTables();
  }

  @AfterAll
  static void disconnect() {
    harness.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM hubs",
        "SELECT hub_id FROM hubs WHERE city > 'M' ORDER BY city DESC, hub_id LIMIT 40",
        "SELECT kind, min(city), max(code), count(DISTINCT country), sum(hub_id) FROM hubs GROUP BY kind",
        "SELECT date_trunc('week', planned_at), count(*) FROM shipment_stops WHERE extract(dow FROM planned_at) < 3 GROUP BY 1",
        "SELECT * FROM shipment_stops",
        "SELECT nullif(transit_hours, from_hub_id), nullif(transit_hours * 0.5, 12), nullif(transit_hours, 24.00),"
            + " nullif(-(transit_hours % 2)::float8, 0), nullif(mode = 'air', true) FROM lanes",
        "SELECT nullif(planned_at::date, '2026-12-20'), nullif(count(nullif(stop_number, 1)), 3) FROM shipment_stops GROUP BY 1",
        "SELECT s.shipment_id, h.city FROM shipment_stops s JOIN hubs h USING (hub_id)",
        "SELECT s.shipment_id, s.stop_number, h.code FROM shipment_stops s LEFT JOIN hubs h USING (hub_id)",
        "SELECT count(*) FROM shipment_stops s WHERE NOT EXISTS (SELECT FROM hubs h WHERE h.hub_id = s.hub_id)",
        "SELECT hub_id FROM hubs h WHERE hub_id IN (SELECT to_hub_id FROM lanes WHERE transit_hours > 390)",
        "SELECT a.lane_id, b.lane_id FROM lanes a JOIN lanes b ON a.to_hub_id = b.to_hub_id WHERE a.lane_id < 20",
        "SELECT a.lane_id, b.lane_id FROM lanes a JOIN lanes b ON a.to_hub_id = b.from_hub_id AND b.to_hub_id = a.from_hub_id",
        "SELECT count(*) FROM lanes a JOIN lanes b ON a.lane_id = b.lane_id",
        "SELECT count(*) FROM lanes l JOIN hubs h ON h.hub_id = l.from_hub_id AND h.hub_id = l.to_hub_id",
        "SELECT h.hub_id, l.lane_id FROM hubs h LEFT JOIN lanes l ON l.from_hub_id = h.hub_id AND l.mode = 'air' AND h.kind = 'port'",
        "SELECT f.region, t.region, count(*), max(l.distance_km) FROM lanes l JOIN hubs f ON f.hub_id = l.from_hub_id"
            + " JOIN hubs t ON t.hub_id = l.to_hub_id GROUP BY 1, 2",
        "SELECT h.code, c.total FROM (SELECT hub_id, count(*) AS total FROM shipment_stops GROUP BY 1) c JOIN hubs h USING (hub_id)",
        "SELECT h.code FROM (SELECT * FROM lanes ORDER BY distance_km DESC, lane_id LIMIT 5) l JOIN hubs h ON h.hub_id = l.to_hub_id",
        "SELECT a.shipment_id, a.hub_id, b.hub_id FROM shipment_stops a JOIN shipment_stops b"
            + " ON b.shipment_id = a.shipment_id AND b.stop_number = a.stop_number + 1 WHERE a.planned_at >= '2026-12-20'",
        "SELECT to_hub_id FROM lanes WHERE lane_id < 9 UNION ALL SELECT hub_id FROM hubs WHERE code LIKE '%D%00%1'"
      })
  void answersAsTheReferenceWithOneStatement(String query) throws SQLException {
    PushedRun run = harness.runPushed(query, ZoneOffset.UTC);
    try (Connection reference = SharedFixtures.getReference().openConnection()) {
      assertThat(run.outcome().sortRows())
          .isEqualTo(
              Outcome.queryReference(reference, "SET search_path = routes", query).sortRows());
    }
    assertThat(run.shortfall()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {" AND ", " OR "})
  void declinesAConditionThatNeo4jWouldPlanForMinutes(String connective) {
    String condition =
        IntStream.range(0, 5000)
            .mapToObj(bound -> "lane_id + transit_hours > " + bound)
            .collect(Collectors.joining(connective));
    assertThat(harness.prepareQuery("SELECT lane_id FROM lanes WHERE " + condition)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s + lane_id",
        "greatest(%s, transit_hours)",
        "CASE WHEN transit_hours = %2$d THEN 0 ELSE %1$s END"
      })
  void pushesANestedExpression(String template) throws SQLException {
    answersAsTheReferenceWithOneStatement(
        "SELECT lane_id FROM lanes WHERE lane_id < 50 AND %s > 5"
            .formatted(nestExpression(template, "lane_id", 18)));
  }

  /** QRY1520. Neo4j took minutes to compile 25 levels, which exceeds the harness's timeout. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(transit_hours = %2$d OR mode > 'm' AND %1$s)",
        "coalesce(transit_hours > %2$d AND %1$s, false)",
        "(lane_id = %2$d OR lane_id > %2$d AND %1$s)",
        "coalesce(transit_hours = %2$d OR %1$s, false)"
      })
  void pushesDeeplyNestedConnectives(String template) throws SQLException {
    String query = "SELECT lane_id FROM lanes WHERE lane_id < 50 AND %s";
    answersAsTheReferenceWithOneStatement(
        query.formatted(nestExpression(template, "lane_id > 3", 5)));
    answersAsTheReferenceWithOneStatement(
        query.formatted(nestExpression(template, "lane_id > 3", 25)));
  }

  /** QRY1331. */
  @Test
  void readsTheOperandOfNestedNullIfOnce() throws SQLException {
    String query =
        "SELECT lane_id FROM lanes WHERE %s IS NULL"
            .formatted(nestExpression("nullif(%s, 'x%d')", "nullif(mode, 'air')", 7));
    assertThat(harness.prepareQuery(query).prepared().getNativeText())
        .containsOnlyOnce("IS :: STRING");
    answersAsTheReferenceWithOneStatement(query);
  }

  @ParameterizedTest
  @KnownBug(id = "QRY1520", symptom = SLOW_STATEMENT)
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT %s FROM lanes | sum(transit_hours) FILTER (WHERE from_hub_id = %d)",
        "SELECT count(*) FROM lanes GROUP BY %s | transit_hours + %d",
        "SELECT lane_id FROM lanes ORDER BY %s LIMIT 1 | transit_hours + %d"
      })
  void declinesAnAggregationOrSortWithTooManyItems(String query, String template) {
    assertThat(harness.prepareQuery(query.formatted(formatList(template, 24)))).isNotNull();
    assertDeclined(query.formatted(formatList(template, 200)));
  }

  @Test
  void readsEachColumnOfADisjunctionOnceAndSearchesItsIndex() throws SQLException {
    String query =
        "SELECT lane_id FROM lanes WHERE "
            + IntStream.range(0, 32)
                .mapToObj(
                    "lane_id IN (%1$d, 1%1$d) AND mode > 'a%1$d' AND transit_hours > %1$d"
                        ::formatted)
                .collect(Collectors.joining(" OR "));
    assertThat(harness.prepareQuery(query).prepared().getNativeText())
        .containsOnlyOnce("IS :: STRING")
        .containsPattern("WHERE \\(\\(v\\d+.`lane_id` IN \\$\\w+\\) OR ");
    answersAsTheReferenceWithOneStatement(query);
  }

  @Test
  void evaluatesARepeatedDivisionOnlyBehindItsCondition() throws SQLException {
    answersAsTheReferenceWithOneStatement(
        """
        SELECT lane_id, lane_id % 2 <> 0 AND (transit_hours / (lane_id % 2) > 9 AND mode > 'b' OR transit_hours / (lane_id % 2) < 5)
        FROM lanes\
        """);
  }

  /** QRY1521. */
  @Test
  void readsTheOperandOfNestedSimpleCaseOnce() throws SQLException {
    String template = "CASE %s WHEN 'x%d' THEN 'a' WHEN 'b' THEN 'c' ELSE 'd' END";
    String query =
        "SELECT lane_id FROM lanes WHERE %s = 'd'".formatted(nestExpression(template, "mode", 8));
    assertThat(harness.prepareQuery(query).prepared().getNativeText())
        .containsOnlyOnce("IS :: STRING");
    answersAsTheReferenceWithOneStatement(query);
  }

  @Test
  void sharesTheNodeOfJoinedPatterns() {
    String text =
        harness
            .prepareQuery("SELECT city FROM lanes JOIN hubs ON hub_id = to_hub_id")
            .prepared()
            .getNativeText();
    assertThat(text).containsPattern("(?s)\\((v\\d+):`Hub`\\).*\\(\\1:`Hub`\\)");
  }

  /** Translates {@code query} without running it. */
  private static void assertDeclined(String query) {
    assertThat(harness.prepareQuery(query)).withFailMessage(SLOW_STATEMENT).isNull();
  }

  /** Formats {@code template} with the previous level's expression and the level's index. */
  private static String nestExpression(String template, String operand, int depth) {
    String expression = operand;
    for (int level = 0; level < depth; level++) {
      expression = template.formatted(expression, level);
    }
    return expression;
  }

  private static String formatList(String template, int itemCount) {
    return IntStream.rangeClosed(1, itemCount)
        .mapToObj(template::formatted)
        .collect(Collectors.joining(", "));
  }
}
