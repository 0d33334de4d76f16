package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.MaintenanceTask;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import dev.shunter.testing.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes and faults at a chosen moment between the statements of the ClickHouse connector. */
final class ClickHouseRaceTest extends ClickHouseFixture {
  private static final String EXCHANGE = "EXCHANGE TABLES @.t AND @.twin";
  private static final String UNION_QUERY =
      "SELECT count(*) FROM (SELECT k FROM t UNION ALL SELECT k FROM u) s";

  /** HIST2: a connection stops delivering before a token query, or before its result. */
  @ParameterizedTest
  @ValueSource(strings = {"POST ", "200 OK"})
  void repeatsATokenQueryOfALostConnection(String firstLostText) throws Exception {
    createDatabase("CREATE TABLE @.t ORDER BY k AS SELECT 1 AS k");
    try (CuttingProxy proxy = createProxy();
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort()));
        BackendSession session = own.openSession(true, 1)) {
      AtomicBoolean isLost = new AtomicBoolean();
      proxy.setInterceptor(chunk -> !chunk.contains(firstLostText) || isLost.getAndSet(true));
      // No health check cancels the session here.
      CompletableFuture.delayedExecutor(45, TimeUnit.SECONDS).execute(session::cancel);
      assertThat(own.prepareQuery("SELECT k FROM t").readRows(session)).containsExactly("1");
      assertThat(isLost).isTrue();
    }
  }

  /** HIST14: the connection stops delivering before the statement, or before its result. */
  @ParameterizedTest
  @CsvSource({"default, marker", "read_only, toTypeName"})
  void repeatsTheStatementOfADroppedConnection(String user, String firstLostText) throws Exception {
    createDatabase("CREATE TABLE @.t ORDER BY k AS SELECT 'marker' AS k");
    try (CuttingProxy proxy = createProxy();
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort(), "user", user))) {
      AtomicBoolean isLost = new AtomicBoolean();
      proxy.setInterceptor(chunk -> !chunk.contains(firstLostText) || isLost.getAndSet(true));
      assertThat(readWithHealthChecks(own, "SELECT k FROM t")).containsExactly("marker");
      assertThat(isLost).isTrue();
    }
  }

  /** HIST14. */
  @Test
  void repeatsTheStatementOfADroppedConnectionToALoadBalancer() throws Exception {
    createDatabase("CREATE TABLE @.t ORDER BY k AS SELECT 'marker' AS k");
    try (CuttingProxy proxy = createBalancer(count -> count % 2);
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort()))) {
      AtomicBoolean isLost = new AtomicBoolean();
      proxy.setInterceptor(chunk -> !chunk.contains("marker") || isLost.getAndSet(true));
      assertThat(readWithHealthChecks(own, "SELECT k FROM t")).containsExactly("marker");
    }
  }

  /** HIST14: no probe reaches the server that sent the first response. */
  @Test
  void repeatsTheStatementOfADroppedConnectionAfterAServerHasLeftTheLoadBalancer()
      throws Exception {
    createDatabase("CREATE TABLE @.t ORDER BY k AS SELECT 'marker' AS k");
    try (CuttingProxy proxy = createBalancer(count -> Math.min(count, 1));
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort()));
        BackendSession session = own.openSession(false, 1)) {
      AtomicBoolean isLost = new AtomicBoolean();
      proxy.setInterceptor(chunk -> !chunk.contains("marker") || isLost.getAndSet(true));
      BoundFragment fragment = own.prepareQuery("SELECT k FROM t");
      try {
        assertThat(readWithHealthChecks(own, () -> fragment.readRows(session), 32))
            .containsExactly("marker");
      } finally {
        session.cancel();
      }
    }
  }

  /** HIST14. The last row is in the second block. */
  @Test
  void retriesAQueryWhoseConnectionIsDroppedAfterItsFirstRows() throws Exception {
    createDatabase(
        "CREATE VIEW @.numbered AS SELECT if(number < 99999, toString(number), repeat('marker', 2)) AS k FROM numbers(100000)");
    try (CuttingProxy proxy = createProxy();
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort()))) {
      proxy.setInterceptor(chunk -> !chunk.contains("marker"));
      assertThatThrownBy(() -> readWithHealthChecks(own, "SELECT k FROM numbered"))
          .hasCauseInstanceOf(SnapshotChangedException.class);
    }
  }

  /** HIST14. */
  @Test
  void repeatsTheStatementOfADroppedConnectionToAProxyThatAssignsQueryIds() throws Exception {
    assertRepeatedBehindIdAssigningProxy("default");
  }

  /** Neither a query id nor {@code system.processes} shows whether the statement runs. */
  @Test
  @KnownBug(id = "HIST14", symptom = "^java.util.concurrent.TimeoutException")
  void repeatsTheStatementOfADroppedConnectionToSuchAProxyWithoutAGrantOnProcesses()
      throws Exception {
    assertRepeatedBehindIdAssigningProxy("without_counters");
  }

  private void assertRepeatedBehindIdAssigningProxy(String user) throws Exception {
    createDatabase("CREATE TABLE @.t ORDER BY k AS SELECT 'marker' AS k");
    try (CuttingProxy proxy = createIdAssigningProxy();
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort(), "user", user))) {
      AtomicBoolean isLost = new AtomicBoolean();
      proxy.setInterceptor(chunk -> !chunk.contains("marker") || isLost.getAndSet(true));
      // After 30 seconds, the server would close the connection itself.
      assertThat(readWithHealthChecks(own, () -> own.readRows("SELECT k FROM t"), 60))
          .containsExactly("marker");
    }
  }

  /** HIST14. */
  @ParameterizedTest
  @CsvSource({"default, false", "read_only, false", "default, true"})
  void keepsTheConnectionOfASlowStatement(String user, boolean assignsIds) throws Exception {
    createDatabase("CREATE VIEW @.slow AS SELECT sleep(3) + sleep(2.5) AS k");
    try (CuttingProxy proxy = assignsIds ? createIdAssigningProxy() : createProxy();
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort(), "user", user))) {
      AtomicInteger statementCount = new AtomicInteger();
      proxy.setInterceptor(
          chunk -> !chunk.contains("toTypeName") || statementCount.incrementAndGet() > 0);
      assertThat(readWithHealthChecks(own, "SELECT k FROM slow")).containsExactly("0");
      assertThat(statementCount).hasValue(1);
    }
  }

  /** KA5. */
  @Test
  void noticesAnAlterThatEndsAfterALookupByAZoneMap() throws Exception {
    createDatabase(
        "CREATE TABLE @.t ORDER BY k AS SELECT toInt32(number) AS k, toInt32(number) AS id FROM numbers(2000000)",
        "SYSTEM STOP MERGES @.t");
    try (ConnectorHarness own = createHarness(Map.of())) {
      String query = "SELECT count(*) FROM t WHERE id = 0";
      long selectedRowCount = Long.MAX_VALUE;
      for (int index = 0; index < 1000 && selectedRowCount >= 500_000; index++) {
        if (own.getConnector().findMaintenanceTask() instanceof MaintenanceTask task) {
          task.runUntil(System.nanoTime() + Duration.ofSeconds(10).toNanos());
        }
        long earlierCount = countSelectedRows();
        own.readRows(query);
        selectedRowCount = countSelectedRows() - earlierCount;
      }
      assertThat(selectedRowCount).as("a zone map is used").isLessThan(500_000);
      executeStatement("ALTER TABLE @.t CLEAR COLUMN id SETTINGS alter_sync = 0");
      try (BackendSession lookup = own.openSession(false, 1)) {
        own.prepareQuery(query).readRows(lookup);
        executeStatements(
            "SYSTEM START MERGES @.t",
            "ALTER TABLE @.t DELETE WHERE 0 SETTINGS mutations_sync = 1");
        // ClickHouse counts a finished mutation as pending until it removes its entry.
        executeStatement("KILL MUTATION WHERE database = '@'");
        assertThatThrownBy(lookup::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
      }
    }
  }

  /** KA6. This server reads row policies only at its start. */
  @Test
  void noticesANewRowPolicyThatTheUserMayNotList() throws Exception {
    createDatabase(
        "CREATE TABLE @.t ORDER BY k AS SELECT number AS k FROM numbers(3)",
        "CREATE TABLE @.allowed ORDER BY k AS SELECT 1 AS k");
    try (ConnectorHarness own = createHarness(Map.of("user", "unprivileged"))) {
      restartServer(
          ConformanceData.readResource("clickhouse-users.xml")
              .replace(
                  "<unprivileged>",
                  "<unprivileged><databases><@><t><filter>k = (SELECT max(k) FROM @.allowed)</filter></t></@></databases>"
                      .replace("@", getDatabase())));
      try (BackendSession session = own.openSession(true, 1)) {
        BoundFragment scan = own.prepareQuery("SELECT k FROM t");
        assertThat(scan.readRows(session)).containsExactly("1");
        executeStatement("INSERT INTO @.allowed VALUES (2)");
        scan.readRows(session);
        assertThatThrownBy(session::verifySnapshot).hasMessageContaining("has changed");
      }
    }
  }

  /** KA1. */
  @ParameterizedTest
  @CsvSource({
    "default, SummingMergeTree, t",
    "read_only, ReplacingMergeTree, t",
    "default, SummingMergeTree, materialized"
  })
  void noticesAnExchangeThatIsReversed(String user, String engine, String relation)
      throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, a Int32, b Int32) ORDER BY k AS SELECT 1, 7, 1",
        "CREATE TABLE @.twin AS @.t ENGINE = " + engine + " ORDER BY k",
        "INSERT INTO @.twin SETTINGS optimize_on_insert = 0 VALUES (1, 5, 1), (1, -5, 1)",
        "CREATE TABLE @.input AS @.t ENGINE = Null",
        "CREATE MATERIALIZED VIEW @.materialized TO @.t AS SELECT * FROM @.input",
        "CREATE TABLE @.merged AS @.t ENGINE = Merge(@, '^t$')");
    try (ConnectorHarness own = createHarness(Map.of("user", user));
        BackendSession session = own.openSession(false, 1)) {
      String query = "SELECT k, a FROM " + relation;
      executeStatement(EXCHANGE);
      own.prepareQuery(query).readRows(session);
      executeStatement(EXCHANGE);
      assertThatThrownBy(session::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
      assertThat(own.readRows(query)).containsExactly("1|7");
    }
  }

  /** KA1: the scan names the column that the other table lacks, and so needs no counters. */
  @ParameterizedTest
  @ValueSource(strings = {"count(*)", "k"})
  void failsOnAnExchangedTableThatLacksAColumn(String selectList) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, a Int32, note String) ORDER BY k AS SELECT 1, 7, ''",
        "CREATE TABLE @.twin (k Int32, a Int32) ENGINE = SummingMergeTree ORDER BY k");
    try (ConnectorHarness own = createHarness(Map.of("user", "without_counters"));
        BackendSession session = own.openSession(false, 1)) {
      String query = "SELECT " + selectList + " FROM t";
      assertThat(own.readRows(query)).containsExactly("1");
      executeStatement(EXCHANGE);
      assertThatThrownBy(() -> own.prepareQuery(query).readRows(session))
          .hasMessageContaining("has changed");
    }
  }

  /** KA1. */
  @ParameterizedTest
  @ValueSource(strings = {"t", "viewed"})
  void noticesAReversedExchangeWithATableOfTheSameEngine(String relation) throws Exception {
    assertEqualReadsAroundAnExchange(relation, true);
  }

  @Test
  @KnownBug(id = "KA1", symptom = "equal reads of t")
  void noticesAReversedExchangeWithATableThatIsNewerThanTheDiscovery() throws Exception {
    assertEqualReadsAroundAnExchange("t", false);
  }

  /** Both tables have a part with the pinned name. */
  private void assertEqualReadsAroundAnExchange(String relation, boolean isTwinDiscovered)
      throws Exception {
    createDatabase(
        "CREATE TABLE @.t ORDER BY k AS SELECT 1 AS k",
        "CREATE VIEW @.viewed AS SELECT k FROM @.t");
    try (ConnectorHarness own = createHarness(Map.of());
        BackendSession session = own.openSession(true, 1)) {
      executeStatement("CREATE TABLE @.twin ORDER BY k AS SELECT 2 AS k");
      if (isTwinDiscovered) {
        own.discoverTables();
      }
      BoundFragment scan = own.prepareQuery("SELECT k FROM " + relation);
      assertValidOrRetried(
          "equal reads of t",
          List.of("[1][1]"),
          () -> {
            List<String> firstRows = scan.readRows(session);
            executeUnchecked(EXCHANGE);
            List<String> secondRows = scan.readRows(session);
            executeUnchecked(EXCHANGE);
            session.verifySnapshot();
            return firstRows.toString() + secondRows;
          });
    }
  }

  /** KA2: the view's request to the proxy lies between the check of the parts and the scan. */
  @Test
  void noticesAnInsertBelowADefinerViewThatIsDroppedAgain() throws Exception {
    try (CuttingProxy proxy = createProxy()) {
      createDatabase(
          "CREATE TABLE @.t PARTITION BY k ORDER BY k AS SELECT toInt32(1) AS k",
          "CREATE TABLE @.ping (line String) ENGINE = URL('http://127.0.0.1:%d/ping', LineAsString)"
              .formatted(proxy.getPort()),
          "CREATE VIEW @.total DEFINER = default SQL SECURITY DEFINER AS SELECT (SELECT uniqExact(line) FROM @.ping) * (SELECT sum(k) FROM @.t) AS k");
      try (ConnectorHarness own = createHarness(Map.of("user", "read_only"));
          BackendSession session = own.openSession(true, 1)) {
        AtomicBoolean isInserted = new AtomicBoolean();
        proxy.setInterceptor(
            _ -> {
              if (!isInserted.getAndSet(true)) {
                executeStatement("INSERT INTO @.t VALUES (2)");
              }
              return true;
            });
        assertThat(own.prepareQuery("SELECT sum(k) FROM t").readRows(session)).containsExactly("1");
        assertThat(own.prepareQuery("SELECT k FROM total").readRows(session)).containsExactly("3");
        executeStatement("ALTER TABLE @.t DROP PARTITION 2");
        assertThatThrownBy(session::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
        assertThat(own.readRows("SELECT k FROM total")).containsExactly("1");
      }
    }
  }

  /** KA2: t has two rows whenever the Join table, whose changes are invisible, has one. */
  @Test
  void noticesAnInsertThatIsDroppedAgainAroundTheReadOfAnotherTable() throws Exception {
    createDatabase(
        "CREATE TABLE @.t PARTITION BY k ORDER BY k AS SELECT 1 AS k",
        "CREATE TABLE @.joined (k Int32, v Int32) ENGINE = Join(ANY, LEFT, k)");
    try (ConnectorHarness own = createHarness(Map.of());
        BackendSession session = own.openSession(true, 1)) {
      assertThat(own.prepareQuery("SELECT k FROM t").readRows(session)).containsExactly("1");
      executeStatements("INSERT INTO @.t VALUES (2)", "INSERT INTO @.joined VALUES (2, 2)");
      assertThat(own.prepareQuery("SELECT v FROM joined").readRows(session)).containsExactly("2");
      executeStatements("TRUNCATE TABLE @.joined", "ALTER TABLE @.t DROP PARTITION 2");
      assertThatThrownBy(session::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
    }
  }

  /**
   * KA3: one of the tables has a row at every moment, but neither has one during its first four
   * listings.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "MergeTree | TRUNCATE TABLE #",
        "MergeTree | ALTER TABLE # DELETE WHERE 1 SETTINGS mutations_sync = 1",
        "CollapsingMergeTree(k) | INSERT INTO # (k) VALUES (-1)"
      })
  void noticesTablesThatAreFilledAndEmptiedInTurn(String engine, String removal) throws Exception {
    assertRowBesideRemovals(engine, removal, "unprivileged");
  }

  /**
   * clickhouse-local cannot replicate. The user's row policies hide the counters and the running
   * statements, which a statement on another replica does not change either.
   */
  @Test
  @KnownBug(id = "KA3", symptom = "the rows of both tables.*\\[\"0\"]")
  void noticesTablesThatAnotherReplicaEmpties() throws Exception {
    assertRowBesideRemovals("MergeTree", "TRUNCATE TABLE #", "with_constant_counters");
  }

  private void assertRowBesideRemovals(String engine, String removal, String user)
      throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int8, v Int8 DEFAULT 0) ENGINE = "
            + engine
            + " ORDER BY v SETTINGS merge_selector_base = 1",
        "CREATE TABLE @.u AS @.t",
        "INSERT INTO @.t (k) VALUES (1)");
    try (CuttingProxy proxy = createProxy();
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort(), "user", user))) {
      AtomicInteger listingCount = new AtomicInteger();
      proxy.setInterceptor(
          chunk -> {
            boolean listsT = chunk.contains("`t`");
            String table = listsT ? "@.t" : "@.u";
            if (chunk.contains("GROUP BY _part")
                && listingCount.incrementAndGet() <= 8
                && hasRows(table)) {
              executeStatements(
                  "INSERT INTO @." + (listsT ? "u" : "t") + " (k) VALUES (1)",
                  removal.replace("#", table));
              waitUntil("the table is empty", Duration.ofSeconds(30), () -> !hasRows(table));
            }
            return true;
          });
      assertThat(own.readRows(UNION_QUERY)).as("the rows of both tables").containsExactly("1");
    }
  }

  /** KA3: the counters must be equal only while the session finds its cut. */
  @Test
  void acceptsOtherStatementsDuringAQueryOfTwoTables() throws Exception {
    createDatabase("CREATE TABLE @.t ORDER BY k AS SELECT 1 AS k", "CREATE TABLE @.u AS @.t");
    try (ConnectorHarness own = createHarness(Map.of());
        BackendSession session = own.openSession(true, 1)) {
      for (int index = 0; index < 2; index++) {
        assertThat(own.prepareQuery(UNION_QUERY).readRows(session)).containsExactly("1");
        executeStatements("DESCRIBE @.t", "INSERT INTO @.u VALUES (2)");
      }
      session.verifySnapshot();
    }
  }

  /** KA3. Both users have readonly = 1, and differ only in the grants on the counters. */
  @Test
  void namesTheGrantThatAQueryOfTwoTablesNeeds() throws Exception {
    createDatabase("CREATE TABLE @.t ORDER BY k AS SELECT 1 AS k", "CREATE TABLE @.u AS @.t");
    try (ConnectorHarness own = createHarness(Map.of("user", "without_counters"));
        ConnectorHarness granted = createHarness(Map.of("user", "read_only"))) {
      String grant =
          "GRANT SELECT ON system.parts, SELECT ON system.row_policies, SELECT ON system.processes, SELECT ON system.events TO `without_counters`";
      assertThat(granted.readRows(UNION_QUERY)).containsExactly("1");
      assertThat(granted.readRows("SELECT count(*) FROM t LEFT JOIN u USING (k)"))
          .containsExactly("1");
      assertThat(own.readRows("SELECT k FROM t")).containsExactly("1");
      assertThat(own.readRows("SELECT count(*) FROM t a JOIN t b USING (k)")).containsExactly("1");
      assertThatThrownBy(() -> own.readRows(UNION_QUERY))
          .hasFieldOrPropertyWithValue("state", SqlState.INSUFFICIENT_PRIVILEGE)
          .hasMessageContaining(grant);
      assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).warnings())
          .singleElement()
          .asString()
          .contains(grant);
    }
  }

  /** KA7: like another backend, an external table is read once, in a state of its own. */
  @Test
  void readsAnExternalTableOnceInItsOwnSnapshot() throws Exception {
    createDatabase("CREATE TABLE @.t (k Int32) ORDER BY k", "CREATE TABLE @.e AS @.t");
    try (ConnectorHarness own = createHarness(Map.of("external_tables", List.of("e")));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment scan = own.prepareQuery("SELECT k FROM t");
      BoundFragment externalScan = own.prepareQuery("SELECT k FROM e");
      assertThat(scan.readRows(session)).isEmpty();
      executeStatements("INSERT INTO @.t VALUES (1)", "INSERT INTO @.e VALUES (1)");
      assertThat(externalScan.readRows(session)).containsExactly("1");
      assertThat(scan.readRows(session)).isEmpty();
      session.verifySnapshot();
      assertThatThrownBy(() -> externalScan.readRows(session))
          .isInstanceOf(SnapshotChangedException.class);
      assertThatThrownBy(() -> own.readRows("SELECT count(*) FROM e a JOIN e b USING (k)"))
          .isInstanceOf(SnapshotChangedException.class);
    }
  }

  /** The dictionary reads u, which gets its row after t. */
  @Test
  void readsADictionaryOverALocalTableInTheSnapshotOfTheQuery() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k UInt64) ORDER BY k",
        "CREATE TABLE @.u AS @.t",
        "CREATE DICTIONARY @.direct (k UInt64) PRIMARY KEY k SOURCE(CLICKHOUSE(DB '@' TABLE 'u')) LAYOUT(DIRECT())");
    try (ConnectorHarness own = createHarness(Map.of());
        BackendSession session = own.openSession(true, 1)) {
      assertValidOrRetried(
          "the rows of t and of the dictionary",
          List.of("[][]"),
          () -> {
            List<String> tableRows = own.prepareQuery("SELECT k FROM t").readRows(session);
            executeUnchecked("INSERT INTO @.t VALUES (1)");
            executeUnchecked("INSERT INTO @.u VALUES (1)");
            List<String> dictionaryRows =
                own.prepareQuery("SELECT k FROM direct").readRows(session);
            session.verifySnapshot();
            return tableRows.toString() + dictionaryRows;
          });
    }
  }

  /** PUB35: the proxy replaces the start of the server's version. */
  @ParameterizedTest
  @CsvSource({"24.8., false", "25.2., false", "25.3., true", "26.10, true", "27.1., true"})
  void refusesAServerBelowTheMinimumVersion(String prefix, boolean isSupported) throws Exception {
    createDatabase();
    String version = executeStatement("SELECT version()").strip();
    String replacement = prefix + version.substring(prefix.length());
    try (CuttingProxy proxy = createProxy()) {
      proxy.setRewriter(chunk -> chunk.replace(version, replacement));
      Throwable failure =
          catchThrowable(() -> createHarness(Map.of("port", proxy.getPort())).close());
      if (isSupported) {
        assertThat(failure).isNull();
      } else {
        assertThat(failure)
            .hasMessageContaining("ClickHouse 25.3 or later is required, not " + replacement);
      }
    }
  }

  /** PUB35: the profile has the defaults of 25.3, and the proxy hides a setting that it lacks. */
  @ParameterizedTest
  @ValueSource(strings = {"t", "merged", "sharded", "latest"})
  void hidesAReplacedRowOnAServerThatPrunesPartitionsBeforeFinal(String relation) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, day Date) ENGINE = ReplacingMergeTree(day) PARTITION BY toYYYYMM(day) ORDER BY k",
        "INSERT INTO @.t VALUES (1, '2026-01-01'), (2, '2026-01-01'), (1, '2026-02-01')",
        "CREATE TABLE @.merged AS @.t ENGINE = Merge(@, '^t$')",
        "CREATE TABLE @.sharded AS @.t ENGINE = Distributed(local_shards, @, t)",
        "CREATE VIEW @.latest AS SELECT k, day FROM @.t FINAL");
    try (CuttingProxy proxy = createProxy()) {
      proxy.setRewriter(chunk -> chunk.replace("defer_partition", "other_partition"));
      try (ConnectorHarness own =
          createHarness(Map.of("port", proxy.getPort(), "user", "older_version"))) {
        assertThat(
                own.readRows(
                    "SELECT DISTINCT k FROM " + relation + " WHERE day = DATE '2026-01-01'"))
            .containsExactly("2");
      }
    }
  }

  /** KA8. Both tables gain a part before every listing, and their sum is 0 between the pairs. */
  @Test
  void joinsTablesThatGainPartsBeforeEveryListing() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (v Int32) ORDER BY v AS SELECT 0",
        "CREATE TABLE @.u (v Int32) ORDER BY v AS SELECT 0",
        "SYSTEM STOP MERGES @.t",
        "SYSTEM STOP MERGES @.u");
    try (CuttingProxy proxy = createProxy();
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort()))) {
      proxy.setInterceptor(
          chunk -> {
            if (chunk.contains("FROM system.parts")) {
              executeUnchecked("INSERT INTO @.t SELECT 1");
              executeUnchecked("INSERT INTO @.u SELECT -1");
            }
            return true;
          });
      assertThat(
              own.readRows(
                  "SELECT sum(v), count(*) > 2 FROM (SELECT v FROM t UNION ALL SELECT v FROM u) AS r"))
          .containsExactly("0|t");
    }
  }

  /** KA8. */
  @Test
  void acceptsAMergeOnAShardAfterTheLastStatement() throws Exception {
    createDatabase(
        "CREATE TABLE @.t ORDER BY k AS SELECT 1 AS k",
        "CREATE TABLE @.sharded AS @.t ENGINE = Distributed(local_shards, @, t)");
    try (ConnectorHarness own = createHarness(Map.of());
        BackendSession session = own.openSession(false, 1)) {
      assertThat(own.prepareQuery("SELECT count(*) FROM sharded").readRows(session))
          .containsExactly("2");
      executeStatements("INSERT INTO @.t VALUES (2)", "OPTIMIZE TABLE @.t FINAL");
      session.verifySnapshot();
    }
  }

  private static List<String> readWithHealthChecks(ConnectorHarness own, String query)
      throws Exception {
    return readWithHealthChecks(own, () -> own.readRows(query), 200);
  }

  /** Runs {@code query} beside at most {@code checkCount} health checks, 250 ms apart. */
  private static List<String> readWithHealthChecks(
      ConnectorHarness own, Callable<List<String>> query, int checkCount) throws Exception {
    FutureTask<List<String>> rows = new FutureTask<>(query);
    Thread reader = Thread.startVirtualThread(rows);
    for (int index = 0; index < checkCount && !reader.join(Duration.ofMillis(250)); index++) {
      // On a busy machine, a health check can time out.
      var _ = catchThrowable(own.getConnector()::checkHealth);
    }
    return rows.get(0, TimeUnit.SECONDS);
  }

  private static void assertValidOrRetried(
      String description, List<String> validResults, Supplier<String> query) {
    try {
      assertThat(query.get()).as(description).isIn(validResults);
    } catch (SqlException exception) {
      assertThat(exception.getState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    }
  }

  private boolean hasRows(String table) throws Exception {
    return !executeStatement("SELECT k FROM " + table).isEmpty();
  }

  private void executeUnchecked(String statement) {
    try {
      executeStatement(statement);
    } catch (Exception exception) {
      throw new IllegalStateException(exception);
    }
  }

  private CuttingProxy createIdAssigningProxy() throws IOException {
    CuttingProxy proxy = createProxy();
    proxy.setRewriter(chunk -> chunk.replace("query_id=shunter", "query_id=proxied"));
    return proxy;
  }

  /** Creates a proxy that reports a server name, given the count of earlier responses. */
  private CuttingProxy createBalancer(IntUnaryOperator serverNumber) throws IOException {
    CuttingProxy proxy = createProxy();
    String header = "X-ClickHouse-Server-Display-Name: ";
    AtomicInteger responseCount = new AtomicInteger();
    proxy.setRewriter(
        chunk ->
            chunk.contains(header)
                ? chunk.replace(
                    header, header + serverNumber.applyAsInt(responseCount.getAndIncrement()))
                : chunk);
    return proxy;
  }
}
