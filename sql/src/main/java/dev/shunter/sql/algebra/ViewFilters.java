package dev.shunter.sql.algebra;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expressions;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The conjuncts of a query's views that keep a backend from returning the values of hidden rows,
 * whose decoding can fail. No expression of the reader may displace them from a statement.
 *
 * @param conjuncts without column ids, since a rewrite can copy a view's plan
 */
public record ViewFilters(Set<Expression> conjuncts) {
  public static final ViewFilters NONE = new ViewFilters(Set.of());

  public static ViewFilters createFrom(Collection<Expression> conjuncts) {
    return new ViewFilters(
        conjuncts.stream()
            .map(ViewFilters::removeColumnIds)
            .collect(Collectors.toUnmodifiableSet()));
  }

  public boolean isEmpty() {
    return conjuncts.isEmpty();
  }

  public boolean containsConjunct(Expression conjunct) {
    return !isEmpty() && conjuncts.contains(removeColumnIds(conjunct));
  }

  private static Expression removeColumnIds(Expression expression) {
    return expression instanceof ColumnReference(var column)
        ? new ColumnReference(new Column(-1, column.name(), column.type()))
        : Expressions.mapChildren(expression, ViewFilters::removeColumnIds);
  }
}
