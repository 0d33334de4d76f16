package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.connector.RelationFilter;
import dev.shunter.testing.KnownBug;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import javax.net.ServerSocketFactory;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables on which ClickHouse's keys, indexes, projections and statistics skip the wrong rows. */
final class ClickHousePruningTest extends ClickHouseFixture {
  /**
   * @param definition follows CREATE TABLE t, and has further statements after semicolons
   * @param conditions each selects {@code rowCount} rows
   */
  private record Defect(String id, String definition, int rowCount, String... conditions) {
    @Override
    public String toString() {
      return id + " " + conditions[0];
    }
  }

  /** REL4, PUB1 to PUB9 and PUB12 to PUB14. */
  static Stream<Defect> listDefects() {
    String asynchronous = " SETTINGS alter_sync = 0, mutations_sync = 0";
    return Stream.of(
        new Defect(
            "REL4",
            "(id Int32, status String, region Nullable(Int32), INDEX i status TYPE set(100) GRANULARITY 4) ORDER BY id"
                + " AS SELECT number, ['open', 'paid', 'closed'][1 + number % 3], number % 5 FROM numbers(300)",
            100,
            "status IN ('open', NULL)",
            "status = 'open' OR region IN (5000000000, 6000000000)"),
        new Defect(
            "PUB1",
            "(day Date) ORDER BY day AS SELECT toDate('2025-03-03') + number % 7 FROM numbers(700)",
            100,
            "date_part('dow', day) = 3"),
        new Defect(
            "PUB2",
            "(id Int32, customer Int32, PROJECTION p (SELECT * ORDER BY customer)) ORDER BY id"
                + " SETTINGS lightweight_mutation_projection_mode = 'rebuild' AS SELECT number, number % 1000 FROM numbers(100000);"
                + "DELETE FROM @.t WHERE customer = 5",
            100,
            "customer IN (5, 6)"),
        new Defect(
            "PUB3",
            "(id Int32, at DateTime('Asia/Tokyo')) PARTITION BY toDayOfWeek(at) ORDER BY id"
                + " AS SELECT number, toDateTime('2025-01-31', 'UTC') + number * 3600 FROM numbers(72)",
            1,
            "at = '2025-01-31 20:00+00'"),
        new Defect(
            "PUB4",
            "(id Int32, n Int32, error Float64, INDEX i n TYPE minmax GRANULARITY 1, INDEX j error TYPE minmax GRANULARITY 1)"
                + " ORDER BY id AS SELECT number, number % 10, intDiv(number, 10) - 35 FROM numbers(700)",
            117,
            "abs(error) <= 6 AND n >= 1"),
        new Defect(
            "PUB5",
            "(id Int32, region Nullable(String), severity Nullable(Int32)) PARTITION BY (region, severity) ORDER BY id"
                + " SETTINGS allow_nullable_key = 1; INSERT INTO @.t VALUES (1, NULL, NULL), (2, '', 0), (3, 'north', 4)",
            2,
            "coalesce(region, '') = ''",
            "greatest(severity, 0) < 3"),
        new Defect(
            "PUB6",
            "(state Nullable(Enum8('open' = 1, 'closed' = 2, 'held' = 3))) ORDER BY state SETTINGS allow_nullable_key = 1;"
                + "INSERT INTO @.t VALUES ('open'), ('open'), ('closed'), ('closed'), ('held')",
            2,
            "state::text = 'closed'"),
        new Defect(
            "PUB7",
            "(id Int32, price Float64) ORDER BY id AS SELECT number, 2.75 FROM numbers(1000); OPTIMIZE TABLE @.t FINAL;"
                + "SYSTEM STOP MERGES @.t; ALTER TABLE @.t MODIFY COLUMN price Int32"
                + asynchronous,
            1000,
            "price = 2"),
        new Defect(
            "PUB7",
            "(id Int32, a Int32, b Int32, INDEX i a TYPE minmax GRANULARITY 1) ORDER BY id AS SELECT number, number, number + 5000 FROM numbers(100);"
                + "SYSTEM STOP MERGES @.t; ALTER TABLE @.t DROP INDEX i"
                + asynchronous
                + "; ALTER TABLE @.t ADD INDEX i b TYPE minmax GRANULARITY 1"
                + asynchronous,
            100,
            "b >= 5000"),
        new Defect(
            "PUB8",
            "(id Int32, x Float64) ORDER BY id AS SELECT number, if(number % 500 = 7, nan, number % 40) FROM numbers(5000);"
                + "OPTIMIZE TABLE @.t FINAL",
            10,
            "(x < 100) IS FALSE"),
        new Defect(
            "PUB9",
            "(id Int32, x Float64, INDEX i x TYPE bloom_filter GRANULARITY 1) ORDER BY id; INSERT INTO @.t VALUES (1, -0.0), (2, 5)",
            1,
            "x = 0"),
        new Defect(
            "PUB12",
            "(id Int32, total Int64, INDEX i total TYPE minmax GRANULARITY 1) ENGINE = SummingMergeTree ORDER BY id;"
                + "SYSTEM STOP MERGES @.t; INSERT INTO @.t VALUES (1, 500), (2, 900); INSERT INTO @.t VALUES (1, 700), (3, 100)",
            1,
            "total > 1000"),
        new Defect(
            "PUB13",
            "(id Int32, at DateTime64(3, 'UTC'), INDEX i toDate(at) TYPE minmax GRANULARITY 1) ORDER BY id;"
                + "INSERT INTO @.t VALUES (1, '1955-06-01 00:00:00'), (2, '1968-02-01 00:00:00')",
            2,
            "at < '2000-01-01'"),
        new Defect(
            "PUB13",
            "(at DateTime('America/New_York')) PARTITION BY toYYYYMMDDhhmmss(at) ORDER BY ()"
                + " AS SELECT toDateTime('2024-11-03 05:00:00', 'UTC') + number * 600 FROM numbers(12)",
            5,
            "at >= '2024-11-03 05:40+00' AND at <= '2024-11-03 06:20+00'"),
        new Defect(
            "PUB14",
            "(id Int32, net Int32, gross Int32 MATERIALIZED net * 2, PROJECTION p (SELECT id, gross ORDER BY gross)) ORDER BY id;"
                + "INSERT INTO @.t SELECT number, number FROM numbers(100);"
                + "ALTER TABLE @.t UPDATE net = 5000 WHERE id = 3 SETTINGS mutations_sync = 1",
            1,
            "gross > 1000"));
  }

  @ParameterizedTest
  @MethodSource("listDefects")
  void findsEveryMatchingRow(Defect defect) throws Exception {
    createDatabase(("CREATE TABLE @.t " + defect.definition).split(";"));
    executeStatements(
        "CREATE TABLE @.merged AS @.t ENGINE = Merge(@, '^t$')",
        "CREATE TABLE @.sharded AS @.t ENGINE = Distributed(local_shards, @, t)",
        "CREATE VIEW @.viewed AS SELECT %s FROM @.t %s"
            .formatted(
                defect.definition.contains("MATERIALIZED") ? "gross" : "*",
                defect.definition.contains("Summing") ? "FINAL" : ""));
    SoftAssertions softly = new SoftAssertions();
    for (String user : List.of("default", "read_only")) {
      try (ConnectorHarness own = createHarness(Map.of("user", user))) {
        for (String relation : List.of("t", "merged", "sharded", "viewed")) {
          // Both shards read the same table.
          int expectedCount = defect.rowCount * (relation.equals("sharded") ? 2 : 1);
          for (String condition : defect.conditions) {
            String query = "SELECT count(*) FROM " + relation + " WHERE " + condition;
            softly
                .assertThat(own.readRows(query))
                .as("%s: %s", user, query)
                .containsExactly(Integer.toString(expectedCount));
          }
        }
      }
    }
    softly.assertAll();
  }

  /** REL4. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "SELECT k FROM @.t WHERE v = 1 OR v = # | 100",
        "SELECT * FROM @.t AS x WHERE (x.v = 1 OR x.v = #) AND k < 30 | 10",
        "SELECT k, 'FROM @.t' AS s FROM @.t FINAL WHERE (v = 1 OR v = #) AND length(s) < 20 | 100",
        "SELECT k FROM @.plain WHERE v = 1 OR v = # | 100",
        "SELECT k FROM @.renamed WHERE w = 1 OR w = # | 100",
        "SELECT k FROM @.merged WHERE v = 1 OR v = # | 100",
        "SELECT k FROM @.definer WHERE v = 1 OR v = # | 100",
        "SELECT k FROM @.t WHERE label = 'a' OR label = toString(#) | 150",
        "SELECT k FROM @.t WHERE shifted = 2 OR shifted = # | 100",
        "SELECT t.k AS k FROM @.plain AS p, @.t WHERE p.k = t.k AND (t.v = 1 OR t.v = #) | 100",
        "SELECT k FROM @.plain WHERE k IN (SELECT k FROM @.t WHERE v = 1 OR v = #) | 100",
        "SELECT k FROM @.t PREWHERE k < 30 WHERE v = 1 | 10"
      })
  void findsEveryRowThatMatchesAViewsOwnCondition(String query, String expectedCount)
      throws Exception {
    createIndexedTable();
    executeStatements(
        "CREATE VIEW @.plain AS SELECT * FROM @.t",
        "CREATE VIEW @.definer DEFINER = default SQL SECURITY DEFINER AS SELECT k, v FROM @.t",
        "CREATE VIEW @.renamed (k Int64, w Int32) AS SELECT k, v AS w FROM @.t",
        "CREATE TABLE @.merged (k Int32, v Int32) ENGINE = Merge(@, '^t$')",
        "CREATE VIEW @.filtered AS " + query.replace("#", "CAST(NULL AS Nullable(Int32))"));
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.readRows("SELECT count(*) FROM filtered")).containsExactly(expectedCount);
      assertThat(own.readRows("SELECT count(*), count(k), (SELECT count(*) FROM t) FROM filtered"))
          .containsExactly(expectedCount + "|" + expectedCount + "|300");
    }
  }

  /** REL80: a MATERIALIZED column can be named, but is not part of an asterisk. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "SELECT count(*) AS n FROM (SELECT t.* FROM @.t JOIN @.u USING (k) WHERE v = 1 AND label = 'a') | 50",
        "SELECT count() AS n FROM (SELECT * FROM @.u WHERE EXISTS (SELECT 1 FROM @.t WHERE t.k = u.k AND v = 1 AND label = 'a')) | 50",
        "SELECT uniqExact(*) AS n FROM @.events WHERE v = 1 | 100"
      })
  void resolvesMaterializedColumnsOfAViewAsAReadOnlyUser(String query, String expectedCount)
      throws Exception {
    createIndexedTable();
    executeStatements(
        "CREATE TABLE @.u (k Int32, label String) ORDER BY k AS SELECT number, 'other' FROM numbers(300)",
        "CREATE TABLE @.events (k Int32, v Int32, event_id UUID MATERIALIZED generateUUIDv4(), INDEX i v TYPE set(10)) ORDER BY k",
        "INSERT INTO @.events SELECT number % 100, 1 FROM numbers(200)",
        "CREATE VIEW @.counted AS " + query);
    try (ConnectorHarness own = createHarness(Map.of("user", "exact_read_only"))) {
      assertThat(own.readRows("SELECT n FROM counted")).containsExactly(expectedCount);
    }
  }

  /** HIST700. A Join table has no skipping index. */
  @ParameterizedTest
  @ValueSource(strings = {"joinGet('@.zones', 'zone', k)", "length('remote(')"})
  void servesAViewThatHidesNoIndexedTable(String expression) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32) ORDER BY k AS SELECT 1",
        "CREATE TABLE @.zones (k Int32, zone Int32) ENGINE = Join(ANY, LEFT, k)",
        "INSERT INTO @.zones VALUES (1, 7)",
        "CREATE VIEW @.located AS SELECT " + expression + " AS zone FROM @.t");
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.readRows("SELECT zone FROM located")).containsExactly("7");
    }
  }

  /** REL81. */
  @Test
  void prunesByAnIndexedKeyColumnBelowAViewAsAReadOnlyUser() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, created_at DateTime('UTC'), INDEX i created_at TYPE minmax) PARTITION BY toYYYYMM(created_at) ORDER BY created_at",
        "INSERT INTO @.t SELECT number, toDateTime('2024-01-01', 'UTC') + 10 * number FROM numbers(1000000)",
        "CREATE VIEW @.filtered AS SELECT k FROM @.t WHERE created_at < '2024-01-02'");
    assertPrunedViewCount("8640");
  }

  /** REL82. */
  @Test
  void discoversAViewWithoutRunningItsSubqueryAsAReadOnlyUser() throws Exception {
    createIndexedTable();
    executeStatements(
        "CREATE TABLE @.u (k Int32) ORDER BY () AS SELECT number FROM numbers(1000000)",
        "CREATE VIEW @.filtered AS SELECT k FROM @.t WHERE v = 1 AND k IN (SELECT k FROM @.u)");
    long earlierCount = countSelectedRows();
    try (ConnectorHarness own = createHarness(Map.of("user", "exact_read_only"))) {
      assertThat(countSelectedRows() - earlierCount).isLessThan(500_000);
      assertThat(own.readRows("SELECT count(k) FROM filtered")).containsExactly("100");
    }
  }

  /** REL4: the view's condition on the key still prunes. */
  @Test
  void prunesByTheKeyBelowAViewWithAConditionOnAnIndex() throws Exception {
    createIndexedTable();
    executeStatements(
        "INSERT INTO @.t (k, v) SELECT number + 300, number % 3 FROM numbers(1000000)",
        "SYSTEM STOP MERGES @.t",
        "CREATE VIEW @.filtered AS SELECT k FROM @.t WHERE k < 30 AND v = 1");
    assertPrunedViewCount("10");
  }

  /** REL4. */
  @ParameterizedTest
  @CsvSource({"view_policy, guarded", "view_policy, above", "unlisted_view_policy, guarded"})
  void appliesTheRowPolicyOfAViewWithAConditionOnAnIndex(String user, String view)
      throws Exception {
    executeStatements(
        "CREATE DATABASE IF NOT EXISTS indexed ENGINE = Atomic",
        "CREATE OR REPLACE TABLE indexed.t (k Int32, v Int32, INDEX i v TYPE minmax) ORDER BY k AS SELECT number, 1 FROM numbers(5)",
        "CREATE OR REPLACE VIEW indexed.guarded AS SELECT k, v FROM indexed.t WHERE v = 1",
        "CREATE OR REPLACE VIEW indexed.above AS SELECT k FROM indexed.guarded WHERE v > 0");
    try (ConnectorHarness own = createHarness(Map.of("user", user, "database", "indexed"))) {
      assertThat(own.readRows("SELECT k FROM " + view)).containsExactly("2");
    }
  }

  /** REL4. */
  @ParameterizedTest
  @ValueSource(strings = {"", "DEFINER = default SQL SECURITY DEFINER"})
  void servesAViewWithAConditionOnlyIfTheUserCanDisableIndexes(String securityClause)
      throws Exception {
    createIndexedTable();
    executeStatement(
        "CREATE VIEW @.filtered "
            + securityClause
            + " AS SELECT k FROM @.t WHERE v = 1 OR v = CAST(NULL AS Nullable(Int32))");
    String query = "SELECT count(*) FROM filtered";
    try (ConnectorHarness exact = createHarness(Map.of("user", "exact_read_only"));
        ConnectorHarness readOnly = createHarness(Map.of("user", "read_only"))) {
      assertThat(exact.readRows(query)).containsExactly("100");
      assertThat(readOnly.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .singleElement()
          .asString()
          .contains(
              "filtered",
              "ALTER USER `read_only` MODIFY SETTINGS readonly = 2",
              "use_skip_indexes = 0",
              "use_query_condition_cache = 0");
    }
  }

  /** REL4: the view keeps skipping indexes, and its own condition meets the set index's defect. */
  @ParameterizedTest
  @ValueSource(strings = {"AND hasAllTokens(body, 'late')", "SETTINGS use_skip_indexes = 1"})
  void usesOnlyTextIndexesForTheConditionOfAView(String suffix) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, v Int32, body String, INDEX `by v's` v TYPE set(10),"
            + " INDEX by_word body TYPE text(tokenizer = splitByNonAlpha, preprocessor = lower(body))) ORDER BY k",
        "INSERT INTO @.t SELECT number, number % 3, 'LATE' FROM numbers(300)",
        "CREATE VIEW @.filtered AS SELECT k FROM @.t WHERE (v = 1 OR v = CAST(NULL AS Nullable(Int32))) "
            + suffix);
    assertThat(executeStatement("SELECT count(k) FROM @.filtered").strip()).isEqualTo("0");
    try (ConnectorHarness own = createHarness(Map.of());
        ConnectorHarness readOnly = createHarness(Map.of("user", "searching_read_only"))) {
      assertThat(own.readRows("SELECT count(k) FROM filtered")).containsExactly("100");
      assertThat(readOnly.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .singleElement()
          .asString()
          .contains("filtered", "MODIFY SETTINGS readonly = 2");
    }
  }

  /** REL4. */
  @Test
  void servesAViewOverAnInvisibleTableOnlyUnderAProfileWithoutIndexes() throws Exception {
    createIndexedTable();
    executeStatements(
        "CREATE DATABASE hidden_@",
        "RENAME TABLE @.t TO hidden_@.t",
        "CREATE VIEW @.filtered DEFINER = default SQL SECURITY DEFINER AS SELECT k FROM hidden_@.t WHERE v = 1 OR v = CAST(NULL AS Nullable(Int32))");
    try (ConnectorHarness own = createHarness(Map.of("user", "unprivileged"));
        ConnectorHarness exact = createHarness(Map.of("user", "exact_read_only"))) {
      String query = "SELECT count(k) FROM filtered";
      assertThat(exact.readRows(query)).containsExactly("100");
      assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .singleElement()
          .asString()
          .contains("filtered", "ALTER USER `unprivileged` MODIFY SETTINGS use_skip_indexes = 0");
    }
  }

  /** REL4: the function hides the definer's view, so nothing shows that a table is invisible. */
  @ParameterizedTest
  @ValueSource(strings = {"unprivileged", "searching_read_only"})
  void servesAViewOverATableFunctionOnlyUnderAProfileWithoutIndexes(String user) throws Exception {
    createViewOverHiddenIndex("");
    executeStatement(
        "CREATE VIEW @.searched AS SELECT k FROM merge(@, '^inner$') WHERE hasToken(toString(k), '1')");
    try (ConnectorHarness own = createHarness(Map.of("user", user));
        ConnectorHarness exact = createHarness(Map.of("user", "exact_read_only"))) {
      assertThat(exact.readRows("SELECT count(k) FROM \"outer\"")).containsExactly("100");
      assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .hasSize(3)
          .allSatisfy(relation -> assertThat(relation.toString()).contains("use_skip_indexes = 0"));
    }
  }

  /** REL4. */
  @Test
  void refusesAViewWhoseUnknownInputEnablesIndexes() throws Exception {
    createViewOverHiddenIndex(" SETTINGS use_skip_indexes = 1");
    try (ConnectorHarness own = createHarness(Map.of("user", "exact_read_only"))) {
      assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .filteredOn(relation -> relation.name().equals("outer"))
          .singleElement()
          .asString()
          .contains("uses a skipping index", "SETTINGS");
    }
  }

  /** A plan omits its scalar subqueries. */
  @Test
  @KnownBug(id = "REL4", symptom = "row count of the view")
  void findsEveryMatchingRowOfAnUnknownViewThatEnablesIndexes() throws Exception {
    createViewOverHiddenIndex(" SETTINGS use_skip_indexes = 1");
    executeStatement(
        "CREATE OR REPLACE VIEW @.outer AS SELECT arrayJoin((SELECT groupArray(k) FROM merge(@, '^inner$'))) AS k");
    try (ConnectorHarness own = createHarness(Map.of("user", "exact_read_only"))) {
      assertThat(own.readRows("SELECT count(k) FROM \"outer\""))
          .as("row count of the view")
          .containsExactly("100");
    }
  }

  private void createViewOverHiddenIndex(String settingsClause) throws Exception {
    createDatabase(
        "CREATE DATABASE hidden_@",
        "CREATE TABLE hidden_@.t (k Int32, v Int32, INDEX unseen v TYPE set(10)) ORDER BY k AS SELECT number, number % 3 FROM numbers(300)",
        "CREATE VIEW @.inner DEFINER = default SQL SECURITY DEFINER AS SELECT k FROM hidden_@.t WHERE v = 1 OR v = CAST(NULL AS Nullable(Int32))"
            + settingsClause,
        "CREATE VIEW @.outer AS SELECT k FROM merge(@, '^inner$')");
  }

  /** REL4. */
  @Test
  void findsEveryMatchingRowOfAViewThatEnablesIndexes() throws Exception {
    createIndexedTable();
    executeStatement(
        "CREATE VIEW @.enabling AS SELECT k, v FROM @.t SETTINGS use_skip_indexes = 1");
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.readRows("SELECT count(*) FROM enabling WHERE v IN (1, NULL)"))
          .containsExactly("100");
    }
  }

  private void assertPrunedViewCount(String expectedCount) throws Exception {
    try (ConnectorHarness own = createHarness(Map.of("user", "exact_read_only"))) {
      long earlierCount = countSelectedRows();
      assertThat(own.readRows("SELECT count(k) FROM filtered")).containsExactly(expectedCount);
      assertThat(countSelectedRows() - earlierCount).isLessThan(500_000);
    }
  }

  private void createIndexedTable() throws Exception {
    createDatabase(
        """
        CREATE TABLE @.t (k Int32, v Int32, label LowCardinality(String) MATERIALIZED if(k % 2 = 0, 'a', 'b'), shifted Int64 ALIAS v + 1,
            INDEX i v TYPE set(100) GRANULARITY 4, INDEX j label TYPE set(100) GRANULARITY 4) ENGINE = ReplacingMergeTree ORDER BY k
        """,
        "INSERT INTO @.t SELECT number, number % 3 FROM numbers(300)");
  }

  /** PUB14: a projection with fewer granules than its table is chosen under any condition. */
  @ParameterizedTest
  @ValueSource(strings = {"default", "read_only"})
  void neverScansAStaleProjection(String user) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (id Int32, net Int32, padding String, gross Int32 MATERIALIZED net * 2, PROJECTION p (SELECT id, gross ORDER BY gross))"
            + " ORDER BY id SETTINGS index_granularity_bytes = 65536",
        "INSERT INTO @.t SELECT number, 1, repeat('x', 1000) FROM numbers(1000)",
        "ALTER TABLE @.t UPDATE net = 500 WHERE id = 3 SETTINGS mutations_sync = 1",
        "CREATE VIEW @.viewed AS SELECT gross FROM @.t",
        "CREATE TABLE @.sharded AS @.t ENGINE = Distributed(local_shards, @, t)");
    try (ConnectorHarness own = createHarness(Map.of("user", user))) {
      for (String relation : List.of("t", "viewed", "sharded")) {
        assertThat(own.readRows("SELECT max(gross), (SELECT count(*) FROM t) FROM " + relation))
            .as(relation)
            .containsExactly("1000|1000");
      }
    }
  }

  /** PUB10. */
  @Test
  void findsTheTopRowsUnderARowPolicy() throws Exception {
    executeStatements(
        "CREATE DATABASE IF NOT EXISTS tenants",
        "CREATE OR REPLACE TABLE tenants.t (id Int32, tenant String, amount Int32, INDEX i amount TYPE minmax GRANULARITY 1)"
            + " ORDER BY id AS SELECT number, if(number < 50000, 'east', 'west'), number FROM numbers(100000)");
    try (ConnectorHarness own = createHarness(Map.of("user", "tenant", "database", "tenants"))) {
      assertThat(own.readRows("SELECT amount FROM t ORDER BY amount LIMIT 2"))
          .containsExactly("50000", "50001");
    }
  }

  /** REL4, if the index or the key is newer than the discovery. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE @.t ADD INDEX i v TYPE set(100)",
        "CREATE OR REPLACE TABLE @.t (k Int32, v Int32) PARTITION BY abs(k) ORDER BY k"
      })
  void noticesANewIndexOrKey(String change) throws Exception {
    createDatabase("CREATE TABLE @.t (k Int32, v Int32) ORDER BY k");
    try (ConnectorHarness own = createHarness(Map.of("user", "read_only"))) {
      executeStatements(change, "INSERT INTO @.t VALUES (1, 1)");
      String query = "SELECT k FROM t WHERE v IN (1, NULL)";
      assertThatThrownBy(() -> own.readRows(query)).hasMessageContaining("has changed");
      assertThat(own.discoverTables().readRows(query)).containsExactly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "read_only"})
  void stillPrunesByExactKeys(String user) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, x Float64) PARTITION BY k % 2 ORDER BY (k, x) AS SELECT number, number FROM numbers(500000)",
        "CREATE VIEW @.viewed AS SELECT k, x * 2 AS y FROM @.t");
    try (ConnectorHarness own = createHarness(Map.of("user", user))) {
      long earlierCount = countSelectedRows();
      assertThat(own.readRows("SELECT x FROM t WHERE k = 7 AND x > 0")).containsExactly("7");
      assertThat(own.readRows("SELECT y FROM viewed WHERE k = 7")).containsExactly("14");
      assertThat(countSelectedRows() - earlierCount).isLessThan(50_000);
    }
  }

  /**
   * REL4. The condition cache of clickhouse-local has no capacity, so the test compares the
   * conditions on the scan in the plans of two equal queries. They are the keys of that cache.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {"t WHERE v = 7", "t WHERE k = 7 AND v = 7", "viewed WHERE k < 9 AND v = 7"})
  void neverRepeatsAConditionThatTheConditionCacheCouldAnswer(String clause) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, v Int32) ORDER BY k AS SELECT number, number FROM numbers(100)",
        "CREATE VIEW @.viewed AS SELECT k, v FROM @.t");
    try (CuttingProxy proxy =
            new CuttingProxy(ServerSocketFactory.getDefault(), getServer().getAddress().port());
        ConnectorHarness own =
            createHarness(Map.of("user", "read_only", "port", proxy.getPort()))) {
      List<String> statements = new CopyOnWriteArrayList<>();
      proxy.setInterceptor(
          chunk -> {
            if (chunk.contains("toTypeName")) {
              statements.add(chunk.substring(chunk.indexOf("SELECT")));
            }
            return true;
          });
      for (int index = 0; index < 2; index++) {
        assertThat(own.readRows("SELECT k FROM " + clause)).containsExactly("7");
      }
      assertThat(statements).hasSize(2);
      List<String> conditions = new ArrayList<>();
      for (String statement : statements) {
        String plan = executeStatement("EXPLAIN actions = 1 " + statement);
        plan.substring(Math.max(0, plan.lastIndexOf("Limit")))
            .lines()
            .filter(line -> line.contains("ilter column"))
            .forEach(conditions::add);
      }
      assertThat(conditions).doesNotHaveDuplicates();
    }
  }

  /** REL4. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      String | toString(number) | k = '7'
      LowCardinality(String) | toString(number) | k IN ('7', 'it''s', NULL)
      UUID | reinterpretAsUUID(toUInt128(number)) | k = '00000000-0000-0007-0000-000000000000'
      UInt64 | number | k IN (7, -1)
      Int64 | number | k > 6 AND k < 8
      DateTime64(3) | number + 1700000000 | k = '2023-11-14 22:13:27+00'
      """)
  void prunesByKeysDespiteTheConditionCache(String type, String value, String condition)
      throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k %s, v Int32) ORDER BY k AS SELECT %s, number FROM numbers(300000)"
            .formatted(type, value));
    try (ConnectorHarness own = createHarness(Map.of("user", "read_only"))) {
      long earlierCount = countSelectedRows();
      assertThat(own.readRows("SELECT v FROM t WHERE " + condition)).containsExactly("7");
      assertThat(countSelectedRows() - earlierCount).isLessThan(50_000);
    }
  }

  /** REL14. */
  @Test
  void groupsByADescendingKey() throws Exception {
    String insert = "INSERT INTO @.t SELECT number % 3, number FROM numbers(300)";
    createDatabase(
        "CREATE TABLE @.t (day Int32, id Int32) ORDER BY (day DESC, id)",
        "SYSTEM STOP MERGES @.t",
        insert,
        insert);
    try (ConnectorHarness own = createHarness(Map.of("user", "ordered"))) {
      assertThat(own.readRows("SELECT day, count(*) FROM t GROUP BY day ORDER BY day"))
          .containsExactly("0|200", "1|200", "2|200");
    }
  }

  /** REL41: an infinite date has more microseconds than a long holds. */
  @ParameterizedTest
  @ValueSource(strings = {"Date", "Date32"})
  void comparesADateKeyWithExtremeConstantsForAReadOnlyUser(String type) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (day " + type + ") ORDER BY day",
        "INSERT INTO @.t SELECT toDate('1970-01-01') + 1000 * number FROM numbers(3)");
    try (ConnectorHarness own = createHarness(Map.of("user", "read_only"))) {
      for (String condition :
          List.of(
              "day < 'infinity'",
              "day <= 'infinity'",
              "day > '-infinity'",
              "day <> '-infinity'",
              "day BETWEEN '-infinity' AND 'infinity'")) {
        assertThat(own.readRows("SELECT count(*) FROM t WHERE " + condition))
            .as(condition)
            .containsExactly("3");
      }
    }
  }

  /** REL5. */
  @Test
  void keepsARowWhoseMaterializedSumIsNotZero() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, amount Int64, n UInt32 MATERIALIZED 1) ENGINE = SummingMergeTree ORDER BY k",
        "SYSTEM STOP MERGES @.t",
        "INSERT INTO @.t VALUES (1, 5), (2, 3)",
        "INSERT INTO @.t VALUES (1, -5)");
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.readRows("SELECT k, amount FROM t ORDER BY k")).containsExactly("1|0", "2|3");
    }
  }

  /** PUB11. */
  @Test
  void formatsJsonAlikeUnderEveryProfile() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (m Map(String, Int64), s Map(String, String), d Tuple(DateTime('UTC'), Int8)) ORDER BY ()",
        "INSERT INTO @.t VALUES ({'k': 3}, {'k': 'v'}, (0, 1))");
    try (ConnectorHarness own = createHarness(Map.of("user", "quoting"));
        ConnectorHarness readOnly = createHarness(Map.of("user", "read_only_quoting"))) {
      assertThat(own.readRows("SELECT m, d FROM t"))
          .containsExactly("{\"k\":3}|[\"1970-01-01 00:00:00\",1]");
      assertThat(readOnly.readRows("SELECT s FROM t")).containsExactly("{\"k\":\"v\"}");
      assertThat(readOnly.runUnpushed("SELECT m FROM t", ZoneOffset.UTC).errorCode())
          .contains("output_format_json_quote_64bit_integers");
    }
  }

  /** REL7 and REL8. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "default|ALTER TABLE @.t DELETE WHERE k = 1 SETTINGS mutations_sync = 1",
        "read_only|ALTER TABLE @.t DELETE WHERE k = 1 SETTINGS mutations_sync = 1",
        "unprivileged|DELETE FROM @.t WHERE k = 1",
        "read_only|DELETE FROM @.t WHERE k = 1"
      })
  void joinsATableWithAPartWithoutVisibleRows(String userAndChange) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32) ORDER BY k SETTINGS remove_empty_parts = 0, max_bytes_to_merge_at_max_space_in_pool = 1",
        "INSERT INTO @.t VALUES (1)",
        "INSERT INTO @.t VALUES (2)",
        "CREATE TABLE @.u (k Int32) ORDER BY k AS SELECT number FROM numbers(3)",
        "CREATE VIEW @.viewed AS SELECT k FROM @.t");
    String[] fields = userAndChange.split("\\|");
    executeStatement(fields[1]);
    try (ConnectorHarness own = createHarness(Map.of("user", fields[0]))) {
      for (String relation : List.of("t", "viewed", "t", "t")) {
        assertThat(own.readRows("SELECT k FROM " + relation + " JOIN u USING (k)"))
            .containsExactly("2");
      }
    }
  }
}
