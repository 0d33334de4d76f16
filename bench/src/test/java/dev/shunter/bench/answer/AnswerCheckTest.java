package dev.shunter.bench.answer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.write.Commit;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AnswerCheckTest {
  /** Each pass opens this many connections. */
  private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();

  private static final int COMMIT_COUNT = 10;

  private final CountDownLatch searchingThreads = new CountDownLatch(Math.min(2, THREAD_COUNT));
  private final AtomicBoolean hasSearchedAlone = new AtomicBoolean();
  private final AtomicInteger connectionCount = new AtomicInteger();

  /** LIM27: the answers of one dashboard query were searched one after another, on one core. */
  @Test
  void searchesTheUndecidedAnswersOfOneQueryConcurrently() {
    List<Commit> commits =
        LongStream.rangeClosed(1, COMMIT_COUNT)
            .mapToObj(index -> BackendStatesTest.createCommit(2 * index, 2 * index + 1))
            .toList();

    AnswerCheck check =
        AnswerCheck.checkAnswers(
            List.of(createRecord(0), createRecord(1)),
            this::openConnection,
            new WriteHistory(commits),
            Duration.ofHours(1));

    assertThat(check.failures()).hasSize(2);
    assertThat(connectionCount).as("the connections of two passes").hasValue(2 * THREAD_COUNT);
    assertThat(hasSearchedAlone).isFalse();
  }

  /** Returns an answer of a query that overlaps all commits. */
  private static QueryRecord createRecord(long startNanos) {
    Query query = Query.createAdHoc("tile", "TABLE sales.orders");
    Answer answer = new Answer(List.of(), List.of());
    return new QueryRecord(query, startNanos, startNanos, 3 * COMMIT_COUNT, 0, -1, answer, null);
  }

  /** Every query fails. After the first pass, a connection's first one waits for another's. */
  private Connection openConnection() {
    AtomicBoolean mustWait = new AtomicBoolean(connectionCount.getAndIncrement() >= THREAD_COUNT);
    Statement statement =
        Reflection.newProxy(
            Statement.class,
            (_, method, _) -> {
              if (!method.getName().equals("executeQuery")) {
                return false;
              }
              if (mustWait.getAndSet(false)) {
                searchingThreads.countDown();
                hasSearchedAlone.compareAndSet(false, !searchingThreads.await(1, TimeUnit.MINUTES));
              }
              throw new SQLException("no state has the recorded answer");
            });
    return Reflection.newProxy(
        Connection.class,
        (_, method, _) -> method.getName().equals("createStatement") ? statement : false);
  }
}
