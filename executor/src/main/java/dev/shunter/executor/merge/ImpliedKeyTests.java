package dev.shunter.executor.merge;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.Plans;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Replaces the repetitions of a look-up's key test on the other inputs of its joins. The join
 * conditions imply them, so admitting further keys there changes no row of this look-up.
 *
 * @param keys the parameter of the key test
 */
record ImpliedKeyTests(Expression.Parameter keys, UnaryOperator<Expression> replacement) {
  /**
   * Follows the joins of {@code node} on {@code key}, a column of a {@link LookupSplit}'s filter.
   */
  PlanNode replaceTests(PlanNode node, Column key) {
    if (!node.columns().contains(key)) {
      return node;
    }
    return Plans.mapChildren(
        node,
        input -> {
          if (input.columns().contains(key) || !(node instanceof Join join)) {
            return replaceTests(input, key);
          }
          return input.columns().stream()
              .filter(column -> areEquated(join, key, column))
              .findFirst()
              .map(column -> replaceTestsOf(input, column))
              .orElse(input);
        });
  }

  /** Descends through the nodes that keep the rows of each value of {@code column} separate. */
  private PlanNode replaceTestsOf(PlanNode node, Column column) {
    return switch (node) {
      case Filter(var input, var predicate) ->
          new Filter(
              replaceTestsOf(input, column),
              Expressions.combineConjuncts(
                  Expressions.splitConjuncts(predicate).stream()
                      .map(
                          conjunct ->
                              isKeyTest(conjunct, column) ? replacement.apply(conjunct) : conjunct)
                      .toList()));
      case Project(var input, var assignments)
          when assignments.get(node.columns().indexOf(column)).expression()
              instanceof ColumnReference(var source) ->
          new Project(replaceTestsOf(input, source), assignments);
      case Aggregate(var input, var groupKeys, var calls) when groupKeys.contains(column) ->
          new Aggregate(replaceTestsOf(input, column), groupKeys, calls);
      default -> node;
    };
  }

  private boolean isKeyTest(Expression conjunct, Column column) {
    return KeyTest.findTest(conjunct) instanceof KeyTest test
        && test.keys().equals(keys)
        && test.value().equals(new ColumnReference(column));
  }

  private static boolean areEquated(Join join, Column first, Column second) {
    List<Expression> operands = List.of(new ColumnReference(first), new ColumnReference(second));
    return Expressions.splitConjuncts(join.condition()).stream()
        .anyMatch(
            conjunct ->
                conjunct instanceof Comparison comparison
                    && comparison.operator() == ComparisonOperator.EQUAL
                    && Expressions.getChildren(comparison).containsAll(operands));
  }
}
