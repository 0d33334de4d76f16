package dev.shunter.bench.answer;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The reference's answers to one query, in each state of a history. Not thread-safe. */
final class ExpectedAnswers {
  private static final int EVALUATION_LIMIT = 2000;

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
  @Nullable Mismatch findMismatch(QueryRecord record) {
    List<List<Integer>> possibleStates = history.listPossibleStates(record);
    StateSearch.Outcome outcome =
        new StateSearch<>(
                possibleStates,
                this::getExpectation,
                expectation -> findDifference(expectation, record) == null,
                EVALUATION_LIMIT)
            .findMatch();
    if (outcome == StateSearch.Outcome.MATCH) {
      return null;
    }
    List<Integer> earliest = possibleStates.stream().map(List::getFirst).toList();
    String difference = requireNonNull(findDifference(getExpectation(earliest), record));
    return new Mismatch(
        earliest.isEmpty()
            ? difference
            : "%s; %s had the states %s to %s"
                .formatted(
                    difference,
                    history.listBackends(),
                    earliest,
                    possibleStates.stream().map(List::getLast).toList()),
        outcome == StateSearch.Outcome.MISMATCH && !history.followsFailedCommit(record));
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
    List<String> backends = history.listBackends();
    if (!backends.isEmpty()) {
      Sql.executeStatement(
          connection,
          IntStream.range(0, backends.size())
              .mapToObj(
                  index -> VersionedTables.formatSetState(backends.get(index), states.get(index)))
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
