package dev.shunter.server.query;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.planner.search.PushdownLevel;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Each cause repeats a query as often as it may, and all runs have the statement's deadline. */
class RetryCauseTest {
  private static final String COUNT = "SELECT count(id) FROM sales.orders";

  private static TestNode node;

  /** Each precedes one session of the test's query. */
  private final Queue<Runnable> faults = new ConcurrentLinkedQueue<>();

  private final List<Long> sessionDeadlines = new CopyOnWriteArrayList<>();
  private Connection connection;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws Exception {
    node =
        new TestNode(
            directory,
            TestNode.BASE_CONFIGURATION + "exploration: {query_share: 0}\n",
            new MemoryBackend());
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @BeforeEach
  void openConnection() throws SQLException {
    connection = CopiedBackend.openConnection(node);
    // A forced plan has no timeout, after which a slow machine would add runs.
    runSql(connection, "SET shunter.policy = pull");
    waitUntil(() -> runSql(connection, COUNT));
    node.backend.sessionListener = this::injectFault;
  }

  @AfterEach
  void closeConnection() throws SQLException {
    node.backend.sessionListener = _ -> {};
    connection.close();
  }

  @Test
  void repeatsAfterALostSnapshot() throws SQLException {
    addErrors(2, () -> new SnapshotChangedException("sales"));
    assertAnswer(COUNT, "10", 3);
  }

  @Test
  void failsIfEverySnapshotIsLost() {
    addErrors(100, () -> new SnapshotChangedException("sales"));
    assertThat(catchState(connection, COUNT)).isEqualTo("40001");
    assertThat(sessionDeadlines).hasSizeBetween(3, 9);
  }

  @Test
  void failsAtOnceIfTheConnectorHasRetried() {
    addErrors(1, () -> SnapshotChangedException.createNonRetryable("sales", "no remedy"));
    assertThat(catchState(connection, COUNT)).isEqualTo("40001");
    assertThat(sessionDeadlines).hasSize(1);
  }

  @Test
  void repeatsAfterAnyNumberOfPreemptions() throws SQLException {
    addErrors(30, () -> SnapshotChangedException.createPreemption("sales"));
    assertAnswer(COUNT, "10", 31);
  }

  @Test
  void endsEndlessPreemptionsAtTheStatementTimeout() {
    node.backend.sessionListener =
        _ -> {
          throw SnapshotChangedException.createPreemption("sales");
        };
    assertThat(catchState(connection, "SET statement_timeout = 200", COUNT)).isEqualTo("57014");
  }

  @Test
  void repeatsAfterARejectedPushdown() throws SQLException {
    addErrors(1, () -> new PushdownRejectedException("sales", "a value is out of range"));
    assertAnswer(COUNT, "10", 2);
  }

  @Test
  void failsIfBareScansAreRejected() {
    addErrors(100, () -> new PushdownRejectedException("sales", "a value is out of range"));
    assertThat(catchState(connection, COUNT)).isEqualTo("HV000");
    assertThat(sessionDeadlines).hasSizeLessThanOrEqualTo(PushdownLevel.values().length);
  }

  @Test
  void reportsAnOutageWithoutARetry() {
    addErrors(1, () -> new BackendUnavailableException("sales", "stopped by the test", null));
    assertThat(catchState(connection, COUNT)).isEqualTo("HV00N");
    assertThat(sessionDeadlines).hasSize(1);
  }

  @Test
  void analyzesAgainAfterAChangedTable() throws SQLException {
    faults.add(() -> node.backend.hasAddedColumn = !node.backend.hasAddedColumn);
    assertThat(runSql(connection, COUNT)).containsExactly("10");
    assertThat(sessionDeadlines).hasSizeGreaterThan(1);
    assertThat(Set.copyOf(sessionDeadlines)).hasSize(1);
  }

  @Test
  void copiesAChangedTableWithItsNewColumns() throws Exception {
    faults.add(() -> node.backend.hasAddedColumn = !node.backend.hasAddedColumn);
    var output = new StringWriter();

    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut("COPY sales.orders TO STDOUT", output);

    assertThat(sessionDeadlines).hasSizeGreaterThan(1);
    assertThat(Set.copyOf(sessionDeadlines)).hasSize(1);
    assertThat(output.toString().replace('\t', '|').replace("\\N", "null").lines())
        .containsExactlyElementsOf(runSql(connection, "TABLE sales.orders"));
  }

  @Test
  void runsALazierFormAfterAnErrorThatNoRowNeeds() throws SQLException {
    assertThat(
            runSql(
                connection,
                "SELECT max(CASE WHEN id > 10 THEN (SELECT id FROM sales.salaries) ELSE id END) FROM sales.orders"))
        .containsExactly("10");
    assertThat(Set.copyOf(sessionDeadlines)).hasSize(1);
  }

  @Test
  void repeatsOnlyOnceIfAViewChangesDuringEachRun() throws SQLException {
    replaceView(1);
    faults.add(() -> replaceView(2));
    faults.add(() -> replaceView(3));
    assertAnswer("SELECT divisor + (%s) FROM team.rate".formatted(COUNT), "12", 2);
  }

  @Test
  void repeatsAfterAnErrorOfAReplacedView() throws SQLException {
    replaceView(0);
    faults.add(() -> replaceView(2));
    assertThat(runSql(connection, "SELECT (%s) / divisor FROM team.rate".formatted(COUNT)))
        .containsExactly("5");
    assertThat(Set.copyOf(sessionDeadlines)).hasSize(1);
  }

  private void assertAnswer(String query, String expected, int runCount) throws SQLException {
    assertThat(runSql(connection, query)).containsExactly(expected);
    assertThat(sessionDeadlines)
        .isEqualTo(Collections.nCopies(runCount, sessionDeadlines.getFirst()));
  }

  private void addErrors(int count, Supplier<SqlException> error) {
    faults.addAll(
        Collections.<Runnable>nCopies(
            count,
            () -> {
              throw error.get();
            }));
  }

  private void injectFault(SessionOptions options) {
    // Probes have shorter timeouts than the test's connection.
    if (options.deadlineNanos() - System.nanoTime() > Duration.ofHours(1).toNanos()) {
      sessionDeadlines.add(options.deadlineNanos());
      if (faults.poll() instanceof Runnable fault) {
        fault.run();
      }
    }
  }

  private static void replaceView(int divisor) {
    assertThatCode(
            () -> {
              try (Connection owner = node.connect("admin")) {
                runSql(
                    owner,
                    "CREATE OR REPLACE VIEW team.rate AS SELECT %d AS divisor".formatted(divisor));
              }
            })
        .doesNotThrowAnyException();
  }
}
