package dev.shunter.executor;

import static dev.shunter.executor.PlanBuilder.createJoin;
import static dev.shunter.executor.PlanBuilder.referTo;
import static dev.shunter.executor.Rows.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Remote;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.plan.WindowCall;
import dev.shunter.core.plan.WindowCall.Bound;
import dev.shunter.core.plan.WindowCall.BoundKind;
import dev.shunter.core.plan.WindowCall.Exclusion;
import dev.shunter.core.plan.WindowCall.Frame;
import dev.shunter.core.plan.WindowCall.Unit;
import dev.shunter.core.type.Type;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs that are large enough for the workers, with results known in closed form. */
class LargeInputTest {
  private static final long ROW_COUNT = 300_000;
  private static final long SMALL_MEMORY = 1 << 20;

  private final PlanBuilder builder = new PlanBuilder();
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(longs = {TestNode.AMPLE_MEMORY, SMALL_MEMORY})
  void joinsEveryKind(long memoryLimit) {
    try (TestNode node = new TestNode(directory, memoryLimit)) {
      // The left keys are 0 to n/2 twice each; the right keys are the even numbers below 2n.
      Remote left = builder.createSeries("a", ROW_COUNT, row -> permute(row) / 2);
      Remote right = builder.createSeries("b", ROW_COUNT, row -> 2 * permute(row));
      assertThat(countRows(node, createJoin(JoinKind.INNER, left, right))).isEqualTo(ROW_COUNT / 2);
      assertThat(countRows(node, createJoin(JoinKind.SEMI, right, left))).isEqualTo(ROW_COUNT / 4);
      assertThat(countRows(node, createJoin(JoinKind.ANTI, left, right))).isEqualTo(ROW_COUNT / 2);
      assertThat(countRows(node, createJoin(JoinKind.FULL, left, right)))
          .isEqualTo(ROW_COUNT * 7 / 4);
      assertSpilledOnlyIfSmall(node, memoryLimit);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {TestNode.AMPLE_MEMORY, SMALL_MEMORY})
  void testsExistenceInLinearTimeWhenAllKeysAreEqual(long memoryLimit) {
    try (TestNode node = new TestNode(directory, memoryLimit)) {
      Remote fewer = builder.createSeries("a", ROW_COUNT, _ -> 7);
      Remote more = builder.createSeries("b", ROW_COUNT + 1, _ -> 7);
      assertThat(countRows(node, createJoin(JoinKind.SEMI, fewer, more))).isEqualTo(ROW_COUNT);
      assertThat(countRows(node, createJoin(JoinKind.SEMI, more, fewer))).isEqualTo(ROW_COUNT + 1);
    }
  }

  /** KA39: testing each row that has a NULL key against the other input takes 10^10 steps. */
  @ParameterizedTest
  @ValueSource(longs = {TestNode.AMPLE_MEMORY, SMALL_MEMORY})
  void marksPairsOfKeysWithManyNullsInLinearTime(long memoryLimit) {
    try (TestNode node = new TestNode(directory, memoryLimit)) {
      PlanNode left =
          createNullablePairs(
              builder.createSeries("a", ROW_COUNT, row -> row % 3, row -> row, row -> row));
      PlanNode right =
          createNullablePairs(
              builder.createSeries(
                  "b", ROW_COUNT, row -> (row + 2) % 3, row -> row + ROW_COUNT, row -> 2 * row));
      Column mark = builder.createColumn(Type.BOOLEAN);
      Expression test =
          new Expression.And(
              List.of(
                  new Comparison(ComparisonOperator.EQUAL, referTo(left, 0), referTo(right, 0)),
                  new Comparison(ComparisonOperator.EQUAL, referTo(left, 1), referTo(right, 1))));
      PlanNode join =
          new PlanNode.Join(
              JoinKind.MARK, left, right, Literal.TRUE, new PlanNode.Mark(mark, test));

      // The first keys never match, and one of them is NULL for the left rows 6k and 6k + 2.
      assertThat(
              node.runPlan(
                  new Aggregate(join, List.of(mark), List.of(builder.createCall("count")))))
          .containsExactlyInAnyOrder(
              createRow(null, ROW_COUNT / 3), createRow(false, ROW_COUNT * 2 / 3));
      assertSpilledOnlyIfSmall(node, memoryLimit);
    }
  }

  /** Returns columns 1 and 2 of {@code input}; the former is NULL where column 0 is zero. */
  private PlanNode createNullablePairs(PlanNode input) {
    Expression isZero =
        new Comparison(ComparisonOperator.EQUAL, referTo(input, 0), PlanBuilder.createLiteral(0L));
    Expression nullable =
        new Expression.Case(
            List.of(isZero),
            List.of(PlanBuilder.createLiteral(null)),
            referTo(input, 1),
            Type.BIGINT);
    return new Project(
        input,
        List.of(
            new Assignment(builder.createColumn(Type.BIGINT), nullable),
            new Assignment(builder.createColumn(Type.BIGINT), referTo(input, 2))));
  }

  @ParameterizedTest
  @ValueSource(longs = {TestNode.AMPLE_MEMORY, SMALL_MEMORY})
  void aggregatesManyGroups(long memoryLimit) {
    try (TestNode node = new TestNode(directory, memoryLimit)) {
      Remote input =
          builder.createSeries("a", ROW_COUNT, row -> permute(row) / 3, row -> permute(row) % 2);
      Column parity = input.columns().get(1);
      PlanNode groups =
          new Aggregate(
              input,
              input.columns().subList(0, 1),
              List.of(
                  builder.createCall("count"),
                  builder.createCall("count", List.of(parity), true, null, List.of())));
      PlanNode summary =
          new Aggregate(
              groups, groups.columns().subList(1, 3), List.of(builder.createCall("count")));
      assertThat(node.runPlan(summary)).containsExactly(createRow(3L, 2L, ROW_COUNT / 3));
      assertSpilledOnlyIfSmall(node, memoryLimit);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {TestNode.AMPLE_MEMORY, SMALL_MEMORY})
  void numbersOnePartitionInOrder(long memoryLimit) {
    try (TestNode node = new TestNode(directory, memoryLimit)) {
      Remote input = builder.createSeries("a", ROW_COUNT, LargeInputTest::permute);
      Bound currentRow = new Bound(BoundKind.CURRENT_ROW, null);
      Frame frame = new Frame(Unit.ROWS, currentRow, currentRow, Exclusion.NO_OTHERS);
      WindowCall call =
          new WindowCall(builder.createColumn(Type.BIGINT), "rank", null, List.of(), null, frame);
      assertThat(node.runPlan(new Window(input, List.of(), createKeys(input), List.of(call))))
          .isEqualTo(
              LongStream.range(0, ROW_COUNT).mapToObj(row -> createRow(row, row + 1)).toList());
      assertSpilledOnlyIfSmall(node, memoryLimit);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {TestNode.AMPLE_MEMORY, SMALL_MEMORY})
  void sortsSkewedKeysInRanges(long memoryLimit) {
    try (TestNode node = new TestNode(directory, memoryLimit)) {
      LongUnaryOperator skewedKey = value -> value % 3 == 0 ? value % 1000 : 500;
      Remote input =
          builder.createSeries(
              "a", ROW_COUNT, row -> skewedKey.applyAsLong(permute(row)), LargeInputTest::permute);
      List<SortKey> keys =
          List.of(
              new SortKey(input.columns().getFirst(), true, false),
              new SortKey(input.columns().getLast(), false, false));
      assertThat(node.runPlan(new Sort(input, keys)))
          .isEqualTo(
              LongStream.range(0, ROW_COUNT)
                  .boxed()
                  .sorted(Comparator.comparingLong(value -> -skewedKey.applyAsLong(value)))
                  .map(value -> createRow(skewedKey.applyAsLong(value), value))
                  .toList());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {TestNode.AMPLE_MEMORY, SMALL_MEMORY})
  void evaluatesPartitionsConcurrently(long memoryLimit) {
    try (TestNode node = new TestNode(directory, memoryLimit)) {
      long partitionSize = 3000;
      Remote input =
          builder.createSeries(
              "a",
              ROW_COUNT,
              row -> permute(row) % partitionSize,
              row -> permute(row) / partitionSize);
      Column position = input.columns().getFirst();
      Frame rest =
          new Frame(
              Unit.RANGE,
              new Bound(BoundKind.CURRENT_ROW, null),
              new Bound(BoundKind.UNBOUNDED_FOLLOWING, null),
              Exclusion.NO_OTHERS);
      AggregateCall count = builder.createCall("count");
      Column rank = builder.createColumn(Type.BIGINT);
      Window window =
          new Window(
              input,
              List.of(input.columns().getLast()),
              createKeys(input),
              List.of(
                  new WindowCall(rank, "rank", null, List.of(), null, rest),
                  new WindowCall(
                      count.output(), "count", count.function(), List.of(), null, rest)));
      Aggregate groups =
          new Aggregate(
              window,
              List.of(position, rank, count.output()),
              List.of(builder.createCall("count")));
      assertThat(node.runPlan(new Sort(groups, createKeys(groups))))
          .isEqualTo(
              LongStream.range(0, partitionSize)
                  .mapToObj(
                      row ->
                          createRow(row, row + 1, partitionSize - row, ROW_COUNT / partitionSize))
                  .toList());
    }
  }

  @Test
  void joinsKeysAtTheEndsOfTheirRange() {
    try (TestNode node = new TestNode(directory, TestNode.AMPLE_MEMORY)) {
      Remote probe =
          builder.createNumbers("a", Long.MIN_VALUE, Long.MIN_VALUE + 2, -1, 0, Long.MAX_VALUE);
      for (long[] keys :
          new long[][] {
            {Long.MIN_VALUE, Long.MIN_VALUE + 1},
            {Long.MAX_VALUE - 1, Long.MAX_VALUE},
            {Long.MIN_VALUE, Long.MAX_VALUE - 1}
          }) {
        Remote table = builder.createNumbers("b", keys);
        assertThat(countRows(node, createJoin(JoinKind.SEMI, probe, table))).isEqualTo(1);
      }
    }
  }

  @Test
  void sortsWideRowsInShortPages() {
    try (TestNode node = new TestNode(directory, 16 * SMALL_MEMORY)) {
      Remote input = builder.createSeries("a", 4000, row -> 3999 - row);
      Sort sort = new Sort(addPadding(input, 1, 10_000), createKeys(input));
      assertThat(node.runPlan(Plans.selectColumns(sort, input.columns())))
          .isEqualTo(LongStream.range(0, 4000).mapToObj(Rows::createRow).toList());
      assertThat(node.lastStatistics.spilledByteCount()).isGreaterThan(40_000_000);
    }
  }

  @Test
  void refusesComputedColumnsThatDoNotFitTogether() {
    try (TestNode node =
        new TestNode(
            new ExecutorOptions(16 * SMALL_MEMORY, SMALL_MEMORY, directory, 1L << 30, 4))) {
      assertThatThrownBy(
              () ->
                  countRows(
                      node, addPadding(builder.createSeries("a", 1000, row -> row), 100, 100_000)))
          .hasFieldOrPropertyWithValue("state", SqlState.OUT_OF_MEMORY)
          .hasMessageContaining("computed values");
    }
  }

  @Test
  void keepsFewRowsForATopN() {
    try (TestNode node = new TestNode(directory, SMALL_MEMORY)) {
      Remote input = builder.createSeries("a", ROW_COUNT, LargeInputTest::permute);
      Sort sort = new Sort(input, createKeys(input));
      assertThat(node.runPlan(PlanBuilder.createLimit(sort, 2)))
          .containsExactly(createRow(0L), createRow(1L));
      assertThat(node.lastStatistics.spilledByteCount()).isZero();
      assertThat(node.lastStatistics.findNode(sort))
          .isEqualTo(new NodeStatistics(ROW_COUNT, 1, true));
    }
  }

  /** ADM48. Every access to the spill directory blocks, as on a file system that hangs. */
  @Test
  void cancelsAQueryWhoseSpillHangs() throws Exception {
    CountDownLatch access = new CountDownLatch(1);
    CompletableFuture<Boolean> repair = new CompletableFuture<>();
    Path hungDirectory =
        (Path)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Path.class},
                (_, method, _) -> {
                  access.countDown();
                  repair.join();
                  throw new SqlException(SqlState.IO_ERROR, method.getName() + " failed");
                });
    TestNode node = new TestNode(hungDirectory, SMALL_MEMORY);
    Remote input = builder.createSeries("a", ROW_COUNT, LargeInputTest::permute);
    CancellationToken cancellation = new CancellationToken();
    Execution execution =
        node.createExecution(cancellation, TestNode.LONG_TIMEOUT, Long.MAX_VALUE, false);
    CompletableFuture<?> query =
        CompletableFuture.runAsync(
            () ->
                node.runAndClose(
                    execution, new Sort(input, createKeys(input)), FragmentControl.DEFAULT),
            Thread::startVirtualThread);
    try {
      assertThat(access.await(1, TimeUnit.MINUTES)).isTrue();
      cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "cancelled by the test"));
      assertThat(query.handle((_, _) -> true).completeOnTimeout(false, 2, TimeUnit.SECONDS).get())
          .as("the end of the cancelled query")
          .isTrue();
    } finally {
      repair.complete(true);
    }
  }

  @Test
  void failsOnlyTheQueryThatExceedsTheSpillLimit() {
    try (TestNode node =
        new TestNode(new ExecutorOptions(1L << 30, SMALL_MEMORY, directory, 100_000, 4))) {
      Remote input = builder.createSeries("a", ROW_COUNT, LargeInputTest::permute);
      assertThatThrownBy(() -> node.runPlan(new Sort(input, createKeys(input))))
          .hasFieldOrPropertyWithValue("state", SqlState.DISK_FULL)
          .hasMessageContaining("100000 bytes");
      assertThat(countRows(node, input)).isEqualTo(ROW_COUNT);
    }
  }

  @Test
  void namesASpillDirectoryThatCannotBeCreated() throws IOException {
    Path file = Files.createFile(directory.resolve("occupied"));
    try (TestNode node = new TestNode(file, SMALL_MEMORY)) {
      assertThatThrownBy(() -> node.runPlan(builder.createSeries("a", ROW_COUNT, row -> row)))
          .hasFieldOrPropertyWithValue("state", SqlState.IO_ERROR)
          .hasMessageContaining(file.toString());
    }
  }

  /** PLAN3: the sorters could take all memory, so that the join partitioned its rows again. */
  @Test
  void spillsAJoinOnceBelowOrderedAggregates() {
    try (TestNode node = new TestNode(directory, 4 * SMALL_MEMORY)) {
      Remote left = builder.createSeries("a", ROW_COUNT, LargeInputTest::permute);
      Remote right = builder.createSeries("b", ROW_COUNT, row -> row);
      PlanNode join = createJoin(JoinKind.INNER, left, right);
      countRows(node, join);
      long joinByteCount = node.lastStatistics.spilledByteCount();
      List<AggregateCall> calls = new ArrayList<>();
      for (int index = 0; index < 6; index++) {
        calls.add(builder.createCall("max", right.columns(), false, null, createKeys(left)));
      }
      assertThat(node.runPlan(new Aggregate(join, List.of(), calls)).getFirst())
          .containsOnly(ROW_COUNT - 1);
      // A sorter's row has the value, the sort key and the group.
      assertThat(node.lastStatistics.spilledByteCount())
          .isBetween(joinByteCount, joinByteCount + calls.size() * ROW_COUNT * 3 * Long.BYTES);
    }
  }

  @Test
  void refusesStateThatNeitherFitsNorSpills() {
    try (TestNode node =
        new TestNode(new ExecutorOptions(2 * SMALL_MEMORY, SMALL_MEMORY, directory, 1L << 30, 4))) {
      Remote input = builder.createSeries("a", 10 * ROW_COUNT, row -> row);
      PlanNode plan =
          new Aggregate(
              input,
              List.of(),
              List.of(builder.createCall("array_agg", input.columns().getFirst())));
      assertThatThrownBy(() -> node.runPlan(plan))
          .hasFieldOrPropertyWithValue("state", SqlState.OUT_OF_MEMORY)
          .hasMessageContaining("aggregate");
    }
  }

  private PlanNode addPadding(PlanNode input, int columnCount, int length) {
    List<Assignment> assignments =
        new ArrayList<>(List.of(Assignment.createIdentity(input.columns().getFirst())));
    for (int index = 0; index < columnCount; index++) {
      assignments.add(
          new Assignment(
              builder.createColumn(Type.TEXT), new Literal("x".repeat(length), Type.TEXT)));
    }
    return new Project(input, assignments);
  }

  private long countRows(TestNode node, PlanNode plan) {
    PlanNode count = new Aggregate(plan, List.of(), List.of(builder.createCall("count")));
    return (Long) node.runPlan(count).getFirst().getFirst();
  }

  private static void assertSpilledOnlyIfSmall(TestNode node, long memoryLimit) {
    assertThat(node.lastStatistics.spilledByteCount() > 0).isEqualTo(memoryLimit == SMALL_MEMORY);
    assertThat(node.lastStatistics.peakMemoryByteCount()).isBetween(1L, 2 * memoryLimit);
  }

  private static List<SortKey> createKeys(PlanNode input) {
    return List.of(new SortKey(input.columns().getFirst(), false, false));
  }

  private static long permute(long row) {
    return row * 104_729 % ROW_COUNT;
  }
}
