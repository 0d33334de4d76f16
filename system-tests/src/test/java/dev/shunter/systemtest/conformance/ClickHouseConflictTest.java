package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.testing.KnownBug;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Queries of two ClickHouse tables that are refused although no table changes. */
final class ClickHouseConflictTest extends ClickHouseFixture {
  private static final String COUNTER_QUERY =
      "SELECT value FROM system.events WHERE event = 'OtherQueryTimeMicroseconds'";

  @Test
  @KnownBug(id = "LIM6", symptom = "GRANT SELECT ON .*system.events TO `without_counters`")
  void joinsTwoTablesForAUserWithoutGrantsOnTheCounters() throws Exception {
    assertJoinIsAnswered("without_counters", false);
  }

  @Test
  @KnownBug(id = "LIM6", symptom = "SnapshotChangedException.*never pause")
  void joinsTwoTablesBesideDescribeStatements() throws Exception {
    assertJoinIsAnswered("default", true);
  }

  /**
   * With {@code isDescribing}, another client runs DESCRIBE before each reading of the server's
   * counters.
   */
  private void assertJoinIsAnswered(String user, boolean isDescribing) throws Exception {
    createDatabase("CREATE TABLE @.t ORDER BY k AS SELECT 1 AS k", "CREATE TABLE @.u AS @.t");
    try (CuttingProxy proxy = createProxy();
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort(), "user", user))) {
      proxy.setInterceptor(
          chunk -> {
            if (isDescribing && chunk.contains("system.events")) {
              runCountedDescribe();
            }
            return true;
          });
      assertThat(own.readRows("SELECT count(*) FROM t LEFT JOIN u USING (k)")).containsExactly("1");
    }
  }

  /** The server sends the response of DESCRIBE before it raises its counter. */
  private void runCountedDescribe() throws Exception {
    String earlierCounter = executeStatement(COUNTER_QUERY);
    executeStatement("DESCRIBE @.t");
    waitUntil(
        "the counter includes DESCRIBE",
        Duration.ofMinutes(1),
        () -> !executeStatement(COUNTER_QUERY).equals(earlierCounter));
  }
}
