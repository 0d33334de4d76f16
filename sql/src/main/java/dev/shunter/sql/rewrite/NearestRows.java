package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.plan.WindowCall;
import dev.shunter.core.type.Type;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Restates {@code WHERE x <= outer ORDER BY x DESC LIMIT n}, and its mirror image, as a range join.
 * A row is among the nearest n if it satisfies the bound, and the n-th row after it in the order of
 * x does not.
 *
 * @param plan the inner rows, each with the x of that n-th row
 * @param conjuncts select the nearest rows for one outer row
 */
record NearestRows(PlanNode plan, List<Expression> conjuncts) {
  /**
   * Returns null unless {@code correlated} consists of that bound, opposite bounds and equalities
   * of columns.
   */
  static @Nullable NearestRows tryCreate(
      PlanNode input,
      List<Expression> correlated,
      List<SortKey> ordering,
      Expression count,
      PlanFactory factory) {
    List<Column> columns = input.columns();
    SortKey key = ordering.getFirst();
    List<Column> groupKeys = new ArrayList<>();
    List<Comparison> bounds = new ArrayList<>();
    for (Expression conjunct : correlated) {
      if (!(conjunct instanceof Comparison written) || !ExpressionProperties.isSafe(conjunct)) {
        return null;
      }
      Comparison comparison =
          Predicates.usesAny(written.left(), columns)
              ? written
              : new Comparison(written.operator().swapOperands(), written.right(), written.left());
      if (!(comparison.left() instanceof ColumnReference(var column))
          || !columns.contains(column)
          || Predicates.usesAny(comparison.right(), columns)) {
        return null;
      }
      ComparisonOperator operator =
          key.isDescending() ? comparison.operator() : comparison.operator().swapOperands();
      if (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_DISTINCT) {
        groupKeys.add(column);
      } else if (!column.equals(key.column())
          || operator == ComparisonOperator.NOT_EQUAL
          || operator == ComparisonOperator.DISTINCT) {
        return null;
      } else if (operator == ComparisonOperator.LESS
          || operator == ComparisonOperator.LESS_OR_EQUAL) {
        bounds.add(comparison);
      }
    }
    if (bounds.size() != 1) {
      return null;
    }
    Column distance = factory.createColumn("distance", Type.INTEGER);
    PlanNode rows =
        Nodes.addColumns(
            Nodes.addFilter(
                input, List.of(Predicates.createIsNotNull(new ColumnReference(key.column())))),
            List.of(new Assignment(distance, convertCount(count))));
    WindowCall next = factory.createLead(key.column(), distance);
    List<SortKey> reversed =
        ordering.stream()
            .map(each -> new SortKey(each.column(), !each.isDescending(), !each.isNullsFirst()))
            .toList();
    Expression isNextInside =
        new Comparison(
            bounds.getFirst().operator(),
            new ColumnReference(next.output()),
            bounds.getFirst().right());
    return new NearestRows(
        new Window(rows, Nodes.removeDuplicates(groupKeys), reversed, List.of(next)),
        Nodes.concatenate(List.of(Predicates.createIsNotTrue(isNextInside)), correlated));
  }

  /** Converts a limit to an offset of {@code lead}, whose result for NULL keeps every row. */
  private static Expression convertCount(Expression count) {
    Expression isSmall =
        new Comparison(
            ComparisonOperator.LESS_OR_EQUAL, count, Constants.createBigint(Integer.MAX_VALUE));
    return Predicates.createIf(
        new Comparison(ComparisonOperator.LESS, count, Constants.createBigint(0)),
        new Literal(0L, Type.INTEGER),
        Predicates.createGuarded(isSmall, new Cast(count, Type.INTEGER)));
  }
}
