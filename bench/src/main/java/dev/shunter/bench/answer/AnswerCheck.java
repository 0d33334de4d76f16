package dev.shunter.bench.answer;

import dev.shunter.bench.answer.ExpectedAnswers.Mismatch;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;

/**
 * The result of comparing recorded answers with a reference server.
 *
 * @param failures one description per wrong answer
 * @param undecided one description per answer that equals none of the states that were tried, where
 *     more were possible
 */
public record AnswerCheck(int checkedCount, List<String> failures, List<String> undecided) {
  private static final int PRINTED_FAILURE_COUNT = 10;

  /**
   * Beside writers each answer needs its own evaluation, so a frequent query is split over the
   * cores.
   */
  private static final int WRITTEN_GROUP_SIZE = 32;

  private static final int FIRST_EVALUATION_LIMIT = 4;
  private static final int LAST_EVALUATION_LIMIT = 65_536;

  private interface ReferenceAction<T> {
    void run(Connection connection, T element) throws SQLException;
  }

  public AnswerCheck(int checkedCount, List<String> failures) {
    this(checkedCount, failures, List.of());
  }

  /** Runs each distinct query once on the reference, and compares all its recorded answers. */
  public static AnswerCheck checkAnswers(
      List<QueryRecord> records, Callable<Connection> reference) {
    return checkAnswers(records, reference, (_, _) -> {});
  }

  public static AnswerCheck checkAnswers(
      List<QueryRecord> records,
      Callable<Connection> reference,
      WriteHistory history,
      Duration searchTimeout) {
    return checkAnswers(records, reference, ReferenceEngine.POSTGRESQL, history, searchTimeout);
  }

  /**
   * Checks answers that ran beside {@code history}, whose row versions the reference holds. Each
   * pass tries more states for the undecided answers, until {@code searchTimeout} after the first.
   */
  public static AnswerCheck checkAnswers(
      List<QueryRecord> records,
      Callable<Connection> reference,
      ReferenceEngine engine,
      WriteHistory history,
      Duration searchTimeout) {
    Map<QueryRecord, Mismatch> mismatches = Collections.synchronizedMap(new IdentityHashMap<>());
    updateMismatches(
        mismatches, records, reference, engine, history, FIRST_EVALUATION_LIMIT, Instant.MAX);
    Instant deadline = Instant.now().plus(searchTimeout);
    for (int limit = 4 * FIRST_EVALUATION_LIMIT; limit <= LAST_EVALUATION_LIMIT; limit *= 4) {
      List<QueryRecord> undecided =
          mismatches.entrySet().stream()
              .filter(entry -> !entry.getValue().isCertain())
              .map(Map.Entry::getKey)
              .toList();
      if (undecided.isEmpty() || !Instant.now().isBefore(deadline)) {
        break;
      }
      System.out.printf(
          "Trying up to %d states for each of %d undecided answers; %d s are left%n",
          limit, undecided.size(), Duration.between(Instant.now(), deadline).toSeconds());
      updateMismatches(mismatches, undecided, reference, engine, history, limit, deadline);
    }
    return summarizeMismatches(records, mismatches);
  }

  /** Also passes each wrong answer and its difference to {@code listener}, on several threads. */
  public static AnswerCheck checkAnswers(
      List<QueryRecord> records,
      Callable<Connection> reference,
      BiConsumer<QueryRecord, String> listener) {
    Map<QueryRecord, Mismatch> mismatches = Collections.synchronizedMap(new IdentityHashMap<>());
    updateMismatches(
        mismatches,
        records,
        reference,
        ReferenceEngine.POSTGRESQL,
        WriteHistory.EMPTY,
        1,
        Instant.MAX);
    mismatches.forEach((record, mismatch) -> listener.accept(record, mismatch.description()));
    return summarizeMismatches(records, mismatches);
  }

  private static AnswerCheck summarizeMismatches(
      List<QueryRecord> records, Map<QueryRecord, Mismatch> mismatches) {
    List<String> failures = new ArrayList<>();
    List<String> undecided = new ArrayList<>();
    for (QueryRecord record : records) {
      if (mismatches.get(record) instanceof Mismatch mismatch) {
        (mismatch.isCertain() ? failures : undecided)
            .add(
                record.query().templateName()
                    + ": "
                    + mismatch.description()
                    + "\n    "
                    + record.query());
      }
    }
    int answerCount = (int) records.stream().filter(record -> record.answer() != null).count();
    return new AnswerCheck(answerCount - undecided.size(), failures, undecided);
  }

  private static void updateMismatches(
      Map<QueryRecord, Mismatch> mismatches,
      List<QueryRecord> records,
      Callable<Connection> reference,
      ReferenceEngine engine,
      WriteHistory history,
      int evaluationLimit,
      Instant deadline) {
    Map<Query, List<QueryRecord>> recordsByQuery = new LinkedHashMap<>();
    for (QueryRecord record : records) {
      if (record.answer() != null) {
        recordsByQuery.computeIfAbsent(record.query(), _ -> new ArrayList<>(1)).add(record);
      }
    }
    // A search takes many evaluations, and most undecided answers belong to a few queries.
    int writtenGroupSize = evaluationLimit > FIRST_EVALUATION_LIMIT ? 1 : WRITTEN_GROUP_SIZE;
    int groupSize = history.getStreams().isEmpty() ? Math.max(1, records.size()) : writtenGroupSize;
    List<List<QueryRecord>> groups = new ArrayList<>();
    for (List<QueryRecord> equal : recordsByQuery.values()) {
      for (int start = 0; start < equal.size(); start += groupSize) {
        groups.add(equal.subList(start, Math.min(start + groupSize, equal.size())));
      }
    }
    runOnAllCores(
        groups,
        reference,
        (connection, group) -> {
          Query query = group.getFirst().query();
          var expected = new ExpectedAnswers(connection, engine, query, history);
          for (QueryRecord record : group) {
            if (Instant.now().isBefore(deadline)) {
              Mismatch mismatch = expected.findMismatch(record, evaluationLimit, deadline);
              mismatches.compute(record, (_, _) -> mismatch);
            }
          }
        });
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
    undecided.stream()
        .limit(PRINTED_FAILURE_COUNT)
        .forEach(mismatch -> System.out.println("  undecided: " + mismatch));
  }

  private static <T> void runOnAllCores(
      Collection<T> elements, Callable<Connection> reference, ReferenceAction<T> action) {
    Queue<T> pending = new ConcurrentLinkedQueue<>(elements);
    Tasks.runConcurrently(
        "query the reference",
        Collections.nCopies(Runtime.getRuntime().availableProcessors(), pending),
        queue -> {
          try (Connection connection = reference.call()) {
            for (T element = queue.poll(); element != null; element = queue.poll()) {
              action.run(connection, element);
            }
          }
        });
  }
}
