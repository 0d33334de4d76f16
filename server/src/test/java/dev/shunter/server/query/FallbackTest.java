package dev.shunter.server.query;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static dev.shunter.server.query.StallingBackend.containsNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A stalled statement never ends by itself, so an answer proves that a fallback has run. Without an
 * exploration budget no table is probed, so the plans do not depend on timing.
 */
class FallbackTest {
  private static final String JOIN =
      "SELECT b.parent FROM store.a JOIN store.b ON b.id = a.parent WHERE a.id = 5";
  private static final String AGGREGATE = "SELECT max(parent) FROM store.a WHERE id < 6";
  private static final List<String> EXPECTED = List.of("5");

  @TempDir private Path directory;
  private StallingBackend backend;
  private TestNode node;

  private void startNode(int workerCount, int connectionCount) throws Exception {
    backend = new StallingBackend(directory, workerCount);
    String configuration =
        TestNode.BASE_CONFIGURATION
            + "  store: {type: stalling, max_connections: %d}\nexploration: {query_share: 0}\n"
                .formatted(connectionCount);
    node = new TestNode(directory, configuration, new MemoryBackend(), backend);
    waitUntil(() -> runQuery("EXPLAIN SELECT id FROM store.a"));
  }

  @AfterEach
  void stopNode() {
    waitUntil(() -> assertThat(backend.getBusyWorkerCount()).isZero());
    node.close();
  }

  @Test
  void fallbackThatStallsIsReplacedByAnother() throws Exception {
    startNode(16, 32);
    // The join in the backend and the bind join stall, which leaves a scan of the whole table.
    backend.shouldStall = FallbackTest::readsPartOfB;
    assertThat(runQuery(JOIN)).isEqualTo(EXPECTED);
    assertThat(backend.stallCount).hasValueGreaterThan(1);
    assertThat(getLastReason()).isEqualTo("fallback");
  }

  @Test
  void stalledAggregateIsAnsweredByAFallback() throws Exception {
    startNode(16, 32);
    backend.shouldStall = fragment -> containsNode(fragment, PlanNode.Aggregate.class);
    assertThat(runQuery(AGGREGATE)).isEqualTo(EXPECTED);
    assertThat(getLastReason()).isEqualTo("fallback");
  }

  /** KC2: the fallbacks wait for the only worker, which a stalled incumbent has. */
  @ParameterizedTest
  @CsvSource({"1, 32, 1", "1, 32, 8", "1, 32, 30", "4, 16, 12"})
  void aggregatesThatOccupyEveryWorkerYieldToTheirFallbacks(
      int workerCount, int connectionCount, int clientCount) throws Exception {
    startNode(workerCount, connectionCount);
    backend.shouldStall = fragment -> containsNode(fragment, PlanNode.Aggregate.class);
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<List<String>> client = () -> runQuery(AGGREGATE);
      for (Future<List<String>> result :
          clients.invokeAll(Collections.nCopies(clientCount, client))) {
        assertThat(result.get()).isEqualTo(EXPECTED);
      }
    }
    assertThat(backend.stallCount).hasPositiveValue();
  }

  @Test
  void lateIncumbentAnswersIfItsFallbackStallsToo() throws Exception {
    startNode(16, 2);
    backend.shouldStall = _ -> true;
    try (ExecutorService client = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<List<String>> result = client.submit(() -> runQuery(AGGREGATE));
      waitUntil(() -> assertThat(backend.stallCount).hasValueGreaterThan(1));
      assertThat(backend.getBusyWorkerCount()).isLessThanOrEqualTo(1);
      backend.resumeStatementsUnless(fragment -> !containsNode(fragment, PlanNode.Aggregate.class));
      assertThat(result.get()).isEqualTo(EXPECTED);
    }
    assertThat(getLastReason()).isEqualTo("predicted");
  }

  /** KC4: the check of an overdue fallback waited for a carrier thread behind other queries. */
  @Test
  void overdueFallbackIsStoppedWhileAllCarrierThreadsAreBusy() throws Exception {
    startNode(16, 32);
    var isSaturated = new AtomicBoolean();
    var isReleased = new AtomicBoolean();
    backend.shouldStall =
        fragment -> {
          if (!containsNode(fragment, PlanNode.Aggregate.class) && !isSaturated.getAndSet(true)) {
            backend.cancellationCount.set(0);
            occupyCarrierThreads(isReleased);
          }
          return true;
        };
    try (ExecutorService client = Executors.newSingleThreadExecutor()) {
      Future<List<String>> result = client.submit(() -> runQuery(AGGREGATE));
      try {
        waitUntil(() -> assertThat(isSaturated).isTrue());
        waitUntil(() -> assertThat(backend.cancellationCount).hasPositiveValue());
      } finally {
        isReleased.set(true);
        backend.resumeStatementsUnless(_ -> false);
      }
      assertThat(result.get()).isEqualTo(EXPECTED);
    }
  }

  private static void occupyCarrierThreads(AtomicBoolean isReleased) {
    for (int index = 0; index < 4 * Runtime.getRuntime().availableProcessors(); index++) {
      Thread.startVirtualThread(
          () -> {
            while (!isReleased.get()) {
              Thread.onSpinWait();
            }
          });
    }
  }

  @Test
  void queryWithAVolatileFunctionGetsNoFallback() throws Exception {
    startNode(16, 32);
    backend.shouldStall = fragment -> containsNode(fragment, PlanNode.Aggregate.class);
    String text =
        AGGREGATE.replace(
            "max(parent)", "set_config('application_name', max(parent)::text, false)");
    try (ExecutorService client = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<List<String>> result = client.submit(() -> runQuery(text));
      waitUntil(() -> assertThat(backend.stallCount).hasPositiveValue());
      for (int index = 0; index < 3; index++) {
        assertThat(runQuery(AGGREGATE)).isEqualTo(EXPECTED);
      }
      assertThat(result).isNotDone();
      backend.resumeStatementsUnless(_ -> false);
      assertThat(result.get()).isEqualTo(EXPECTED);
    }
  }

  @Test
  void errorOfAFallbackDoesNotFailTheQuery() throws Exception {
    startNode(16, 32);
    var hasFailed = new AtomicBoolean();
    backend.shouldStall =
        fragment -> {
          if (containsNode(fragment, PlanNode.Aggregate.class)) {
            return !hasFailed.get();
          }
          hasFailed.set(true);
          throw new SqlException(SqlState.OUT_OF_MEMORY, "out of memory");
        };
    assertThat(runQuery(AGGREGATE)).isEqualTo(EXPECTED);
    assertThat(hasFailed).isTrue();
  }

  /** HIST505: the model may expect less than this planner's link to the backend allows. */
  @Test
  void statementThatTakesTwoRoundTripsGetsNoFallback() throws Exception {
    startNode(16, 32);
    Duration roundTrip = Duration.ofMillis(900);
    var checkCount = new AtomicInteger();
    backend.healthListener =
        () -> {
          checkCount.incrementAndGet();
          Uninterruptibles.sleepUninterruptibly(roundTrip);
        };
    waitUntil(() -> assertThat(checkCount).hasValueGreaterThan(6));
    backend.shouldStall = fragment -> containsNode(fragment, PlanNode.Aggregate.class);
    try (ExecutorService client = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<List<String>> result = client.submit(() -> runQuery(AGGREGATE));
      waitUntil(() -> assertThat(backend.stallCount).hasPositiveValue());
      Thread.sleep(roundTrip.multipliedBy(2));
      backend.resumeStatementsUnless(_ -> false);
      assertThat(result.get()).isEqualTo(EXPECTED);
    }
    assertThat(getLastReason()).isEqualTo("predicted");
  }

  /** STR308, HIST308 and REV6: the query's timeouts were never checked again. */
  @Test
  void failedTimeoutCheckIsRepeated() throws Exception {
    startNode(16, 32);
    var hasFailed = new AtomicBoolean();
    backend.shouldStall = fragment -> containsNode(fragment, PlanNode.Aggregate.class);
    backend.translationListener =
        () -> {
          // Only the search for a fallback translates while the statement stalls.
          if (backend.stallCount.get() > 0 && !hasFailed.getAndSet(true)) {
            throw new IllegalStateException("thrown by the test");
          }
        };
    assertThat(runQuery(AGGREGATE)).isEqualTo(EXPECTED);
    assertThat(hasFailed).isTrue();
  }

  @Test
  void cancellationEndsEveryRun() throws Exception {
    startNode(16, 32);
    backend.shouldStall = _ -> true;
    try (Connection connection = node.connect("admin");
        Statement statement = connection.createStatement();
        ExecutorService client = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<String> state = client.submit(() -> catchState(() -> statement.execute(JOIN)));
      waitUntil(() -> assertThat(backend.stallCount).hasValueGreaterThan(1));
      statement.cancel();
      assertThat(state.get()).isEqualTo("57014");
    }
  }

  private static boolean readsPartOfB(PlanNode fragment) {
    return containsNode(fragment, PlanNode.Filter.class) && readsTable(fragment, "b");
  }

  private static boolean readsTable(PlanNode node, String name) {
    return node instanceof PlanNode.Scan scan
        ? scan.table().name().equals(name)
        : Plans.getChildren(node).stream().anyMatch(child -> readsTable(child, name));
  }

  private List<String> runQuery(String text) throws SQLException {
    try (Connection connection = node.connect("admin")) {
      return runSql(connection, "SET statement_timeout = '120s'", text);
    }
  }

  private String getLastReason() throws SQLException {
    return runQuery("SELECT reason FROM shunter.queries ORDER BY query_id").getLast();
  }
}
