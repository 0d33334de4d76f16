package dev.shunter.systemtest.differential;

import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.support.Policies;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.postgresql.PGConnection;

/** Runs generated queries in the reference and in Shunter over one pair of connections. */
final class QueryChecker implements AutoCloseable {
  static final List<String> OTHER_POLICIES = List.of("learned", "pull", "push", "bind", "prior");
  private static final int RANDOM_RUN_COUNT = 3;
  private static final int MAXIMUM_DRAW_COUNT = 3;
  private static final int MAXIMUM_SHRINK_ATTEMPT_COUNT = 300;

  /** Random plans vary, so a candidate must pass this often before shrinking discards it. */
  private static final int RANDOM_RETRY_COUNT = 6;

  /** The totals over all checkers of a run. */
  record Counters(LongAdder executions, LongAdder nonEmptyResults, LongAdder referenceRejections) {
    Counters() {
      this(new LongAdder(), new LongAdder(), new LongAdder());
    }
  }

  /** A query that Shunter answers differently under {@code policy}. */
  record Mismatch(
      Choices choices,
      int literalOffset,
      String sql,
      String policy,
      Outcome expected,
      Outcome actual) {
    @Override
    public String toString() {
      return "SET shunter.policy = '%s'; %s%n  PostgreSQL: %.500s%n  Shunter: %.700s"
          .formatted(
              policy, sql, expected.describeAgainst(actual), actual.describeAgainst(expected));
    }
  }

  private final List<Relation> tables;
  private final Connection reference;
  private final Connection shunter;
  private final Counters counters;

  QueryChecker(List<Relation> tables, Connection reference, Connection shunter, Counters counters)
      throws SQLException {
    this.tables = tables;
    this.reference = reference;
    this.shunter = shunter;
    this.counters = counters;
    // The same text runs several times; results must stay in text format to be comparable.
    shunter.unwrap(PGConnection.class).setPrepareThreshold(0);
    reference.unwrap(PGConnection.class).setPrepareThreshold(0);
    Sql.executeStatement(reference, "SET statement_timeout = '60s'");
    Sql.executeStatement(shunter, "SET statement_timeout = '60s'");
  }

  /**
   * Checks the query of {@code seed} under several random plans and one other policy, and then with
   * other literals under that policy, which reuses the cached template.
   */
  Optional<Mismatch> checkSeed(long seed) throws SQLException {
    String otherPolicy = OTHER_POLICIES.get(Math.floorMod(seed, OTHER_POLICIES.size()));
    return checkSeed(
        seed,
        Stream.concat(
                Stream.of(otherPolicy), Collections.nCopies(RANDOM_RUN_COUNT, "random").stream())
            .toList());
  }

  /** Checks the query under all {@code policies}, and then with other literals under the first. */
  Optional<Mismatch> checkSeed(long seed, List<String> policies) throws SQLException {
    Choices choices = drawChoices(seed);
    Optional<Mismatch> mismatch = check(choices, 0, policies, counters);
    return mismatch.isPresent() ? mismatch : check(choices, 1, policies.subList(0, 1), counters);
  }

  /** Redraws a few times, because half of all queries return no rows and so reveal little. */
  private Choices drawChoices(long seed) {
    for (int attempt = 1; ; attempt++) {
      Choices choices = Choices.createRandom(seed * MAXIMUM_DRAW_COUNT + attempt);
      Outcome outcome = Outcome.execute(reference, QueryGenerator.generate(tables, choices, 0));
      if (attempt == MAXIMUM_DRAW_COUNT || outcome.getRowCount() > 0 || outcome.isDataException()) {
        return choices;
      }
    }
  }

  /** Greedily applies each simplification that shortens the query and keeps the kind of failure. */
  Mismatch shrink(Mismatch original) throws SQLException {
    Mismatch smallest = original;
    List<String> policies =
        original.policy().startsWith("random")
            ? Collections.nCopies(RANDOM_RETRY_COUNT, "random")
            : List.of(original.policy());
    Set<String> attemptedTexts = new HashSet<>();
    Iterator<Choices> candidates = smallest.choices().listSimplifications().iterator();
    while (candidates.hasNext() && attemptedTexts.size() < MAXIMUM_SHRINK_ATTEMPT_COUNT) {
      Choices candidate = candidates.next();
      String sql =
          QueryGenerator.generate(tables, candidate.createReplay(), original.literalOffset()).sql();
      if (sql.length() < smallest.sql().length() && attemptedTexts.add(sql)) {
        Optional<Mismatch> mismatch =
            check(candidate, original.literalOffset(), policies, new Counters());
        if (mismatch.isPresent()
            && Objects.equals(mismatch.get().actual().sqlState(), original.actual().sqlState())) {
          smallest = mismatch.get();
          candidates = smallest.choices().listSimplifications().iterator();
        }
      }
    }
    return smallest;
  }

  private Optional<Mismatch> check(
      Choices choices, int literalOffset, List<String> policies, Counters totals)
      throws SQLException {
    Choices replay = choices.createReplay();
    QueryGenerator.Query query = QueryGenerator.generate(tables, replay, literalOffset);
    Outcome expected = Outcome.execute(reference, query);
    if (expected.sqlState() != null && !(query.isFallible() && expected.isDataException())) {
      totals.referenceRejections().increment();
    }
    for (int index = 0; index < policies.size(); index++) {
      String policy = Policies.applyPolicy(shunter, policies.get(index), query.sql(), index);
      Outcome actual = Outcome.execute(shunter, query);
      totals.executions().increment();
      totals.nonEmptyResults().add(expected.getRowCount() > 0 ? 1 : 0);

      if (!isEquivalent(expected, actual)) {
        return Optional.of(
            new Mismatch(replay, literalOffset, query.sql(), policy, expected, actual));
      }
    }
    return Optional.empty();
  }

  private static boolean isEquivalent(Outcome expected, Outcome actual) {
    if (expected.isDataException()) {
      // Which row fails first depends on the plan, and PostgreSQL folds constants even without
      // rows.
      return actual.isDataException() || (actual.sqlState() == null && actual.getRowCount() == 0);
    }
    return expected.sqlState() == null
        ? expected.equals(actual)
        : expected.sqlState().equals(actual.sqlState());
  }

  @Override
  public void close() throws SQLException {
    reference.close();
    shunter.close();
  }
}
