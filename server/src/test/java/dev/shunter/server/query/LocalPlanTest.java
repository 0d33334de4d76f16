package dev.shunter.server.query;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static dev.shunter.server.TestNode.catchState;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries whose tables are all copied, in two backends. */
class LocalPlanTest {
  private static final String JOIN =
      "SELECT a.id, b.id FROM store.a JOIN other.b ON b.id = a.id WHERE a.id = 7";

  private final CopiedBackend store = new CopiedBackend("store");
  private final CopiedBackend other = new CopiedBackend("other");
  private TestNode node;
  private Connection connection;

  @BeforeEach
  void copyTables(@TempDir Path directory) throws Exception {
    store.rowCounts.put("a", 5000L);
    other.rowCounts.put("b", 5000L);
    // Copies serve only while a version is cheaper to read than a statement, under any load.
    for (CopiedBackend backend : List.of(store, other)) {
      backend.barrierListener = _ -> sleepUninterruptibly(Duration.ofMillis(3));
      backend.scanListener = () -> sleepUninterruptibly(Duration.ofMillis(200));
    }
    String backends = "  store: {type: store}\n  other: {type: other}\n";
    node =
        new TestNode(
            directory,
            TestNode.BASE_CONFIGURATION + backends + "exploration: {query_share: 0}\n",
            new MemoryBackend(),
            store,
            other);
    connection = CopiedBackend.openConnection(node);
    for (String table : List.of("store.a", "other.b")) {
      waitUntil(
          () ->
              assertThat(runSql(connection, "EXPLAIN ANALYZE SELECT id FROM " + table))
                  .contains("Placement: local(" + table + ")"));
    }
  }

  @AfterEach
  void stopNode() throws SQLException {
    connection.close();
    node.close();
  }

  @Test
  void firstRunIsLocalAndObserved() throws Exception {
    assertThat(runSql(connection, JOIN)).containsExactly("7|7");

    assertThat(readLastQuery("placement, statement_count, row_count"))
        .isEqualTo("local(store.a+other.b)|0|1");
    waitUntil(
        () ->
            assertThat(
                    runSql(
                        connection,
                        "SELECT count(*) FROM shunter.plans WHERE class_id = '%s'"
                            .formatted(readLastQuery("class_id"))))
                .containsExactly("1"));
  }

  @Test
  void keysOfOneBackendRestrictTheScanOfAnother() throws Exception {
    assertThat(runSql(connection, "EXPLAIN ANALYZE " + JOIN))
        .filteredOn(line -> line.contains("read from copies"))
        .hasSize(2)
        .allMatch(line -> line.contains("actual rows 1)"));
    assertThat(runSql(connection, "EXPLAIN " + JOIN)).contains("Placement: local(store.a+other.b)");
  }

  @Test
  void keysRestrictEachInputOfAUnion() throws Exception {
    String query =
        """
        SELECT u.id FROM (SELECT id FROM store.a UNION ALL SELECT id FROM other.b) u
        WHERE u.id IN (SELECT id FROM other.b WHERE id BETWEEN 3 AND 4)""";

    assertThat(runSql(connection, query)).containsExactlyInAnyOrder("3", "3", "4", "4");
    assertThat(runSql(connection, "EXPLAIN ANALYZE " + query))
        .filteredOn(line -> line.contains("read from copies"))
        .hasSize(3)
        .allMatch(line -> line.contains("actual rows 2)"));
  }

  /** COPY2000. The view's scan has the id 1006, which its limit hides. */
  @Test
  void hiddenKeysDoNotDecideOnWhichRowsAReaderFails() throws Exception {
    runSql(
        connection,
        "CREATE VIEW reports.first AS SELECT id FROM store.a WHERE id % 1000 = 6 ORDER BY id LIMIT 1",
        "GRANT SELECT ON other.b TO ana");
    String query =
        """
        SELECT max(quotient) FROM reports.first
        JOIN (SELECT id, max(100 / (id - %d)) AS quotient FROM other.b GROUP BY id) b USING (id)""";

    try (Connection reader = node.connect("ana")) {
      assertThat(runSql(reader, query.formatted(-4))).containsExactly("10");
      assertThat(catchState(reader, query.formatted(8)))
          .isEqualTo(catchState(reader, query.formatted(1006)));
    }
  }

  @Test
  void outdatedCopyGivesWayToStatements() throws Exception {
    String query = "SELECT count(*) FROM store.a JOIN other.b USING (id) WHERE a.id > 4000";
    assertThat(runSql(connection, query)).containsExactly("1000");

    other.rowCounts.put("b", 4100L);

    assertThat(runSql(connection, query)).containsExactly("100");
  }

  /** The inputs are small, so only the work that the join counts can end the local run. */
  @Test
  void costlyRunIsAbandonedUnlessThePolicyForcesIt() throws Exception {
    String query = "SELECT count(*) FROM store.a JOIN other.b ON (a.id + b.id) % 5000 = 0";

    assertThat(runSql(connection, query)).containsExactly("5000");
    assertThat(readLastQuery("placement")).doesNotContain("local");
    assertThat(runSql(connection, "SET shunter.policy = local", query)).containsExactly("5000");
    assertThat(readLastQuery("placement")).startsWith("local(");
  }

  @Test
  void forcedRunKeepsErrorsAndTimeouts() throws Exception {
    runSql(connection, "SET shunter.policy = local");

    assertThat(catchState(connection, "SELECT 1 / (id - 7) FROM store.a WHERE id < 9"))
        .isEqualTo("22012");
    assertThat(
            catchState(
                connection,
                "SET statement_timeout = '1s'",
                "SELECT max(a.id * b.id * c.id) FROM store.a, other.b, other.b c"))
        .isEqualTo("57014");
  }

  private String readLastQuery(String columns) throws SQLException {
    List<String> rows =
        runSql(
            connection,
            "SELECT %s FROM shunter.queries WHERE observation_id = current_setting('shunter.last_observation_id')"
                .formatted(columns));
    return rows.getFirst();
  }
}
