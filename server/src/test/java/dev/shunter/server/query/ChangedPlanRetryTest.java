package dev.shunter.server.query;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static dev.shunter.server.query.StallingBackend.containsNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.engine.report.QueryLog;
import dev.shunter.executor.memory.QueryMemoryException;
import dev.shunter.model.Model;
import dev.shunter.model.Observation;
import dev.shunter.model.PlanSample;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The causes of a retry that need a backend with several plans, or with copies. */
class ChangedPlanRetryTest {
  private final CopiedBackend copied = new CopiedBackend("copied");
  private StallingBackend store;
  private TestNode node;
  private Connection connection;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    store = new StallingBackend(directory, 16);
    String backends = "  store: {type: stalling}\n  copied: {type: copied}\n";
    node =
        new TestNode(
            directory,
            TestNode.BASE_CONFIGURATION + backends + "exploration: {query_share: 0}\n",
            new MemoryBackend(),
            store,
            copied);
    connection = CopiedBackend.openConnection(node);
    waitUntil(() -> runSql(connection, "EXPLAIN SELECT 1 FROM store.a, copied.a b, sales.orders"));
  }

  @AfterEach
  void stopNode() throws SQLException {
    connection.close();
    node.close();
  }

  @Test
  void sendsNoKeysAfterTheyHaveExceededTheMemory() throws SQLException {
    store.shouldStall =
        fragment -> {
          if (containsNode(fragment, PlanNode.Filter.class)) {
            throw new QueryMemoryException("the keys do not fit");
          }
          return false;
        };

    assertThat(
            runSql(
                connection,
                "SET shunter.policy = bind",
                "SELECT a.parent FROM store.a JOIN sales.orders USING (id) WHERE orders.id % 10 = 7"))
        .containsExactly("7");
    assertThat(getLastEntry().runCount()).isEqualTo(2);
  }

  /** A volatile query has no fallback, which could change its plan too. */
  @Test
  void runsAgainIfANewerModelForbidsThePlan() throws Exception {
    String query = "SELECT max(parent), random() < 2 FROM store.a";
    runSql(connection, "SET shunter.policy = pull", query, "RESET shunter.policy");
    PhysicalPlan pulled = getLastEntry().run().plan();
    runSql(connection, query);
    QueryLog.Entry incumbent = getLastEntry();
    assertThat(incumbent.run().plan().getPlanId()).isNotEqualTo(pulled.getPlanId());
    waitUntilBestKnown(incumbent.classKey(), incumbent.run().plan());
    store.shouldStall = fragment -> containsNode(fragment, PlanNode.Aggregate.class);

    var rows = new CompletableFuture<List<String>>();
    Thread.startVirtualThread(
        () -> {
          try {
            rows.complete(runSql(connection, query));
          } catch (SQLException error) {
            rows.completeExceptionally(error);
          }
        });
    try {
      waitUntil(() -> assertThat(store.stallCount).hasPositiveValue());
      addWinningPairs(incumbent, pulled);
      waitUntilBestKnown(incumbent.classKey(), pulled);
    } finally {
      store.resumeStatementsUnless(_ -> false);
    }

    assertThat(rows.get()).containsExactly("100|t");
    assertThat(getLastEntry().run().plan().getPlanId()).isEqualTo(pulled.getPlanId());
  }

  /** The table {@code a} changes after its barrier, and before the session that reads {@code b}. */
  @Test
  void repeatsARunWhoseCopyDiffersFromItsSnapshot() {
    copied.untrackedTables.add("b");
    copied.scanListener = () -> sleepUninterruptibly(Duration.ofMillis(200));
    CopiedBackend.waitForCopies(connection, "SELECT id FROM copied.a");
    copied.newerRowCounts.put("a", 9L);

    // A run whose read index is late sends a statement instead, and is not repeated.
    String query =
        "SELECT count(*) FROM (SELECT id FROM copied.a UNION ALL SELECT id FROM copied.b) u";
    Set<String> counts = ConcurrentHashMap.newKeySet();
    waitUntil(
        () -> {
          counts.addAll(runSql(connection, query));
          assertThat(getLastEntry().runCount()).isEqualTo(2);
        });
    assertThat(counts).containsExactly("19");
  }

  private void addWinningPairs(QueryLog.Entry incumbent, PhysicalPlan winner) {
    var sample =
        new PlanSample(
            incumbent.templateId(),
            incumbent.classKey(),
            winner.getPlanId(),
            winner.getRecipe(),
            1000,
            1000,
            0,
            false,
            incumbent.run().plan().getPlanId(),
            1_000_000,
            1_000_000);
    var observation =
        new Observation(
            System.currentTimeMillis(),
            false,
            Collections.nCopies(5, sample),
            List.of(),
            List.of(),
            List.of());
    ClusterNode<Model> cluster = node.getServices().cluster();
    cluster.appendAsync(ObservationCodec.encodeObservation(observation, cluster.getWriteFormat()));
  }

  private void waitUntilBestKnown(long classKey, PhysicalPlan plan) {
    waitUntil(
        () ->
            assertThat(
                    node.getServices()
                        .cluster()
                        .getCurrentModel()
                        .model()
                        .histories()
                        .find(classKey))
                .isNotNull()
                .returns(plan.getPlanId(), history -> history.getBestPlan().planId()));
  }

  private QueryLog.Entry getLastEntry() {
    return node.getServices().engine().getLog().listEntriesAfter(0).getLast();
  }
}
