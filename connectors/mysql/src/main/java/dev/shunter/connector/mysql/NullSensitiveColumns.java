package dev.shunter.connector.mysql;

import dev.shunter.connector.sql.jdbc.JdbcTable;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.SortKey;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the columns whose index could serve a fragment, if they had no invalid dates, or no NULLs,
 * which the server sorts first.
 */
final class NullSensitiveColumns {
  /** The first keys of top-N sorts that need NULL to be the largest value. */
  private final Set<Column> nullOrderedColumns = new HashSet<>();

  private final Set<Column> dateSensitiveColumns = new HashSet<>();
  private final Set<Column> searchedColumns = new HashSet<>();

  NullSensitiveColumns(PlanNode fragment) {
    Plans.visitAll(fragment, this::recordNode);
  }

  /** Returns indexes into the table's columns; none if another index selects the scan's rows. */
  List<Integer> selectColumns(Scan scan) {
    List<Integer> leadingIndexes =
        scan.table().accessPaths().stream()
            .map(List::getFirst)
            .distinct()
            .filter(scan.columnIndexes()::contains)
            .toList();
    if (leadingIndexes.stream()
        .anyMatch(index -> searchedColumns.contains(getColumn(scan, index)))) {
      return List.of();
    }
    return leadingIndexes.stream().filter(index -> isSensitive(scan, index)).toList();
  }

  private boolean isSensitive(Scan scan, int index) {
    StorageType storage =
        StorageType.parseText(JdbcTable.getSqlTable(scan.table()).storageTypes().get(index));
    Column column = getColumn(scan, index);
    return storage.hasInvalidDates()
        ? dateSensitiveColumns.contains(column)
        : storage.isNullable() && storage.isOrdered() && nullOrderedColumns.contains(column);
  }

  private void recordNode(PlanNode node) {
    switch (node) {
      case Limit limit
          when skipProjections(limit.input()) instanceof Sort sort && !sort.keys().isEmpty() -> {
        SortKey key = sort.keys().getFirst();
        dateSensitiveColumns.add(key.column());
        if (key.isDescending() == key.isNullsFirst()) {
          nullOrderedColumns.add(key.column());
        }
      }
      case Aggregate aggregate
          when aggregate.keys().isEmpty()
              && aggregate.calls().stream().allMatch(NullSensitiveColumns::isExtremum) ->
          aggregate.calls().forEach(call -> dateSensitiveColumns.addAll(call.arguments()));
      case Filter filter ->
          Expressions.splitConjuncts(filter.predicate()).forEach(this::recordConjunct);
      default -> {}
    }
  }

  private void recordConjunct(Expression conjunct) {
    switch (conjunct) {
      case Comparison comparison when comparison.operator() == ComparisonOperator.EQUAL ->
          searchedColumns.addAll(Expressions.collectColumns(comparison));
      case ArrayComparison membership when !membership.isAll() ->
          searchedColumns.addAll(Expressions.collectColumns(membership));
      case Not _ -> {}
      default ->
          Expressions.visitAll(
              conjunct,
              node -> {
                if (node instanceof IsNull(ColumnReference(var column))) {
                  dateSensitiveColumns.add(column);
                }
              });
    }
  }

  private static boolean isExtremum(AggregateCall call) {
    return call.function().getName().equals("min") || call.function().getName().equals("max");
  }

  private static PlanNode skipProjections(PlanNode node) {
    return node instanceof Project project ? skipProjections(project.input()) : node;
  }

  private static Column getColumn(Scan scan, int index) {
    return scan.columns().get(scan.columnIndexes().indexOf(index));
  }
}
