package dev.shunter.executor;

import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.AggregateFunction;
import dev.shunter.core.function.AggregateFunction.Accumulator;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import dev.shunter.executor.batch.Columns;
import dev.shunter.executor.sort.RowOrdering;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** The definitions of the operators over lists of rows: no hashing, threads or spilling. */
final class Oracle {
  private Oracle() {}

  static Comparator<List<Object>> createComparator(List<SortKey> keys, List<Column> layout) {
    Comparator<List<Object>> comparator = (_, _) -> 0;
    for (SortKey key : keys) {
      Comparator<Object> values = ValueOrdering.getComparator(key.column().type());
      values = key.isDescending() ? values.reversed() : values;
      values = key.isNullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values);
      int index = layout.indexOf(key.column());
      comparator = comparator.thenComparing(row -> row.get(index), values);
    }
    return comparator;
  }

  static Comparator<List<Object>> createEquality(List<Column> columns, List<Column> layout) {
    return createComparator(RowOrdering.createAscendingKeys(columns), layout);
  }

  static List<List<Object>> join(Join join, List<List<Object>> left, List<List<Object>> right) {
    List<Column> layout = Columns.concatenate(join.left().columns(), join.right().columns());
    Expression testExpression = join.mark() == null ? join.condition() : join.mark().test();
    CompiledExpression condition = ExpressionCompiler.compile(join.condition(), layout);
    CompiledExpression test = ExpressionCompiler.compile(testExpression, layout);
    List<List<Object>> output = new ArrayList<>();
    boolean[] isRightMatched = new boolean[right.size()];
    for (List<Object> leftRow : left) {
      List<List<Object>> pairs = right.stream().map(row -> Rows.concatenate(leftRow, row)).toList();
      Batch batch = Rows.toBatch(layout, pairs);
      Vector conditions = condition.evaluate(batch, TestNode.CONTEXT);
      Vector tests = test.evaluate(batch, TestNode.CONTEXT);
      List<List<Object>> matches = new ArrayList<>();
      List<Object> marks = new ArrayList<>();
      for (int index = 0; index < pairs.size(); index++) {
        if (Boolean.TRUE.equals(conditions.getValue(index))) {
          matches.add(pairs.get(index));
          marks.add(tests.getValue(index));
          isRightMatched[index] = true;
        }
      }
      output.addAll(joinLeftRow(join, leftRow, matches, marks));
    }
    for (int index = 0; join.kind() == JoinKind.FULL && index < right.size(); index++) {
      if (!isRightMatched[index]) {
        output.add(Rows.concatenate(createNulls(join.left().columns()), right.get(index)));
      }
    }
    return output;
  }

  static List<List<Object>> aggregate(Aggregate aggregate, List<List<Object>> rows) {
    List<Column> layout = aggregate.input().columns();
    Map<List<Object>, List<List<Object>>> groups =
        new TreeMap<>(createEquality(aggregate.keys(), layout));
    rows.forEach(row -> groups.computeIfAbsent(row, _ -> new ArrayList<>()).add(row));
    if (aggregate.keys().isEmpty()) {
      groups.putIfAbsent(List.of(), List.of());
    }
    List<List<Object>> output = new ArrayList<>();
    groups.forEach(
        (firstRow, groupRows) -> {
          List<Object> row = selectValues(firstRow, aggregate.keys(), layout);
          aggregate.calls().forEach(call -> row.add(evaluateCall(call, groupRows, layout)));
          output.add(row);
        });
    return output;
  }

  /** Aggregates the {@code rows} for which {@code filter}, if there is one, is true. */
  static Object accumulateRows(
      AggregateFunction function,
      List<Column> arguments,
      Column filter,
      Column output,
      List<List<Object>> rows,
      List<Column> layout) {
    List<List<Object>> inputs =
        filterRows(rows, filter, layout).stream()
            .map(row -> selectValues(row, arguments, layout))
            .toList();
    Accumulator accumulator = function.createAccumulator(TestNode.CONTEXT);
    accumulator.ensureGroupCount(1);
    accumulator.addRows(
        new int[inputs.size()], Rows.toBatch(arguments, inputs).columns(), inputs.size());
    VectorBuilder result = new VectorBuilder(output.type(), 1);
    accumulator.appendResult(0, result);
    return result.build().getValue(0);
  }

  private static List<List<Object>> joinLeftRow(
      Join join, List<Object> leftRow, List<List<Object>> matches, List<Object> marks) {
    if (join.kind() == JoinKind.SINGLE && matches.size() > 1) {
      throw new SqlException(SqlState.CARDINALITY_VIOLATION, "several matches");
    }
    return switch (join.kind()) {
      case INNER -> matches;
      case LEFT, FULL, SINGLE ->
          matches.isEmpty()
              ? List.of(Rows.concatenate(leftRow, createNulls(join.right().columns())))
              : matches;
      case SEMI -> matches.isEmpty() ? List.of() : List.of(leftRow);
      case ANTI -> matches.isEmpty() ? List.of(leftRow) : List.of();
      case MARK -> {
        Object unlessTrue = marks.contains(null) ? null : Boolean.FALSE;
        Object mark = marks.contains(true) ? Boolean.TRUE : unlessTrue;
        yield List.of(Rows.concatenate(leftRow, Collections.singletonList(mark)));
      }
    };
  }

  private static Object evaluateCall(
      AggregateCall call, List<List<Object>> groupRows, List<Column> layout) {
    List<List<Object>> rows = new ArrayList<>(filterRows(groupRows, call.filter(), layout));
    if (call.isDistinct()) {
      TreeSet<List<Object>> distinctRows = new TreeSet<>(createEquality(call.arguments(), layout));
      distinctRows.addAll(rows);
      rows = new ArrayList<>(distinctRows);
    }
    rows.sort(createComparator(call.ordering(), layout));
    return accumulateRows(call.function(), call.arguments(), null, call.output(), rows, layout);
  }

  private static List<List<Object>> filterRows(
      List<List<Object>> rows, Column filter, List<Column> layout) {
    return rows.stream()
        .filter(row -> filter == null || Boolean.TRUE.equals(row.get(layout.indexOf(filter))))
        .toList();
  }

  private static List<Object> selectValues(
      List<Object> row, List<Column> columns, List<Column> layout) {
    return new ArrayList<>(columns.stream().map(one -> row.get(layout.indexOf(one))).toList());
  }

  private static List<Object> createNulls(List<Column> columns) {
    return Collections.nCopies(columns.size(), null);
  }
}
