package dev.shunter.segments.replication;

import com.google.common.collect.Lists;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.segments.read.CopyReads;
import dev.shunter.segments.read.FragmentRead;
import dev.shunter.segments.read.FragmentScans;
import dev.shunter.segments.read.PlannedFragment;
import dev.shunter.segments.read.QueryReads;
import dev.shunter.segments.read.ReadOptions;
import dev.shunter.segments.read.ScanRead;
import dev.shunter.segments.table.BackendCopies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One run of look-ups, which uses {@link QueryReads} as the executor does, and checks its answer.
 */
final class ModelQuery {
  static final String WRONG_ANSWER = "the answer of no state";

  enum Outcome {
    /** Copies have served all look-ups. */
    HIT,
    /** Copies and statements have served them. */
    MIXED,
    STATEMENTS,
    /** The executor would discard the run. */
    REPEATED
  }

  /** Reads the rows whose column {@code columnIndex} has {@code value}. */
  record Lookup(Table table, int columnIndex, long value, boolean needsStatement) {
    static Lookup draw(SplittableRandom random) {
      int columnIndex = random.nextInt(2);
      return new Lookup(
          ModelHistory.TABLES.get(random.nextInt(ModelHistory.TABLES.size())),
          columnIndex,
          random.nextInt(columnIndex == 0 ? ModelHistory.ID_COUNT : ModelHistory.STATUS_COUNT),
          random.nextInt(6) == 0);
    }

    List<List<Long>> selectRows(Stream<List<Long>> rows) {
      return rows.filter(row -> row.get(columnIndex) == value)
          .sorted(Comparator.comparing(List::getFirst))
          .toList();
    }

    FragmentScans createFragment() {
      PlanNode.Scan scan = Plans.createScan(table, List.of(0, 1, 2));
      return new FragmentScans(
          new PlanNode.Filter(
              scan,
              new Expression.Comparison(
                  ComparisonOperator.EQUAL,
                  new Expression.ColumnReference(scan.columns().get(columnIndex)),
                  new Expression.Literal(value, Type.BIGINT))));
    }
  }

  private static final EvaluationContext CONTEXT = FragmentArguments.NONE.context();

  private final ModelBackend backend;
  private final List<Lookup> lookups;
  private final List<PlannedFragment> fragments;
  long remainingNanos = Long.MAX_VALUE;
  private final QueryReads queryReads =
      new QueryReads(new ReadOptions(_ -> ModelHistory.ID_COUNT, () -> remainingNanos));
  private final CopyReads reads;
  private final int firstStateIndex;
  private final List<List<List<Long>>> results = new ArrayList<>();
  private final Set<Table> copiedTables = new HashSet<>();
  private final Set<Table> tablesWithCopiedRows = new HashSet<>();
  private ModelBackend.Session session;

  /** {@code hasAllParameters} is false for look-ups that stand for those of a bind join. */
  ModelQuery(
      ModelBackend backend,
      BackendCopies copies,
      Replica replica,
      List<Lookup> lookups,
      boolean hasAllParameters) {
    this.backend = backend;
    this.lookups = lookups;
    firstStateIndex = backend.history.getLastIndex();
    fragments =
        lookups.stream()
            .map(lookup -> new PlannedFragment(lookup.createFragment(), hasAllParameters))
            .toList();
    reads =
        queryReads.addBackend(ModelBackend.NAME, copies, replica, fragments, lookups.size() > 1);
  }

  CompletableFuture<?> requestReadIndex() {
    return queryReads.requestReadIndexes(CONTEXT);
  }

  /**
   * Runs the query, and fails unless it is repeated or its answer is right.
   *
   * @param statementNanos the model's estimate for each look-up
   * @param interlude runs after each look-up
   */
  Outcome runQuery(long statementNanos, Runnable interlude) {
    try (queryReads) {
      for (int index = 0; index < lookups.size(); index++) {
        results.add(runLookup(lookups.get(index), fragments.get(index).scans(), statementNanos));
        interlude.run();
      }
      if (!reads.hasReads()) {
        return Outcome.STATEMENTS;
      }
      if (session != null) {
        reads.setSessionStates(session.readStates());
      }
      if (!reads.validateReads(new CancellationToken(), computeDeadlineNanos())) {
        return Outcome.REPEATED;
      }
    }
    checkAnswer();
    return session == null ? Outcome.HIT : Outcome.MIXED;
  }

  static long computeDeadlineNanos() {
    return System.nanoTime() + Duration.ofHours(1).toNanos();
  }

  private List<List<Long>> runLookup(Lookup lookup, FragmentScans fragment, long statementNanos) {
    FragmentRead read =
        lookup.needsStatement
            ? null
            : queryReads.readFragment(fragment, CONTEXT, List.of(), statementNanos, Runnable::run);
    if (read == null || !read.isHit()) {
      if (session == null) {
        SessionOptions options = new SessionOptions(true, 1, computeDeadlineNanos());
        session =
            reads.openSession(options) instanceof ModelBackend.Session opened
                ? opened
                : backend.openSession(options);
      }
      reads.recordStatement(fragment, read, statementNanos, 0);
      return selectRows(lookup, session.stateIndex);
    }
    List<List<Long>> rows = new ArrayList<>();
    ScanRead scan = read.getScanRead(0);
    for (int chunkIndex = 0; chunkIndex < scan.getChunkCount(); chunkIndex++) {
      scan.produceRows(
          chunkIndex,
          CONTEXT,
          batch ->
              IntStream.range(0, batch.rowCount())
                  .mapToObj(row -> batch.columns().stream().map(each -> (Long) each.getValue(row)))
                  .forEach(values -> rows.add(values.toList())));
    }
    copiedTables.add(lookup.table);
    if (!rows.isEmpty()) {
      tablesWithCopiedRows.add(lookup.table);
    }
    return rows.stream().sorted(Comparator.comparing(List::getFirst)).toList();
  }

  private List<List<Long>> selectRows(Lookup lookup, int stateIndex) {
    return lookup.selectRows(backend.history.getRows(lookup.table, stateIndex).streamRows());
  }

  private void checkAnswer() {
    boolean hasRights =
        copiedTables.stream().allMatch(table -> hasState(table, rows -> !rows.isRevoked()))
            && tablesWithCopiedRows.stream()
                .allMatch(table -> hasState(table, rows -> !rows.arePartsDenied()));
    if (!hasRights
        || (session == null ? streamStateIndexes() : IntStream.of(session.stateIndex))
            .noneMatch(
                index ->
                    results.equals(Lists.transform(lookups, each -> selectRows(each, index))))) {
      throw new AssertionError(
          "%s from %d to %d (rights: %b; session: %b): %s returned %s"
              .formatted(
                  WRONG_ANSWER,
                  firstStateIndex,
                  backend.history.getLastIndex(),
                  hasRights,
                  session != null,
                  lookups,
                  results));
    }
  }

  private boolean hasState(Table table, Predicate<ModelHistory.TableRows> condition) {
    return streamStateIndexes()
        .anyMatch(index -> condition.test(backend.history.getRows(table, index)));
  }

  private IntStream streamStateIndexes() {
    return IntStream.rangeClosed(firstStateIndex, backend.history.getLastIndex());
  }
}
