package dev.shunter.sql.algebra;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Types;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The keys of a plan's groups and window partitions whose equal values can differ, as 1.0 and 1.00
 * or citext in two cases do. A filter that tells such values apart removes a part of a group if
 * Shunter or a backend moves it below the grouping, so no rewrite may add one.
 */
public final class InexactKeys {
  private final Set<Column> keys = new HashSet<>();

  /** The columns that can differ between the rows of a group, though computed from its keys. */
  private final Set<Column> dependentColumns = new HashSet<>();

  public InexactKeys(PlanNode plan) {
    collectKeys(plan);
  }

  /** Tests whether {@code expression} can have different values for equal keys. */
  public boolean areDistinguishedBy(Expression expression) {
    if (expression instanceof ColumnReference(var column)) {
      return keys.contains(column) || dependentColumns.contains(column);
    }
    boolean isComparison =
        expression instanceof Comparison
            || expression instanceof ArrayComparison
            || expression instanceof IsNull;
    return Expressions.getChildren(expression).stream()
        .anyMatch(child -> !(isComparison && isKey(child)) && areDistinguishedBy(child));
  }

  private boolean isKey(Expression expression) {
    return expression instanceof ColumnReference(var column)
        && keys.contains(column)
        && !dependentColumns.contains(column);
  }

  private void collectKeys(PlanNode node) {
    Plans.getChildren(node).forEach(this::collectKeys);
    switch (node) {
      case Aggregate aggregate -> addKeys(aggregate.keys());
      case Window window -> addKeys(window.partitionKeys());
      case Project project -> Nodes.getDefinitions(project).forEach(this::defineColumn);
      case Union(var inputs, var columns) ->
          inputs.forEach(
              input -> Nodes.pairColumns(columns, input.columns()).forEach(this::defineColumn));
      default -> {}
    }
  }

  private void addKeys(List<Column> columns) {
    columns.stream().filter(column -> Types.hasSeveralSpellings(column.type())).forEach(keys::add);
  }

  private void defineColumn(Column column, Expression value) {
    if (isKey(value)) {
      keys.add(column);
    } else if (!keys.isEmpty() && areDistinguishedBy(value)) {
      dependentColumns.add(column);
    }
  }
}
