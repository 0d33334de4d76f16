package dev.shunter.systemtest.cluster;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static dev.shunter.systemtest.support.Queries.assertSqlState;
import static dev.shunter.systemtest.support.Queries.readRows;
import static dev.shunter.systemtest.support.Queries.readValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.PostgresServer;
import dev.shunter.systemtest.support.SharedFixtures;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Native queries in the real engines, on two planners. */
class NativeQueryTest {
  private static final int PLANNER_COUNT = 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final List<String> BACKENDS = List.of("sales", "warehouse", "events", "routes");
  private static final String CARRIERS =
      "sales.native_query('SELECT carrier_id, name FROM sales.carriers') AS n(carrier_id int, name text)";

  private static Sandbox sandbox;

  @BeforeAll
  static void startSandbox() throws InterruptedException {
    SandboxOptions.Builder options =
        SharedFixtures.createSandboxOptions("native-queries")
            .engines(Engines.REAL)
            .plannerCount(PLANNER_COUNT);
    for (String name : BACKENDS) {
      options.plannerSetting("backends." + name + ".native_queries", true);
    }
    sandbox = Sandbox.up(options.build());
  }

  @AfterAll
  static void stopSandbox() {
    sandbox.close();
  }

  /** Each has a native query, and SQL with the same rows. */
  static Stream<Arguments> listEquivalentQueries() {
    return Stream.of(
        Arguments.of(
            """
            sales.native_query($$ SELECT order_id AS id, total_amount AS v FROM sales.orders
              WHERE order_id < $1; $$, ?) AS n(id bigint, v numeric)
            """,
            "SELECT order_id, total_amount FROM sales.orders WHERE order_id < ?"),
        Arguments.of(
            """
            warehouse.native_query($$ SELECT order_id AS id, ship_date AS v FROM shipments
              WHERE order_id < {p1:Int64} -- comment $$, ?) AS n(id bigint, v date)
            """,
            "SELECT order_id, ship_date FROM warehouse.shipments WHERE order_id < ?"),
        Arguments.of(
            """
            events.native_query($q$ {aggregate: "carrier_events", pipeline: [
              {$match: {$expr: {$lt: ["$shipment_id", "$$p1"]}}},
              {$project: {id: "$shipment_id", v: "$occurred_at"}}]} $q$, ?) AS n(id bigint, v timestamp)
            """,
            "SELECT shipment_id, occurred_at FROM events.carrier_events WHERE shipment_id < ?"),
        Arguments.of(
            """
            routes.native_query($$ MATCH (h:Hub) WHERE h.hub_id < $1
              RETURN h.hub_id AS id, h.city AS v $$, ?) AS n(id bigint, v text)
            """,
            "SELECT hub_id, city FROM routes.hubs WHERE hub_id < ?"));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentQueries")
  void joinsLikeATableUnderEveryPolicy(String call, String equivalent) throws SQLException {
    List<String> templates =
        List.of(
            "SELECT * FROM %s ORDER BY 1, 2",
            "SELECT count(*) FROM %s",
            "SELECT v FROM %s WHERE id = 7 ORDER BY 1 LIMIT 2",
            "SELECT count(*), max(v), sum(o.total_amount), count(h.city), sum(s.cost),"
                + " count(e.event_id) FROM %s JOIN sales.orders o ON o.order_id = id"
                + " LEFT JOIN routes.hubs h ON h.hub_id = id"
                + " JOIN warehouse.shipments s ON s.order_id = id"
                + " LEFT JOIN events.carrier_events e ON e.shipment_id = s.shipment_id",
            "SELECT c.carrier_id, (SELECT v FROM %s WHERE id > c.carrier_id ORDER BY id, v LIMIT 1)"
                + " FROM sales.carriers c ORDER BY 1");
    try (Connection reference = SharedFixtures.getReference().openConnection()) {
      List<String> policies = List.of("learned", "push", "bind", "random");
      for (int index = 0; index < policies.size(); index++) {
        try (Connection planner = SharedFixtures.openConnection(sandbox, index % PLANNER_COUNT)) {
          Sql.executeStatement(planner, "SET shunter.policy = " + policies.get(index));
          for (String template : templates) {
            for (int limit : List.of(40, 900)) {
              assertThat(readRows(planner, template.formatted(call), limit))
                  .as(template)
                  .isEqualTo(
                      readRows(
                          reference, template.formatted("(" + equivalent + ") n(id, v)"), limit));
            }
          }
        }
      }
    }
  }

  @Test
  void findsTheShortestRouteOfSevenHops() throws SQLException {
    String step =
        """
        MATCH (h)-[l:LANE*0..1]->(n) WITH n AS h,
          min([best[0] + coalesce(l[0].distance_km, 0)] + best[1..] + [x IN l | n.hub_id]) AS best
        """;
    String query =
        """
        SELECT round(km::numeric, 1), cardinality(hubs) <= 8, hubs[1], hubs[cardinality(hubs)]
        FROM routes.native_query($$ MATCH (h:Hub {hub_id: $1}) WITH h, [0.0, h.hub_id] AS best %s
          WHERE h.hub_id = $2 RETURN best[0] AS km, best[1..] AS hubs $$, ?, ?) AS route(km float8, hubs int[])
        """
            .formatted(step.repeat(7));
    String referenceQuery =
        """
        WITH RECURSIVE best(hop_count, hub_id, km) AS (
          SELECT 0, 17, 0::float8
          UNION ALL (
            SELECT DISTINCT ON (to_hub_id) hop_count + 1, to_hub_id, km + distance_km
            FROM best JOIN routes.lanes ON from_hub_id = hub_id WHERE hop_count < 7 ORDER BY 2, 3))
        SELECT round(min(km)::numeric, 1), true, 17, 1900 FROM best WHERE hub_id = 1900
        """;
    try (Connection planner = SharedFixtures.openConnection(sandbox, 0);
        Connection reference = SharedFixtures.getReference().openConnection()) {
      assertThat(readRows(planner, query, 17, 1900)).isEqualTo(readRows(reference, referenceQuery));
    }
  }

  @Test
  void runsTheExampleOfTheManual() throws Exception {
    String example = Files.readString(Path.of("../docs/native-queries.md")).split("```", -1)[1];
    assertThat(runQuery(example.substring(example.indexOf("SELECT"))))
        .startsWith(
            runQuery("SELECT city FROM routes.hubs WHERE hub_id = 1900").replace("]]", ", "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          text | String | E'a''"\\\\ \\t\\n$x é) --'
          text | String | '$event_id'
          text | Nullable(String) | NULL
          boolean | Bool | true
          bigint | Int64 | -9007199254740993
          float8 | Float64 | 0.1::float8 + 0.2
          float8 | Float64 | 'NaN'
          float8 | Float64 | '-Infinity'
          numeric(6,2) | Decimal(6,2) | 12.50
          date | Date | '2024-02-29'
          timestamp | DateTime64(3) | '2024-02-29 23:04:05.678'
          timestamptz | DateTime64(3, 'UTC') | '2024-02-29 23:04:05.678+05'
          uuid | UUID | 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'
          int[] | Array(Nullable(Int32)) | ARRAY[1, NULL, 3]
          text[] | Array(String) | ARRAY[E'a''\\\\\\t', '', 'NULL']
          """)
  void returnsAParameterUnchanged(String type, String clickHouseType, String value)
      throws SQLException {
    String argument = "(%s)::%s".formatted(value, type);
    Map<String, String> texts =
        Map.of(
            "sales", "SELECT $1 AS v",
            "warehouse", "SELECT {p1:" + clickHouseType + "} AS v",
            "events",
                "{aggregate: 'carrier_events', pipeline: [{$limit: 1}, {$project: {v: '$$p1'}}]}",
            "routes", "RETURN $1 AS v");
    for (String backend : BACKENDS) {
      assertThat(
              runQuery(
                  "SELECT v FROM %s.native_query($q$%s$q$, %s) AS n(v %s)"
                      .formatted(backend, texts.get(backend), argument, type)))
          .as(backend)
          .isEqualTo(runQuery("SELECT " + argument));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          sales | SELECT '{"a": [1]}'::jsonb AS v | jsonb | {"a": [1]}
          sales | SELECT '\\x00ff'::bytea AS v | bytea | \\x00ff
          sales | SELECT interval '-1 day 2 hours' AS v | interval | -1 days +02:00:00
          sales | SELECT to_tsvector('english', 'ships') AS v | text | 'ship':1
          warehouse | SELECT map('a', [1]) AS v | jsonb | {"a": [1]}
          warehouse | SELECT '{}'::JSON AS j, j.missing AS v | text | null
          warehouse | SELECT NULL::Variant(Int32, String) AS v | int | null
          warehouse | SELECT toIntervalDay(2) AS v | interval | 2 days
          warehouse | SELECT [toIntervalMinute(-3)] AS v | interval[] | {-00:03:00}
          warehouse | SELECT '1 day' AS v | interval | 1 day
          warehouse | SELECT unhex('00ff') AS v | bytea | \\x00ff
          warehouse | SELECT uniqCombined(number % 5) AS v FROM numbers(20) | int | 5
          events | {aggregate: 'carrier_events', pipeline: [{$limit: 1}, {$project: {v: {a: [1]}}}]} | jsonb | {"a": [1]}
          events | {aggregate: 'carrier_events', pipeline: [{$limit: 1}]} | int | null
          routes | RETURN {a: [1], d: date('2024-01-02')} AS v | jsonb | {"a": [1], "d": "2024-01-02"}
          routes | RETURN duration('P1M2DT3H') AS v | interval | 1 mon 2 days 03:00:00
          """)
  void convertsAValueToTheDeclaredType(String backend, String text, String type, String expected)
      throws SQLException {
    assertThat(runQuery(formatQuery(backend, text, type))).isEqualTo("[[" + expected + "]]");
  }

  @Test
  void returnsAPathAsItsNodesAndRelationships() throws SQLException {
    String text = "MATCH v = (:Hub)-[:LANE {lane_id: 5}]->()<-[:LANE]-() RETURN v LIMIT 1";
    assertThat(
            runQuery(
                "SELECT jsonb_array_length(v), v->0->'hub_id', v->1->'lane_id', v->2->'hub_id' FROM (%s) p"
                    .formatted(formatQuery("routes", text, "jsonb"))))
        .isEqualTo(
            runQuery("SELECT 5, from_hub_id, 5, to_hub_id FROM routes.lanes WHERE lane_id = 5"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          sales | DELETE FROM sales.carriers RETURNING 1 AS v | HV000
          sales | WITH d AS (DELETE FROM sales.carriers RETURNING 1 AS v) SELECT v FROM d | HV000
          sales | SELECT 1 AS v) AS q; COMMIT; DELETE FROM sales.carriers; SELECT (1 | HV000
          sales | SELECT 1 AS v FROM sales.carriers FOR UPDATE | 25006
          sales | SELECT PG_Advisory_Lock(1) AS v | 25006
          sales | SELECT "set_config"('work_mem', '1MB', false) AS v | 25006
          sales | SELECT query_to_xml('SELECT 1', true, true, '') AS v | 25006
          sales | SELECT U&"set_confi\\0067"('work_mem', '1MB', false) AS v | 0A000
          sales | SELECT v FROM missing | HV000
          sales | SELECT 1 AS w | HV000
          sales | SELECT $1::int AS v | HV000
          sales | SELECT 'x' AS v | 22P02
          warehouse | TRUNCATE TABLE shipments | HV000
          warehouse | SELECT 1 AS v) AS q PARALLEL WITH INSERT INTO shipments (shipment_id) SELECT * FROM (SELECT 0 | HV000
          warehouse | SELECT 1 AS v SETTINGS readonly = 0) AS q; TRUNCATE TABLE shipments; SELECT (1 | HV000
          warehouse | SELECT 1 AS v FROM file('missing.csv', CSV, 'a Int32') | 25006
          warehouse | SELECT generateSerialID('written') AS v | 25006
          warehouse | SELECT `generate\\x53erial\\NID`('written') AS v | 25006
          warehouse | SELECT 1 AS v) AS q FORMAT JSON -- | HV000
          warehouse | SELECT v FROM missing | HV000
          warehouse | SELECT {p1:Int32} AS v | HV000
          warehouse | SELECT 3000000000 AS v | 22003
          events | {aggregate: 'carrier_events', pipeline: [{$limit: 1}, {$out: 'carrier_events'}]} | HV000
          events | {aggregate: 'carrier_events', pipeline: [{$project: {x: 'x'}}, {$merge: 'written'}]} | HV000
          events | {aggregate: 'carrier_events', pipeline: [{$unionWith: {coll: 'x', pipeline: [{$out: 'written'}]}}]} | HV000
          events | {drop: 'carrier_events'} | HV000
          events | {aggregate: 'carrier_events', pipeline: []} {} | HV000
          events | {aggregate: 'carrier_events', pipeline: [{}]} | HV000
          events | {aggregate: | HV000
          routes | CREATE (:Hub {hub_id: 0}) RETURN 1 AS v | 25006
          routes | RETURN 1 AS v } CALL () { CREATE (:Hub {hub_id: 0}) } IN TRANSACTIONS CALL () { RETURN 1 AS w | 25006
          routes | CALL db.createLabel('Written') RETURN 1 AS v | 25006
          routes | CALL db.clearQueryCaches() YIELD value RETURN 1 AS v | 25006
          routes | CALL tx.setMetaData({a: 1}) RETURN 1 AS v | 25006
          routes | LOAD CSV FROM 'file:///missing.csv' AS line RETURN 1 AS v | 42501
          routes | CALL shunter.missing() RETURN 1 AS v | HV000
          routes | RETURN 1 AS w | HV000
          routes | RETURN 1 / 0 AS v | HV000
          lake | SELECT 1 AS v | 0A000
          missing | SELECT 1 AS v | 42704
          """)
  void refusesAWriteOrAnInvalidQuery(String backend, String text, String expectedState)
      throws SQLException {
    String counts =
        "SELECT (SELECT count(*) FROM sales.carriers), (SELECT count(*) FROM warehouse.shipments),"
            + " (SELECT count(*) FROM events.carrier_events), (SELECT count(*) FROM routes.hubs)";
    String expectedCounts = runQuery(counts);
    assertSqlState(expectedState, () -> runQuery(formatQuery(backend, text, "int")));
    assertThat(runQuery(counts)).isEqualTo(expectedCounts);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT * FROM sales.native_query('SELECT 1') | 42601
          SELECT sales.native_query('SELECT 1') | 42601
          SELECT * FROM sales.native_query('SELECT 7 AS v') AS n(count int) | HV000
          SELECT * FROM sales.native_query('SELECT 7 AS v') AS n(q0 text) | HV000
          SELECT * FROM sales.native_query() AS n(v int) | 0A000
          SELECT * FROM sales.native_query(NULL) AS n(v int) | 0A000
          SELECT * FROM sales.carriers c, sales.native_query(c.name) AS n(v int) | 0A000
          SELECT * FROM sales.carriers c, sales.native_query('SELECT $1 AS v', c.carrier_id) AS n(v int) | 0A000
          SELECT * FROM sales.native_query('SELECT $1 AS v', (SELECT 1)) AS n(v int) | 0A000
          SELECT * FROM routes.native_query('RETURN $1 AS v', interval '1 day') AS n(v int) | 0A000
          """)
  void refusesAnInvalidCall(String query, String expectedState) {
    assertSqlState(expectedState, () -> runQuery(query));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sales | DELETE FROM sales.carriers | must be one SELECT
          warehouse | TRUNCATE TABLE shipments | must be one SELECT
          events | [{$limit: 1}] | {aggregate:
          """)
  void namesTheExpectedFormOfTheText(String backend, String text, String expectedHint) {
    assertThatThrownBy(() -> runQuery(formatQuery(backend, text, "int")))
        .hasMessageContaining(expectedHint);
  }

  @Test
  void leavesNoStateOfABackendsFunction() throws Exception {
    try (Connection backend = openPostgres()) {
      Sql.executeStatement(
          backend,
          """
          CREATE FUNCTION sales.leave_state() RETURNS int LANGUAGE sql STABLE
            AS 'SELECT pg_advisory_lock(7); SELECT pg_backend_pid()';
          CREATE FUNCTION sales.delete_carriers() RETURNS int LANGUAGE sql SECURITY DEFINER
            AS 'DELETE FROM sales.carriers; SELECT 1';
          CREATE FUNCTION sales.call_deletion() RETURNS int LANGUAGE sql STABLE
            AS 'SELECT sales.delete_carriers()'
          """);
      assertSqlState(
          "25006", () -> runQuery(formatQuery("sales", "SELECT sales.call_deletion() v", "int")));
      String processId =
          runQuery(formatQuery("sales", "SELECT sales.leave_state() v", "int"))
              .replaceAll("\\D", "");
      String query = "SELECT count(*) FROM pg_stat_activity WHERE pid = " + processId;
      waitUntil("the connection ends", TIMEOUT, () -> readValue(backend, query).equals("0"));
    }
  }

  /** Such a function can write outside the transaction, as through dblink. */
  @Test
  void refusesFunctionsThatCanHaveSideEffects() throws SQLException {
    String longName = "x".repeat(63);
    try (Connection backend = openPostgres()) {
      Sql.executeStatement(
          backend,
          """
          CREATE EXTENSION tablefunc SCHEMA sales;
          CREATE FUNCTION sales.log_call() RETURNS int LANGUAGE sql AS 'SELECT 1';
          CREATE FUNCTION sales."Zähl ""1"" Mal"() RETURNS int LANGUAGE sql AS 'SELECT 1';
          CREATE FUNCTION sales.%s() RETURNS int LANGUAGE sql AS 'SELECT 1'
          """
              .formatted(longName));
      for (String text :
          List.of(
              "SELECT sales.LOG_CALL() AS v",
              "SELECT sales.\"Zähl \"\"1\"\" Mal\"() AS v",
              "SELECT sales." + longName + "_truncated() AS v",
              "SELECT v FROM sales.crosstab('SELECT 1, 1, sales.log' || '_call()') AS t(k int, v int)")) {
        assertSqlState("25006", () -> runQuery(formatQuery("sales", text, "int")));
      }
      Sql.executeStatement(backend, "ALTER FUNCTION sales.log_call STABLE");
      assertThat(runQuery(formatQuery("sales", "SELECT sales.log_call() v, 2 nextvalue", "int")))
          .isEqualTo("[[1]]");
    }
  }

  @Test
  void runsOnceInAStatement() throws SQLException {
    assertThat(
            runQuery(
                """
                WITH RECURSIVE r(depth, v) AS (
                  SELECT 0, NULL::float8 UNION ALL
                  SELECT depth + 1, n.v FROM r, sales.native_query('SELECT random() v') AS n(v float8)
                  WHERE depth < 5)
                SELECT count(v), count(DISTINCT v) FROM r
                """))
        .isEqualTo("[[5, 1]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          sales | SELECT 1 AS v FROM pg_sleep(600)
          warehouse | SELECT sum(cityHash64(number)) AS v FROM system.numbers
          events | {aggregate: 'carrier_events', pipeline: [{$lookup: {from: 'carrier_events', let: {x: '$hub_id'}, as: 'v', pipeline: [{$match: {$expr: {$lt: [{$add: ['$$x', '$hub_id']}, -1]}}}]}}]}
          routes | MATCH (a:Hub), (b:Hub), (c:Hub) RETURN sum(a.hub_id * b.hub_id % c.hub_id) AS v
          """)
  void endsAtTheStatementTimeout(String backend, String text) throws Exception {
    for (int index = 0; index < 2; index++) {
      try (Connection planner = SharedFixtures.openConnection(sandbox, index)) {
        Sql.executeStatement(planner, "SET statement_timeout = '500ms'");
        assertSqlState("57014", () -> readRows(planner, formatQuery(backend, text, "text")));
      }
    }
  }

  @Test
  void occupiesASlotUntilItIsCancelled() throws Exception {
    String sleeperCount = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    try (Connection backend = openPostgres();
        Connection planner = SharedFixtures.openConnection(sandbox, 0);
        var threads = Executors.newVirtualThreadPerTaskExecutor();
        var statement = planner.createStatement()) {
      waitUntil("no query runs", TIMEOUT, () -> readValue(backend, sleeperCount).equals("0"));
      var result =
          threads.submit(
              () -> statement.execute(formatQuery("sales", "SELECT pg_sleep(600) v", "text")));
      waitUntil("the query runs", TIMEOUT, () -> readValue(backend, sleeperCount).equals("1"));
      assertThat(
              runQuery("SELECT active_connections > 0 FROM shunter.backends WHERE name = 'sales'"))
          .isEqualTo("[[t]]");
      statement.cancel();
      assertThatThrownBy(result::get).hasMessageContaining("canceling statement");
      waitUntil("the query ends", TIMEOUT, () -> readValue(backend, sleeperCount).equals("0"));
    }
  }

  @Test
  void failsWhileItsBackendIsDown() throws Exception {
    String query = formatQuery("warehouse", "SELECT 1 AS v", "int");
    sandbox.pause("warehouse");
    try {
      assertSqlState("HV00N", () -> runQuery(query));
    } finally {
      sandbox.resume("warehouse");
    }
    for (int index = 0; index < PLANNER_COUNT; index++) {
      try (Connection planner = SharedFixtures.openConnection(sandbox, index)) {
        waitUntil("the backend answers", TIMEOUT, () -> isAnswered(planner, query));
      }
    }
  }

  @Test
  void isRefusedInATransactionWithOneSnapshot() throws SQLException {
    try (Connection planner = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(planner, "BEGIN ISOLATION LEVEL REPEATABLE READ");
      assertSqlState("0A000", () -> readRows(planner, "SELECT * FROM " + CARRIERS));
    }
  }

  @Test
  void needsItsOwnGrantAlsoAsAViewsOwner() throws SQLException {
    try (Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(
          administrator,
          """
          CREATE USER ana PASSWORD 'secret'; CREATE USER bob PASSWORD 'secret';
          GRANT SELECT ON SCHEMA sales TO ana; GRANT ALL ON SCHEMA sales TO ana;
          GRANT CREATE ON SCHEMA shared TO ana; GRANT EXECUTE ON FUNCTION routes.native_query TO ana
          """);
      try (Connection ana = openUserConnection("ana");
          Connection bob = openUserConnection("bob")) {
        String query = "SELECT count(*) > 0 FROM " + CARRIERS;
        String creation =
            "CREATE VIEW shared.v AS SELECT carrier_id FROM " + CARRIERS + " WHERE carrier_id > 1";
        assertThat(readValue(administrator, query)).isEqualTo("t");
        assertSqlState("42501", () -> readRows(ana, query));
        assertSqlState("42501", () -> readRows(ana, "EXPLAIN ANALYZE " + query));
        assertSqlState("42501", () -> readRows(ana, "CREATE TEMP TABLE t AS " + query));
        assertSqlState("42501", () -> readRows(ana, creation));

        Sql.executeStatement(administrator, "GRANT EXECUTE ON FUNCTION sales.native_query TO ana");
        assertThat(readValue(ana, query)).isEqualTo("t");
        assertThat(readRows(ana, "EXPLAIN " + query).toString())
            .contains("SELECT carrier_id, name");
        Sql.executeStatement(ana, creation);
        Sql.executeStatement(administrator, "GRANT SELECT ON shared.v TO bob");
        String hiddenRowTest =
            "SELECT min(carrier_id) FROM shared.v WHERE 9 / (carrier_id - 1) >= 0";
        assertThat(readValue(bob, hiddenRowTest)).isEqualTo("2");
        assertSqlState("42501", () -> readRows(bob, "EXPLAIN " + hiddenRowTest));
        assertSqlState("42501", () -> readRows(bob, query));

        Sql.executeStatement(administrator, "REVOKE ALL ON FUNCTION sales.native_query FROM ana");
        assertSqlState("42501", () -> readRows(ana, query));
        assertSqlState("42501", () -> readRows(bob, hiddenRowTest));
      }
    }
  }

  private static String formatQuery(String backend, String text, String type) {
    return "SELECT v FROM %s.native_query($q$%s$q$) AS n(v %s)".formatted(backend, text, type);
  }

  private static String runQuery(String query) throws SQLException {
    try (Connection planner = SharedFixtures.openConnection(sandbox, 0)) {
      return readRows(planner, query).toString();
    }
  }

  private static boolean isAnswered(Connection planner, String query) {
    try {
      return !readRows(planner, query).isEmpty();
    } catch (SQLException _) {
      return false;
    }
  }

  private static Connection openUserConnection(String user) throws SQLException {
    int port = sandbox.getCluster().planners().getLast().port();
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/shunter?sslmode=disable", user, "secret");
  }

  private static Connection openPostgres() throws SQLException {
    return ((PostgresServer) sandbox.getBackendServer("sales")).openConnection();
  }
}
