package dev.shunter.systemtest.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.QueryClass;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.Tasks;
import dev.shunter.systemtest.support.SharedFixtures;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the queries of resources/sql, whose expected outcomes a real PostgreSQL gives. */
class SqlFileTest {
  private static final List<String> FILES =
      List.of(
          "expressions",
          "joins",
          "subqueries",
          "aggregates",
          "queries",
          "fingerprints",
          "errors",
          "rewrites",
          "ranges");

  @Test
  void equalsPostgresOnStandinsUnderEveryPolicy() {
    assertSameOutcomesOfFiles(SharedFixtures.getStandinSandbox(), ReferenceComparison.ALL_POLICIES);
  }

  @Test
  void equalsPostgresOnRealEngines() {
    assertSameOutcomesOfFiles(SharedFixtures.getRealSandbox(), List.of("bind", "random"));
  }

  /** postgres_fdw reads the inputs of a join in one such transaction. */
  @Test
  void readsEachBackendOnceUnderRepeatableRead() throws SQLException {
    try (Connection connection =
        SharedFixtures.openConnection(SharedFixtures.getStandinSandbox(), 0)) {
      Sql.executeStatement(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM sales.carriers")).isEqualTo(400);
      assertThat(Sql.queryLong(connection, "SELECT count(*) FROM routes.hubs")).isEqualTo(2000);
      assertThatThrownBy(() -> Sql.queryLong(connection, "SELECT count(*) FROM routes.lanes"))
          .hasFieldOrPropertyWithValue("SQLState", "0A000");
    }
  }

  @Test
  void comparesLocalTimesAcrossChangesOfOffset() throws SQLException {
    List<Query> queries = new ArrayList<>();
    for (String operator : List.of("<", "<=", "=", ">=", ">")) {
      for (String instant :
          List.of(
              "2025-03-30 01:15Z", "2025-10-26 00:30Z", "2025-10-26 01:30Z", "2025-10-25 22:00Z")) {
        String template =
            """
            select count(*) filter (where t %1$s timestamptz '%2$s'), count(*) filter (where t::date %1$s timestamptz '%2$s')
            from generate_series(timestamptz '%2$s'::date::timestamp - interval '2 days', timestamptz '%2$s'::date + interval '2 days', '15 minutes') t""";
        queries.add(Query.createAdHoc("zone", template.formatted(operator, instant)));
      }
    }
    assertSameOutcomes(
        SharedFixtures.getStandinSandbox(), queries, List.of("learned"), "Europe/Berlin");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "Europe/Berlin", "Pacific/Apia", "America/Havana"})
  void derivesRangesThatKeepEveryMatchingTime(String zone) throws SQLException {
    List<String> functions =
        List.of(
            "date_trunc('hour', #)",
            "date_trunc('month', #::date)",
            "date_trunc('day', #::timestamptz, 'America/Havana')",
            "#::date",
            "(# at time zone 'Europe/Berlin')",
            "(# at time zone 'Pacific/Apia')::date",
            "# + interval '1 month'",
            "date '2026-01-01' - #::date",
            "floor(extract(epoch from #))::bigint",
            "extract(isoyear from #)",
            "floor(extract(epoch from timestamp '2025-10-27' - #) / 3600)",
            "extract(day from # - timestamptz '2025-10-29 05:00Z')",
            "to_char(#, 'YYYY-MM-DD HH24')",
            "to_char(#, 'YYYY-MM-DD HH24:MI')",
            "date_bin('50 minutes', #, '2001-01-01')");
    String template =
        """
        select count(*) from unnest(array(select (c::timestamptz + n * interval '20 minutes')::%s
        from unnest(array['2025-10-26', '2025-11-02', '2011-12-30', '2025-10-26 BC']) c, generate_series(-400, 400) n)) t
        where %s""";
    List<Query> queries = new ArrayList<>();
    for (String type : List.of("date", "timestamp", "timestamptz")) {
      for (String operator : List.of(" < ", " <= ", " = ", " >= ", " > ")) {
        List<String> conditions = new ArrayList<>();
        for (String instant :
            List.of(
                "2025-10-26 00:40Z",
                "2025-10-30 12:00Z",
                "2025-11-02 04:20Z",
                "2011-12-30 10:00Z")) {
          String constant = "timestamptz '%s'::%s".formatted(instant, type);
          functions.forEach(
              function ->
                  conditions.add(
                      function.replace("#", "t") + operator + function.replace("#", constant)));
        }
        conditions.add(
            "extract(year from t) = 2025 and date_part('month', t) = 10 and extract(day from t)"
                + operator
                + "26");
        conditions.add("extract(isoyear from t) = 2011 and extract(week from t)" + operator + "52");
        conditions.forEach(
            condition ->
                queries.add(Query.createAdHoc("range", template.formatted(type, condition))));
      }
    }
    assertSameOutcomes(SharedFixtures.getStandinSandbox(), queries, List.of("learned"), zone);
  }

  @Test
  void printsZoneAbbreviations() throws SQLException {
    Query query =
        Query.createAdHoc(
            "zone",
            "select to_char(make_timestamptz(y, 7, 15, 0, 0, 0), 'TZ tz') from generate_series(1975, 2025) y");
    for (String zone :
        List.of(
            "Europe/Minsk", "Asia/Colombo", "Pacific/Guam", "America/Adak", "Africa/Windhoek")) {
      assertSameOutcomes(
          SharedFixtures.getStandinSandbox(), List.of(query), List.of("learned"), zone);
    }
  }

  @Test
  void answersQueriesThatBackendsRejectOrDecline() throws SQLException {
    String longFilter =
        IntStream.range(5, 305)
            .mapToObj(id -> " and hub_id <> " + id)
            .collect(Collectors.joining());
    List<Query> queries =
        Stream.of(
                "select date_trunc('month', ship_date), sum(cost), count(*) from warehouse.shipments group by 1",
                "select count(*) from warehouse.shipments where customer_id = 7 and date_trunc('month', ship_date) > '2024-06-01'",
                "select date_trunc('week', s.ship_date), count(s.cost) from sales.orders o left join warehouse.shipments s using (order_id) where o.customer_id = 77 group by 1",
                "select extract(hour from occurred_at::timestamptz at time zone 'UTC'), count(*) from events.carrier_events where shipment_id < 99 group by 1",
                "select count(*) from sales.orders o join warehouse.shipments s using (order_id) where o.customer_id = 77 and shipment_id * 9223372036854775807::numeric * 1e70 > 0",
                "select hub_id from routes.hubs where hub_id < 400" + longFilter,
                "select count(*) from routes.hubs join events.carrier_events using (hub_id) where hub_id < 400"
                    + longFilter)
            .map(text -> Query.createAdHoc("rejected", text))
            .toList();
    List<String> policies = List.of("learned", "push", "bind", "random");
    assertSameOutcomes(SharedFixtures.getStandinSandbox(), queries, policies, "Europe/Berlin");
    assertSameOutcomes(SharedFixtures.getRealSandbox(), queries, policies, "Europe/Berlin");
  }

  @Test
  void bindsParametersAndLongLists() throws SQLException {
    String literals =
        IntStream.range(0, 100_000)
            .mapToObj(index -> Integer.toString(index * 3))
            .collect(Collectors.joining(","));
    List<Query> queries =
        List.of(
            Query.createAdHoc(
                "list",
                "select count(*) from sales.orders join warehouse.shipments using (order_id) where order_id in ("
                    + literals
                    + ")"),
            createBoundQuery(
                "select count(*) from sales.orders where order_id in (?, ?, ?) or total_amount > ?",
                1,
                2L,
                new BigDecimal("3.0"),
                5000),
            createBoundQuery(
                "select count(*) from warehouse.shipments where ship_date > ?::date + ? and (? = '' or carrier_id = ?::int)",
                "2025-01-01",
                7,
                "3",
                "3"),
            createBoundQuery(
                "select hub_id from routes.hubs where ? < current_date order by 1 limit ? offset ?",
                LocalDate.of(2020, 1, 1),
                3,
                2));
    assertSameOutcomes(
        SharedFixtures.getStandinSandbox(), queries, List.of("learned", "pull"), "UTC");
  }

  private static Query createBoundQuery(String text, Object... parameters) {
    return new Query("bound", QueryClass.AD_HOC, text, List.of(parameters));
  }

  private static List<Query> readQueries(String file) {
    String source = LocalFiles.readResource("/sql/" + file + ".sql").replaceAll("(?m)^--.*\n", "");
    return Stream.of(source.split(";\n")).map(text -> Query.createAdHoc(file, text)).toList();
  }

  private static void assertSameOutcomesOfFiles(Sandbox sandbox, List<String> policies) {
    Tasks.runConcurrently(
        "compare SQL files",
        FILES,
        file -> assertSameOutcomes(sandbox, readQueries(file), policies, "UTC"));
  }

  private static void assertSameOutcomes(
      Sandbox sandbox, List<Query> queries, List<String> policies, String timeZone)
      throws SQLException {
    List<String> differences = new ArrayList<>();
    try (ReferenceComparison comparison =
        new ReferenceComparison(SharedFixtures.getReference(), sandbox)) {
      comparison.applySetting("TimeZone", timeZone);
      for (Query query : queries) {
        differences.addAll(comparison.findDifferences(query, policies));
      }
    }
    assertThat(queries).isNotEmpty();
    assertThat(String.join("\n", differences)).isEmpty();
  }
}
