package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.SnapshotChangedException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/**
 * REL1210: two reloads within one second leave a dictionary's time and element count equal. A slow
 * host puts them into different seconds, which must cause the same conflict.
 */
final class ClickHouseDictionaryReloadTest extends ClickHouseFixture {
  private static final String QUERY = "SELECT v FROM prices";
  private static final String RELOAD = "SYSTEM RELOAD DICTIONARY @.prices";

  /** The statement raises the server's counter only after it has reloaded the slow dictionary. */
  @Test
  void rejectsAReloadByAStatementThatIsStillRunning() throws Exception {
    createDictionary(0);
    executeStatements(
        "CREATE DICTIONARY @.slow (k UInt64, v Int32) PRIMARY KEY k SOURCE(CLICKHOUSE(QUERY 'SELECT 1, sleep(2)')) LAYOUT(HASHED()) LIFETIME(0)",
        "SYSTEM RELOAD DICTIONARY @.slow");
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertReloadIsRejected(
          "default", () -> executor.submit(() -> executeStatement("SYSTEM RELOAD DICTIONARIES")));
    }
  }

  /** A periodic reload raises no counter, and this user sees none of the statement's. */
  @Test
  void rejectsAPeriodicReload() throws Exception {
    createDictionary(86_400);
    assertReloadIsRejected("with_constant_counters", () -> executeStatement(RELOAD));
  }

  @Test
  void acceptsTwoReadsRightAfterAReload() throws Exception {
    createDictionary(86_400);
    try (ConnectorHarness own = createHarness(Map.of("user", "with_constant_counters"))) {
      reloadAtTheStartOfASecond();
      try (BackendSession session = own.openSession(true, 1)) {
        assertThat(own.prepareQuery(QUERY).readRows(session)).containsExactly("1");
        assertThat(own.prepareQuery(QUERY).readRows(session)).containsExactly("1");
        session.verifySnapshot();
      }
    }
  }

  private void assertReloadIsRejected(String user, Callable<?> reload) throws Exception {
    try (ConnectorHarness own = createHarness(Map.of("user", user))) {
      assertThat(own.readRows(QUERY)).containsExactly("1");
      reloadAtTheStartOfASecond();
      try (BackendSession session = own.openSession(true, 1)) {
        assertThat(own.prepareQuery(QUERY).readRows(session)).containsExactly("1");
        executeStatement("INSERT INTO @.changes VALUES (1, 2)");
        reload.call();
        waitUntil(
            "the dictionary has the new value",
            Duration.ofMinutes(1),
            () -> executeStatement("SELECT v FROM @.prices").strip().equals("2"));
        assertThatThrownBy(
                () -> {
                  own.prepareQuery(QUERY).readRows(session);
                  session.verifySnapshot();
                })
            .isInstanceOf(SnapshotChangedException.class);
      }
      assertThat(own.readRows(QUERY)).containsExactly("2");
    }
  }

  private void reloadAtTheStartOfASecond() throws Exception {
    executeStatements("SELECT sleep(1 - toMillisecond(now64()) / 1000)", RELOAD);
  }

  private void createDictionary(int lifetimeSeconds) throws Exception {
    createDatabase(
        "CREATE TABLE @.changes (k UInt64, v Int32) ORDER BY k AS SELECT 1, 1",
        "CREATE DICTIONARY @.prices (k UInt64, v Int32) PRIMARY KEY k SOURCE(CLICKHOUSE(QUERY 'SELECT k, max(v) FROM @.changes GROUP BY k')) LAYOUT(HASHED()) LIFETIME(%d)"
            .formatted(lifetimeSeconds));
  }
}
