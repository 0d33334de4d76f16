package dev.shunter.server.query;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.engine.ClientQuery;
import dev.shunter.engine.QueryResult;
import dev.shunter.engine.execution.QueryRequest;
import dev.shunter.engine.execution.SessionProfile;
import dev.shunter.engine.report.QueryProgress;
import dev.shunter.engine.retry.RetryCause;
import dev.shunter.pgcatalog.node.NodeServices;
import dev.shunter.planner.search.Policy;
import dev.shunter.segments.table.TableCopy;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import dev.shunter.sql.AnalysisContext;
import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.Statement;
import dev.shunter.sql.StatementText;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The engine's steps for a query on copies, with a fake in place of the client's session. */
class QueryStateMachineTest {
  private static final String TEXT = "SELECT id FROM store.a";
  private static final long FAST_BARRIER_NANOS = Duration.ofMillis(1).toNanos();

  private final CopiedBackend store = new CopiedBackend("store");
  private final SqlException denial = new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "revoked");
  private String text = TEXT;
  private Policy.Kind policy = Policy.Kind.LOCAL;
  private TestNode node;
  private NodeServices services;

  /** Records the engine's calls. Its confirmation changes nothing. */
  private class FakeQuery implements ClientQuery {
    final List<String> calls = new ArrayList<>();
    final QueryProgress progress = new QueryProgress(System.nanoTime());
    QueryRequest request = bindQuery();

    @Override
    public QueryProgress getProgress() {
      return progress;
    }

    @Override
    public Duration getQueueTimeout() {
      return Duration.ZERO;
    }

    @Override
    public @Nullable QueryRequest findUnconfirmedRequest() {
      return request;
    }

    @Override
    public void confirmRights() {
      calls.add("confirm");
    }

    @Override
    public <T> T runAdmitted(Supplier<T> action) {
      calls.add("admit");
      return action.get();
    }

    @Override
    public QueryRequest createRequest() {
      calls.add("analyze");
      return request;
    }

    @Override
    public void verifyAccess() {
      calls.add("authorize");
    }

    @Override
    public @Nullable RetryCause validateResult(QueryResult result) {
      calls.add("validate");
      return null;
    }

    @Override
    public RetryCause diagnoseError(SqlException error, List<RetryCause> history) {
      throw error;
    }
  }

  @BeforeEach
  void copyTable(@TempDir Path directory) throws Exception {
    // Copies serve only while a version is cheaper to read than a statement, under any load.
    store.scanListener = () -> sleepUninterruptibly(Duration.ofMillis(500));
    node =
        new TestNode(
            directory,
            TestNode.BASE_CONFIGURATION + "  store: {type: store}\nexploration: {query_share: 0}\n",
            new MemoryBackend(),
            store);
    services = node.getServices();
    try (Connection connection = CopiedBackend.openConnection(node)) {
      CopiedBackend.waitForCopies(connection, TEXT);
    }
    // A searched plan avoids a barrier that was measured as slow, as it may be on a busy machine.
    waitUntil(
        () -> {
          TableCopy copy = services.backends().listCopies().getFirst();
          long barrierNanos = copy.findVersion().durations().barrierNanos();
          if (barrierNanos > FAST_BARRIER_NANOS) {
            copy.recordAvoidedBarrier();
          }
          assertThat(barrierNanos).isLessThanOrEqualTo(FAST_BARRIER_NANOS);
        });
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  /**
   * Each is the first execution of its plan, which has no timeout. The last also needs a statement.
   */
  @ParameterizedTest
  @CsvSource({
    "LOCAL, SELECT -id FROM store.a, true, 0",
    "CANDIDATE, SELECT -id FROM store.a, false, 0",
    "PINNED, SELECT a.id FROM store.a JOIN sales.orders USING (id), false, 1"
  })
  void readsTheBarrierWhileTheRightsAreConfirmed(
      Policy.Kind kind, String queryText, boolean isLocal, long statementCount) {
    policy = kind;
    text = queryText;
    AtomicInteger barrierCount = countBarriers();
    var testEnd = new CompletableFuture<Boolean>();
    FakeQuery query =
        new FakeQuery() {
          @Override
          public void confirmRights() {
            waitUntil(() -> assertThat(barrierCount).hasPositiveValue());
            store.barrierListener = _ -> testEnd.join();
          }
        };
    try {
      assertThat(countRows(query)).isEqualTo(10);
    } finally {
      testEnd.complete(true);
    }
    assertThat(query.progress.getLogEntry().run().plan().isLocal()).isEqualTo(isLocal);
    assertThat(query.progress.getLogEntry().usage().statementCount()).isEqualTo(statementCount);
  }

  @Test
  void requestsAnotherReadIndexIfTheConfirmationChangesTheRequest() {
    AtomicInteger barrierCount = countBarriers();
    FakeQuery query =
        new FakeQuery() {
          @Override
          public void confirmRights() {
            waitUntil(() -> assertThat(barrierCount).hasPositiveValue());
            store.rowCounts.put("a", 11L);
            request = bindQuery();
          }
        };
    assertThat(countRows(query)).isEqualTo(11);
  }

  @Test
  void runsNothingIfTheRightsAreRevoked() {
    store.barrierListener =
        _ -> {
          throw new SqlException(SqlState.FDW_ERROR, "the barrier quotes a hidden row");
        };
    FakeQuery query =
        new FakeQuery() {
          @Override
          public void confirmRights() {
            throw denial;
          }
        };
    assertThatThrownBy(() -> countRows(query)).isSameAs(denial);
    assertThat(query.calls).containsExactly("admit");
    assertThat(query.progress.takeSnapshot().phase()).isEqualTo(QueryProgress.Phase.PLANNING);
  }

  @Test
  void reportsNoErrorFromBeforeTheConfirmation() {
    FakeQuery query =
        new FakeQuery() {
          @Override
          public QueryRequest findUnconfirmedRequest() {
            throw denial;
          }
        };
    assertThat(countRows(query)).isEqualTo(10);
    assertThat(query.calls).containsExactly("admit", "confirm", "analyze", "authorize", "validate");
  }

  @Test
  void confirmsAndAdmitsOnceForAllRuns() {
    var conflict = new SqlException(SqlState.SERIALIZATION_FAILURE, "the columns have changed");
    FakeQuery query =
        new FakeQuery() {
          @Override
          public RetryCause validateResult(QueryResult result) {
            return new RetryCause.ChangedDefinition(conflict);
          }
        };
    assertThatThrownBy(() -> countRows(query)).isSameAs(conflict);
    assertThat(String.join(" ", query.calls))
        .isEqualTo("admit confirm" + " analyze authorize".repeat(4));
  }

  private AtomicInteger countBarriers() {
    AtomicInteger barrierCount = new AtomicInteger();
    store.barrierListener = _ -> barrierCount.incrementAndGet();
    return barrierCount;
  }

  private long countRows(ClientQuery query) {
    try (BatchSource rows = services.engine().execute(query).rows()) {
      return rows.getRowCount();
    }
  }

  private QueryRequest bindQuery() {
    var analysis =
        new AnalysisContext(services.backends().getCatalog(), List.of(), ZoneOffset.UTC, List.of());
    PreparedQuery query =
        ((Statement.Query) services.analyzer().analyze(new StatementText(text), analysis)).query();
    return new QueryRequest(
        query.getTemplate(),
        query.bindParameters(List.of(), new EvaluationContext(List.of(), ZoneOffset.UTC, 0, null)),
        text,
        "admin",
        true,
        new SessionProfile(() -> "admin"),
        new Policy(policy, 0),
        System.nanoTime() + Duration.ofHours(2).toNanos(),
        new CancellationToken(),
        Map.of());
  }
}
