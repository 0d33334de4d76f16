package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sandbox.Engines;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.sql.Connection;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ClickHouse connector's snapshots beside writers. */
final class ClickHouseSnapshotTest extends ClickHouseFixture {
  private static final String SUM_QUERY =
      "SELECT sum(v) FROM (SELECT v FROM t UNION ALL SELECT v FROM u) s";

  @Override
  protected int getPlannerCount() {
    return 1;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE @.t UPDATE v = 9 WHERE k = 1 SETTINGS mutations_sync = 1",
        "UPDATE @.t SET v = 9 WHERE k = 1",
        "DELETE FROM @.t WHERE k = 1",
        "TRUNCATE TABLE @.t",
        "EXCHANGE TABLES @.t AND @.twin",
        "INSERT INTO @.t VALUES (5, 5); OPTIMIZE TABLE @.t FINAL"
      })
  void detectsEveryChangeOfPinnedRowsButNoMerge(String change) throws Exception {
    String definition =
        " ORDER BY k SETTINGS enable_block_number_column = 1, enable_block_offset_column = 1 AS SELECT number AS k, number AS v FROM numbers(3)";
    createDatabase("CREATE TABLE @.t" + definition, "CREATE TABLE @.twin" + definition);
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(
              scanAround(
                  own,
                  "OPTIMIZE TABLE @.t FINAL",
                  "SYSTEM STOP MERGES @.t",
                  "INSERT INTO @.t VALUES (4, 4)"))
          .containsExactly("0", "1", "2");
      executeStatement("SYSTEM START MERGES @.t");
      assertThatThrownBy(() -> scanAround(own, change.split(";")))
          .isInstanceOf(SnapshotChangedException.class);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "default, t",
    "read_only, t",
    "default, latest",
    "unprivileged, latest",
    "default, materialized",
    "read_only, materialized"
  })
  void hidesLaterInsertsAndReplacements(String user, String relation) throws Exception {
    createDatabase(
        "CREATE TABLE @.t ENGINE = ReplacingMergeTree ORDER BY k AS SELECT 1 AS k, 100 AS v",
        "SYSTEM STOP MERGES @.t",
        "CREATE VIEW @.latest AS SELECT (SELECT max(v) FROM @.t FINAL) AS v",
        "CREATE TABLE @.input AS @.t ENGINE = Null",
        "CREATE MATERIALIZED VIEW @.materialized TO @.t AS SELECT * FROM @.input");
    try (ConnectorHarness own = createHarness(Map.of("user", user));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment scan = own.prepareQuery("SELECT sum(v), count(*) FROM " + relation);
      scan.readRows(session);
      executeStatement("INSERT INTO @.t VALUES (1, 120)");
      assertThat(scan.readRows(session)).containsExactly("100|1");
      session.verifySnapshot();
      assertThat(own.readRows("SELECT sum(v) FROM " + relation)).containsExactly("120");
    }
  }

  @Test
  void retriesWithTheLateStatementFirst() throws Exception {
    createDatabase("CREATE TABLE @.t ORDER BY k AS SELECT 1 AS k");
    String[] change = {"INSERT INTO @.t VALUES (10)", "OPTIMIZE TABLE @.t FINAL"};
    try (ConnectorHarness own = createHarness(Map.of());
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment first = own.prepareQuery("SELECT count(*) FROM t");
      BoundFragment second = own.prepareQuery("SELECT sum(k) FROM t");
      first.readRows(session);
      executeStatements(change);
      SnapshotChangedException conflict =
          catchThrowableOfType(SnapshotChangedException.class, () -> second.readRows(session));
      try (BackendSession retry =
          conflict
              .getRetainedSnapshot()
              .openSession(
                  new SessionOptions(
                      true, 1, System.nanoTime() + Duration.ofMinutes(1).toNanos()))) {
        assertThat(first.readRows(retry)).containsExactly("2");
        executeStatements(change);
        assertThat(second.readRows(retry)).containsExactly("11");
        retry.verifySnapshot();
      }
    }
  }

  @Test
  void hidesAnInsertThatIsDroppedAgain() throws Exception {
    createDatabase("CREATE TABLE @.t PARTITION BY k ORDER BY k AS SELECT 1 AS k");
    try (ConnectorHarness own = createHarness(Map.of());
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment count = own.prepareQuery("SELECT count(*) FROM t");
      count.readRows(session);
      executeStatement("INSERT INTO @.t VALUES (2)");
      assertThat(count.readRows(session)).containsExactly("1");
      executeStatement("ALTER TABLE @.t DROP PARTITION 2");
      session.verifySnapshot();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO @.base VALUES (2)",
        "ALTER TABLE @.base UPDATE k = 2 WHERE 1; ALTER TABLE @.base UPDATE k = 1 WHERE 1",
        "INSERT INTO @.allowed VALUES (2)",
        "CREATE OR REPLACE VIEW @.t AS SELECT 1 AS k"
      })
  void detectsChangesThatNoPinHides(String change) throws Exception {
    createDatabase(
        "CREATE TABLE @.base ENGINE = Memory AS SELECT 1 AS k",
        "CREATE TABLE @.allowed ORDER BY k AS SELECT 1 AS k",
        "CREATE VIEW @.middle AS WITH c AS (SELECT k FROM @.base) SELECT k FROM c, numbers(2) AS n",
        "CREATE VIEW @.t AS SELECT k FROM (SELECT k FROM @.middle AS m) WHERE k IN @.allowed");
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(scanAround(own)).containsExactly("1", "1");
      assertThatThrownBy(() -> scanAround(own, change.split(";")))
          .hasFieldOrPropertyWithValue("state", SqlState.SERIALIZATION_FAILURE);
    }
  }

  @ParameterizedTest
  @CsvSource({"default, indirect", "default, merged", "read_only, plain", "default, sharded"})
  void neverShowsAnInsertThatNoFilterHides(String user, String relation) throws Exception {
    createDatabase(
        "CREATE TABLE @.t ENGINE = ReplacingMergeTree PARTITION BY k ORDER BY k AS SELECT 1 AS k",
        "CREATE VIEW @.indirect AS SELECT number AS k FROM numbers(3) WHERE k IN @.t",
        "CREATE TABLE @.merged AS @.t ENGINE = Merge(@, '^t$')",
        "CREATE VIEW @.plain AS SELECT k FROM @.t",
        "CREATE TABLE @.distributed AS @.t ENGINE = Distributed(shards, @, t)",
        "CREATE VIEW @.sharded AS SELECT DISTINCT k FROM @.distributed");
    try (ConnectorHarness own = createHarness(Map.of("user", user));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment sum = own.prepareQuery("SELECT sum(k) FROM " + relation);
      assertThat(sum.readRows(session)).containsExactly("1");
      executeStatement("INSERT INTO @.t VALUES (2)");
      // After a DROP PARTITION, the final reading could not notice the insert.
      assertThatThrownBy(() -> sum.readRows(session)).isInstanceOf(SnapshotChangedException.class);
    }
  }

  @Test
  void readsATableOnlyOnceIfItsUnlistedRowPolicyHasASubquery() throws Exception {
    executeStatements(
        "CREATE DATABASE unlisted ENGINE = Atomic",
        "CREATE TABLE unlisted.allowed ORDER BY k AS SELECT 1 AS k");
    for (String table : List.of("t", "scalar", "constant")) {
      executeStatement(
          "CREATE TABLE unlisted." + table + " ORDER BY k AS SELECT number AS k FROM numbers(3)");
    }
    try (ConnectorHarness own =
        createHarness(Map.of("user", "unlisted_policy", "database", "unlisted"))) {
      for (String table : List.of("t", "scalar", "constant")) {
        BoundFragment scan = own.prepareQuery("SELECT k FROM " + table);
        try (BackendSession session = own.openSession(true, 1)) {
          assertThat(scan.readRows(session)).containsExactly("1");
          if (table.equals("constant")) {
            assertThat(scan.readRows(session)).containsExactly("1");
            session.verifySnapshot();
          } else {
            assertThatThrownBy(() -> scan.readRows(session))
                .isInstanceOf(SnapshotChangedException.class);
          }
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"default, t", "read_only, t", "default, materialized", "default, merged"})
  void noticesAnExchangeForASummingTable(String user, String relation) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, a Int32, b Int32) ORDER BY k",
        "CREATE TABLE @.twin AS @.t ENGINE = SummingMergeTree ORDER BY k",
        "INSERT INTO @.twin SETTINGS optimize_on_insert = 0 VALUES (1, 5, 1), (1, -5, 1)",
        "CREATE TABLE @.input AS @.t ENGINE = Null",
        "CREATE MATERIALIZED VIEW @.materialized TO @.t AS SELECT * FROM @.input",
        "CREATE TABLE @.merged AS @.t ENGINE = Merge(@, '^t$')");
    try (ConnectorHarness own = createHarness(Map.of("user", user))) {
      executeStatement("EXCHANGE TABLES @.t AND @.twin");
      String query = "SELECT k, a FROM " + relation;
      assertThatThrownBy(() -> own.readRows(query)).hasMessageContaining("has changed");
      assertThat(own.discoverTables().readRows(query)).containsExactly("1|0");
    }
  }

  @Test
  void includesANewColumnInTheNextWildcard() throws Exception {
    executeStatement("CREATE TABLE store.widened ORDER BY k AS SELECT 1 AS k");
    try (Connection connection = openPlannerConnection()) {
      String query = "SELECT * FROM store.widened";
      assertThat(Queries.readRows(connection, query)).containsExactly(List.of("1"));
      executeStatement("ALTER TABLE store.widened ADD COLUMN v Int32 DEFAULT 7");
      assertThat(Queries.readRows(connection, query)).containsExactly(List.of("1", "7"));
    }
  }

  @Test
  void namesTheRemedyForTablesWhoseChangesAreInvisible() throws Exception {
    createDatabase(
        "CREATE TABLE @.t ENGINE = Memory AS SELECT 1 AS v",
        "CREATE TABLE @.u ENGINE = Memory AS SELECT 2 AS v");
    try (ConnectorHarness own = createHarness(Map.of("user", "without_counters"));
        ConnectorHarness declared =
            createHarness(Map.of("user", "without_counters", "external_tables", List.of("u")))) {
      assertThatThrownBy(() -> own.readRows(SUM_QUERY)).hasMessageContaining("external_tables");
      assertThat(declared.readRows(SUM_QUERY)).containsExactly("3");
    }
  }

  @Test
  void verifiesACancelledSession() throws Exception {
    createDatabase("CREATE TABLE @.t ENGINE = MergeTree ORDER BY k AS SELECT 1 AS k");
    try (ConnectorHarness own = createHarness(Map.of());
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment scan = own.prepareQuery("SELECT k FROM t");
      scan.readRows(session);
      scan.readRows(session);
      session.cancel();
      session.verifySnapshot();
      executeStatement("TRUNCATE TABLE @.t");
      assertThatThrownBy(session::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
    }
  }

  @Test
  void keepsASnapshotAcrossMergesByAVersionColumn() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, batch DateTime64(3, 'Europe/Berlin')) ENGINE = MergeTree ORDER BY k");
    try (ConnectorHarness own = createHarness(Map.of("version_columns", Map.of("t", "batch")))) {
      // The local time of these versions occurs twice.
      assertThat(scanAround(own, "INSERT INTO @.t SELECT 1, 1729992600")).isEmpty();
      assertThat(
              scanAround(own, "INSERT INTO @.t SELECT 2, 1729992601", "OPTIMIZE TABLE @.t FINAL"))
          .containsExactly("1");
    }
  }

  @Test
  void readsTwoChangingTablesAtOneMoment() throws Exception {
    sumChangingTables("default", false);
  }

  /** On a busy machine, every two scans for the parts can have an insert between them. */
  @ParameterizedTest
  @KnownBug(id = "KA8", symptom = "the writes to .* never pause", isIntermittent = true)
  @CsvSource({"unprivileged, false", "default, true"})
  void readsTwoChangingTablesWithUnlistedPartsAtOneMoment(String user, boolean isDistributed)
      throws Exception {
    sumChangingTables(user, isDistributed);
  }

  /** The writer inserts 1 into t before -1 into u, so the sum is 0 or 1 in every state. */
  private void sumChangingTables(String user, boolean isDistributed) throws Exception {
    createDatabase();
    for (String table : List.of("t", "u")) {
      for (String database : isDistributed ? List.of("shard1", "shard2") : List.of("@")) {
        executeStatements(
            "CREATE DATABASE IF NOT EXISTS " + database,
            "CREATE TABLE %s.%s (v Int32) ORDER BY v AS SELECT 0".formatted(database, table));
      }
      if (isDistributed) {
        executeStatement(
            "CREATE TABLE @.%1$s (v Int32) ENGINE = Distributed(shards, '', %1$s, rand())"
                .formatted(table));
      }
    }
    executeStatement(
        "CREATE VIEW @.total AS SELECT (SELECT sum(v) FROM @.t) + (SELECT sum(v) FROM @.u) AS v");
    try (ConnectorHarness own = createHarness(Map.of("user", user))) {
      runBesideWriter(
          List.of("INSERT INTO @.t SELECT 1", "INSERT INTO @.u SELECT -1"),
          () -> {
            for (int count = 0; count < (isDistributed ? 6 : 20); ) {
              try {
                assertThat(
                        own.readRows(
                            isDistributed || count % 2 == 0 ? SUM_QUERY : "SELECT v FROM total"))
                    .isSubsetOf("0", "1");
                count++;
              } catch (SnapshotChangedException conflict) {
                // A merge on a shard makes the planner retry.
                assertThat(isDistributed && conflict.isRetryable())
                    .as(conflict.getMessage())
                    .isTrue();
              }
            }
            return null;
          });
    }
  }

  /** Through a planner, whose fallback is a plan with one statement. Each insert sums to zero. */
  @Test
  void answersEveryQueryOnOneSnapshotBesideAWriter() throws Exception {
    Set<String> counts = new HashSet<>();
    try (Connection connection = openPlannerConnection()) {
      runBesideWriter(
          List.of("INSERT INTO store.entries SELECT 1000 + rand(), arrayJoin([5, -5])"),
          () -> {
            for (String policy : List.of("learned", "pull", "bind", "random")) {
              connection.createStatement().execute("SET shunter.policy = " + policy);
              for (int index = 0; index < 25; index++) {
                List<String> row =
                    Queries.readRows(
                            connection,
                            """
                      SELECT (SELECT count(*) FROM store.entries WHERE amount = 5 AND entry_id >= 1000),
                        (SELECT count(*) FROM store.entries WHERE amount = -5)
                      """)
                        .getFirst();
                assertThat(row.getFirst()).isEqualTo(row.getLast());
                counts.add(row.getFirst());
              }
            }
            return null;
          });
    }
    assertThat(counts).hasSizeGreaterThan(10);
  }

  @Test
  void movesOnlyTheGroupsOfAVariance() throws Exception {
    String query = "SELECT stddev(n), var_pop(n) FROM store.series";
    executeStatement(
        "CREATE TABLE store.series ORDER BY n AS SELECT toInt32(number) AS n FROM numbers(100000)");
    try (Connection connection = openPlannerConnection()) {
      assertThat(String.join(Outcome.SEPARATOR, Queries.readRows(connection, query).getFirst()))
          .isEqualTo(
              ConformanceData.getFor(Engines.REAL)
                  .getExpectedOutcome(
                      query.replace("store.series", "generate_series(0, 99999) n"), "UTC")
                  .rows()
                  .getFirst());
      assertThat(
              Queries.readRows(connection, "EXPLAIN SELECT stddev(n) FROM store.series").toString())
          .contains("sumOrNull");
      assertThat(
              Queries.readRows(connection, "EXPLAIN SELECT stddev(n::float8) FROM store.series")
                  .toString())
          .contains("stddevSampStable");
      assertThat(Queries.readValue(connection, "SELECT round(stddev(n::float8)) FROM store.series"))
          .isEqualTo("28868");
    }
  }

  /** Changes of this view are invisible, so only a plan that reads it once can succeed. */
  @ParameterizedTest
  @ValueSource(strings = {"learned", "pull", "push", "bind", "random"})
  void readsATableOnceIfItsChangesAreInvisible(String policy) throws Exception {
    executeStatement(
        "CREATE TABLE IF NOT EXISTS store.digits (k Int32, v Int32) ENGINE = Join(ANY, LEFT, k) AS SELECT number, 0 FROM numbers(10)");
    executeStatement(
        "CREATE VIEW IF NOT EXISTS store.noise AS SELECT k, toInt64(rand()) AS r FROM store.digits");
    try (Connection connection = openPlannerConnection()) {
      connection.createStatement().execute("SET shunter.policy = " + policy);
      assertThat(
              Queries.readRows(
                  connection,
                  """
          SELECT k, (SELECT length(md5(max(r)::text)) FROM store.noise WHERE k = 9),
                 (WITH RECURSIVE c(n, r) AS (SELECT o.k, 0::int8 UNION ALL
                                             SELECT n + 1, i.r FROM c JOIN store.noise i ON i.k = n WHERE n < 6)
                  SELECT count(r) FROM c)
          FROM store.noise o WHERE k IN (2, 4) AND md5(r::text) <> '' ORDER BY k DESC
          """))
          .containsExactly(List.of("4", "32", "3"), List.of("2", "32", "5"));
      assertThat(
              Queries.readValue(
                  connection, "SELECT count(*) FROM store.noise a JOIN store.noise b USING (k, r)"))
          .isEqualTo("10");
    }
  }

  private Connection openPlannerConnection() throws Exception {
    Connection connection = SharedFixtures.openConnection(sandbox, 0);
    waitUntil(
        "the planner has noticed the backend's restart",
        Duration.ofSeconds(30),
        () ->
            Queries.readValue(
                    connection, "SELECT bool_and(is_available)::text FROM shunter.backends")
                .equals("true"));
    return connection;
  }

  /**
   * Scans before and after {@code statements} in one session, and returns the second scan's rows.
   */
  private List<String> scanAround(ConnectorHarness own, String... statements) throws Exception {
    BoundFragment scan = own.prepareQuery("SELECT k FROM t");
    try (BackendSession session = own.openSession(true, 1)) {
      scan.readRows(session);
      executeStatements(statements);
      List<String> rows = scan.readRows(session);
      session.verifySnapshot();
      return rows;
    }
  }

  /** Calls {@code reader} while another thread repeats {@code inserts}. */
  private void runBesideWriter(List<String> inserts, Callable<?> reader) throws Exception {
    FutureTask<?> task = new FutureTask<>(reader);
    Thread.startVirtualThread(task);
    for (int index = 0; !task.isDone(); index++) {
      executeStatement(inserts.get(index % inserts.size()));
      Thread.sleep(10);
    }
    task.get();
  }
}
