package dev.shunter.systemtest.sql;

import static dev.shunter.systemtest.sql.ViewReader.readOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.MongoDbServer;
import dev.shunter.sandbox.engine.PostgresServer;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The rows that backends send for a look-up in a view by a reader without table grants. */
class ViewReadCostTest {
  private static Sandbox sandbox;

  @BeforeAll
  static void startServers() throws SQLException {
    sandbox =
        Sandbox.up(
            SharedFixtures.createEmptySandboxOptions(
                    "view-read-cost",
                    Map.of("sales", BackendKind.ROW_STORE, "events", BackendKind.DOCUMENT_STORE))
                .copyShare(0.0)
                .explorationShare(0)
                .build());
    TwoBackendFixture.runScript(
        ((PostgresServer) sandbox.getBackendServer("sales")).openConnection(),
        """
        CREATE SCHEMA IF NOT EXISTS sales;
        CREATE TABLE sales.payments AS SELECT 9 AS id, 3 AS team, 90 AS amount FROM generate_series(1, 500);
        INSERT INTO sales.payments VALUES (1, 1, 10)
        """);
    try (var client = ((MongoDbServer) sandbox.getBackendServer("events")).openClient()) {
      client
          .getDatabase("events")
          .getCollection("staff")
          .insertMany(
              IntStream.range(0, 500)
                  .mapToObj(id -> new Document("_id", id).append("team", 1))
                  .toList());
    }
    ViewReader.addAccount(sandbox);
    TwoBackendFixture.runScript(
        SharedFixtures.openConnection(sandbox, 0),
        """
        CREATE VIEW reports.members AS SELECT _id AS id FROM events.staff WHERE team = 1;
        CREATE VIEW reports.totals AS SELECT id, sum(amount * 60000000) AS total FROM sales.payments
          GROUP BY id HAVING max(team) < 3
        """);
  }

  @AfterAll
  static void stopServers() {
    sandbox.close();
  }

  @Test
  @KnownBug(id = "LIM7", symptom = "the rows of the look-up.*but was: 500L")
  void readsOneDocumentForALookupInAFilteredView() throws SQLException {
    assertThat(countTransferredRows("SELECT id FROM reports.members WHERE id = 7", "[[7]]"))
        .as("the rows of the look-up")
        .isEqualTo(1);
  }

  /** The sum of the hidden key 9 overflows, and no row has the key 8. */
  @Test
  @KnownBug(id = "LIM14", symptom = "the rows for the hidden key")
  void readsEqualRowCountsForAHiddenAndAnAbsentKey() throws SQLException {
    String query = "SELECT total FROM reports.totals WHERE id = ";
    long absentRowCount = countTransferredRows(query + 8, "[]");
    assertThat(countTransferredRows(query + 9, "[]"))
        .as("the rows for the hidden key")
        .isEqualTo(absentRowCount);
  }

  /** Runs {@code query} as the reader, and sums the transferred rows of all its runs. */
  private static long countTransferredRows(String query, String expectedOutcome)
      throws SQLException {
    try (Connection viewer = ViewReader.openConnection(sandbox);
        Connection administrator = SharedFixtures.openConnection(sandbox, 0)) {
      assertThat(readOutcome(viewer, query)).isEqualTo(expectedOutcome);
      return Long.parseLong(
          Queries.readValue(
              administrator,
              "SELECT sum(transferred_rows) FROM shunter.local_queries WHERE text = ?",
              query));
    }
  }
}
