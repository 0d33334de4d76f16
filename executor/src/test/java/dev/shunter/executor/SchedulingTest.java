package dev.shunter.executor;

import static dev.shunter.executor.PlanBuilder.ECHO_KEYS;
import static dev.shunter.executor.PlanBuilder.createJoin;
import static dev.shunter.executor.PlanBuilder.createLimit;
import static dev.shunter.executor.PlanBuilder.createLiteral;
import static dev.shunter.executor.PlanBuilder.createOperation;
import static dev.shunter.executor.PlanBuilder.referTo;
import static dev.shunter.executor.Rows.createBatch;
import static dev.shunter.executor.Rows.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.function.TableFunction;
import dev.shunter.core.function.builtin.BuiltInFunctions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Correlation;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Generator;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Recursion;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.Remote;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Values;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.executor.FakeConnector.Fragment;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which statements run, when, and on which thread. */
class SchedulingTest {
  private static final int RELATION_ID = 1000;

  private final PlanBuilder builder = new PlanBuilder();
  private final List<Column> numberColumns = List.of(builder.createColumn(Type.BIGINT));
  private TestNode node;

  @BeforeEach
  void startNode(@TempDir Path directory) {
    node = new TestNode(directory, TestNode.AMPLE_MEMORY);
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void runsAChainOfBindJoinsOnTheCallingThread() {
    Set<Thread> threads = new HashSet<>();
    Fragment fragment =
        (session, arguments, sink) -> {
          threads.add(Thread.currentThread());
          assertThat(arguments.context().parameters().getLast()).isEqualTo(List.of(1L, 5L));
          ECHO_KEYS.execute(session, arguments, sink);
        };
    PlanNode first = builder.createBindJoin(builder.createNumbers("a", 5, 1, 5), "b", fragment);
    assertThat(node.runPlan(builder.createBindJoin(first, "a", fragment)))
        .containsExactlyInAnyOrder(
            createRow(5L, 5L, 5L), createRow(1L, 1L, 1L), createRow(5L, 5L, 5L));
    assertThat(threads).containsExactly(Thread.currentThread());
    assertThat(node.getConnector("a").sessions)
        .singleElement()
        .matches(session -> session.options.isMultiStatement() && session.isVerified)
        .matches(session -> session.options.connectionCount() == 1);
    assertThat(node.getConnector("b").sessions)
        .singleElement()
        .matches(session -> !session.options.isMultiStatement() && session.isVerified);
    FragmentStatistics statistics = node.lastStatistics.fragments().getLast();
    assertThat(statistics.keyCounts()).containsExactly(2L);
    assertThat(List.of(statistics.rowCount(), (long) statistics.statementCount()))
        .containsExactly(2L, 1L);
    assertThat(node.lastStatistics.findNode(first)).isEqualTo(new NodeStatistics(3, 1, true));
  }

  @Test
  void runsIndependentBindJoinsConcurrently() {
    AtomicInteger startedCount = new AtomicInteger();
    CompletableFuture<Void> allStarted = new CompletableFuture<>();
    Fragment fragment =
        (session, arguments, sink) -> {
          if (startedCount.incrementAndGet() == 3) {
            allStarted.complete(null);
          }
          session.waitUntil(allStarted);
          ECHO_KEYS.execute(session, arguments, sink);
        };
    PlanNode star = createReference();
    for (String backend : List.of("b", "c", "c")) {
      Remote remote = builder.createBoundRemote(backend, createReference(), fragment);
      star = createJoin(JoinKind.LEFT, star, remote);
    }
    assertThat(node.runPlan(new With(RELATION_ID, builder.createNumbers("a", 4), star)))
        .containsExactly(createRow(4L, 4L, 4L, 4L));
    assertThat(node.getConnector("a").countStatements()).isOne();
  }

  @Test
  void sendsNoStatementWithoutKeys() {
    Remote remote = builder.createBoundRemote("b", builder.createNumbers("a"), ECHO_KEYS);
    assertThat(node.runPlan(remote)).isEmpty();
    assertThat(node.getConnector("b").sessions).isEmpty();
    assertThat(node.lastStatistics.findFragment(remote.fragmentId()).isComplete()).isTrue();
  }

  @Test
  void splitsMoreThanAMillionKeysWithinOneSnapshot() {
    long keyCount = FragmentRun.MAXIMUM_STATEMENT_KEY_COUNT + 5L;
    Remote remote =
        builder.createBoundRemote("b", builder.createSeries("a", keyCount, row -> row), ECHO_KEYS);
    assertThat(node.runPlan(new Aggregate(remote, List.of(), List.of(builder.createCall("count")))))
        .containsExactly(createRow(keyCount));
    assertThat(node.getConnector("b").sessions)
        .singleElement()
        .matches(session -> session.statementCount.get() == 2);
  }

  @Test
  void sendsTables() {
    Remote base =
        builder.createRemote(
            "b", (_, arguments, sink) -> arguments.tables().getFirst().forEach(sink::accept));
    List<PlanNode> tables = List.of(builder.createNumbers("a", 3, 3));
    assertThat(
            node.runPlan(new Remote(9, "b", base.fragment(), base.prepared(), List.of(), tables)))
        .containsExactly(createRow(3L), createRow(3L));
    assertThat(node.lastStatistics.findFragment(9).sentRowCount()).isEqualTo(2);
  }

  @Test
  void stopsAnEndlessScanAtTheLimit() {
    Remote endless = builder.createSeries("a", Long.MAX_VALUE, row -> row);
    assertThat(node.runPlan(createLimit(endless, 3))).hasSize(3);
    FragmentStatistics statistics = node.lastStatistics.findFragment(endless.fragmentId());
    assertThat(statistics.rowCount()).isEqualTo(4096);
    assertThat(statistics.isComplete()).isFalse();
  }

  @Test
  void letsAShortStatementEndAfterTheLimit() {
    Remote remote = builder.createNumbers("a", 1, 2, 3);
    assertThat(node.runPlan(createLimit(remote, 1))).containsExactly(createRow(1L));
    assertThat(node.lastStatistics.findFragment(remote.fragmentId()).isComplete()).isTrue();
  }

  @Test
  void cancelsTheOtherInputOfAnEmptyJoin() {
    Remote silent =
        builder.createRemote("b", (session, _, _) -> session.waitUntil(new CompletableFuture<>()));
    Remote endless = builder.createSeries("c", Long.MAX_VALUE, row -> row);
    Remote empty = builder.createNumbers("a");
    assertThat(node.runPlan(createJoin(JoinKind.INNER, silent, empty))).isEmpty();
    assertThat(node.runPlan(createJoin(JoinKind.LEFT, empty, silent))).isEmpty();
    assertThat(node.runPlan(createJoin(JoinKind.SEMI, endless, empty))).isEmpty();
  }

  @Test
  void keepsTheOrderOfAUnionWhoseFirstInputIsSlower() {
    CompletableFuture<Void> secondDone = new CompletableFuture<>();
    Remote first =
        builder.createRemote(
            "a",
            (session, _, sink) -> {
              session.waitUntil(secondDone);
              sink.accept(createBatch(1));
            });
    Remote second =
        builder.createRemote(
            "b",
            (_, _, sink) -> {
              sink.accept(createBatch(2));
              secondDone.complete(null);
            });
    assertThat(node.runPlan(new Union(List.of(first, second), numberColumns)))
        .containsExactly(createRow(1L), createRow(2L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void indexesALoopInvariantInputOnce(boolean isLeftInvariant) {
    long length = 20_000;
    Remote edges = builder.createSeries("a", length, row -> row, row -> row + 1);
    PlanNode join =
        isLeftInvariant
            ? createJoin(JoinKind.INNER, edges, createReference())
            : createJoin(JoinKind.INNER, createReference(), edges);
    PlanNode step = Plans.selectColumns(join, edges.columns().subList(1, 2));
    assertThat(node.runPlan(new Recursion(RELATION_ID, createZero(), step, false, numberColumns)))
        .isEqualTo(LongStream.rangeClosed(0, length).mapToObj(Rows::createRow).toList());
    assertThat(node.getConnector("a").countStatements()).isEqualTo(1);
  }

  @Test
  void readsALoopInvariantFragmentOnce() {
    Remote edges = builder.createSeries("a", 5, row -> row, row -> (row + 1) % 5);
    PlanNode step =
        Plans.selectColumns(
            createJoin(JoinKind.INNER, createReference(), edges), edges.columns().subList(1, 2));
    assertThat(node.runPlan(new Recursion(RELATION_ID, createZero(), step, true, numberColumns)))
        .containsExactly(createRow(0L), createRow(1L), createRow(2L), createRow(3L), createRow(4L));
    assertThat(node.getConnector("a").sessions)
        .singleElement()
        .matches(session -> !session.options.isMultiStatement());
  }

  @Test
  void endsAnEndlessRecursionOfBindJoinsAtTheLimit() {
    Remote remote = builder.createBoundRemote("a", createReference(), ECHO_KEYS);
    Assignment successor =
        new Assignment(
            numberColumns.getFirst(), createOperation("+", referTo(remote, 0), createLiteral(1L)));
    PlanNode step = new Project(remote, List.of(successor));
    PlanNode recursion = new Recursion(RELATION_ID, createZero(), step, false, numberColumns);
    PlanNode reader = builder.createReference(RELATION_ID + 1, numberColumns);
    assertThat(node.runPlan(new With(RELATION_ID + 1, recursion, createLimit(reader, 3))))
        .containsExactly(createRow(0L), createRow(1L), createRow(2L));
    assertThat(node.getConnector("a").countStatements()).isEqualTo(2);
  }

  @Test
  void runsACorrelatedFragmentOncePerDistinctValue() {
    node.getBackend("a").setConnectionLimit(1);
    Remote outer = builder.createNumbers("a", 7, 8, 7);
    PlanNode fragment = new Values(numberColumns, List.of(List.of(new Parameter(2, Type.BIGINT))));
    Fragment doubling =
        (_, arguments, sink) ->
            sink.accept(createBatch(2 * (Long) arguments.context().parameters().get(2)));
    Remote inner = new Remote(9, "a", fragment, doubling, List.of(), List.of());
    List<Correlation> correlation = List.of(new Correlation(outer.columns().getFirst(), 2));
    assertThat(node.runPlan(new Apply(JoinKind.SINGLE, outer, inner, correlation, null)))
        .containsExactly(createRow(7L, 14L), createRow(8L, 16L), createRow(7L, 14L));
    assertThat(node.lastStatistics.findFragment(9).statementCount()).isEqualTo(2);
  }

  @Test
  void advancesGeneratorsInStep() {
    Remote input = builder.createNumbers("a", 2, 0);
    TableFunction series =
        BuiltInFunctions.getRegistry()
            .resolveTableFunction("generate_series", List.of(Type.BIGINT, Type.BIGINT))
            .function();
    List<Generator> generators =
        List.of(1L, 2L).stream()
            .map(
                start ->
                    new Generator(
                        series,
                        List.of(createLiteral(start), referTo(input, 0)),
                        List.of(builder.createColumn(Type.BIGINT))))
            .toList();
    assertThat(node.runPlan(new Expand(input, generators, numberColumns.getFirst(), true)))
        .containsExactly(
            createRow(2L, 1L, 2L, 1L),
            createRow(2L, 2L, null, 2L),
            createRow(0L, null, null, null));
  }

  private Reference createReference() {
    return builder.createReference(RELATION_ID, numberColumns);
  }

  private Values createZero() {
    return new Values(numberColumns, List.of(List.of(createLiteral(0L))));
  }
}
