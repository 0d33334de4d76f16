package dev.shunter.bench.answer;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The reference's answers to one query, in each state of a history. Not thread-safe. */
final class ExpectedAnswers {

  /**
   * How an answer differs from that of the earliest possible state.
   *
   * @param isCertain whether every other possible state was excluded too
   */
  record Mismatch(String description, boolean isCertain) {}

  /** An answer, or else the reference's error. */
  private record Expectation(@Nullable Answer answer, @Nullable String error) {}

  private final Connection connection;
  private final Query query;
  private final WriteHistory history;
  private final Map<List<Integer>, Expectation> expectations = new HashMap<>();

  ExpectedAnswers(Connection connection, Query query, WriteHistory history) {
    this.connection = connection;
    this.query = query;
    this.history = history;
  }

  /** Returns null if the answer equals that of a state which existed while {@code record} ran. */
  @Nullable Mismatch findMismatch(QueryRecord record, int evaluationLimit, Instant deadline) {
    List<List<List<Integer>>> possibleStates = history.listPossibleStates(record);
    List<Integer> stateCounts = possibleStates.stream().map(List::size).toList();
    Function<List<Integer>, Expectation> reference =
        indexes ->
            getExpectation(
                IntStream.range(0, indexes.size())
                    .mapToObj(backend -> possibleStates.get(backend).get(indexes.get(backend)))
                    .flatMap(List::stream)
                    .toList());
    StateSearch.Outcome outcome =
        new StateSearch<>(
                stateCounts.stream()
                    .map(count -> IntStream.range(0, count).boxed().toList())
                    .toList(),
                reference,
                expectation -> measureDistance(expectation, record),
                evaluationLimit,
                deadline)
            .findMatch();
    if (outcome == StateSearch.Outcome.MATCH) {
      return null;
    }
    Expectation earliest = reference.apply(Collections.nCopies(stateCounts.size(), 0));
    return new Mismatch(
        findDifference(earliest, record)
            + (stateCounts.isEmpty() ? "" : "; possible states per backend: " + stateCounts),
        outcome == StateSearch.Outcome.MISMATCH && !history.followsFailedCommit(record));
  }

  private double measureDistance(Expectation expectation, QueryRecord record) {
    if (findDifference(expectation, record) == null) {
      return 0;
    }
    return expectation.answer() == null
        ? Double.MAX_VALUE
        : 1
            + AnswerComparison.computeDistance(
                expectation.answer(), requireNonNull(record.answer()));
  }

  private @Nullable String findDifference(Expectation expectation, QueryRecord record) {
    return expectation.answer() == null
        ? "expected the error " + expectation.error()
        : AnswerComparison.findDifference(
            query, expectation.answer(), requireNonNull(record.answer()));
  }

  private Expectation getExpectation(List<Integer> states) {
    return expectations.computeIfAbsent(
        states, _ -> Tasks.callStep("query the reference", () -> queryReference(states)));
  }

  private Expectation queryReference(List<Integer> states) throws SQLException {
    if (!states.isEmpty()) {
      Sql.executeStatement(
          connection,
          IntStream.range(0, states.size())
              .mapToObj(
                  index ->
                      VersionedTables.formatSetState(
                          history.getStreams().get(index).getFirst().label(), states.get(index)))
              .collect(Collectors.joining()));
    }
    try {
      return new Expectation(Answer.executeQuery(connection, query), null);
    } catch (SQLException exception) {
      if (connection.isClosed()) {
        throw exception;
      }
      return new Expectation(null, exception.getMessage());
    }
  }
}
