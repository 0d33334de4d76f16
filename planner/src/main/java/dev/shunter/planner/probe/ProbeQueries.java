package dev.shunter.planner.probe;

import static dev.shunter.planner.graph.PartialAggregation.createCall;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.type.Type;
import dev.shunter.planner.search.LogicalQuery;
import dev.shunter.planner.search.Placement;
import dev.shunter.planner.search.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The ordinary queries with which Shunter measures a table, since backends report nothing. */
public final class ProbeQueries {
  public static final int SAMPLE_ROW_COUNT = 20_000;

  /**
   * Places {@link #createLookups} as two statements, of which the first sends keys to the second.
   */
  public static final Placement LOOKUP_PLACEMENT =
      new Placement(
          List.of(
              Step.createStatement(1, 0, Step.Reduction.NONE, 0),
              Step.createStatement(2, 0, Step.Reduction.NONE, 0).withKeys(1, Step.KeyMode.LATEST)));

  private static final int MAXIMUM_COLUMN_COUNT = 48;

  private ProbeQueries() {}

  /** Returns the indexes of the columns that are worth statistics. */
  public static List<Integer> listProbedColumns(Table table) {
    return IntStream.range(0, table.columns().size())
        .filter(
            index ->
                switch (table.columns().get(index).type().kind()) {
                  case JSON, JSONB, ARRAY, RECORD, BYTEA, OPAQUE -> false;
                  default -> true;
                })
        .limit(MAXIMUM_COLUMN_COUNT)
        .boxed()
        .toList();
  }

  public static LogicalQuery createCount(Table table) {
    return createQuery(
        table,
        new Aggregate(
            createScan(table, List.of()),
            List.of(),
            List.of(createCall("count", List.of(), null, 0))));
  }

  /** Reads the first rows of the probed columns. */
  public static LogicalQuery createSample(Table table, int rowCount) {
    return createQuery(table, limitRows(createScan(table, listProbedColumns(table)), rowCount));
  }

  /** Returns the values of a column, each with its row count. */
  public static LogicalQuery createFrequencies(Table table, int columnIndex) {
    Scan scan = createScan(table, List.of(columnIndex));
    return createQuery(
        table,
        limitRows(
            new Aggregate(scan, scan.columns(), List.of(createCall("count", List.of(), null, 1))),
            SAMPLE_ROW_COUNT));
  }

  /** Returns one row with the minimum and then the maximum of each of {@code columnIndexes}. */
  public static LogicalQuery createExtremes(Table table, List<Integer> columnIndexes) {
    Scan scan = createScan(table, columnIndexes);
    List<AggregateCall> calls = new ArrayList<>();
    for (Column column : scan.columns()) {
      calls.add(createCall("min", List.of(column), null, MAXIMUM_COLUMN_COUNT + calls.size()));
      calls.add(createCall("max", List.of(column), null, MAXIMUM_COLUMN_COUNT + calls.size()));
    }
    return createQuery(table, new Aggregate(scan, List.of(), calls));
  }

  /** Returns the lowest or the highest value of a column, in a way that an index can answer. */
  public static LogicalQuery createIndexEnd(Table table, int columnIndex, boolean isHighest) {
    Scan scan = createScan(table, List.of(columnIndex));
    Column column = scan.columns().getFirst();
    PlanNode values =
        table.columns().get(columnIndex).isNullable()
            ? new Filter(scan, new Not(new IsNull(new ColumnReference(column))))
            : scan;
    return createQuery(
        table, limitRows(new Sort(values, List.of(new SortKey(column, isHighest, isHighest))), 1));
  }

  /** Joins the first rows of a table with the table, and reads a column beside the key. */
  public static LogicalQuery createLookups(Table table, int columnIndex, int rowCount) {
    int otherIndex = listProbedColumns(table).getLast();
    Scan rows = createScan(table, Stream.of(columnIndex, otherIndex).distinct().toList());
    Column target = rows.columns().getFirst();
    Column source = new Column(MAXIMUM_COLUMN_COUNT, target.name(), target.type());
    PlanNode keys = limitRows(new Scan(table, List.of(source), List.of(columnIndex)), rowCount);
    Comparison condition =
        new Comparison(
            ComparisonOperator.EQUAL, new ColumnReference(source), new ColumnReference(target));
    return createQuery(table, new Join(JoinKind.INNER, keys, rows, condition));
  }

  private static PlanNode limitRows(PlanNode input, long rowCount) {
    return new Limit(
        input, new Literal(rowCount, Type.BIGINT), new Literal(0L, Type.BIGINT), List.of());
  }

  private static LogicalQuery createQuery(Table table, PlanNode plan) {
    return new LogicalQuery(plan, 0, 3 * MAXIMUM_COLUMN_COUNT, List.of(table));
  }

  private static Scan createScan(Table table, List<Integer> columnIndexes) {
    List<Column> columns = new ArrayList<>();
    for (int columnIndex : columnIndexes) {
      TableColumn column = table.columns().get(columnIndex);
      columns.add(new Column(columns.size(), column.name(), column.type()));
    }
    return new Scan(table, columns, columnIndexes);
  }
}
