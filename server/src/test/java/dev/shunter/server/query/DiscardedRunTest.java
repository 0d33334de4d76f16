package dev.shunter.server.query;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static dev.shunter.server.query.CopiedBackend.openConnection;
import static dev.shunter.server.query.CopiedBackend.waitForCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** A run that does not answer the client leaves no side effect, error or memory behind. */
class DiscardedRunTest {
  private static final String COUNTER =
      "SELECT max(set_config('my.count', (current_setting('my.count')::integer + 1)::text, false)::integer) FROM store.a";

  private static final String UNION = "SELECT id FROM store.a UNION ALL SELECT id FROM other.a";

  private final CopiedBackend backend = new CopiedBackend("store");
  private final CopiedBackend otherBackend = new CopiedBackend("other");
  private TestNode node;
  private Connection connection;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    String configuration =
        TestNode.BASE_CONFIGURATION
            + "  store: {type: store}\n  other: {type: other, table_copy_memory: 0MB}\n";
    node = new TestNode(directory, configuration, new MemoryBackend(), backend, otherBackend);
    connection = openConnection(node);
    runSql(connection, "SET my.count = 0");
  }

  @AfterEach
  void stopNode() throws SQLException {
    connection.close();
    node.close();
  }

  /** USER300 and HIST303. */
  @Test
  void deletedRowOfACopyChangesNoSetting() throws SQLException {
    waitForCopies(connection, "SELECT id FROM store.a WHERE id = 10");
    backend.rowCounts.put("a", 9L);
    assertThat(
            runSql(
                connection,
                "SELECT set_config('my.count', id::text, false) FROM store.a WHERE id = 10"))
        .isEmpty();
    assertThat(runSql(connection, "SHOW my.count")).containsExactly("0");
  }

  /** USER303. */
  @Test
  void retryAfterALostSnapshotStartsWithTheOriginalSettings() throws SQLException {
    deleteLastRowDuringNextRun();
    assertThat(runSql(connection, COUNTER)).containsExactly("9");
    assertThat(runSql(connection, "SHOW my.count")).containsExactly("9");
  }

  /** USER303 and HIST303: the table has far more rows than the model expects. */
  @Test
  void underestimatedTableChangesASettingOncePerRow() throws SQLException {
    waitUntil(
        () ->
            assertThat(
                    runSql(
                        connection,
                        "SELECT count(*) FROM store.a",
                        "SELECT row_count FROM shunter.tables WHERE table_name = 'store.a'"))
                .containsExactly("10"));
    backend.rowCounts.put("a", 300_000L);
    assertThat(runSql(connection, COUNTER + " WHERE id > 0")).containsExactly("300000");
  }

  /** USER300: a failed transaction block still reports its parameters to the client. */
  @Test
  void failedQueryReportsNoChangedParameter() throws SQLException {
    backend.verifications.add(
        () -> {
          throw SnapshotChangedException.createNonRetryable("store", "the test fails the run");
        });
    assertThat(
            catchState(
                connection,
                "SET application_name = original",
                "BEGIN",
                "SELECT set_config('application_name', id::text, false) FROM store.a"))
        .isEqualTo("40001");
    assertThat(connection.unwrap(PGConnection.class).getParameterStatus("application_name"))
        .isEqualTo("original");
  }

  /** USER300. */
  @Test
  void terminatesOnlyTheSessionsOfTheAnswer() throws SQLException {
    try (Connection other = node.connect("ana")) {
      String query =
          "SELECT pg_terminate_backend((%s + id - id)::integer) FROM store.a WHERE id = "
              .formatted(runSql(other, "SELECT pg_backend_pid()").getFirst());
      deleteLastRowDuringNextRun();
      assertThat(runSql(connection, query + 10)).isEmpty();
      assertThat(runSql(other, "SELECT 1")).containsExactly("1");
      assertThat(runSql(connection, query + 9)).containsExactly("t");
      assertThat(catchState(other, "SELECT 1")).isIn("57P01", "08006");
      waitUntil(() -> assertThat(runSql(connection, query + 9)).containsExactly("f"));
    }
  }

  /** USER302: the arguments of a statement, and so its error, could come from an outdated copy. */
  @Test
  void noRowOfAnOutdatedCopyReachesAnOperator() throws SQLException {
    waitForCopies(connection, UNION);
    backend.rowCounts.put("a", 9L);
    long repeatCount = countRepeats();
    assertThat(runSql(connection, "SELECT 1 / (id - 10) FROM store.a")).hasSize(9);
    assertThat(runSql(connection, UNION)).hasSize(19);
    assertThat(countRepeats()).isEqualTo(repeatCount);
  }

  /** USER302: otherwise the outdated rows could fail every later query too. */
  @Test
  void refusedQueryStillDropsAnOutdatedCopy() throws SQLException {
    waitForCopies(connection, UNION);
    failOtherBackendAfterOutdatedRead(SqlState.INSUFFICIENT_RESOURCES);
    assertThat(catchState(connection, UNION)).isEqualTo("53000");
    waitUntil(
        () ->
            assertThat(
                    runSql(
                        connection,
                        "SELECT row_count FROM shunter.copies WHERE table_name = 'store.a'"))
                .doesNotContain("10"));
  }

  /** STR300. */
  @Test
  void idleConnectionRetainsNoReplacedCopy() throws SQLException {
    String query = "SELECT id FROM store.a WHERE id = 1";
    waitForCopies(connection, query);
    var replacedStates = List.copyOf(backend.loadedStates);
    assertThat(replacedStates).isNotEmpty();
    backend.rowCounts.put("a", 11L);
    try (Connection other = openConnection(node)) {
      assertThat(runSql(other, "SELECT count(id) FROM store.a")).containsExactly("11");
      waitForCopies(other, query);
    }
    waitUntil(
        () -> {
          System.gc();
          assertThat(replacedStates).allMatch(state -> state.refersTo(null));
        });
  }

  private long countRepeats() throws SQLException {
    return Long.parseLong(
        runSql(connection, "SELECT sum(copy_repeat_count) FROM shunter.backends").getFirst());
  }

  private void deleteLastRowDuringNextRun() {
    backend.verifications.add(
        () -> {
          backend.rowCounts.put("a", 9L);
          throw new SnapshotChangedException("store");
        });
  }

  private void failOtherBackendAfterOutdatedRead(SqlState state) {
    CompletableFuture<Boolean> barrierStart = new CompletableFuture<>();
    backend.rowCounts.put("a", 9L);
    backend.barrierListener = _ -> barrierStart.complete(true);
    otherBackend.verifications.add(
        () -> {
          barrierStart.join();
          throw new SqlException(state, "the test fails the statement");
        });
  }
}
