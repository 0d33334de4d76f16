package dev.shunter.executor;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.function.AggregateFunction;
import dev.shunter.core.function.Resolved;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.builtin.BuiltInFunctions;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.KeySet;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.Remote;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.executor.FakeConnector.Fragment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Builds physical plans whose fragments run in a {@link FakeConnector}. */
final class PlanBuilder {
  /** The parameter through which {@link #createBindJoin} sends its keys. */
  static final int KEY_PARAMETER = 3;

  /** Returns the keys that it was sent, as one column. */
  static final Fragment ECHO_KEYS =
      (_, arguments, sink) ->
          sink.accept(
              Rows.createBatch(
                  ((List<?>) arguments.context().parameters().get(KEY_PARAMETER))
                      .stream().mapToLong(key -> (Long) key).toArray()));

  private int nextId;

  Column createColumn(Type type) {
    return new Column(nextId++, "column", type);
  }

  Remote createRemote(
      String backend, List<Column> columns, List<KeySet> keySets, Fragment fragment) {
    List<TableColumn> tableColumns =
        columns.stream()
            .map(column -> new TableColumn(column.name(), column.type(), true))
            .toList();
    Table table =
        new Table(backend, backend, "table" + nextId, tableColumns, List.of(), List.of(), null);
    Scan scan = new Scan(table, columns, createIndexes(columns.size()));
    return new Remote(nextId++, backend, scan, fragment, keySets, List.of());
  }

  /** Creates a fragment of one bigint column. */
  Remote createRemote(String backend, Fragment fragment) {
    return createRemote(backend, List.of(createColumn(Type.BIGINT)), List.of(), fragment);
  }

  Remote createNumbers(String backend, long... values) {
    return createRemote(backend, (_, _, sink) -> sink.accept(Rows.createBatch(values)));
  }

  /** Creates a fragment whose bigint columns are functions of the row number. */
  Remote createSeries(String backend, long rowCount, LongUnaryOperator... functions) {
    return createRemote(
        backend,
        Arrays.stream(functions).map(_ -> createColumn(Type.BIGINT)).toList(),
        List.of(),
        (_, _, sink) -> {
          for (long start = 0; start < rowCount; start += Batch.TARGET_ROW_COUNT) {
            long end = Math.min(rowCount, start + Batch.TARGET_ROW_COUNT);
            List<Vector> columns = new ArrayList<>();
            for (LongUnaryOperator function : functions) {
              long[] values = LongStream.range(start, end).map(function).toArray();
              columns.add(new LongVector(values, null, values.length, false));
            }
            sink.accept(new Batch(columns, (int) (end - start)));
          }
        });
  }

  Reference createReference(int relationId, List<Column> relationColumns) {
    return new Reference(
        relationId,
        relationColumns.stream().map(column -> createColumn(column.type())).toList(),
        createIndexes(relationColumns.size()));
  }

  /** Creates a fragment of one bigint column that takes the first column of {@code keySource}. */
  Remote createBoundRemote(String backend, PlanNode keySource, Fragment fragment) {
    PlanNode keys =
        new Project(keySource, List.of(Assignment.createIdentity(keySource.columns().getFirst())));
    return createRemote(
        backend,
        List.of(createColumn(Type.BIGINT)),
        List.of(new KeySet(KEY_PARAMETER, keys, true, false)),
        fragment);
  }

  With createBindJoin(PlanNode outer, String backend, Fragment fragment) {
    int relationId = nextId++;
    Remote inner =
        createBoundRemote(backend, createReference(relationId, outer.columns()), fragment);
    return new With(
        relationId,
        outer,
        createJoin(JoinKind.INNER, createReference(relationId, outer.columns()), inner));
  }

  AggregateCall createCall(String name, Column... arguments) {
    return createCall(name, List.of(arguments), false, null, List.of());
  }

  AggregateCall createCall(
      String name,
      List<Column> arguments,
      boolean isDistinct,
      Column filter,
      List<SortKey> ordering) {
    Resolved<AggregateFunction> resolved =
        BuiltInFunctions.getRegistry()
            .resolveAggregate(name, arguments.stream().map(Column::type).toList());
    return new AggregateCall(
        createColumn(resolved.resultType()),
        resolved.function(),
        arguments,
        isDistinct,
        filter,
        ordering);
  }

  /** Joins on the first column of each input. */
  static Join createJoin(JoinKind kind, PlanNode left, PlanNode right) {
    return new Join(
        kind,
        left,
        right,
        new Comparison(ComparisonOperator.EQUAL, referTo(left, 0), referTo(right, 0)));
  }

  static Limit createLimit(PlanNode input, long count) {
    return new Limit(input, createLiteral(count), createLiteral(null), List.of());
  }

  static Expression createLiteral(Long value) {
    return new Literal(value, Type.BIGINT);
  }

  static Expression createOperation(String symbol, Expression left, Expression right) {
    Resolved<ScalarFunction> resolved =
        BuiltInFunctions.getRegistry().resolveScalar(symbol, List.of(left.type(), right.type()));
    return new Call(resolved.function(), List.of(left, right), resolved.resultType());
  }

  static Expression referTo(PlanNode node, int columnIndex) {
    return new ColumnReference(node.columns().get(columnIndex));
  }

  private static List<Integer> createIndexes(int count) {
    return IntStream.range(0, count).boxed().toList();
  }
}
