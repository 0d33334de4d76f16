package dev.shunter.systemtest.sql;

import dev.shunter.bench.answer.AnswerComparison;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.support.Policies;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs queries on PostgreSQL and on Shunter, and compares their answers or their SQLSTATEs. */
final class ReferenceComparison implements AutoCloseable {
  static final List<String> ALL_POLICIES =
      List.of("learned", "pull", "push", "bind", "prior", "random");

  /** An answer, or the error that took its place. */
  record Outcome(@Nullable Answer answer, @Nullable SQLException error) {
    @Override
    public String toString() {
      return error == null
          ? answer.rows().size() + " rows"
          : error.getSQLState() + " " + error.getMessage();
    }
  }

  private final Connection reference;
  private final Connection shunter;

  ReferenceComparison(ReferenceDatabase database, Sandbox sandbox) throws SQLException {
    reference = database.openConnection();
    shunter = SharedFixtures.openConnection(sandbox, 0);
    applySetting("TimeZone", "UTC");
    applySetting("statement_timeout", "60s");
  }

  void applySetting(String name, String value) throws SQLException {
    for (Connection connection : List.of(reference, shunter)) {
      Sql.executeStatement(connection, "SET " + name + " = " + Sql.quoteLiteral(value));
    }
  }

  Outcome runOnReference(Query query) {
    return runQuery(reference, query);
  }

  /** Describes how Shunter's outcome differs from PostgreSQL's under each of {@code policies}. */
  List<String> findDifferences(Query query, List<String> policies) throws SQLException {
    return findDifferences(query, runOnReference(query), policies);
  }

  List<String> findDifferences(Query query, Outcome expected, List<String> policies)
      throws SQLException {
    List<String> differences = new ArrayList<>();
    for (String policy : policies) {
      String value = Policies.applyPolicy(shunter, policy, query.text(), 0);
      String difference = describeDifference(query, expected, runQuery(shunter, query));
      if (difference != null) {
        differences.add("policy " + value + ": " + difference + "\n  in " + query);
      }
    }
    return differences;
  }

  private static @Nullable String describeDifference(
      Query query, Outcome expected, Outcome actual) {
    if (expected.error() == null && actual.error() == null) {
      return AnswerComparison.findDifference(query, expected.answer(), actual.answer());
    }
    boolean isSameError =
        expected.error() != null
            && actual.error() != null
            && expected.error().getSQLState().equals(actual.error().getSQLState());
    return isSameError ? null : "expected " + expected + ", got " + actual;
  }

  private static Outcome runQuery(Connection connection, Query query) {
    try {
      return new Outcome(Answer.executeQuery(connection, query), null);
    } catch (SQLException error) {
      return new Outcome(null, error);
    }
  }

  @Override
  public void close() throws SQLException {
    reference.close();
    shunter.close();
  }
}
