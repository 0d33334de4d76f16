package dev.shunter.bench.peak;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.answer.AnswerCheck;
import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.environment.EnvironmentOptions;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.engine.Change;
import dev.shunter.sandbox.engine.WriteSession;
import dev.shunter.sandbox.engine.WriteSession.Acknowledgement;
import dev.shunter.sandbox.support.Tasks;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** The answer check of {@code bench peak}, on one PostgreSQL server with planted defects. */
class WriteLoadTest {
  private static final int READ_COUNT = 100;
  private static final Query LATEST_TOTALS =
      Query.createAdHoc(
          "latest_totals",
          """
          SELECT (SELECT sum(total_amount) FROM sales.orders), (SELECT sum(amount) FROM sales.order_lines),
              (SELECT sum(hub_id) FROM routes.shipment_stops),
              (SELECT h.code FROM routes.hubs h GROUP BY h.hub_id ORDER BY h.hub_id LIMIT 1)
          """);

  private interface CommitAction {
    void commitChanges(WriteSession session, List<Change> changes) throws Exception;
  }

  private static BenchEnvironment environment;

  @BeforeAll
  static void startEnvironment() {
    environment =
        new BenchEnvironment(
            CommandLine.populateCommand(
                new EnvironmentOptions(),
                "--data=" + SharedFixtures.getDataset().directory(),
                "--planners=0"));
  }

  @AfterAll
  static void stopEnvironment() {
    environment.close();
  }

  @Test
  void acceptsEveryAnswerOfACorrectServer() throws Exception {
    RunCheck check = runWriters(WriteLoadTest::commitAtomically);
    assertThat(check.answers()).isEqualTo(new AnswerCheck(READ_COUNT, List.of()));
    assertThat(check.hasPassed()).isTrue();
  }

  @Test
  void detectsACopyThatIs100MillisecondsStale() throws Exception {
    ScheduledExecutorService replication = Executors.newSingleThreadScheduledExecutor();
    try {
      RunCheck check =
          runWriters(
              (session, changes) ->
                  replication.schedule(
                      () -> commitAtomically(session, changes), 100, TimeUnit.MILLISECONDS));
      assertThat(check.answers().failures()).isNotEmpty();
    } finally {
      replication.shutdownNow();
    }
  }

  @Test
  void detectsHalfATransaction() throws Exception {
    RunCheck check =
        runWriters(
            (session, changes) -> {
              for (Change change : changes) {
                commitAtomically(session, List.of(change));
                Thread.sleep(1);
              }
            });
    assertThat(check.answers().failures()).isNotEmpty();
  }

  /** KA40 = KC31: the suspected cause of a violation without a wrong answer. */
  @Test
  void countsNoWrongAnswerForACommitWithAnUnknownOutcome() throws Exception {
    AtomicInteger commitCount = new AtomicInteger();
    RunCheck check =
        runWriters(
            (session, changes) -> {
              commitAtomically(session, changes);
              if (commitCount.incrementAndGet() == 30) {
                throw new SQLException("injected failure");
              }
            });
    assertThat(check.answers().failures()).isEmpty();
    assertThat(check.writerFailures().values()).singleElement().asString().contains("injected");
    assertThat(check.hasPassed()).isFalse();
  }

  /** LIM27. No state has these answers, and the timeout ends the search before that is certain. */
  @Test
  void failsARunWithUndecidedAnswers() throws Exception {
    RunCheck check =
        runWriters(
            WriteLoadTest::commitAtomically, WriteLoadTest::createWrongRecord, Duration.ZERO);
    assertThat(check.answers().failures()).isEmpty();
    assertThat(check.answers().undecided()).hasSize(1);
    assertThat(check.hasPassed()).isFalse();
  }

  /** Returns one record that spans all {@code records}, and lacks its only row. */
  private static List<QueryRecord> createWrongRecord(List<QueryRecord> records) {
    QueryRecord first = records.getFirst();
    Answer answer = new Answer(first.answer().columns(), List.of());
    return List.of(
        new QueryRecord(
            LATEST_TOTALS,
            first.startNanos(),
            first.startNanos(),
            records.getLast().endNanos(),
            0,
            -1,
            answer,
            null));
  }

  private static void commitAtomically(WriteSession session, List<Change> changes) {
    Tasks.runStep("commit", () -> session.commitChanges(changes, Acknowledgement.DURABLE));
  }

  private static RunCheck runWriters(CommitAction action) throws Exception {
    return runWriters(action, UnaryOperator.identity(), Duration.ofMinutes(1));
  }

  private static RunCheck runWriters(
      CommitAction action, UnaryOperator<List<QueryRecord>> rewrite, Duration searchTimeout)
      throws Exception {
    Target server = Target.createPostgres(environment, false);
    List<QueryRecord> records = new ArrayList<>();
    try (WriteSession session = server.writeSessions().openSession("sales");
        Connection reader = server.endpoints().getFirst().openConnection()) {
      Target target =
          new Target(
              "planted",
              server.endpoints(),
              Map.of(),
              false,
              server.rewrite(),
              _ -> (changes, _) -> action.commitChanges(session, changes),
              server.writerStateFile());
      WriteLoad load =
          new WriteLoad(environment, target, environment.getDomains().listHotKeys(), false);
      try (load) {
        while (records.size() < READ_COUNT) {
          long startNanos = System.nanoTime();
          Answer answer = Answer.executeQuery(reader, LATEST_TOTALS);
          records.add(
              new QueryRecord(
                  LATEST_TOTALS, startNanos, startNanos, System.nanoTime(), 0, -1, answer, null));
          Thread.sleep(10);
        }
      }
      return RunCheck.checkRun(
          environment, rewrite.apply(records), List.of(), load.createHistory(), searchTimeout);
    }
  }
}
