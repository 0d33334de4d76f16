package dev.shunter.planner.search;

import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.type.Type;
import dev.shunter.model.Hashes;
import dev.shunter.planner.estimation.Quantity;
import dev.shunter.planner.graph.ImpliedFilter;
import dev.shunter.planner.graph.JoinGraph;
import dev.shunter.planner.graph.PartialAggregation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.DoubleStream;

/**
 * Turns implied filters into tests of parameters: keys for an equality, and a bound for an
 * inequality.
 */
final class ImpliedFilterBinder {
  private static final double SELECTIVITY_DEVIATION = 2.5;

  /**
   * The prior share of rows within a bound from one row. It errs low: a running query is planned
   * again if it meets too many rows, whereas a high guess forgoes the bound or the index.
   */
  private static final double SCALAR_SELECTIVITY = 0.04;

  /** The same for the extreme of several rows. */
  private static final double EXTREME_SELECTIVITY = 0.5;

  private final SearchContext context;
  private final JoinGraph graph;
  private final Map<List<Object>, Integer> parameterIndexes = new HashMap<>();

  ImpliedFilterBinder(SearchContext context, JoinGraph graph) {
    this.context = context;
    this.graph = graph;
  }

  /**
   * Adds {@code filter} to {@code draft}; {@code selector} projects an expression over {@code
   * source}.
   */
  void bindFilter(
      StepDraft draft, ImpliedFilter filter, Part source, Function<Expression, PlanNode> selector) {
    Expression bound = bindCondition(filter.condition(), filter, source, selector);
    long shape =
        Hashes.combine(
            context.estimator.getColumns().getShape(filter.condition()),
            context.estimator.estimateRows(source.node()).shape());
    Quantity selectivity =
        Quantity.createConstant(
                guessSelectivity(filter.condition(), context.getRows(source.node()).getValue()))
            .multiply(Quantity.createFactor(context.estimation, shape, SELECTIVITY_DEVIATION));
    context.estimator.assignKeySelectivity(bound, selectivity);
    draft.keyFilters.computeIfAbsent(filter.relationIndex(), _ -> new ArrayList<>()).add(bound);
  }

  private Expression bindCondition(
      Expression condition,
      ImpliedFilter filter,
      Part source,
      Function<Expression, PlanNode> selector) {
    if (!(condition instanceof Comparison(var operator, var target, var value))) {
      return Expressions.mapChildren(
          condition, operand -> bindCondition(operand, filter, source, selector));
    }
    int index =
        parameterIndexes.computeIfAbsent(
            List.of(source.relationSet(), filter, condition),
            _ -> context.allocateParameterIndex());
    PlanNode values = selector.apply(value);
    Type type = value.type().withoutModifiers();
    context.estimator.addKeys(index, null, value);
    boolean isEquality = operator == ComparisonOperator.EQUAL;
    boolean isLower =
        operator == ComparisonOperator.GREATER || operator == ComparisonOperator.GREATER_OR_EQUAL;
    context.keysByParameter.put(
        index,
        new SearchContext.Keys(
            graph,
            source.relationSet(),
            isEquality ? values : selectExtreme(values, isLower),
            isEquality ? context.getRows(source.node()) : null,
            source.readyNanos()));
    return isEquality
        ? new ArrayComparison(operator, false, target, new Parameter(index, Type.createArray(type)))
        : new Comparison(operator, target, new Parameter(index, type));
  }

  /** Returns the lowest or the highest value of the only column of {@code values}. */
  PlanNode selectExtreme(PlanNode values, boolean isLowest) {
    return new Aggregate(
        values,
        List.of(),
        List.of(
            PartialAggregation.createCall(
                isLowest ? "min" : "max", values.columns(), null, context.allocateColumnId())));
  }

  private double guessSelectivity(Expression condition, double sourceRowCount) {
    if (condition instanceof Comparison(var operator, var target, _)) {
      if (operator == ComparisonOperator.EQUAL) {
        return Math.min(
            1, sourceRowCount / context.estimator.getColumns().getDistinctCount(target).getValue());
      }
      return sourceRowCount <= 1 ? SCALAR_SELECTIVITY : EXTREME_SELECTIVITY;
    }
    DoubleStream parts =
        Expressions.getChildren(condition).stream()
            .mapToDouble(operand -> guessSelectivity(operand, sourceRowCount));
    return condition instanceof Or ? Math.min(1, parts.sum()) : parts.min().orElse(1);
  }
}
