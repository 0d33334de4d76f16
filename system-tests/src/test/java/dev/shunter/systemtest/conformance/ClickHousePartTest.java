package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.Plans;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The barriers and loads by which the store of copies follows MergeTree tables. */
final class ClickHousePartTest extends ClickHouseFixture {
  private static final String TWO_PARTITIONS =
      "CREATE TABLE @.t (k Int32, v Int32) PARTITION BY k % 2 ORDER BY k SETTINGS min_bytes_for_wide_part = 0 AS SELECT number, 1 FROM numbers(10)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE @.t UPDATE v = 2 WHERE k = 3 SETTINGS mutations_sync = 1",
        "DELETE FROM @.t WHERE k = 3",
        "ALTER TABLE @.t DETACH PARTITION 1"
      })
  void keepsAPartThatAChangeOnlyRenames(String change) throws Exception {
    createDatabase(TWO_PARTITIONS);
    try (ConnectorHarness own = createHarness(Map.of())) {
      Set<?> earlierParts = readParts(own);
      executeStatement(change);
      Set<?> keptParts = Sets.intersection(readParts(own), earlierParts);
      assertThat(loadKeys(own, keptParts).values()).containsExactly(List.of(0L, 2L, 4L, 6L, 8L));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1 << 20})
  @Timeout(60)
  void replacesAPartWhoseColumnsExchangeTheirNames(int wideByteCount) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, v Int32) ORDER BY () SETTINGS min_bytes_for_wide_part = %d, cleanup_delay_period = 1, max_cleanup_delay_period = 1, cleanup_delay_period_random_add = 0 AS SELECT 1, 2"
            .formatted(wideByteCount));
    try (ConnectorHarness own = createHarness(Map.of())) {
      Set<?> earlierParts = readParts(own);
      executeStatements(
          "ALTER TABLE @.t RENAME COLUMN k TO w",
          "ALTER TABLE @.t RENAME COLUMN v TO k",
          "ALTER TABLE @.t RENAME COLUMN w TO v",
          "ALTER TABLE @.t MODIFY COLUMN k Int32 FIRST");
      // The renames count as pending until the table's next cleanup.
      while (getSource(own)
          .readBarrier(Set.of(createScope(own, "t")), createDeadline())
          .isEmpty()) {
        Thread.sleep(100);
      }
      assertThat(loadKeys(own, Sets.difference(readParts(own), earlierParts)).values())
          .containsExactly(List.of(2L));
    }
  }

  /** {@link ClickHousePieceTest} covers the parts that are divided first. */
  @ParameterizedTest
  @CsvSource({
    "UPDATE v = NULL WHERE k = 40000, 199999",
    "UPDATE v = 1 - v WHERE k BETWEEN 40000 AND 40001, 199999",
    "UPDATE f = -f WHERE k = 40000, 199999",
    "UPDATE _row_exists = 0 WHERE k = 40000, 199998"
  })
  void loadsAllOfAPartThatAMutationChanges(String mutation, int rowCount) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, v Nullable(Decimal(9, 2)), f Float64) ORDER BY k SETTINGS min_bytes_for_wide_part = 0",
        "INSERT INTO @.t (k, v) SELECT number, number % 2 FROM numbers(200000)",
        "DELETE FROM @.t WHERE k = 0");
    try (ConnectorHarness own = createHarness(Map.of())) {
      Set<?> earlierParts = readParts(own);
      executeStatements(
          "ALTER TABLE @.t " + mutation + " SETTINGS mutations_sync = 1",
          "SYSTEM STOP MERGES @.t",
          "INSERT INTO @.t (k) SELECT -2");
      assertThat(loadKeys(own, Sets.difference(readParts(own), earlierParts)).values())
          .map(List::size)
          .containsExactlyInAnyOrder(rowCount, 1);
    }
  }

  @Test
  void assignsEachRowToItsPart() throws Exception {
    createDatabase(TWO_PARTITIONS, "SYSTEM STOP MERGES @.t", "INSERT INTO @.t SELECT 11, 1");
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(loadKeys(own, readParts(own)).values())
          .containsExactlyInAnyOrder(
              List.of(0L, 2L, 4L, 6L, 8L), List.of(1L, 3L, 5L, 7L, 9L), List.of(11L));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "OPTIMIZE TABLE @.t FINAL",
        "TRUNCATE TABLE @.t",
        "ALTER TABLE @.t DROP PARTITION 1",
        "SYSTEM STOP MERGES @.t; ALTER TABLE @.t CLEAR COLUMN v SETTINGS alter_sync = 0",
        "CREATE TABLE @.twin AS @.t; INSERT INTO @.twin SELECT number, 2 FROM numbers(10); EXCHANGE TABLES @.t AND @.twin"
      })
  void refusesToLoadPartsThatHaveChanged(String change) throws Exception {
    createDatabase(TWO_PARTITIONS);
    try (ConnectorHarness own = createHarness(Map.of())) {
      Set<?> parts = readParts(own);
      executeStatements(change.split(";"));
      assertThatThrownBy(() -> loadKeys(own, parts)).isInstanceOf(SnapshotChangedException.class);
    }
  }

  /** Loads rely on this order. */
  @Test
  void takesTheStorageSnapshotBeforeScalarSubqueries() throws Exception {
    createDatabase(TWO_PARTITIONS);
    FutureTask<String> sum =
        new FutureTask<>(
            () -> executeStatement("SELECT sum(v) FROM @.t WHERE (SELECT sleep(3)) = 0"));
    Thread.startVirtualThread(sum);
    String runningQuery =
        "SELECT 1 FROM system.processes WHERE query LIKE 'SELECT sum(v)%' AND elapsed > 1";
    while (executeStatement(runningQuery).isEmpty()) {
      assertThat(sum).isNotDone();
    }
    executeStatement("INSERT INTO @.t SELECT 11, 1");
    assertThat(sum.get().strip()).isEqualTo("10");
  }

  @Test
  void reportsThePartsThatTheStatementsOfASessionSaw() throws Exception {
    createDatabase(TWO_PARTITIONS, "CREATE TABLE @.u ORDER BY k AS SELECT 1 AS k");
    try (ConnectorHarness own = createHarness(Map.of());
        StateSession session =
            getSource(own)
                .openSession(
                    new SessionOptions(true, 1, createDeadline()), List.of(own.getTable("t")))) {
      Set<?> earlierParts = readParts(own);
      assertThat(own.prepareQuery("SELECT k FROM u").readRows(session)).hasSize(1);
      executeStatements("INSERT INTO @.u SELECT 2", "INSERT INTO @.t SELECT 11, 1");
      assertThat(((TableState.Parts) session.readStates().get(own.getTable("t"))).parts())
          .isEqualTo(earlierParts);
    }
  }

  @Test
  void omitsOnlyTheTablesThatWereAlteredOrDropped() throws Exception {
    createDatabase(
        TWO_PARTITIONS, "CREATE TABLE @.altered AS @.t", "CREATE TABLE @.dropped AS @.t");
    try (ConnectorHarness own = createHarness(Map.of())) {
      Set<CopySource.Scope> scopes =
          Set.of(createScope(own, "t"), createScope(own, "altered"), createScope(own, "dropped"));
      assertThat(getSource(own).readBarrier(scopes, createDeadline())).hasSize(3);
      executeStatements("ALTER TABLE @.altered ADD COLUMN w Int32", "DROP TABLE @.dropped");
      assertThat(getSource(own).readBarrier(scopes, createDeadline()))
          .containsOnlyKeys(createScope(own, "t"));
    }
  }

  /** COPY301 and HIST304. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stalledBarrierDelaysNoOtherTableAndNoEarlierDeadline() throws Exception {
    createDatabase(TWO_PARTITIONS, "CREATE TABLE @.stalled AS @.t");
    CompletableFuture<Boolean> stall = new CompletableFuture<>();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    try (CuttingProxy proxy = createProxy();
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort()))) {
      proxy.setInterceptor(
          chunk -> {
            if (chunk.contains("'stalled'")) {
              stall.complete(true);
              release.join();
            }
            return true;
          });
      Set<CopySource.Scope> scopes = Set.of(createScope(own, "stalled"));
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(10).toNanos();
      var stalled = new FutureTask<>(() -> getSource(own).readBarrier(scopes, deadlineNanos));
      Thread.startVirtualThread(stalled);
      stall.join();
      assertThat(readParts(own)).hasSize(2);
      assertThatThrownBy(() -> getSource(own).readBarrier(scopes, System.nanoTime() + 100_000_000))
          .hasFieldOrPropertyWithValue("state", SqlState.QUERY_CANCELED);
      release.complete(true);
      assertThat(stalled.get()).hasSize(1);
    } finally {
      release.complete(true);
    }
  }

  @Test
  void loadsNoColumnWithADefaultExpression() throws Exception {
    createDatabase(
        "CREATE TABLE @.t ORDER BY v AS SELECT 1 AS v",
        "ALTER TABLE @.t ADD COLUMN k UInt32 DEFAULT rand() FIRST");
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThatThrownBy(() -> loadKeys(own, readParts(own)))
          .hasMessageContaining("has a default expression");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "default, true, by their parts",
    "read_only, false, readonly = 2",
    "unprivileged, false, GRANT SELECT ON system.parts"
  })
  void describesWhatEnablesCopies(String user, boolean isTracked, String expectedText)
      throws Exception {
    createDatabase(TWO_PARTITIONS, "CREATE VIEW @.viewed AS SELECT * FROM @.t");
    try (ConnectorHarness own = createHarness(Map.of("user", user))) {
      assertThat(getSource(own).describeFeed()).contains(expectedText);
      assertThat(getSource(own).findTracking(own.getTable("t")) != null).isEqualTo(isTracked);
      assertThat(getSource(own).findTracking(own.getTable("viewed"))).isNull();
    }
  }

  private static Set<?> readParts(ConnectorHarness own) {
    CopySource.Scope scope = createScope(own, "t");
    return ((TableState.Parts)
            getSource(own).readBarrier(Set.of(scope), createDeadline()).get(scope))
        .parts();
  }

  /** Returns the values of the first column of table t, by part. */
  private static Map<Object, List<Object>> loadKeys(ConnectorHarness own, Set<?> parts) {
    Map<Object, List<Object>> keysByPart = new HashMap<>();
    getSource(own)
        .loadParts(
            Plans.createScan(own.getTable("t"), List.of(0)),
            parts,
            createDeadline(),
            (part, batch) ->
                IntStream.range(0, batch.rowCount())
                    .mapToObj(batch.getColumn(0)::getValue)
                    .forEach(keysByPart.computeIfAbsent(part, _ -> new ArrayList<>())::add));
    return keysByPart;
  }

  private static CopySource getSource(ConnectorHarness own) {
    return own.getConnector().findCopySource();
  }

  private static CopySource.Scope createScope(ConnectorHarness own, String tableName) {
    return new CopySource.Scope(own.getTable(tableName), null);
  }

  private static long createDeadline() {
    return System.nanoTime() + Duration.ofMinutes(1).toNanos();
  }
}
