package dev.shunter.executor;

import static dev.shunter.executor.PlanBuilder.createLiteral;
import static dev.shunter.executor.PlanBuilder.createOperation;
import static dev.shunter.executor.PlanBuilder.referTo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Correlation;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Mark;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.plan.WindowCall;
import dev.shunter.core.plan.WindowCall.Bound;
import dev.shunter.core.plan.WindowCall.BoundKind;
import dev.shunter.core.plan.WindowCall.Exclusion;
import dev.shunter.core.plan.WindowCall.Frame;
import dev.shunter.core.plan.WindowCall.Unit;
import dev.shunter.core.type.Type;
import dev.shunter.executor.runtime.TaskOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.io.TempDir;

/** Compares each operator with its oracle. The repetition is the seed; most repetitions spill. */
class RandomizedOperatorTest {
  private static final List<Long> MEMORY_LIMITS =
      List.of(TestNode.AMPLE_MEMORY, 200_000L, 20_000L, 100L);

  private final PlanBuilder builder = new PlanBuilder();
  private Random random;
  private TestNode node;

  @BeforeEach
  void startNode(RepetitionInfo repetition, @TempDir Path directory) {
    random = new Random(new Random(repetition.getCurrentRepetition()).nextLong());
    node =
        new TestNode(
            directory,
            pickOne(MEMORY_LIMITS),
            createTaskOptions(repetition.getCurrentRepetition()));
  }

  TaskOptions createTaskOptions(int seed) {
    return TaskOptions.DEFAULT;
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @RepeatedTest(400)
  void joinsLikeNestedLoops() {
    RandomTable left = RandomTable.create(builder, random, "a", 150);
    RandomTable right = RandomTable.create(builder, random, pickOne(List.of("a", "b")), 150);
    Join join = createJoin(pickOne(List.of(JoinKind.values())), left, right);
    assertJoinResult(join, join, left, right);
  }

  @RepeatedTest(300)
  void joinsOnDisjunctionsAndRangesLikeNestedLoops() {
    RandomTable left = RandomTable.create(builder, random, "a", 150);
    RandomTable right = RandomTable.create(builder, random, "b", 150);
    JoinKind kind = pickOne(List.of(JoinKind.values()));
    List<Expression> arms = new ArrayList<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      int lowerIndex = random.nextInt(RandomTable.TYPES.size());
      int upperIndex = random.nextBoolean() ? lowerIndex : random.nextInt(RandomTable.TYPES.size());
      Comparison upper =
          new Comparison(
              ComparisonOperator.GREATER,
              referTo(left.remote(), upperIndex),
              referTo(right.remote(), upperIndex));
      Expression range =
          new Expression.And(
              List.of(
                  new Comparison(
                      ComparisonOperator.GREATER_OR_EQUAL,
                      referTo(left.remote(), lowerIndex),
                      referTo(right.remote(), lowerIndex)),
                  random.nextBoolean()
                      ? new Comparison(
                          ComparisonOperator.LESS_OR_EQUAL, upper.left(), upper.right())
                      : new Comparison(ComparisonOperator.DISTINCT, upper, Literal.TRUE)));
      arms.add(random.nextBoolean() ? range : createCondition(left, right, 1));
    }
    Mark mark =
        kind == JoinKind.MARK ? new Mark(builder.createColumn(Type.BOOLEAN), Literal.TRUE) : null;
    Join join = new Join(kind, left.remote(), right.remote(), new Expression.Or(arms), mark);
    assertJoinResult(join, join, left, right);
  }

  @RepeatedTest(150)
  void marksLikeAnUncorrelatedIn() {
    checkUncorrelatedIn(1, 2);
  }

  @RepeatedTest(100)
  void marksLikeAnUncorrelatedInOfManyColumns() {
    checkUncorrelatedIn(3, 5);
  }

  private void checkUncorrelatedIn(int minimumKeyCount, int maximumKeyCount) {
    RandomTable left = RandomTable.create(builder, random, "a", 150);
    RandomTable right = RandomTable.create(builder, random, "b", 150);
    List<Expression> equalities =
        random
            .ints(random.nextInt(minimumKeyCount, maximumKeyCount + 1), 0, RandomTable.TYPES.size())
            .<Expression>mapToObj(
                index ->
                    new Comparison(
                        ComparisonOperator.EQUAL,
                        referTo(left.remote(), index),
                        referTo(right.remote(), index)))
            .toList();
    Join join =
        new Join(
            JoinKind.MARK,
            left.remote(),
            right.remote(),
            Literal.TRUE,
            new Mark(builder.createColumn(Type.BOOLEAN), Expressions.combineConjuncts(equalities)));
    assertJoinResult(join, join, left, right);
  }

  @RepeatedTest(100)
  void appliesLikeAJoin() {
    RandomTable left = RandomTable.create(builder, random, "a", 60);
    RandomTable right = RandomTable.create(builder, random, "b", 60);
    JoinKind kind = pickOne(List.of(JoinKind.values()));
    Join join = createJoin(kind == JoinKind.FULL ? JoinKind.LEFT : kind, left, right);
    List<Correlation> correlation = new ArrayList<>();
    Map<Column, Expression> parameters = new HashMap<>();
    for (Column column : Expressions.collectColumns(join.condition())) {
      if (left.remote().columns().contains(column)) {
        parameters.put(column, new Parameter(correlation.size() + 2, column.type()));
        correlation.add(new Correlation(column, correlation.size() + 2));
      }
    }
    PlanNode subquery =
        new Filter(right.remote(), Expressions.replaceColumns(join.condition(), parameters));
    Apply apply = new Apply(join.kind(), left.remote(), subquery, correlation, join.mark());
    assertJoinResult(apply, join, left, right);
    assertThat(node.getConnector("b").countStatements()).isLessThanOrEqualTo(1);
  }

  @RepeatedTest(150)
  void aggregatesLikeSortedGroups() {
    RandomTable table = RandomTable.create(builder, random, "a", 600);
    Column id = table.getColumn(RandomTable.ID);
    Column number = table.getColumn(RandomTable.NUMBER);
    Column flag = table.getColumn(RandomTable.FLAG);
    List<AggregateCall> calls =
        List.of(
            builder.createCall("count"),
            builder.createCall("sum", table.getColumn(RandomTable.DECIMAL)),
            builder.createCall("max", List.of(number), false, flag, List.of()),
            builder.createCall("count", List.of(pickColumn(table)), true, flag, List.of()),
            builder.createCall("array_agg", List.of(number), true, null, List.of()),
            builder.createCall("array_agg", List.of(id), false, flag, createTotalOrder(table)));
    Aggregate aggregate =
        new Aggregate(table.remote(), pickColumns(table), calls.subList(0, random.nextInt(7)));
    assertSameRows(aggregate, Oracle.aggregate(aggregate, table.rows()));
  }

  @RepeatedTest(150)
  void sortsAndLimitsLikeAList() {
    RandomTable table = RandomTable.create(builder, random, "a", 3000);
    List<SortKey> keys = createTotalOrder(table);
    Sort sort = new Sort(table.remote(), keys);
    List<List<Object>> sorted =
        table.rows().stream().sorted(Oracle.createComparator(keys, sort.columns())).toList();
    assertThat(node.runPlan(sort)).isEqualTo(sorted);

    long count = random.nextInt(200);
    long offset = random.nextInt(50);
    List<Column> tieKeys = random.nextBoolean() ? List.of() : List.of(keys.getFirst().column());
    int start = (int) Math.min(offset, sorted.size());
    int end = (int) Math.min(offset + count, sorted.size());
    Comparator<List<Object>> ties = Oracle.createEquality(tieKeys, sort.columns());
    while (!tieKeys.isEmpty()
        && start < end
        && end < sorted.size()
        && ties.compare(sorted.get(end - 1), sorted.get(end)) == 0) {
      end++;
    }
    assertThat(node.runPlan(new Limit(sort, createLiteral(count), createLiteral(offset), tieKeys)))
        .isEqualTo(sorted.subList(start, end));
  }

  @RepeatedTest(300)
  void evaluatesWindowsByTheirFrames() {
    RandomTable table = RandomTable.create(builder, random, "a", 120);
    SortKey key = createSortKey(table.getColumn(RandomTable.NUMBER));
    List<Assignment> assignments =
        new ArrayList<>(table.remote().columns().stream().map(Assignment::createIdentity).toList());
    Unit unit = pickOne(List.of(Unit.values()));
    int startKind = random.nextInt(4);
    Frame frame =
        new Frame(
            unit,
            createBound(unit, startKind, key, assignments),
            createBound(unit, random.nextInt(Math.max(1, startKind), 5), key, assignments),
            random.nextBoolean() ? Exclusion.NO_OTHERS : pickOne(List.of(Exclusion.values())));
    Column offset = addColumn(assignments, createLiteral(1L + random.nextInt(7)));
    Window window =
        new Window(
            new Project(table.remote(), assignments),
            pickColumns(table),
            List.of(key),
            createWindowCalls(table, offset, frame));
    List<List<Object>> actual = node.runPlan(window);

    // The order of peers is unspecified, so the oracle takes the one that the operator chose.
    List<List<Object>> input =
        actual.stream().map(row -> row.subList(0, assignments.size())).toList();
    assertThat(input).containsExactlyInAnyOrderElementsOf(node.runPlan(window.input()));
    assertThat(actual).isEqualTo(WindowOracle.evaluateWindow(window, input));
  }

  private List<WindowCall> createWindowCalls(RandomTable table, Column offset, Frame frame) {
    Column id = table.getColumn(RandomTable.ID);
    Column number = table.getColumn(RandomTable.NUMBER);
    List<WindowCall> calls = new ArrayList<>();
    Map<String, List<Column>> functions = new HashMap<>();
    List.of("row_number", "rank", "dense_rank", "percent_rank", "cume_dist")
        .forEach(name -> functions.put(name, List.of()));
    List.of("lag", "lead").forEach(name -> functions.put(name, List.of(number, offset, id)));
    List.of("first_value", "last_value").forEach(name -> functions.put(name, List.of(id)));
    functions.put("ntile", List.of(offset));
    functions.put("nth_value", List.of(id, offset));
    functions.forEach(
        (name, arguments) -> {
          boolean isFraction = name.equals("percent_rank") || name.equals("cume_dist");
          Column output = builder.createColumn(isFraction ? Type.DOUBLE : Type.BIGINT);
          calls.add(new WindowCall(output, name, null, arguments, null, frame));
        });
    for (AggregateCall call :
        List.of(
            builder.createCall("count"),
            builder.createCall("min", number),
            builder.createCall("sum", table.getColumn(RandomTable.DECIMAL)),
            builder.createCall("array_agg", id))) {
      Column filter = random.nextBoolean() ? table.getColumn(RandomTable.FLAG) : null;
      String name = call.function().getName();
      calls.add(
          new WindowCall(call.output(), name, call.function(), call.arguments(), filter, frame));
    }
    return calls;
  }

  private Bound createBound(Unit unit, int kindIndex, SortKey key, List<Assignment> assignments) {
    BoundKind kind = BoundKind.values()[kindIndex];
    if (kind != BoundKind.PRECEDING && kind != BoundKind.FOLLOWING) {
      return new Bound(kind, null);
    }
    Expression value = createLiteral((long) random.nextInt(random.nextBoolean() ? 4 : 80));
    if (unit == Unit.RANGE) {
      String symbol = (kind == BoundKind.PRECEDING) == key.isDescending() ? "+" : "-";
      value = createOperation(symbol, new ColumnReference(key.column()), value);
    }
    return new Bound(kind, addColumn(assignments, value));
  }

  private Column addColumn(List<Assignment> assignments, Expression value) {
    assignments.add(new Assignment(builder.createColumn(value.type()), value));
    return assignments.getLast().column();
  }

  private Join createJoin(JoinKind kind, RandomTable left, RandomTable right) {
    Expression test = random.nextInt(4) == 0 ? Literal.TRUE : createCondition(left, right, 1);
    Mark mark = kind == JoinKind.MARK ? new Mark(builder.createColumn(Type.BOOLEAN), test) : null;
    return new Join(kind, left.remote(), right.remote(), createCondition(left, right, 0), mark);
  }

  private Expression createCondition(RandomTable left, RandomTable right, int minimumCount) {
    List<Expression> conjuncts = new ArrayList<>();
    for (int count = random.nextInt(minimumCount, 4); count > 0; count--) {
      int index = random.nextInt(RandomTable.TYPES.size());
      ComparisonOperator operator =
          random.nextBoolean()
              ? ComparisonOperator.EQUAL
              : pickOne(List.of(ComparisonOperator.values()));
      Expression first = referTo(left.remote(), index);
      Expression second = referTo(right.remote(), index);
      conjuncts.add(
          random.nextBoolean()
              ? new Comparison(operator, first, second)
              : new Comparison(operator, second, first));
    }
    return Expressions.combineConjuncts(conjuncts);
  }

  private void assertJoinResult(PlanNode plan, Join join, RandomTable left, RandomTable right) {
    List<List<Object>> expected;
    try {
      expected = Oracle.join(join, left.rows(), right.rows());
    } catch (SqlException expectedError) {
      assertThatThrownBy(() -> node.runPlan(plan))
          .hasFieldOrPropertyWithValue("state", expectedError.getState());
      return;
    }
    assertSameRows(plan, expected);
  }

  /** Compares multisets by SQL equality, because any of a group's equal keys may represent it. */
  private void assertSameRows(PlanNode plan, List<List<Object>> expected) {
    assertThat(countRows(plan, node.runPlan(plan))).isEqualTo(countRows(plan, expected));
  }

  private static Map<List<Object>, Integer> countRows(PlanNode plan, List<List<Object>> rows) {
    List<Column> columns = plan.columns();
    Map<List<Object>, Integer> counts = new HashMap<>();
    for (List<Object> row : rows) {
      List<Object> normalized = new ArrayList<>();
      for (Object value : row) {
        Type type = columns.get(normalized.size()).type();
        normalized.add(value == null ? null : ValueOrdering.normalizeKey(type, value));
      }
      counts.merge(normalized, 1, Integer::sum);
    }
    return counts;
  }

  private List<SortKey> createTotalOrder(RandomTable table) {
    List<SortKey> keys =
        new ArrayList<>(pickColumns(table).stream().map(this::createSortKey).toList());
    keys.add(createSortKey(table.getColumn(RandomTable.ID)));
    return keys;
  }

  private SortKey createSortKey(Column column) {
    return new SortKey(column, random.nextBoolean(), random.nextBoolean());
  }

  private List<Column> pickColumns(RandomTable table) {
    return IntStream.range(0, random.nextInt(3))
        .mapToObj(_ -> pickColumn(table))
        .distinct()
        .toList();
  }

  private Column pickColumn(RandomTable table) {
    return pickOne(table.remote().columns());
  }

  private <T> T pickOne(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
