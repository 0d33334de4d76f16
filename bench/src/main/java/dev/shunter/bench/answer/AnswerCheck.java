package dev.shunter.bench.answer;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The result of comparing recorded answers with a reference server.
 *
 * @param failures one description per wrong answer
 */
public record AnswerCheck(int checkedCount, List<String> failures) {
  private static final int PRINTED_FAILURE_COUNT = 10;

  private interface QueryAction {
    void run(Connection connection, Query query) throws SQLException;
  }

  /** Runs each distinct query once on the reference, and compares all its recorded answers. */
  public static AnswerCheck checkAnswers(
      List<QueryRecord> records, Callable<Connection> reference) {
    return checkAnswers(records, reference, (_, _) -> {});
  }

  /** Also passes each wrong answer and its difference to {@code listener}, on several threads. */
  public static AnswerCheck checkAnswers(
      List<QueryRecord> records,
      Callable<Connection> reference,
      BiConsumer<QueryRecord, String> listener) {
    Map<Query, List<QueryRecord>> recordsByQuery = new LinkedHashMap<>();
    for (QueryRecord record : records) {
      if (record.answer() != null) {
        recordsByQuery.computeIfAbsent(record.query(), _ -> new ArrayList<>(1)).add(record);
      }
    }
    Queue<String> failures = new ConcurrentLinkedQueue<>();
    runOnAllCores(
        recordsByQuery.keySet(),
        reference,
        (connection, query) -> {
          Function<Answer, @Nullable String> comparison = createComparison(connection, query);
          for (QueryRecord record : requireNonNull(recordsByQuery.get(query))) {
            if (comparison.apply(requireNonNull(record.answer())) instanceof String difference) {
              failures.add(query.templateName() + ": " + difference + "\n    " + query);
              listener.accept(record, difference);
            }
          }
        });
    return new AnswerCheck(
        recordsByQuery.values().stream().mapToInt(List::size).sum(), List.copyOf(failures));
  }

  /** Returns the reference's answer to each query. */
  public static Map<Query, Answer> computeAnswers(
      Collection<Query> queries, Callable<Connection> reference) {
    Map<Query, Answer> answers = new ConcurrentHashMap<>();
    runOnAllCores(
        queries,
        reference,
        (connection, query) -> answers.put(query, Answer.executeQuery(connection, query)));
    return answers;
  }

  public void printSummary() {
    System.out.printf("Answers: %d checked, %d wrong%n", checkedCount, failures.size());
    failures.stream()
        .limit(PRINTED_FAILURE_COUNT)
        .forEach(failure -> System.out.println("  " + failure));
  }

  private static void runOnAllCores(
      Collection<Query> queries, Callable<Connection> reference, QueryAction action) {
    Queue<Query> pending = new ConcurrentLinkedQueue<>(queries);
    Tasks.runConcurrently(
        "query the reference",
        Collections.nCopies(Runtime.getRuntime().availableProcessors(), pending),
        queue -> {
          try (Connection connection = reference.call()) {
            for (Query query = queue.poll(); query != null; query = queue.poll()) {
              action.run(connection, query);
            }
          }
        });
  }

  private static Function<Answer, @Nullable String> createComparison(
      Connection connection, Query query) throws SQLException {
    try {
      Answer expected = Answer.executeQuery(connection, query);
      return answer -> AnswerComparison.findDifference(query, expected, answer);
    } catch (SQLException e) {
      if (connection.isClosed()) {
        throw e;
      }
      return _ -> "expected the error " + e.getMessage();
    }
  }
}
