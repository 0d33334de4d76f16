package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Views, Merge tables and Distributed tables, whose shards the server reads in-process. */
final class ClickHouseDerivedRelationTest extends ClickHouseFixture {
  private static final String NOTES =
      """
       (id Int32, body String, INDEX words body TYPE text(tokenizer = splitByNonAlpha, preprocessor = lower(body)))
      ORDER BY id AS SELECT * FROM values((1, 'Late truck'), (2, 'late truck'), (3, 'LATE'), (4, 'on time'))
      """;

  /** REL21. */
  @ParameterizedTest
  @ValueSource(strings = {"default", "read_only"})
  void readsAnAliasColumnOfADistributedTable(String user) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (id Int32, net Int32, gross Int64 ALIAS net * 2) ORDER BY id",
        "INSERT INTO @.t VALUES (1, 10)",
        "CREATE TABLE @.d AS @.t ENGINE = Distributed(local_shards, @, t)",
        "CREATE TABLE @.indexed AS @.t",
        "ALTER TABLE @.indexed ADD INDEX by_net net TYPE minmax",
        "INSERT INTO @.indexed VALUES (1, 10)",
        "CREATE TABLE @.d2 AS @.t ENGINE = Distributed(local_shards, @, indexed)");
    try (ConnectorHarness own = createHarness(Map.of("user", user))) {
      for (String table : List.of("d", "d2")) {
        assertThat(own.readRows("SELECT * FROM " + table)).containsExactly("1|10|20", "1|10|20");
        assertThat(own.readRows("SELECT sum(gross) FROM " + table + " WHERE gross > 10"))
            .containsExactly("40");
      }
    }
  }

  /** REL17. */
  @ParameterizedTest
  @ValueSource(strings = {"default", "unprivileged", "searching_read_only"})
  void searchesWithTheTokenizerAndPreprocessorOfATextIndex(String user) throws Exception {
    createDatabase(
        "CREATE TABLE @.notes" + NOTES,
        "CREATE VIEW @.late AS SELECT id FROM @.notes WHERE hasAllTokens(body, 'late')",
        "CREATE VIEW @.nested AS SELECT id FROM @.late",
        "CREATE VIEW @.listed AS SELECT id FROM @.notes WHERE id IN @.late",
        "CREATE TABLE @.loads (id Int32, tags String, INDEX by_tag tags TYPE text(tokenizer = splitByString([';']))) ORDER BY id",
        "INSERT INTO @.loads VALUES (1, 'a-b;c'), (2, 'a-b'), (3, 'c;a-b'), (4, 'c')",
        "CREATE VIEW @.tagged AS SELECT id FROM @.loads WHERE hasAnyTokens(tags, ['a-b'])",
        "CREATE TABLE @.d (id Int32) ENGINE = Distributed(local_shards, @, late)");
    try (ConnectorHarness own = createHarness(Map.of("user", user))) {
      for (String view : List.of("late", "nested", "listed", "tagged")) {
        assertThat(own.readRows("SELECT id FROM " + view + " ORDER BY id"))
            .as(view)
            .containsExactly("1", "2", "3");
        assertThat(own.readRows("SELECT count(*) FROM " + view + " WHERE id > 1"))
            .as(view)
            .containsExactly("2");
      }
      // REL4: the tables below a shard's view are unknown.
      assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .singleElement()
          .asString()
          .contains("skipping indexes are unknown");
    }
  }

  /** REL17: the users differ in their grants on system tables. */
  @ParameterizedTest
  @ValueSource(strings = {"searching", "searching_without_parts", "searching_without_policies"})
  void appliesARowPolicyThatSearchesATextIndex(String user) throws Exception {
    executeStatements(
        "CREATE DATABASE IF NOT EXISTS searched ENGINE = Atomic",
        "CREATE OR REPLACE TABLE searched.notes" + NOTES,
        "CREATE OR REPLACE TABLE searched.t (id Int32) PARTITION BY id ORDER BY id AS SELECT id FROM searched.notes");
    try (ConnectorHarness own = createHarness(Map.of("user", user, "database", "searched"));
        BackendSession session = own.openSession(true, 1)) {
      assertThat(own.prepareQuery("SELECT id FROM t").readRows(session))
          .containsExactlyInAnyOrder("1", "2", "3");
    }
  }

  /** REL17. */
  @Test
  void readsTheHighestVersionOfAViewThatSearchesATextIndex() throws Exception {
    createDatabase(
        "CREATE TABLE @.notes" + NOTES,
        "CREATE VIEW @.late AS SELECT id FROM @.notes WHERE hasAllTokens(body, 'late')");
    try (ConnectorHarness own = createHarness(Map.of("version_columns", Map.of("late", "id")));
        BackendSession session = own.openSession(true, 1)) {
      assertThat(own.prepareQuery("SELECT count(*) FROM late").readRows(session))
          .containsExactly("3");
    }
  }

  /** REL22: the direct algorithm joins only with a dictionary or a key-value table. */
  @Test
  void servesADistributedTableIfTheProfileFixesTheDirectJoin() throws Exception {
    servesADistributedTableWithoutHashJoinsInTheProfile("read_only_direct_join");
  }

  /** REL20, and REL29: the setting also applies to the views below. */
  @Test
  void refusesAViewThatCanSkipShardsForAReadOnlyUser() throws Exception {
    String query =
        " AS SELECT id FROM cluster(local_shards, @, t) SETTINGS skip_unavailable_shards = ";
    createDatabase(
        "CREATE TABLE @.t (id Int32) ORDER BY id",
        "CREATE VIEW @.complete" + query + "0",
        "CREATE VIEW @.skipping" + query + "1",
        "CREATE TABLE @.d AS @.t ENGINE = Distributed(local_shards, @, t)",
        "CREATE VIEW @.called AS SELECT id FROM cluster(local_shards, @, t)",
        "CREATE VIEW @.skipping_view AS SELECT id FROM (SELECT id FROM @.called SETTINGS skip_unavailable_shards = 1)",
        "CREATE VIEW @.skipping_table AS SELECT id FROM @.d SETTINGS skip_unavailable_shards = 1");
    try (ConnectorHarness own = createHarness(Map.of("user", "exact_read_only"))) {
      assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .allMatch(relation -> relation.toString().contains("enables skip_unavailable_shards"))
          .extracting(UnservedRelation::name)
          .containsExactly("skipping", "skipping_table", "skipping_view");
    }
  }

  /** REL22. */
  @ParameterizedTest
  @ValueSource(strings = {"merge_join", "read_only_merge_join"})
  void servesADistributedTableWithoutHashJoinsInTheProfile(String user) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (id Int32) ORDER BY id AS SELECT 1",
        "CREATE TABLE @.d AS @.t ENGINE = Distributed(local_shards, @, t)");
    try (ConnectorHarness own = createHarness(Map.of("user", user))) {
      assertThat(own.readRows("SELECT count(*) FROM d")).containsExactly("2");
    }
  }

  /** REL18. */
  @ParameterizedTest
  @ValueSource(strings = {"^t_[[:digit:]]+$", "^t_(?P<year>[0-9]+)$"})
  void matchesThePatternOfAMergeTableAsClickHouseDoes(String pattern) throws Exception {
    createDatabase(
        "CREATE TABLE @.t_1 (id Int32) ORDER BY id AS SELECT 1",
        "CREATE TABLE @.t_2 (id Int32) ORDER BY id AS SELECT 2",
        "CREATE TABLE @.t_d (id Int32) ORDER BY id AS SELECT 4",
        "CREATE TABLE @.merged AS @.t_1 ENGINE = Merge(@, '" + pattern + "')");
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.readRows("SELECT sum(id) FROM merged")).containsExactly("3");
    }
  }

  /** REL19: an ALIAS of the Merge table also overrides a stored column. */
  @ParameterizedTest
  @ValueSource(strings = {"default", "read_only"})
  void computesTheAliasColumnsOfAMergeTableWithSeparateScans(String user) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (id Int32, net Int32) ORDER BY id AS SELECT 1, 10",
        "CREATE TABLE @.orders_old AS @.t ENGINE = Distributed(local_shards, @, t)",
        "CREATE TABLE @.orders_new (id Int32, net Int32, gross Int32) ENGINE = ReplacingMergeTree ORDER BY id",
        "INSERT INTO @.orders_new VALUES (2, 20, 7)",
        "CREATE TABLE @.merged (id Int32, net Int32, gross Int32 ALIAS net * 2, total Int32 ALIAS gross + id) ENGINE = Merge(@, '^orders_')");
    try (ConnectorHarness own = createHarness(Map.of("user", user))) {
      assertThat(own.readRows("SELECT * FROM merged ORDER BY id"))
          .containsExactly("1|10|20|21", "1|10|20|21", "2|20|40|42");
    }
  }

  /** REL19. */
  @Test
  void keepsARowWithOnlyAMaterializedSumInSeparateScans() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (id Int32, net Int32) ORDER BY id",
        "CREATE TABLE @.sums_old AS @.t ENGINE = Distributed(local_shards, @, t)",
        "CREATE TABLE @.sums_new (id Int32, net Int32, n UInt32 MATERIALIZED 1) ENGINE = SummingMergeTree ORDER BY id",
        "SYSTEM STOP MERGES @.sums_new",
        "INSERT INTO @.sums_new VALUES (1, 5), (2, 3)",
        "INSERT INTO @.sums_new VALUES (1, -5)",
        "CREATE TABLE @.merged (id Int32, net Int32, n UInt32) ENGINE = Merge(@, '^sums_')");
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.readRows("SELECT count(*) FROM merged")).containsExactly("2");
    }
  }

  /** REL5: only the sums of the key 2 are all zero. */
  @ParameterizedTest
  @CsvSource({
    "default, merged",
    "read_only, merged",
    "default, materialized",
    "read_only, materialized",
    "default, sharded",
    "unprivileged, sharded",
    "default, nested"
  })
  void keepsARowWhoseUndeclaredSumIsNotZero(String user, String relation) throws Exception {
    createPartialSums();
    try (ConnectorHarness own = createHarness(Map.of("user", user))) {
      assertThat(own.readRows("SELECT DISTINCT k, a FROM " + relation + " ORDER BY k"))
          .containsExactly("1|0", "3|1");
      assertThat(
              own.readRows(
                  "SELECT count(DISTINCT r.k) FROM t JOIN " + relation + " r ON r.a = t.a"))
          .containsExactly("2");
    }
  }

  /** REL5. */
  @Test
  void refusesUndeclaredSumsOnShardsForAReadOnlyUser() throws Exception {
    createPartialSums();
    executeStatements(
        "CREATE TABLE @.labelled (k Int32, bucket Int32, a Int32, ignored Int32, label String) ENGINE = SummingMergeTree(a) ORDER BY (k, bucket)",
        "CREATE TABLE @.complete (k Int32, a Int32) ENGINE = Distributed(local_shards, @, labelled)");
    try (ConnectorHarness own = createHarness(Map.of("user", "read_only"))) {
      assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .allMatch(relation -> relation.toString().contains("`b`"))
          .extracting(UnservedRelation::name)
          .containsExactlyInAnyOrder("sharded", "nested");
    }
  }

  /** REL85: only the sums of the key 2 are all zero. */
  @ParameterizedTest
  @CsvSource({
    "default, input, materialized",
    "read_only, input, materialized",
    "unprivileged, input, materialized",
    "default, t, materialized",
    "default, input, merged",
    "read_only, t, merged",
    "default, input, nested"
  })
  void servesAMergeTableOverARelationThatLacksASum(String user, String layout, String target)
      throws Exception {
    createPartialSums();
    executeStatement(
        "CREATE TABLE @.above AS @.%s ENGINE = Merge(@, '^%s$')".formatted(layout, target));
    try (ConnectorHarness own = createHarness(Map.of("user", user));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment query = own.prepareQuery("SELECT DISTINCT k, a FROM above ORDER BY k");
      assertThat(query.readRows(session)).containsExactly("1|0", "3|1");
      assertThat(query.readRows(session)).containsExactly("1|0", "3|1");
      session.verifySnapshot();
    }
  }

  /** REL85: the user has a row policy on "merged", which scans of its tables would omit. */
  @ParameterizedTest
  @ValueSource(strings = {"merge_policy", "unlisted_merge_policy"})
  void refusesAMergeTableOverARelationThatLacksASumAndHasARowPolicy(String user) throws Exception {
    executeStatements(
        "DROP DATABASE IF EXISTS guarded SYNC",
        "CREATE DATABASE guarded ENGINE = Atomic",
        "CREATE TABLE guarded.t (k Int32, a Int32) ENGINE = SummingMergeTree ORDER BY k AS SELECT 1, 1",
        "CREATE TABLE guarded.merged (k Int32) ENGINE = Merge(guarded, '^t$')",
        "CREATE TABLE guarded.above (k Int32) ENGINE = Merge(guarded, '^merged$')");
    try (ConnectorHarness own = createHarness(Map.of("user", user, "database", "guarded"))) {
      assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .allMatch(relation -> relation.toString().contains("row policy"))
          .extracting(UnservedRelation::name)
          .containsExactly("above", "merged");
    } finally {
      executeStatement("DROP DATABASE guarded SYNC");
    }
  }

  /** REL83: the user has a row policy on the view, which the view's query would omit. */
  @ParameterizedTest
  @ValueSource(strings = {"read_only_view_policy", "read_only_unlisted_view_policy"})
  void appliesTheRowPolicyOfAViewOverShards(String user) throws Exception {
    executeStatements(
        "CREATE DATABASE IF NOT EXISTS reports ENGINE = Atomic",
        "CREATE OR REPLACE TABLE reports.t (k Int32) ORDER BY k AS SELECT * FROM values(1, 2)",
        "CREATE OR REPLACE TABLE reports.d AS reports.t ENGINE = Distributed(local_shards, reports, t)",
        "CREATE OR REPLACE VIEW reports.viewed AS SELECT k FROM reports.d");
    try (ConnectorHarness own = createHarness(Map.of("user", user, "database", "reports"))) {
      assertThat(own.readRows("SELECT k FROM viewed")).containsExactly("2", "2");
    }
  }

  /** REL5 and REL44. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "AS @.t ENGINE = Merge(@, '^t$')",
        "AS @.t ENGINE = Distributed(local_shards, @, t)",
        "AS @.t ENGINE = Distributed(local_shards, @, d)",
        "(k Int32, a Int32) AS cluster(local_shards, @, t)"
      })
  void noticesANewUndeclaredSum(String definition) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, a Int32) ENGINE = SummingMergeTree ORDER BY k",
        "CREATE TABLE @.d AS @.t ENGINE = Distributed(local_shards, @, t)",
        "CREATE TABLE @.above " + definition);
    try (ConnectorHarness own = createHarness(Map.of())) {
      executeStatements("ALTER TABLE @.t ADD COLUMN b Int32", "INSERT INTO @.t VALUES (1, 0, 1)");
      String query = "SELECT DISTINCT k FROM above";
      assertThatThrownBy(() -> own.readRows(query)).hasMessageContaining("has changed");
      assertThat(own.discoverTables().readRows(query)).containsExactly("1");
    }
  }

  /** REL42. */
  @ParameterizedTest
  @CsvSource({
    "default, SummingMergeTree, 2|6",
    "read_only, SummingMergeTree, 2|6",
    "unprivileged, ReplacingMergeTree, 2|4",
    "default, MergeTree, 4|6"
  })
  void readsADistributedTableOverAMaterializedView(String user, String engine, String expected)
      throws Exception {
    createDatabase(
        "CREATE TABLE @.input (k Int32, a Int32) ENGINE = Null",
        "CREATE TABLE @.t AS @.input ENGINE = " + engine + " ORDER BY k",
        "CREATE MATERIALIZED VIEW @.materialized TO @.t AS SELECT k, a FROM @.input",
        "CREATE TABLE @.d AS @.input ENGINE = Distributed(local_shards, @, materialized)",
        "SYSTEM STOP MERGES @.t",
        "INSERT INTO @.input VALUES (1, 1)",
        "INSERT INTO @.input VALUES (1, 2)");
    try (ConnectorHarness own = createHarness(Map.of("user", user));
        BackendSession session = own.openSession(true, 1)) {
      assertThat(own.prepareQuery("SELECT count(*), sum(a) FROM d").readRows(session))
          .containsExactly(expected);
      session.verifySnapshot();
    }
  }

  /** REL5: ClickHouse sums none of the omitted columns. */
  @Test
  void servesADistributedTableThatOmitsOnlyUnsummedColumns() throws Exception {
    createDatabase(
        """
        CREATE TABLE @.t (k Int32, a Int32, tags Array(String), sizes Array(Int32), counts Map(String, Int32),
            pair Tuple(Int32, Int32), items Nested(id Int32, n Int32)) ENGINE = SummingMergeTree ORDER BY k
        """,
        "SYSTEM STOP MERGES @.t",
        "INSERT INTO @.t SELECT number, 1, ['a'], [1], map('a', 1), (1, 1), [1], [1] FROM numbers(2)",
        "INSERT INTO @.t SELECT 0, -1, ['a'], [1], map('a', 1), (1, 1), [1], [1]",
        "CREATE TABLE @.d (k Int32, a Int32) ENGINE = Distributed(local_shards, @, t)");
    try (ConnectorHarness own = createHarness(Map.of("user", "read_only"))) {
      assertThat(own.readRows("SELECT k FROM t")).containsExactly("1");
      assertThat(own.readRows("SELECT DISTINCT k FROM d")).containsExactly("1");
    }
  }

  /** REL5. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "b LowCardinality(Int32) | 1 | 0",
        "b LowCardinality(Nullable(Int32)) | 1 | 0",
        "countMap Nested(id Int32, n Int32) | [1], [1] | 0",
        "b Tuple(x Int32, y Int32) | (1, 1) | 1"
      })
  void keepsARowWithAnUndeclaredSumOfAnyType(String column, String value, int tupleAggregation)
      throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, a Int32, %s) ENGINE = SummingMergeTree ORDER BY k SETTINGS %sallow_suspicious_low_cardinality_types = 1"
            .formatted(
                column, tupleAggregation == 1 ? "allow_tuple_element_aggregation = 1, " : ""),
        "SYSTEM STOP MERGES @.t",
        "INSERT INTO @.t VALUES (1, 1, " + value + ")",
        "INSERT INTO @.t VALUES (1, -1, " + value + ")",
        "CREATE TABLE @.d (k Int32, a Int32) ENGINE = Distributed(local_shards, @, t)");
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.readRows("SELECT DISTINCT k FROM d")).containsExactly("1");
    }
  }

  /** REL44. */
  @ParameterizedTest
  @ValueSource(strings = {"default", "read_only"})
  void keepsAnUndeclaredSumBelowAMergeTableThatAlsoReadsAView(String user) throws Exception {
    createPartialSums();
    executeStatements(
        "CREATE VIEW @.added AS SELECT toInt32(4) AS k, toInt32(7) AS a",
        "CREATE TABLE @.mixed AS @.input ENGINE = Merge(@, '^(t|added)$')");
    try (ConnectorHarness own = createHarness(Map.of("user", user))) {
      assertThat(own.readRows("SELECT k, a FROM mixed ORDER BY k"))
          .containsExactly("1|0", "3|1", "4|7");
    }
  }

  /** REL44. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(k Int32, a Int32) AS cluster(local_shards, @, t)",
        "(k Int32, a Int32) AS cluster('local_shards', '@.t')",
        "(k Int32, a Int32) AS cluster(local_shards, @, sharded)",
        "AS @.input ENGINE = Distributed(local_shards, @, sharded)",
        "AS @.input ENGINE = Distributed(local_shards, @, complete)",
        "AS @.input ENGINE = Distributed(local_shards, @, complete_merged)",
        "AS @.input ENGINE = Merge(@, '^called$')"
      })
  void keepsAnUndeclaredSumBelowATableFunctionOrANestedTable(String definition) throws Exception {
    createPartialSums();
    executeStatements(
        "CREATE MATERIALIZED VIEW @.complete TO @.t AS SELECT k, a, a AS b FROM @.input",
        "CREATE TABLE @.complete_merged AS @.t ENGINE = Merge(@, '^t$')",
        "CREATE TABLE @.called (k Int32, a Int32) AS cluster(local_shards, @, t)",
        "CREATE TABLE @.above " + definition);
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.readRows("SELECT DISTINCT k FROM above ORDER BY k")).containsExactly("1", "3");
    }
  }

  /** REL44: no table filter reaches the column b of t. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "default | AS @.input ENGINE = Distributed(local_shards, @, materialized)",
        "default | AS @.input ENGINE = Distributed(local_shards, @, merged)",
        "default | (k Int32, a Int32) AS merge(@, '^t$')",
        "read_only | (k Int32, a Int32) AS cluster(local_shards, @, t)"
      })
  void refusesAnUndeclaredSumThatIsOutOfReach(String user, String definition) throws Exception {
    createPartialSums();
    executeStatement("CREATE TABLE @.above " + definition);
    try (ConnectorHarness own = createHarness(Map.of("user", user))) {
      assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .filteredOn(relation -> relation.name().equals("above"))
          .singleElement()
          .asString()
          .contains("lacks the summed columns `b`");
    }
  }

  /** REL44. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "AS cluster(local_shards, @, t)",
        "AS merge(@, '^t$')",
        "AS @.t ENGINE = Distributed(local_shards, @, complete)"
      })
  void servesARelationThatDeclaresEverySumToAReadOnlyUser(String definition) throws Exception {
    createPartialSums();
    executeStatements(
        "CREATE TABLE @.complete AS @.t ENGINE = Distributed(local_shards, @, t)",
        "CREATE TABLE @.above " + definition);
    try (ConnectorHarness own = createHarness(Map.of("user", "read_only"))) {
      assertThat(own.readRows("SELECT DISTINCT k FROM above ORDER BY k")).containsExactly("1", "3");
    }
  }

  /** QRY1535. The pattern applies to the current database of the CREATE statement. */
  @ParameterizedTest
  @ValueSource(strings = {"", " COMMENT 'sums'"})
  void findsTheSumsBelowAMergeCallWithoutADatabase(String comment) throws Exception {
    createPartialSums();
    executeStatements(
        "CREATE TABLE default.@_sums AS @.t",
        "INSERT INTO default.@_sums VALUES (1, 0, 2), (3, 1, 1)",
        "CREATE TABLE @.complete AS merge('^@_sums$')" + comment,
        "CREATE TABLE @.partial (k Int32, a Int32) AS merge('^@_sums$')" + comment,
        "CREATE TABLE @.above AS @.input ENGINE = Distributed(local_shards, @, partial)");
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.readRows("SELECT k FROM complete ORDER BY k")).containsExactly("1", "3");
      assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .allSatisfy(
              relation ->
                  assertThat(relation.toString())
                      .contains("lacks the summed columns `b`", "name the database in merge()"))
          .extracting(UnservedRelation::name)
          .containsExactlyInAnyOrder("partial", "above");
    }
  }

  /** REL44. */
  @Test
  void refusesAMaterializedViewWhoseSummingTargetIsInvisible() throws Exception {
    createPartialSums();
    executeStatements(
        "RENAME TABLE @.t TO shard1.invisible_sums",
        "CREATE MATERIALIZED VIEW @.above TO shard1.invisible_sums AS SELECT k, a FROM @.input");
    try (ConnectorHarness own = createHarness(Map.of());
        ConnectorHarness unprivileged = createHarness(Map.of("user", "unprivileged"))) {
      assertThat(own.readRows("SELECT DISTINCT k FROM above ORDER BY k")).containsExactly("1", "3");
      assertThat(
              unprivileged.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .filteredOn(UnservedRelation::name, "above")
          .singleElement()
          .asString()
          .contains("above", "GRANT SELECT ON `shard1`.`invisible_sums` TO `unprivileged`");
    }
  }

  /** REL45: the backend's database has a table with the target's name too. */
  @Test
  void resolvesAnEmptyDatabaseNameInTheDefaultDatabaseOfEveryShard() throws Exception {
    createDatabase(
        "CREATE OR REPLACE TABLE default.unqualified_shard (k Int32) ORDER BY k AS SELECT 1",
        "CREATE TABLE @.unqualified_shard (k Int32) ORDER BY k",
        "CREATE TABLE @.d (k Int32) ENGINE = Distributed(local_shards, '', unqualified_shard)",
        "CREATE VIEW @.viewed AS SELECT k FROM @.d",
        "CREATE VIEW @.named AS SELECT currentDatabase() AS name, toInt32(1) AS k",
        "CREATE VIEW @.mixed AS SELECT currentDatabase() AS name, k FROM @.d");
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .singleElement()
          .asString()
          .contains("mixed", "default database");
      assertThat(own.readRows("SELECT count(*) FROM d")).containsExactly("2");
      assertThat(own.readRows("SELECT count(*) FROM viewed JOIN d USING (k)")).containsExactly("4");
      assertThat(own.readRows("SELECT name FROM named WHERE name <> '`" + getDatabase() + "`.`d`'"))
          .containsExactly(getDatabase());
      assertThatThrownBy(() -> own.readRows("SELECT name FROM named JOIN d USING (k)"))
          .isInstanceOf(PushdownRejectedException.class);
    }
  }

  /** REL46: the user may not read system.clusters. */
  @Test
  void pinsTheVersionOfAViewOverShardsWithoutAGrantOnClusters() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32) ORDER BY k AS SELECT 1",
        "CREATE TABLE @.d AS @.t ENGINE = Distributed(local_shards, @, t)",
        "CREATE VIEW @.viewed AS SELECT k FROM @.d");
    try (ConnectorHarness own =
            createHarness(
                Map.of("user", "unprivileged", "version_columns", Map.of("viewed", "k")));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment count = own.prepareQuery("SELECT count(*) FROM viewed");
      assertThat(count.readRows(session)).containsExactly("2");
      executeStatement("INSERT INTO @.t VALUES (2)");
      assertThat(count.readRows(session)).containsExactly("2");
      session.verifySnapshot();
    }
  }

  /** REL19: a scan of the merged tables would not apply the policy of the Merge table. */
  @ParameterizedTest
  @ValueSource(strings = {"merge_policy", "unlisted_merge_policy"})
  void neverBypassesTheRowPolicyOfAMergeTable(String user) throws Exception {
    executeStatements(
        "CREATE DATABASE IF NOT EXISTS guarded ENGINE = Atomic",
        "CREATE OR REPLACE TABLE guarded.t (k Int32) ORDER BY k AS SELECT 1",
        "CREATE OR REPLACE TABLE guarded.input_old AS guarded.t ENGINE = Distributed(local_shards, guarded, t)",
        "CREATE OR REPLACE TABLE guarded.input_new (k Int32) ENGINE = ReplacingMergeTree ORDER BY k",
        "CREATE OR REPLACE TABLE guarded.merged AS guarded.t ENGINE = Merge(guarded, '^input_')");
    try (ConnectorHarness own = createHarness(Map.of("user", user, "database", "guarded"))) {
      assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .singleElement()
          .asString()
          .contains("merged", "row policy");
    }
  }

  /** REL25, and REL4: the indexes below the table function are unknown. */
  @Test
  void searchesATextIndexBelowAMergeTable() throws Exception {
    createDatabase(
        "CREATE TABLE @.notes" + NOTES,
        "CREATE TABLE @.merged (id Int32, body String) ENGINE = Merge(@, '^notes$')",
        "CREATE VIEW @.late AS SELECT id FROM @.merged WHERE hasAllTokens(body, 'late')",
        "CREATE VIEW @.called AS SELECT id FROM merge(@, '^notes$') WHERE hasAllTokens(body, 'late')");
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.readRows("SELECT id FROM late ORDER BY id")).containsExactly("1", "2", "3");
      assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .extracting(UnservedRelation::name)
          .containsExactly("called");
    }
  }

  /** REL26. */
  @ParameterizedTest
  @ValueSource(strings = {"without_indexes", "exact_read_only"})
  void resolvesTheNamesOfAViewInTheConfiguredDatabase(String user) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32) ORDER BY k AS SELECT 7",
        "CREATE VIEW @.named AS SELECT currentDatabase() AS name",
        "CREATE VIEW @.merged (k Int32) AS SELECT k FROM merge('^t$')");
    try (ConnectorHarness own = createHarness(Map.of("user", user))) {
      assertThat(own.readRows("SELECT name FROM named")).containsExactly(getDatabase());
      assertThat(own.readRows("SELECT k FROM merged")).containsExactly("7");
    }
  }

  /** REL26: both row policies name the table "allowed" without its database. */
  @ParameterizedTest
  @ValueSource(strings = {"by_subquery", "by_name"})
  void noticesAnInsertIntoAnUnqualifiedTableOfARowPolicy(String table) throws Exception {
    executeStatements(
        "CREATE DATABASE IF NOT EXISTS unqualified ENGINE = Atomic",
        "CREATE OR REPLACE TABLE unqualified.allowed (k Int32) ORDER BY k AS SELECT 1",
        "CREATE OR REPLACE TABLE unqualified."
            + table
            + " (k Int32) ORDER BY k AS SELECT number FROM numbers(3)");
    try (ConnectorHarness own =
            createHarness(Map.of("user", "unqualified_policy", "database", "unqualified"));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment scan = own.prepareQuery("SELECT k FROM " + table);
      assertThat(scan.readRows(session)).containsExactly("1");
      executeStatement("INSERT INTO unqualified.allowed VALUES (2)");
      assertThatThrownBy(() -> scan.readRows(session)).isInstanceOf(SnapshotChangedException.class);
    }
  }

  /** REL26: a parameterized view is no other system, with a snapshot of its own. */
  @Test
  void neverReadsAnUnqualifiedParameterizedViewInASecondState() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32) ORDER BY k AS SELECT 1",
        "CREATE VIEW @.above AS SELECT k FROM @.t WHERE k > {minimum:Int32}",
        "CREATE VIEW @.positive (k Int32) AS SELECT k FROM above(minimum = 0)");
    try (ConnectorHarness own = createHarness(Map.of("user", "without_indexes"));
        BackendSession session = own.openSession(true, 1)) {
      assertThat(own.prepareQuery("SELECT k FROM t").readRows(session)).containsExactly("1");
      executeStatement("INSERT INTO @.t VALUES (2)");
      assertThat(own.prepareQuery("SELECT k FROM positive").readRows(session)).hasSize(2);
      assertThatThrownBy(session::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
    }
  }

  /**
   * REL27: the clause must neither be refused, nor shorten the syntax tree that shows the table.
   */
  @ParameterizedTest
  @CsvSource({"read_only, max_threads = 1", "default, limit = 2"})
  void followsAViewWithASettingsClause(String user, String assignment) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32) ORDER BY k AS SELECT 1",
        "CREATE VIEW @.total AS SELECT sum(k) AS k FROM @.t SETTINGS " + assignment);
    try (ConnectorHarness own = createHarness(Map.of("user", user));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment scan = own.prepareQuery("SELECT k FROM total");
      assertThat(scan.readRows(session)).containsExactly("1");
      executeStatement("TRUNCATE TABLE @.t");
      assertThatThrownBy(session::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
    }
  }

  /** REL70: the view's table filter replaces the one that would hide the insert. */
  @Test
  void noticesAnInsertBelowAViewWithItsOwnTableFilter() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32) ORDER BY k AS SELECT 1",
        "SYSTEM STOP MERGES @.t",
        "CREATE VIEW @.positive AS SELECT k FROM @.t SETTINGS additional_table_filters = {'@.t': 'k > 0'}");
    try (ConnectorHarness own = createHarness(Map.of());
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment scan = own.prepareQuery("SELECT k FROM positive");
      assertThat(scan.readRows(session)).containsExactly("1");
      executeStatement("INSERT INTO @.t VALUES (2)");
      assertThatThrownBy(() -> scan.readRows(session)).isInstanceOf(SnapshotChangedException.class);
    }
  }

  /**
   * REL51: the limit of 10,000 bytes is too low to repeat a replica's name for each of 400 parts.
   */
  @ParameterizedTest
  @ValueSource(strings = {"d", "viewed"})
  void pinsManyPartsOfShardsWithinTheQuerySizeOfAReadOnlyUser(String relation) throws Exception {
    countRowsOfManyParts(relation, "k");
  }

  /** REL51: the id of a partition by a string has 32 characters. */
  @Test
  void namesTheRemedyIfAPinExceedsTheQuerySizeOfAReadOnlyUser() {
    assertThatThrownBy(() -> countRowsOfManyParts("d", "toString(k)"))
        .hasMessageContainingAll("max_query_size", "readonly = 2");
  }

  private void countRowsOfManyParts(String relation, String partitionKey) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32) PARTITION BY " + partitionKey + " ORDER BY k",
        "INSERT INTO @.t SELECT number FROM numbers(200) SETTINGS max_partitions_per_insert_block = 0",
        "CREATE TABLE @.d AS @.t ENGINE = Distributed(local_shards, @, t)",
        "CREATE VIEW @.viewed AS SELECT k FROM @.d");
    try (ConnectorHarness own = createHarness(Map.of("user", "short_queries"))) {
      assertThat(own.readRows("SELECT count(k) FROM " + relation)).containsExactly("400");
    }
  }

  /** USER13. */
  @Test
  void findsTheTablesWhoseColumnsHaveChanged() throws Exception {
    createDatabase(
        "CREATE TABLE @.`it's` (k Int32, n Int32) ORDER BY k",
        "CREATE TABLE @.unchanged (k Int32) ORDER BY k");
    try (ConnectorHarness own = createHarness(Map.of("user", "read_only"))) {
      for (String change :
          List.of(
              "ALTER TABLE %s ADD COLUMN added Int32",
              "ALTER TABLE %s MODIFY COLUMN n Int64", "DROP TABLE %s")) {
        Table changed = own.discoverTables().getTable("it's");
        Set<Table> tables = Set.of(changed, own.getTable("unchanged"));
        assertThat(own.getConnector().findChangedTables(tables)).isEmpty();
        executeStatement(change.formatted("@.`it's`"));
        assertThat(own.getConnector().findChangedTables(tables))
            .as(change)
            .containsExactly(changed);
      }
    }
  }

  /** USER20. */
  @Test
  void findsARelationThatIsNewerThanTheDiscovery() throws Exception {
    createDatabase();
    try (ConnectorHarness own = createHarness(Map.of("user", "read_only"))) {
      executeStatement("CREATE TABLE @.added (k Int32) ORDER BY k");
      assertThat(own.getConnector().mayHaveRelation(ConformanceData.BACKEND, "added")).isTrue();
      assertThat(own.getConnector().mayHaveRelation(ConformanceData.BACKEND, "it's")).isFalse();
      assertThat(own.getConnector().mayHaveRelation("other", "added")).isFalse();
    }
  }

  private void createPartialSums() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, a Int32, b Int32) ENGINE = SummingMergeTree ORDER BY k",
        "SYSTEM STOP MERGES @.t",
        "INSERT INTO @.t VALUES (1, 5, 1), (2, 3, 1), (3, 1, 1)",
        "INSERT INTO @.t VALUES (1, -5, 1), (2, -3, -1)",
        "CREATE TABLE @.input (k Int32, a Int32) ENGINE = Null",
        "CREATE MATERIALIZED VIEW @.materialized TO @.t AS SELECT k, a FROM @.input",
        "CREATE TABLE @.merged AS @.input ENGINE = Merge(@, '^t$')",
        "CREATE TABLE @.sharded AS @.input ENGINE = Distributed(local_shards, @, t)",
        "CREATE TABLE @.nested AS @.input ENGINE = Merge(@, '^sharded$')");
  }
}
