package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.PlannerMetrics.fetchRejectionCount;
import static dev.shunter.systemtest.support.Queries.readValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.Neo4jServer;
import dev.shunter.systemtest.support.EmptyBackend;
import dev.shunter.systemtest.support.Policies;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.neo4j.driver.Driver;

/** QRY1330: a query whose statement overflows Neo4j's stack runs again with less pushed. */
final class Neo4jStackOverflowTest {
  private static final String FILTER = "SELECT count(*) FROM store.hubs WHERE ";

  /** Each returns 40. */
  private static final List<String> QUERIES =
      List.of(
          FILTER + formatSum("hub_id", 61) + " > 61 * 60",
          FILTER + formatSum("hub_id", 46) + " > 46 * 60",
          FILTER + formatSum("area", 61) + " > 61 * 30",
          FILTER + "greatest(".repeat(150) + "hub_id" + ", 7)".repeat(150) + " > 60",
          "SELECT max(%s) / 61 FROM store.hubs WHERE hub_id <= 40"
              .formatted(formatSum("hub_id", 61)),
          "SELECT count(*) FROM (SELECT FROM store.hubs GROUP BY (%s) %% 40) remainders"
              .formatted(formatSum("hub_id", 61)));

  @AutoClose private static Sandbox sandbox;

  @BeforeAll
  static void createHubs() {
    sandbox =
        Sandbox.up(
            EmptyBackend.createOptions(BackendKind.GRAPH_STORE)
                .plannerCount(1)
                .copyShare(0.0)
                .build());
    try (Driver driver = ((Neo4jServer) sandbox.getBackendServer(EmptyBackend.NAME)).openDriver()) {
      driver
          .executableQuery("UNWIND range(1, 100) AS id CREATE (:hubs {hub_id: id, area: id / 2.0})")
          .execute();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"learned", "pull", "push"})
  void answersAfterARejectionAndKeepsTheBackendAvailable(String policy) throws Exception {
    double initialRejectionCount = fetchRejectionCount(sandbox, EmptyBackend.NAME);
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      Policies.applyPolicy(connection, policy, "", 0);
      for (String query : QUERIES) {
        assertThat(readValue(connection, query)).as(query).isEqualTo("40");
        assertThat(readValue(connection, "SELECT is_available::text FROM shunter.backends"))
            .isEqualTo("true");
        assertThat(readValue(connection, FILTER + "hub_id + hub_id > 150")).isEqualTo("25");
      }
    }
    // The depth that overflows depends on Neo4j's JIT compilation, so no single query must fail.
    assertThat(fetchRejectionCount(sandbox, EmptyBackend.NAME))
        .isGreaterThan(initialRejectionCount);
  }

  private static String formatSum(String column, int termCount) {
    return column + (" + " + column).repeat(termCount - 1);
  }
}
