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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The reference's answers to one query, in each state of a history. Not thread-safe. */
final class ExpectedAnswers {

  /**
   * How an answer differs from that of the earliest possible state.
   *
   * @param isCertain whether every other possible state was excluded too
   */
  record Mismatch(String description, boolean isCertain) {}

  /**
   * An answer, or else the reference's error.
   *
   * @param notices the commits that it depends on, or null if they are unknown
   */
  private record Expectation(
      @Nullable Answer answer, @Nullable String error, @Nullable Set<String> notices) {}

  private final Connection connection;
  private final ReferenceEngine engine;
  private final Query query;
  private final WriteHistory history;

  /** The key is the script that selects the state. */
  private final Map<String, Expectation> expectations = new HashMap<>();

  ExpectedAnswers(
      Connection connection, ReferenceEngine engine, Query query, WriteHistory history) {
    this.connection = connection;
    this.engine = engine;
    this.query = query;
    this.history = history;
  }

  /** Returns null if the answer equals that of a state which existed while {@code record} ran. */
  @Nullable Mismatch findMismatch(QueryRecord record, int evaluationLimit, Instant deadline) {
    var states = new StateSpace(history.listStreamLabels(), history.listPossibleStates(record));
    Function<List<Integer>, Expectation> reference =
        indexes -> {
          Expectation expectation = getExpectation(states.formatSelection(engine, indexes));
          states.addRelevantCommits(expectation.notices());
          return expectation;
        };
    // An evaluation can reveal further relevant commits, and so further states to try.
    List<List<Integer>> searchedStates;
    List<List<Integer>> distinctStates = states.listDistinctStates();
    StateSearch.Outcome outcome;
    do {
      searchedStates = distinctStates;
      outcome =
          new StateSearch<>(
                  searchedStates,
                  reference,
                  expectation -> measureDistance(expectation, record),
                  evaluationLimit,
                  deadline)
              .findMatch();
      if (outcome == StateSearch.Outcome.MATCH) {
        return null;
      }
      distinctStates = states.listDistinctStates();
    } while (outcome == StateSearch.Outcome.MISMATCH && !distinctStates.equals(searchedStates));
    List<Integer> stateCounts = distinctStates.stream().map(List::size).toList();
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

  private Expectation getExpectation(String selection) {
    return expectations.computeIfAbsent(
        selection, _ -> Tasks.callStep("query the reference", () -> queryReference(selection)));
  }

  private Expectation queryReference(String selection) throws SQLException {
    if (!selection.isEmpty()) {
      Sql.executeStatement(connection, selection);
    }
    try {
      Set<String> notices = new HashSet<>();
      Answer answer = Answer.executeQuery(connection, query, notices);
      return new Expectation(answer, null, engine.reportsCommits() ? notices : null);
    } catch (SQLException exception) {
      if (connection.isClosed()) {
        throw exception;
      }
      return new Expectation(null, exception.getMessage(), null);
    }
  }
}
