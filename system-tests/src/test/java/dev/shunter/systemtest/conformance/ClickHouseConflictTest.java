package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.testing.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Queries of two ClickHouse tables that are refused although no table changes. */
final class ClickHouseConflictTest extends ClickHouseFixture {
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
              executeStatements("DESCRIBE @.t");
            }
            return true;
          });
      assertThat(own.readRows("SELECT count(*) FROM t LEFT JOIN u USING (k)")).containsExactly("1");
    }
  }
}
