package dev.shunter.executor.merge;

import static java.util.Objects.requireNonNull;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.number.Integers;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.executor.merge.LookupMerger.Lookup;
import dev.shunter.executor.merge.LookupMerger.MergedStatement;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Merges look-ups of one table by one column, whichever templates they come from. The statement
 * reads the union of their keys and the union of their columns.
 */
final class TableKeyMerger implements LookupMerger {
  /** A table and the index of the column by which its rows are looked up. */
  record TableKey(Table table, int columnIndex) {}

  private record Variant(Connector connector, SortedSet<Integer> columnIndexes) {}

  private final TableKey key;
  private final StatementTimes times = new StatementTimes();
  private final Map<Variant, Optional<PreparedFragment>> variants = new ConcurrentHashMap<>();

  TableKeyMerger(TableKey key) {
    this.key = key;
  }

  /**
   * Returns the test of a scan's column that can replace the whole predicate in the backend, or
   * null. Other columns may only be tested if the key is unique and they select no index or
   * partition, since the backend would otherwise read more than it does for the original. A real
   * column may be compared with keys that its type cannot hold.
   */
  static @Nullable KeyTest findSufficientTest(Scan scan, Expression predicate) {
    KeyTest chosen = null;
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      KeyTest test = KeyTest.findTest(conjunct);
      if (test != null
          && test.value() instanceof ColumnReference(Column column)
          && column.type().kind() != TypeKind.REAL
          && isSufficient(scan, column, predicate)
          && (chosen == null || (chosen.isArray() && !test.isArray()))) {
        chosen = test;
      }
    }
    return chosen;
  }

  /** {@code test} is a result of {@link #findSufficientTest}. */
  static TableKey createKey(Scan scan, KeyTest test) {
    return new TableKey(
        scan.table(), getColumnIndex(scan, ((ColumnReference) test.value()).column()));
  }

  @Override
  public @Nullable MergedStatement mergeLookups(Connector connector, List<Lookup> lookups) {
    SortedSet<Integer> columnIndexes = new TreeSet<>();
    SortedSet<Object> keys = null;
    for (Lookup lookup : lookups) {
      lookup.shape().getMergedColumns().forEach(column -> columnIndexes.add(column.id()));
      KeyTest test = requireNonNull(lookup.shape().getTableKeyTest());
      keys = keys == null ? test.createKeySet() : keys;
      test.addKeys(lookup.context(), keys);
    }
    Type keyType = createColumn(key.columnIndex()).type();
    if (Types.isInteger(keyType)) {
      // A look-up may have keys of a wider type than the column, whose type the statement uses.
      requireNonNull(keys).removeIf(value -> !Integers.isInRange((Long) value, keyType.kind()));
    }
    Variant variant = new Variant(connector, columnIndexes);
    if (variants.size() >= MAXIMUM_VARIANT_COUNT && !variants.containsKey(variant)) {
      // The templates change over time, so the old combinations make room.
      variants.clear();
    }
    List<Column> columns = createColumns(key.table(), columnIndexes);
    EvaluationContext context =
        lookups.getFirst().context().withParameters(List.of(List.copyOf(requireNonNull(keys))));
    return variants
        .computeIfAbsent(
            variant,
            _ ->
                Optional.ofNullable(
                    connector.prepareFragment(createFragment(columns, columnIndexes))))
        .map(prepared -> new MergedStatement(prepared, context, columns))
        .orElse(null);
  }

  @Override
  public List<Column> mapColumns(PlanNode lowerPart) {
    return createColumns(key.table(), ((Scan) ((Filter) lowerPart).input()).columnIndexes());
  }

  @Override
  public Collection<Integer> getSharedParameterIndexes() {
    return List.of();
  }

  @Override
  public StatementTimes getTimes() {
    return times;
  }

  private PlanNode createFragment(List<Column> columns, Collection<Integer> columnIndexes) {
    Column keyColumn = createColumn(key.columnIndex());
    return new Filter(
        new Scan(key.table(), columns, List.copyOf(columnIndexes)),
        new ArrayComparison(
            ComparisonOperator.EQUAL,
            false,
            new ColumnReference(keyColumn),
            new Parameter(0, Type.createArray(keyColumn.type().withoutModifiers()))));
  }

  /** A column's id is its index in the table. */
  static List<Column> createColumns(Table table, Collection<Integer> columnIndexes) {
    return Plans.createScan(table, List.copyOf(columnIndexes)).columns();
  }

  private Column createColumn(int columnIndex) {
    return createColumns(key.table(), List.of(columnIndex)).getFirst();
  }

  private static boolean isSufficient(Scan scan, Column keyColumn, Expression predicate) {
    Table table = scan.table();
    boolean isUnique = table.primaryKey().equals(List.of(getColumnIndex(scan, keyColumn)));
    for (Column column : Expressions.collectColumns(predicate)) {
      int index = getColumnIndex(scan, column);
      if (!column.equals(keyColumn)
          && (!isUnique || table.accessPaths().stream().anyMatch(path -> path.contains(index)))) {
        return false;
      }
    }
    return true;
  }

  private static int getColumnIndex(Scan scan, Column column) {
    return scan.columnIndexes().get(scan.columns().indexOf(column));
  }
}
