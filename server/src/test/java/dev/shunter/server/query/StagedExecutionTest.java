package dev.shunter.server.query;

import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins a table of 400 million rows, in a backend that cannot join or aggregate. */
class StagedExecutionTest {
  private static final SequenceBackend BACKEND = new SequenceBackend();
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws Exception {
    BACKEND.rowCounts.putAll(
        Map.of("regions", 2000L, "accounts", 100_000L, "charges", 400_000_000L));
    String configuration = TestNode.BASE_CONFIGURATION + "  store: {type: sequence}\n";
    node = new TestNode(directory, configuration, new MemoryBackend(), BACKEND);
    waitUntil(
        () ->
            assertThat(
                    runQuery(
                        "SELECT row_count FROM shunter.tables WHERE table_name LIKE 'store.%'"))
                .containsExactlyInAnyOrder("2000", "100000", "400000000"));
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  /** These filters are known to be selective from the statistics, the sample, and only a count. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a.kind <> 'closed'",
        "upper(a.kind) NOT LIKE 'CL%'",
        "(a.id % 1000)::text !~ '^[1-9]'"
      })
  void overestimatedInputDoesNotPullTheLargeTable(String filter) throws SQLException {
    String query =
        "SELECT count(*), max(c.bucket) FROM store.accounts a JOIN store.charges c ON c.account = a.id WHERE "
            + filter;
    assertThat(runQuery(query)).containsExactly("400000|99");
    assertThat(BACKEND.readCounts.get("charges")).isLessThan(10_000_000);
  }

  /** Without statistics, both tables seem equally large, so neither is counted first. */
  @Test
  void smallResultAbandonsTheRunningScan() throws SQLException {
    List<String> lines =
        runQuery(
            "SET shunter.policy = prior",
            "EXPLAIN ANALYZE SELECT max(c.bucket) FROM store.regions r JOIN store.charges c ON c.account = r.id WHERE r.kind <> 'closed'");
    assertThat(String.join("\n", lines))
        .contains("Plans abandoned during execution: 1", "charges keys");
    assertThat(BACKEND.readCounts.get("charges")).isLessThan(10_000_000);
  }

  /**
   * QRY992. The scan starts after the slow subquery, so no statement runs when the regions have
   * been read. It is too slow to reach its row cap before the timeout.
   */
  @Test
  void smallResultAbandonsAScanThatStartsLater() throws SQLException {
    BACKEND.pageDelay = Duration.ofMillis(10);
    try {
      List<String> lines =
          runQuery(
              "SET shunter.policy = prior",
              "SET statement_timeout = '60s'",
              """
              EXPLAIN ANALYZE WITH r AS (SELECT id FROM store.regions WHERE kind <> 'closed')
              SELECT max(c.bucket) FROM r JOIN store.charges c ON c.account = r.id
              WHERE c.bucket < (SELECT count(DISTINCT n) FROM r, generate_series(1, 300 * r.id) n)
              """);
      assertThat(String.join("\n", lines))
          .contains("Plans abandoned during execution: 1", "charges keys");
    } finally {
      BACKEND.pageDelay = Duration.ZERO;
    }
  }

  /** QRY130: a challenger of the joins above sends a range of accounts instead of their ids. */
  @Test
  void rangeOfAccountsReturnsAllTheirCharges() throws SQLException {
    assertThat(
            runQuery(
                "SELECT count(*), min(id), max(id) FROM store.charges WHERE account >= 1000 AND account <= 1001"))
        .containsExactly("8000|3996001|4004000");
  }

  @Test
  void keysOutsideTheTableReturnNoRows() throws SQLException {
    assertThat(runQuery("SELECT id FROM store.charges WHERE id IN (0, 7, 400000001)"))
        .containsExactly("7");
  }

  private static List<String> runQuery(String... statements) throws SQLException {
    try (Connection connection = node.connect("admin")) {
      return runSql(connection, statements);
    }
  }
}
