package dev.shunter.server.table;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.shunter.server.TestCluster;
import dev.shunter.server.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Saved tables on three planners. The user {@code ana} may create in the schema {@code reports}.
 */
class SavedTableTest {
  private static List<TestNode> nodes;
  private static Path workspace;

  private Connection ana;
  private Connection otherAna;
  private Connection administrator;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    workspace = TableNodes.createWorkspace(directory);
    nodes =
        TestCluster.startNodes(
            directory,
            TestNode.BASE_CONFIGURATION
                + "workspace: {location: %s, user_size: 1MB}".formatted(workspace),
            "a",
            "b",
            "c");
    try (Connection connection = nodes.getFirst().connect("admin")) {
      waitUntil(() -> runSql(connection, "GRANT CREATE ON SCHEMA reports, scratch TO ana"));
      runSql(connection, "CREATE USER bob PASSWORD '" + TestNode.PASSWORD + "'");
    }
  }

  @AfterAll
  static void stopCluster() {
    nodes.forEach(TestNode::close);
  }

  @BeforeEach
  void openConnections() throws SQLException {
    ana = nodes.get(0).connect("ana", "currentSchema=scratch");
    otherAna = nodes.get(1).connect("ana", "currentSchema=scratch");
    administrator = nodes.get(2).connect("admin", "currentSchema=scratch");
  }

  @AfterEach
  void dropTables() throws SQLException {
    ana.close();
    otherAna.close();
    runSql(
        administrator,
        "DROP MATERIALIZED VIEW IF EXISTS m CASCADE",
        "DROP VIEW IF EXISTS v",
        "DROP TABLE IF EXISTS t, u CASCADE");
    administrator.close();
  }

  @Test
  void storesTheCollationsOfAQuery() throws SQLException {
    runSql(
        ana,
        "CREATE TABLE t AS SELECT s COLLATE \"C\" AS c, s COLLATE \"en-US-x-icu\" AS icu, s"
            + " FROM (VALUES ('É'), ('Z')) v(s)",
        "CREATE TABLE u (LIKE t); INSERT INTO u TABLE t",
        "CREATE MATERIALIZED VIEW m AS TABLE t");
    for (String table : List.of("t", "u", "m")) {
      assertThat(runSql(otherAna, "SELECT lower(max(c)), min(icu), lower(max(s)) FROM " + table))
          .containsExactly("É|É|é");
    }
  }

  @Test
  void showsEachCommitOnAllPlannersAtOnce() throws SQLException {
    for (int round = 0; round < 10; round++) {
      runSql(ana, "CREATE TABLE t AS SELECT 1 AS c" + round);
      assertThat(runSql(otherAna, "TABLE t")).containsExactly("1");
      runSql(otherAna, "UPDATE t SET c%d = 2".formatted(round));
      assertThat(runSql(administrator, "TABLE t")).containsExactly("2");
      runSql(administrator, "DROP TABLE t");
      assertThat(catchState(otherAna, "TABLE t")).isEqualTo("42P01");
    }
  }

  @ParameterizedTest
  @CsvSource({"READ COMMITTED, 1 3 4", "REPEATABLE READ, 1 2 3"})
  void readsOneCommitOfAllTablesAfterAnInsert(String level, String expectedRows)
      throws SQLException {
    runSql(ana, "CREATE TABLE t (a int PRIMARY KEY); INSERT INTO t VALUES (1), (2)");
    runSql(ana, "CREATE TABLE u AS TABLE t");
    runSql(ana, "BEGIN ISOLATION LEVEL " + level, "INSERT INTO t VALUES (3)");
    runSql(otherAna, "UPDATE t SET a = 4 WHERE a = 2; UPDATE u SET a = 4 WHERE a = 2");
    assertThat(runSql(ana, "TABLE u EXCEPT TABLE t")).isEmpty();
    assertThat(runSql(ana, "TABLE t")).containsExactlyInAnyOrder(expectedRows.split(" "));
    runSql(ana, "INSERT INTO t SELECT 5 FROM t LIMIT 1", "COMMIT");
    assertThat(runSql(otherAna, "TABLE t")).containsExactlyInAnyOrder("1", "3", "4", "5");
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE FROM t, INSERT INTO t VALUES (2)",
    "INSERT INTO t VALUES (2), ALTER TABLE t OWNER TO bob",
    "INSERT INTO t VALUES (2), DROP TABLE t"
  })
  void readsNoOutdatedRowsInATransactionThatCannotCommit(String write, String concurrentWrite)
      throws SQLException {
    runSql(ana, "CREATE TABLE t AS SELECT 1 AS a", "BEGIN", write);
    runSql(administrator, concurrentWrite);
    assertThat(catchState(ana, "TABLE t")).isEqualTo("40001");
  }

  @Test
  void commitsTablesAndViewsTogether() throws SQLException {
    runSql(ana, "BEGIN", "CREATE TABLE t AS SELECT 1 AS a", "CREATE VIEW v AS TABLE t");
    assertThat(catchState(otherAna, "TABLE t")).isEqualTo("42P01");
    runSql(otherAna, "CREATE TABLE v AS SELECT 2 AS a");
    assertThat(catchState(ana, "COMMIT")).isEqualTo("40001");
    assertThat(catchState(ana, "TABLE t")).isEqualTo("42P01");
    runSql(
        ana,
        "BEGIN",
        "DROP TABLE v",
        "CREATE TABLE t AS SELECT 1 AS a",
        "CREATE VIEW v AS TABLE t",
        "COMMIT");
    assertThat(runSql(otherAna, "TABLE v")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO t VALUES (2)             | INSERT INTO t VALUES (3) |       | 1,2,3
          INSERT INTO t VALUES (2)             | DELETE FROM t            |       | 2
          INSERT INTO t VALUES (2)             | INSERT INTO t VALUES (2) | 23505 | 1,2
          INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING | INSERT INTO t VALUES (2) | 40001 | 1,2
          INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING | INSERT INTO t VALUES (3) |       | 1,2,3
          UPDATE t SET a = a + 1               | UPDATE t SET a = a + 10  | 40001 | 11
          TRUNCATE t; INSERT INTO t VALUES (2) | INSERT INTO t VALUES (3) | 40001 | 1,3
          DROP TABLE t                         | INSERT INTO t VALUES (3) | 40001 | 1,3
          INSERT INTO t VALUES (2)             | ALTER TABLE t ADD b int  | 40001 | 1
          INSERT INTO t VALUES (2)             | DROP TABLE t; CREATE TABLE t AS SELECT 7 a | 40001 | 7
          ALTER TABLE t RENAME TO u            | CREATE TABLE u (a int)   | 40001 | 1
          """)
  void losesNoConcurrentCommit(String pending, String concurrent, String state, String expectedRows)
      throws SQLException {
    runSql(ana, "CREATE TABLE t (a int PRIMARY KEY)", "INSERT INTO t VALUES (1)", "BEGIN", pending);
    runSql(otherAna, concurrent);
    assertThat(catchState(ana, "COMMIT")).isEqualTo(state);
    assertThat(runSql(administrator, "SELECT string_agg(a::text, ',' ORDER BY a) FROM t"))
        .containsExactly(expectedRows);
  }

  @Test
  void appendsFromSeveralPlannersAtOnce() throws Exception {
    runSql(ana, "CREATE TABLE t (a int)");
    List<Callable<Boolean>> writers = new ArrayList<>();
    for (Connection connection : List.of(ana, otherAna, administrator)) {
      writers.add(
          () -> {
            for (int number = 1; number <= 30; number++) {
              runSql(connection, "INSERT INTO t VALUES (" + number + ")");
              assertThat(runSql(connection, "SELECT count(*) = (SELECT count(*) FROM t) FROM t"))
                  .containsExactly("t");
            }
            return true;
          });
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Boolean> writer : threads.invokeAll(writers)) {
        writer.get();
      }
    }
    assertThat(runSql(ana, "SELECT count(*), sum(a) FROM t")).containsExactly("90|1395");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          max(a)                  | REVOKE SELECT ON v FROM bob                           | 42501
          min(a::text::uuid::text) | REVOKE SELECT ON v FROM bob                           | 42501
          max(a)                  | CREATE OR REPLACE VIEW v AS SELECT a FROM t WHERE a < 2 | 40001
          max(a)                  | COMMENT ON VIEW v IS 'unchanged'                      |
          """)
  void failsAVolatileQueryWhoseUserLosesAccess(String output, String change, String state)
      throws Exception {
    runSql(ana, "CREATE TABLE t AS SELECT 1 AS a", "CREATE VIEW v AS TABLE t");
    runSql(administrator, "GRANT SELECT ON v, sales.orders TO bob");
    try (Connection bob = nodes.get(1).connect("bob", "currentSchema=scratch")) {
      String query = "SELECT " + output + " FROM v, sales.orders WHERE a >= id AND random() < 2";
      assertThat(runDuringQuery(() -> catchState(bob, query), change, "INSERT INTO t VALUES (2)"))
          .isEqualTo(state);
    } finally {
      runSql(administrator, "REVOKE SELECT ON v, sales.orders FROM bob");
    }
  }

  @ParameterizedTest
  @CsvSource({"TABLE, TABLE", "VIEW, VIEW", "VIEW, TABLE"})
  void letsNoUncommittedRelationReplaceTheInputOfAView(String ownKind, String committedKind)
      throws SQLException {
    runSql(ana, "BEGIN", "CREATE " + ownKind + " t AS SELECT generate_series(1, 10) AS id");
    runSql(
        administrator,
        "CREATE " + committedKind + " t AS SELECT 1 AS id",
        "CREATE VIEW v AS SELECT id FROM sales.salaries WHERE id IN (TABLE t)",
        "GRANT SELECT ON v TO ana");
    try {
      assertThat(runSql(ana, "TABLE shunter.saved_tables")).isEmpty();
      assertThat(catchState(ana, "TABLE v")).isEqualTo("40001");
      assertThat(runSql(ana, "ROLLBACK", "TABLE v")).containsExactly("1");
    } finally {
      runSql(administrator, "REVOKE SELECT ON v FROM ana", "DROP " + committedKind + " t CASCADE");
    }
  }

  @Test
  void refusesAViewWhoseTableIsDroppedConcurrently() throws SQLException {
    runSql(ana, "CREATE TABLE t (a int)", "BEGIN", "CREATE VIEW v AS TABLE t");
    runSql(otherAna, "DROP TABLE t", "CREATE TABLE t (a int)");
    assertThat(catchState(ana, "COMMIT")).isEqualTo("40001");
    runSql(ana, "BEGIN", "DROP TABLE t");
    runSql(otherAna, "CREATE VIEW v AS TABLE t");
    assertThat(catchState(ana, "COMMIT")).isEqualTo("40001");
  }

  @Test
  void writesALargeAppendOnceBesideSmallOnes() throws Exception {
    runSql(ana, "CREATE TABLE t (a int PRIMARY KEY, b text)");
    runSql(
        ana, "BEGIN", "INSERT INTO t SELECT g, repeat('x', 200) FROM generate_series(1, 60000) g");
    List<Path> earlierFiles = listFiles();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<List<String>> commit = threads.submit(() -> runSql(ana, "COMMIT"));
      for (int key = -1; key >= -5; key--) {
        runSql(otherAna, "INSERT INTO t VALUES (" + key + ")");
      }
      commit.get();
    }
    assertThat(runSql(administrator, "SELECT count(*) FROM t")).containsExactly("60005");
    long byteCount = 0;
    for (Path file : Sets.difference(Set.copyOf(listFiles()), Set.copyOf(earlierFiles))) {
      byteCount += Files.size(file);
    }
    String size =
        runSql(ana, "SELECT byte_count FROM shunter.saved_tables WHERE table_name = 't'")
            .getFirst();
    assertThat(byteCount).isLessThan(Long.parseLong(size) * 3 / 2);
  }

  @Test
  void writesOneFileForEachOfAPlannersConcurrentAppends() throws Exception {
    runSql(ana, "CREATE TABLE t (a int)");
    int earlierFileCount = listFiles().size();
    Callable<List<String>> writer =
        () -> {
          try (Connection connection = nodes.getFirst().connect("ana")) {
            return runSql(connection, "INSERT INTO scratch.t VALUES (1)");
          }
        };
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<List<String>> result : threads.invokeAll(Collections.nCopies(8, writer))) {
        result.get();
      }
    }
    assertThat(runSql(otherAna, "SELECT count(*) FROM t")).containsExactly("8");
    assertThat(listFiles()).hasSize(earlierFileCount + 8);
  }

  @Test
  void runsAQueryOnceWhileAnotherTableChanges() throws Exception {
    runSql(ana, "CREATE TABLE t AS SELECT 1 AS id", "CREATE TABLE u (a int)");
    Multiset<String> scans = nodes.get(1).backend.scannedTableNames;
    scans.clear();
    String query = "SELECT id FROM t JOIN sales.orders USING (id)";
    assertThat(runDuringQuery(() -> runSql(otherAna, query), "INSERT INTO u VALUES (1)"))
        .containsExactly("1");
    assertThat(scans).containsExactly("sales.orders");
  }

  @Test
  void readsATableThatIsReplacedWhileTheQueryWaitsForItsTeam() throws Exception {
    runSql(ana, "CREATE TABLE t AS SELECT 1 AS a");
    runSql(administrator, "ALTER ROLE analysts SET shunter.team_queries = 1");
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    nodes.get(1).backend.statementStart = release;
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      try {
        Future<List<String>> running =
            startBlockedQuery(threads, () -> runSql(otherAna, "TABLE sales.orders"));
        String query = "SELECT a FROM t, sales.orders WHERE id = 1 AND random() < 2";
        Future<List<String>> waiting = threads.submit(() -> runSql(ana, query));
        waitUntil(
            () ->
                assertThat(runSql(administrator, "SELECT query FROM pg_stat_activity"))
                    .contains(query));
        runSql(
            administrator,
            "BEGIN",
            "DROP TABLE t",
            "SET LOCAL ROLE ana",
            "CREATE TABLE t AS SELECT 2 AS a",
            "COMMIT");
        release.complete(true);
        assertThat(running.get()).hasSize(10);
        assertThat(waiting.get()).containsExactly("2");
      } finally {
        release.complete(true);
        runSql(administrator, "ALTER ROLE analysts RESET shunter.team_queries");
      }
    }
  }

  @Test
  void keepsTheMeaningOfDefaultsAndChecks() throws SQLException {
    runSql(
        ana,
        "SET TIME ZONE 'UTC'",
        """
        CREATE TABLE t (
          a timestamptz DEFAULT '2020-01-02'::timestamptz CHECK (t.a >= '2020-01-01'),
          b timestamptz DEFAULT 'now'::timestamptz)""",
        "ALTER TABLE t RENAME TO u",
        "INSERT INTO u DEFAULT VALUES");
    runSql(otherAna, "SET TIME ZONE 'Asia/Tokyo'", "INSERT INTO u DEFAULT VALUES");
    assertThat(catchState(otherAna, "INSERT INTO u VALUES ('2019-12-31 20:00Z')"))
        .isEqualTo("23514");
    assertThat(runSql(ana, "SELECT count(*), count(DISTINCT a), count(DISTINCT b) FROM u"))
        .containsExactly("2|1|1");
  }

  @Test
  void repeatsReadsUnderRepeatableRead() throws SQLException {
    runSql(
        ana, "CREATE TABLE t AS SELECT 1 AS a", "BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE t");
    runSql(otherAna, "INSERT INTO t VALUES (2)");
    assertThat(runSql(ana, "TABLE t")).containsExactly("1");
    assertThat(runSql(ana, "COMMIT", "TABLE t")).containsExactly("1", "2");
  }

  @Test
  void letsOnlyTheOwnerWriteAndOnlyGranteesRead() throws SQLException {
    runSql(ana, "CREATE TABLE t AS SELECT 1 AS a", "CREATE MATERIALIZED VIEW m AS TABLE t");
    try (Connection bob = nodes.get(1).connect("bob", "currentSchema=scratch")) {
      assertThat(catchState(bob, "TABLE t")).isEqualTo("42501");
      assertThat(runSql(bob, "TABLE shunter.saved_tables")).isEmpty();
      assertThat(runSql(bob, "SELECT FROM pg_class WHERE relname IN ('t', 'm')")).isEmpty();
      runSql(administrator, "GRANT SELECT ON scratch.t, scratch.m TO bob");
      assertThat(runSql(bob, "TABLE t")).containsExactly("1");
      for (String text :
          List.of(
              "INSERT INTO t VALUES (2)",
              "UPDATE t SET a = 2",
              "DELETE FROM t",
              "TRUNCATE t",
              "COPY t FROM STDIN",
              "CREATE UNIQUE INDEX ON t (a)",
              "ALTER TABLE t ADD b int",
              "ALTER TABLE t RENAME TO u",
              "COMMENT ON TABLE t IS 'x'",
              "CREATE SCHEMA other",
              "DROP SCHEMA scratch CASCADE",
              "DROP TABLE t CASCADE",
              "CREATE TABLE u (a int)",
              "REFRESH MATERIALIZED VIEW m",
              "ALTER MATERIALIZED VIEW m SET (refresh_interval = '1 s')",
              "DROP MATERIALIZED VIEW m")) {
        assertThat(catchState(bob, text)).as(text).isEqualTo("42501");
      }
      assertThat(runSql(bob, "SELECT table_name, owner, row_count FROM shunter.saved_tables"))
          .containsExactlyInAnyOrder("t|ana|1", "m|ana|1");
    } finally {
      runSql(administrator, "REVOKE SELECT ON scratch.t, scratch.m FROM bob");
    }
  }

  @Test
  void refreshesWithTheOwnersIdentityAndCurrentGrants() throws SQLException {
    runSql(administrator, "GRANT SELECT ON sales.salaries TO ana");
    runSql(
        ana,
        "CREATE MATERIALIZED VIEW m AS SELECT current_user AS who, count(*) FROM sales.salaries");
    runSql(administrator, "REFRESH MATERIALIZED VIEW m");
    assertThat(runSql(administrator, "SELECT current_user, * FROM m"))
        .containsExactly("admin|ana|10");
    runSql(administrator, "REVOKE SELECT ON sales.salaries FROM ana");
    assertThat(catchState(administrator, "REFRESH MATERIALIZED VIEW m")).isEqualTo("42501");
    assertThat(runSql(ana, "TABLE m")).containsExactly("ana|10");
  }

  @Test
  void refreshesOnAnIntervalAndKeepsTheRowsAfterAFailure() throws SQLException {
    runSql(
        ana,
        "CREATE TABLE t AS SELECT 1 AS a",
        "CREATE MATERIALIZED VIEW m WITH (refresh_interval = '1 s') AS SELECT 10 / a AS b FROM t",
        "UPDATE t SET a = 2");
    waitUntil(() -> assertThat(runSql(otherAna, "TABLE m")).containsExactly("5"));
    runSql(ana, "UPDATE t SET a = 0");
    String failures =
        "SELECT FROM shunter.query_history q WHERE q::text LIKE '%REFRESH%division by zero%'";
    waitUntil(() -> assertThat(runSql(ana, failures)).isNotEmpty());
    assertThat(runSql(otherAna, "TABLE m")).containsExactly("5");
    runSql(ana, "UPDATE t SET a = 5");
    waitUntil(() -> assertThat(runSql(otherAna, "TABLE m")).containsExactly("2"));
    waitUntil(() -> runSql(ana, "ALTER MATERIALIZED VIEW m RESET (refresh_interval)"));
    assertThat(
            runSql(ana, "SELECT refresh_seconds FROM shunter.saved_tables WHERE table_name = 'm'"))
        .containsExactly("null");
  }

  @Test
  void keepsTheOldVersionIfTheFilesExceedTheQuotaOrCannotBeWritten() throws Exception {
    runSql(ana, "CREATE TABLE t AS SELECT 'old' AS a");
    String insert = "INSERT INTO t SELECT md5(g::text) FROM generate_series(1, %d) g";
    assertThat(catchState(ana, insert.formatted(100_000))).isEqualTo("53400");
    Path moved = Files.move(workspace, workspace.resolveSibling("moved"));
    try {
      assertThat(catchState(ana, insert.formatted(1))).isEqualTo("58030");
      assertThat(catchState(otherAna, "TABLE t")).isEqualTo("58030");
    } finally {
      Files.move(moved, workspace);
    }
    assertThat(runSql(otherAna, "TABLE t")).containsExactly("old");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT scratch.t.a FROM scratch.t",
        "WITH t AS (SELECT a + 1 AS a FROM t) SELECT a - 1 AS a FROM t"
      })
  void refusesARenameThatWouldChangeAView(String query) throws SQLException {
    runSql(ana, "CREATE TABLE t AS SELECT 1 AS a", "CREATE VIEW v AS " + query);
    assertThat(catchState(ana, "ALTER TABLE t RENAME TO u")).isEqualTo("0A000");
    assertThat(runSql(otherAna, "TABLE v")).containsExactly("1");
  }

  @Test
  void detectsADamagedFile() throws Exception {
    List<Path> earlierFiles = listFiles();
    runSql(ana, "CREATE TABLE t AS SELECT 1 AS a");
    Path file =
        Iterables.getOnlyElement(
            Sets.difference(Set.copyOf(listFiles()), Set.copyOf(earlierFiles)));
    byte[] content = Files.readAllBytes(file);
    content[content.length / 8] ^= 1;
    Files.write(file, content);
    assertThat(catchState(otherAna, "TABLE t")).isEqualTo("XX001");
  }

  /** Commits {@code changes} while {@code query} waits for the second planner's backend. */
  private <T> T runDuringQuery(Callable<T> query, String... changes) throws Exception {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    nodes.get(1).backend.statementStart = release;
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      try {
        Future<T> rows = startBlockedQuery(threads, query);
        runSql(administrator, changes);
        release.complete(true);
        return rows.get();
      } finally {
        release.complete(true);
      }
    }
  }

  private static <T> Future<T> startBlockedQuery(ExecutorService threads, Callable<T> query) {
    Future<T> rows = threads.submit(query);
    waitUntil(
        () -> assertThat(nodes.get(1).backend.statementStart.getNumberOfDependents()).isPositive());
    return rows;
  }

  private static List<Path> listFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(workspace)) {
      return paths.filter(path -> path.toString().endsWith(".parquet")).toList();
    }
  }
}
