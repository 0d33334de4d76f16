package dev.shunter.executor.merge;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.executor.merge.LookupMerger.Lookup;
import dev.shunter.executor.merge.LookupMerger.MergedStatement;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the small scans of one table that restrict its sort key, whichever templates they come
 * from. The statement reads the union of their columns, for the disjunction of their filters.
 */
final class ScanMerger implements LookupMerger {
  private final Table table;
  private final StatementTimes times = new StatementTimes();

  ScanMerger(Table table) {
    this.table = table;
  }

  /**
   * Tests whether {@code predicate} compares the leading sort key with a parameter, in a suitable
   * engine.
   */
  static boolean accepts(Scan scan, Expression predicate) {
    Table table = scan.table();
    if (!(table.handle() instanceof Table.DisjunctivePruning) || table.accessPaths().isEmpty()) {
      return false;
    }
    int position = scan.columnIndexes().indexOf(table.accessPaths().getFirst().getFirst());
    return position >= 0
        && Expressions.splitConjuncts(predicate).stream()
            .filter(
                conjunct ->
                    conjunct instanceof Expression.Comparison || KeyTest.findTest(conjunct) != null)
            .map(Expressions::getChildren)
            .anyMatch(
                operands ->
                    operands.contains(new ColumnReference(scan.columns().get(position)))
                        && operands.stream().anyMatch(Parameter.class::isInstance));
  }

  @Override
  public @Nullable MergedStatement mergeLookups(Connector connector, List<Lookup> lookups) {
    List<Integer> columnIndexes =
        lookups.stream()
            .flatMap(lookup -> lookup.shape().getMergedColumns().stream())
            .map(Column::id)
            .distinct()
            .sorted()
            .toList();
    List<Column> columns = TableKeyMerger.createColumns(table, columnIndexes);
    List<Expression> predicates = lookups.stream().map(this::bindPredicate).distinct().toList();
    PreparedFragment prepared =
        connector.prepareFragment(
            new Filter(
                new Scan(table, columns, columnIndexes),
                predicates.size() == 1 ? predicates.getFirst() : new Expression.Or(predicates)));
    return prepared == null
        ? null
        : new MergedStatement(prepared, lookups.getFirst().context(), columns);
  }

  /** The size of an aggregate's input is known only from a merged statement. */
  @Override
  public boolean recordRows(List<Lookup> lookups, List<Column> columns, List<Batch> batches) {
    boolean hasLargeLookup = false;
    for (Lookup lookup : lookups) {
      CompiledExpression predicate = ExpressionCompiler.compile(bindPredicate(lookup), columns);
      long rowCount = 0;
      for (Batch batch : batches) {
        rowCount += predicate.filter(batch, lookup.context()).rowCount();
      }
      hasLargeLookup |= lookup.shape().recordMergedRowCount(rowCount);
    }
    return hasLargeLookup;
  }

  @Override
  public List<Column> mapColumns(PlanNode lowerPart) {
    return TableKeyMerger.createColumns(
        table, ((Scan) ((Filter) lowerPart).input()).columnIndexes());
  }

  @Override
  public Collection<Integer> getSharedParameterIndexes() {
    return List.of();
  }

  @Override
  public StatementTimes getTimes() {
    return times;
  }

  /** Returns the filter of {@code lookup} with its values, over the merged statement's columns. */
  private Expression bindPredicate(Lookup lookup) {
    Filter filter = (Filter) lookup.shape().getLowerPart();
    return bindExpression(filter.predicate(), filter.columns(), lookup);
  }

  private static Expression bindExpression(
      Expression expression, List<Column> ownColumns, Lookup lookup) {
    return switch (expression) {
      case Parameter(int index, Type type) ->
          new Literal(lookup.context().parameters().get(index), type);
      case ColumnReference(Column column) ->
          new ColumnReference(lookup.shape().getMergedColumns().get(ownColumns.indexOf(column)));
      default ->
          Expressions.mapChildren(expression, child -> bindExpression(child, ownColumns, lookup));
    };
  }
}
