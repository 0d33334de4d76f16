package dev.shunter.sql.binder;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.type.Type;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.Predicates;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Evaluates a comparison under a nondeterministic collation anywhere in a query. Only a filter on a
 * scan is certain to run in the backend, so the value is searched among the stored values that pass
 * such a filter.
 */
final class CollatedLookup {
  private record StoredColumn(Table table, int index) {
    Scan createScan(Column column) {
      return new Scan(table, List.of(column), List.of(index));
    }
  }

  private static final Literal UNKNOWN = new Literal(null, Type.BOOLEAN);

  private final TermBinder terms;
  private final PlanFactory factory;
  private final Call comparison;
  private final Expression value;

  /** The columns of the statement's tables that have the type of {@link #value}. */
  private final List<StoredColumn> sources = new ArrayList<>();

  CollatedLookup(TermBinder terms, Call comparison) {
    this.terms = terms;
    this.comparison = comparison;
    factory = terms.context.getFactory();
    value = comparison.arguments().getFirst();
    for (Table table : terms.context.getTables()) {
      for (int index = 0; index < table.columns().size(); index++) {
        if (table.columns().get(index).type().equals(value.type())) {
          sources.add(new StoredColumn(table, index));
        }
      }
    }
  }

  /**
   * Returns the comparison itself unless the statement reads a column of the value's type. Such
   * columns have one collation, so any that holds the value decides the result.
   */
  Expression createLookup() {
    Expression constant = comparison.arguments().getLast();
    List<StoredColumn> origins = findOrigins();
    if (origins.isEmpty() || ExpressionProperties.isVolatile(comparison)) {
      return comparison;
    }
    // For a value that no origin holds, the comparison itself raises its error.
    Expression result =
        new Case(
            List.of(
                new IsNull(value),
                searchValue(origins, test -> test),
                searchValue(origins, Not::new),
                searchValue(origins, IsNull::new)),
            List.of(UNKNOWN, Literal.TRUE, Literal.FALSE, UNKNOWN),
            comparison,
            Type.BOOLEAN);
    if (comparison.function().isStrict()) {
      return result;
    }
    // An empty array decides the result also for a NULL value.
    return Predicates.createIf(
        new Comparison(
            ComparisonOperator.EQUAL,
            factory.createCall("cardinality", constant),
            new Literal(0L, Type.INTEGER)),
        new Literal(comparison.function().getName().endsWith("ALL"), Type.BOOLEAN),
        result);
  }

  /** Returns the stored column that the value is, or else all that it can be derived from. */
  private List<StoredColumn> findOrigins() {
    List<StoredColumn> exact =
        value instanceof ColumnReference(var column) ? selectSources(Set.of(column)) : List.of();
    return exact.isEmpty() ? selectSources(terms.context.getReferencedColumns()) : exact;
  }

  private List<StoredColumn> selectSources(Set<Column> columns) {
    return sources.stream()
        .filter(source -> columns.stream().anyMatch(column -> isReadAs(source, column)))
        .toList();
  }

  /** Tests whether the value is among the stored ones whose comparison passes {@code filter}. */
  private Expression searchValue(List<StoredColumn> origins, UnaryOperator<Expression> filter) {
    return Predicates.combineDisjuncts(
        origins.stream().map(origin -> searchColumn(origin, filter)).toList());
  }

  private Expression searchColumn(StoredColumn source, UnaryOperator<Expression> filter) {
    Column column = factory.createColumn("value", value.type());
    Expression stored = new ColumnReference(column);
    Expression test =
        new Call(
            comparison.function(), List.of(stored, comparison.arguments().getLast()), Type.BOOLEAN);
    return new SubqueryBinder(terms)
        .createQuantifiedTest(
            new Filter(source.createScan(column), filter.apply(test)),
            new Comparison(ComparisonOperator.EQUAL, convertToText(value), convertToText(stored)),
            false);
  }

  private boolean isReadAs(StoredColumn source, Column column) {
    Table table = source.table();
    return new RelationName(table.schema(), table.name()).equals(terms.context.findRelation(column))
        && table.columns().get(source.index()).name().equals(column.name());
  }

  private static Expression convertToText(Expression opaque) {
    return new CollateClause("default").createCall(new Cast(opaque, Type.TEXT));
  }
}
