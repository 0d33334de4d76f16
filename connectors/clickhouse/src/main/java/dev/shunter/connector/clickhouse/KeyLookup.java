package dev.shunter.connector.clickhouse;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.sql.SqlTable;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.ExpressionCompiler;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.type.Types;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A scan that selects values of an integer column which no key or index leads, and that does not
 * restrict the sort key. ClickHouse reads that whole column, unless a {@link ZoneMap} narrows it.
 *
 * @param values a constant, or a constant array
 */
record KeyLookup(Scan scan, int columnIndex, Expression values) {
  static @Nullable KeyLookup findLookup(FilteredScan filtered) {
    Scan scan = filtered.scan();
    if (!hasUsableSortKey(scan.table())) {
      return null;
    }
    int keyPosition = scan.columnIndexes().indexOf(getKeyIndex(scan.table()));
    if (keyPosition >= 0
        && Expressions.collectColumns(Expressions.combineConjuncts(filtered.conjuncts()))
            .contains(scan.columns().get(keyPosition))) {
      return null;
    }
    return filtered.conjuncts().stream()
        .map(conjunct -> matchConjunct(scan, conjunct))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  Source.Tracked getSource() {
    return (Source.Tracked) ClickHouseTable.getHandle(getTable()).sources().getFirst().source();
  }

  Table getTable() {
    return scan.table();
  }

  /** Returns the index of the table's leading sort key. */
  int getKeyIndex() {
    return getKeyIndex(scan.table());
  }

  /** Returns the selected values, without NULL. */
  long[] readValues(EvaluationContext context) {
    return switch (ExpressionCompiler.evaluateConstant(values, context)) {
      case Long value -> new long[] {value};
      case List<?> list ->
          list.stream().filter(Objects::nonNull).mapToLong(Long.class::cast).toArray();
      case null, default -> new long[0];
    };
  }

  private static @Nullable KeyLookup matchConjunct(Scan scan, Expression conjunct) {
    return switch (conjunct) {
      case Comparison(var operator, var left, var right)
          when operator == ComparisonOperator.EQUAL ->
          left instanceof ColumnReference
              ? matchOperands(scan, left, right)
              : matchOperands(scan, right, left);
      case ArrayComparison(var operator, var isAll, var value, var array)
          when operator == ComparisonOperator.EQUAL && !isAll ->
          matchOperands(scan, value, array);
      default -> null;
    };
  }

  private static @Nullable KeyLookup matchOperands(Scan scan, Expression value, Expression values) {
    if (!(value instanceof ColumnReference(Column column))
        || !Types.isInteger(column.type())
        || !FilteredScan.isConstant(values)) {
      return null;
    }
    int columnIndex = scan.columnIndexes().get(scan.columns().indexOf(column));
    boolean isIndexed =
        scan.table().accessPaths().stream().anyMatch(path -> path.getFirst() == columnIndex);
    return isIndexed ? null : new KeyLookup(scan, columnIndex, values);
  }

  private static boolean hasUsableSortKey(Table table) {
    SqlTable handle = ClickHouseTable.getSqlTable(table);
    if (ClickHouseTable.getHandle(table).isFinal()
        || !handle.kind().endsWith("MergeTree")
        || !(ClickHouseTable.getHandle(table).sources().getFirst().source()
            instanceof Source.ListedParts)
        || table.accessPaths().isEmpty()) {
      return false;
    }
    int keyIndex = getKeyIndex(table);
    NativeType type = NativeType.parse(handle.storageTypes().get(keyIndex));
    return !type.isNullable()
        && (type.getUnitMicroseconds() > 0
            || Types.isInteger(table.columns().get(keyIndex).type()));
  }

  private static int getKeyIndex(Table table) {
    return table.accessPaths().getFirst().getFirst();
  }
}
