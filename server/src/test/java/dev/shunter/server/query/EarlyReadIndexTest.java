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
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A change that arrives between a local plan's choice and the majority round precedes its run. */
class EarlyReadIndexTest {
  private static final String QUERY = "SELECT id FROM team.items";

  private final CopiedBackend store = new CopiedBackend("store");
  private TestNode node;
  private Connection owner;
  private Connection reader;

  @BeforeEach
  void copyTable(@TempDir Path directory) throws Exception {
    store.rowCounts.put("a", 5000L);
    // Copies serve only while a version is cheaper to read than a statement, under any load.
    store.scanListener = () -> sleepUninterruptibly(Duration.ofMillis(500));
    node =
        new TestNode(
            directory,
            TestNode.BASE_CONFIGURATION + "  store: {type: store}\nexploration: {query_share: 0}\n",
            new MemoryBackend(),
            store);
    owner = node.connect("admin");
    CopiedBackend.waitForCopies(owner, "SELECT id FROM store.a");
    waitUntil(() -> runSql(owner, "GRANT SELECT ON store.a TO ana"));
    runSql(
        owner,
        "CREATE VIEW team.items AS SELECT id FROM store.a WHERE id < 3",
        "GRANT SELECT ON team.items TO ana");
    reader = node.connect("ana");

    waitUntil(
        () -> {
          for (int index = 0; index < 5; index++) {
            assertThat(runSql(reader, QUERY)).containsExactly("1", "2");
            assertThat(listPlacements().getLast()).startsWith("local(");
          }
        });
  }

  @AfterEach
  void stopNode() throws SQLException {
    reader.close();
    owner.close();
    node.close();
  }

  @Test
  void readsNoRowAfterARevocation() throws SQLException {
    String hitCount = "SELECT copy_read_count FROM shunter.backends WHERE name = 'store'";
    List<String> expectedHitCount = runSql(owner, hitCount);
    runBeforeReadIndex("REVOKE SELECT ON team.items FROM ana");

    assertThat(catchState(reader, QUERY)).isEqualTo("42501");
    assertThat(runSql(owner, hitCount)).isEqualTo(expectedHitCount);
  }

  @Test
  void runsOnlyTheNewDefinitionOfAView() throws SQLException {
    int runCount = listPlacements().size();
    runBeforeReadIndex("CREATE OR REPLACE VIEW team.items AS SELECT id FROM store.a WHERE id = 7");

    assertThat(runSql(reader, QUERY)).containsExactly("7");
    assertThat(listPlacements()).hasSize(runCount + 1);
  }

  @Test
  void searchedPlanReusesTheReadIndexOfAnAbandonedLocalPlan() throws SQLException {
    var testEnd = new CompletableFuture<Boolean>();
    store.barrierListener = _ -> store.barrierListener = _ -> testEnd.join();
    try {
      assertThat(
              runSql(
                  owner,
                  "SELECT count(*) FROM store.a x, store.a y WHERE (x.id + y.id) % 5000 = 0"))
          .containsExactly("5000");
    } finally {
      testEnd.complete(true);
    }
    assertThat(
            runSql(
                owner,
                "SELECT placement LIKE 'local%', statement_count FROM shunter.local_queries WHERE observation_id = current_setting('shunter.last_observation_id')"))
        .containsExactly("f|0");
  }

  /** WEB600. */
  @Test
  void namesTheBackendOfAReadIndexThatTheQueryWaitsFor() throws Exception {
    var barrierEnd = new CompletableFuture<Boolean>();
    store.barrierListener = _ -> barrierEnd.join();
    var state =
        CompletableFuture.supplyAsync(() -> catchState(reader, QUERY), Thread::startVirtualThread);
    try {
      waitUntil(
          () ->
              assertThat(
                      runSql(
                          owner,
                          "SELECT awaited_backends FROM shunter.running_queries WHERE user_name = 'ana'"))
                  .containsExactly("{store}"));
    } finally {
      barrierEnd.complete(true);
    }

    assertThat(state.get()).isNull();
    assertThat(
            runSql(
                    owner,
                    "SELECT times FROM shunter.local_queries WHERE user_name = 'ana' ORDER BY query_id")
                .getLast())
        .contains("read_index:store");
  }

  @Test
  void explainAnalyzeNamesThePublisherOfAReadIndex() {
    store.barrierListener = _ -> sleepUninterruptibly(Duration.ofMillis(20));

    waitUntil(
        () ->
            assertThat(runSql(owner, "EXPLAIN ANALYZE " + QUERY))
                .anyMatch(line -> line.startsWith("Publisher of store: ")));
  }

  private void runBeforeReadIndex(String command) {
    store.readIndexActions.add(() -> assertThat(catchState(owner, command)).isNull());
  }

  private List<String> listPlacements() throws SQLException {
    return runSql(
        owner,
        "SELECT placement FROM shunter.local_queries WHERE text = '%s' ORDER BY finished_at"
            .formatted(QUERY));
  }
}
