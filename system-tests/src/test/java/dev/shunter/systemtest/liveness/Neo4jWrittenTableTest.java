package dev.shunter.systemtest.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.Neo4jServer;
import dev.shunter.systemtest.support.EmptyBackend;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.neo4j.driver.Driver;

/** Queries through a planner, on a table that takes 200 transfers per second. */
class Neo4jWrittenTableTest {
  private static final int ACCOUNT_COUNT = 50_000;
  private static final String TRANSFER =
      """
      UNWIND [-7, 7] AS amount WITH amount, 1 + toInteger(rand() * %d) AS id
      MATCH (account:account {id: id}) SET account.balance = account.balance + amount
      """
          .formatted(ACCOUNT_COUNT);

  @AutoClose private static Sandbox sandbox;
  @AutoClose private static Driver driver;

  @BeforeAll
  static void createAccounts() {
    sandbox =
        Sandbox.up(
            EmptyBackend.createOptions(BackendKind.GRAPH_STORE)
                .plannerCount(1)
                .copyShare(0.0)
                .build());
    driver = ((Neo4jServer) sandbox.getBackendServer(EmptyBackend.NAME)).openDriver();
    runCypher("CREATE INDEX FOR (account:account) ON (account.id)");
    runCypher(
        "UNWIND range(1, %d) AS id CREATE (:account {id: id, balance: 0})"
            .formatted(ACCOUNT_COUNT));
    runCypher("CALL db.awaitIndexes()");
  }

  @ParameterizedTest
  @ValueSource(strings = {"learned", "push", "pull"})
  void balancesSumToZero(String policy) throws SQLException {
    List<String> queries =
        List.of(
            "SELECT sum(balance) FROM store.account",
            "SELECT sum(a.balance + 2 * b.balance) FROM store.account a JOIN store.account b USING (id)",
            "SELECT (SELECT sum(balance) FROM store.account WHERE id <= 9000)"
                + " + (SELECT sum(balance) FROM store.account WHERE id > 9000 AND balance <> 0)"
                + " + count(*) - count(DISTINCT id) FROM store.account");
    runCypher(
        "MATCH (a:account) WHERE a.id IN [9001, 9002] SET a.balance = a.balance + 2 * a.id - 18003");
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      Sql.executeStatement(connection, "SET shunter.policy = " + policy);
      ScheduledFuture<?> writer =
          executor.scheduleAtFixedRate(() -> runCypher(TRANSFER), 0, 5, TimeUnit.MILLISECONDS);

      for (int round = 0; round < 4; round++) {
        for (String query : queries) {
          assertThat(Queries.readValue(connection, query)).as(query).isEqualTo("0");
        }
      }
      assertThat(writer.cancel(false)).as("the writer was still running").isTrue();
    }
  }

  private static void runCypher(String text) {
    driver.executableQuery(text).execute();
  }
}
