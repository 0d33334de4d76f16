package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Under {@code lazy_load_tables}, {@code system.parts} omits the tables of an attached database.
 */
final class ClickHouseLazyTableTest extends ClickHouseFixture {
  private static final String QUERY = "SELECT count(*), sum(v) FROM t";

  @BeforeEach
  void createTables() throws Exception {
    createDatabase(
        "DROP DATABASE @",
        "CREATE DATABASE @ ENGINE = Atomic SETTINGS lazy_load_tables = 1",
        "CREATE TABLE @.t (k Int32, v Int64) ORDER BY k AS SELECT number, 2 FROM numbers(1000)",
        "CREATE TABLE @.latest (k Int32, v Int64) ENGINE = ReplacingMergeTree ORDER BY k",
        "INSERT INTO @.latest VALUES (1, 1)",
        "INSERT INTO @.latest VALUES (1, 7)");
  }

  @Test
  void provesNoCopyOfATableThatIsNoLongerListed() throws Exception {
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.readRowsFromCopies(QUERY)).containsExactly("1000|2000");
      reattachDatabase();
      assertThat(readStates(own, "t", "latest")).isEmpty();
      executeStatement("INSERT INTO @.t VALUES (-1, 5)");
      assertThat(readStates(own, "t")).isEmpty();
      assertThat(own.discoverTables().readRows(QUERY)).containsExactly("1001|2005");
      assertThat(own.getConnector().findCopySource().findTracking(own.getTable("t"))).isNull();
    }
  }

  @Test
  void pinsStatementsToTheScannedParts() throws Exception {
    try (ConnectorHarness own = createHarness(Map.of())) {
      reattachDatabase();
      executeStatements("SELECT * FROM @.t LIMIT 1", "SELECT * FROM @.latest");
      assertThatThrownBy(() -> readInOneSession(own)).hasMessageContaining("has changed");
      assertThat(readInOneSession(own.discoverTables()))
          .containsExactly(List.of("1000|2000"), List.of("7"));
    }
  }

  /** Until its first use, such a table has the engine TableProxy, which says nothing of FINAL. */
  @Test
  void discoversATableAgainOnceItIsLoaded() throws Exception {
    reattachDatabase();
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThatThrownBy(() -> readInOneSession(own)).hasMessageContaining("has changed");
      assertThat(readInOneSession(own.discoverTables()))
          .containsExactly(List.of("1000|2000"), List.of("7"));
    }
  }

  @Test
  void provesThatAListedTableIsEmpty() throws Exception {
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.readRowsFromCopies(QUERY)).containsExactly("1000|2000");
      executeStatement("TRUNCATE TABLE @.t");
      assertThat(readStates(own, "t").values()).containsExactly(new TableState.Parts(Set.of()));
    }
  }

  private void reattachDatabase() throws Exception {
    executeStatements("DETACH DATABASE @ SYNC", "ATTACH DATABASE @");
  }

  private static Map<CopySource.Scope, TableState> readStates(
      ConnectorHarness harness, String... tableNames) {
    return harness
        .getConnector()
        .findCopySource()
        .readBarrier(
            Set.copyOf(
                List.of(tableNames).stream()
                    .map(name -> new CopySource.Scope(harness.getTable(name), null))
                    .toList()),
            System.nanoTime() + Duration.ofMinutes(10).toNanos());
  }

  private static List<List<String>> readInOneSession(ConnectorHarness harness) {
    try (BackendSession session = harness.openSession(true, 1)) {
      List<List<String>> results =
          List.of(
              harness.prepareQuery(QUERY).readRows(session),
              harness.prepareQuery("SELECT v FROM latest").readRows(session));
      session.verifySnapshot();
      return results;
    }
  }
}
