package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Correlation;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Recursion;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanCopier;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Evaluates uncorrelated subqueries of at most one row first, and passes their values to the rest
 * of the query as the parameters of an {@link Apply}. They then restrict scans as constants do.
 *
 * <p>A bind join already serves a plain comparison, so this concerns the subqueries in other
 * conditions, such as OR, ANY and LIKE.
 */
final class SubqueryParameters {
  private final PlanFactory factory;

  /** The conjuncts of the query that no bind join can send. */
  private final List<Expression> conditions = new ArrayList<>();

  /** The parameter of each value, which is an expression over {@link #subqueryRow}. */
  private final Map<Expression, Parameter> parametersByValue = new LinkedHashMap<>();

  /** The join of the extracted subqueries, which has exactly one row. */
  private PlanNode subqueryRow = Nodes.ONE_ROW;

  private SubqueryParameters(PlanFactory factory) {
    this.factory = factory;
  }

  /**
   * Joins each uncorrelated scalar subquery with all rows, also those that do not use its value. If
   * it then raises 21000, the query runs again lazily.
   *
   * @param plan not yet decorrelated, so that the condition of a single join is only such a guard
   */
  static PlanNode removeGuards(PlanNode plan) {
    PlanNode node = Plans.mapChildren(plan, SubqueryParameters::removeGuards);
    return node instanceof Join join
            && join.kind() == JoinKind.SINGLE
            && !join.condition().equals(Literal.TRUE)
            && PlanExpressions.collectFreeColumns(join.right()).isEmpty()
        ? new Join(JoinKind.SINGLE, join.left(), join.right(), Literal.TRUE)
        : node;
  }

  /**
   * Returns an equivalent plan with the same output columns and order.
   *
   * @param normalizer extends a rewrite so that its result is normalized
   */
  static PlanNode bindSubqueries(
      PlanNode plan, PlanFactory factory, UnaryOperator<UnaryOperator<PlanNode>> normalizer) {
    if (plan instanceof With(var relationId, var definition, var body)) {
      return new With(relationId, definition, bindSubqueries(body, factory, normalizer));
    }
    if (plan instanceof Project || plan instanceof Sort) {
      return Plans.mapChildren(plan, input -> bindSubqueries(input, factory, normalizer));
    }
    SubqueryParameters rewrite = new SubqueryParameters(factory);
    Plans.visitAll(plan, rewrite::collectConditions);
    if (rewrite.conditions.isEmpty()) {
      return plan;
    }
    PlanNode remainder = normalizer.apply(rewrite::extractSubqueries).apply(plan);
    if (rewrite.parametersByValue.isEmpty()) {
      return plan;
    }
    PlanNode apply = rewrite.createApply(PlanExpressions.mapAll(remainder, rewrite::hoistValues));
    PlanNode rows = Plans.selectColumns(apply, plan.columns());
    // A backend may run the apply as a lateral join, which keeps no order.
    return plan instanceof Limit limit && limit.input() instanceof Sort sort
        ? new Sort(rows, sort.keys())
        : rows;
  }

  private void collectConditions(PlanNode node) {
    if (node instanceof Filter || node instanceof Join) {
      PlanExpressions.getOwn(node).stream()
          .flatMap(condition -> Expressions.splitConjuncts(condition).stream())
          .filter(conjunct -> !(conjunct instanceof Comparison) && Constants.hasColumns(conjunct))
          .forEach(conditions::add);
    }
  }

  private PlanNode extractSubqueries(PlanNode node) {
    // A subquery below these can depend on a parameter or a relation that they define.
    if (node instanceof Apply || node instanceof With || node instanceof Recursion) {
      return node;
    }
    if (node instanceof Join join) {
      boolean isInner = join.kind() == JoinKind.INNER;
      boolean isScalar =
          (join.kind() == JoinKind.SINGLE || join.kind() == JoinKind.LEFT)
              && join.condition().equals(Literal.TRUE);
      if ((isInner || isScalar) && isExtractable(join.right(), join.kind())) {
        return replaceJoin(join, join.left(), join.right());
      }
      if (isInner && isExtractable(join.left(), join.kind())) {
        return replaceJoin(join, join.right(), join.left());
      }
    }
    return Plans.mapChildren(node, this::extractSubqueries);
  }

  private boolean isExtractable(PlanNode subquery, JoinKind kind) {
    List<Column> columns = subquery.columns();
    return (kind == JoinKind.SINGLE || PlanProperties.isUnique(subquery, Set.of()))
        && conditions.stream()
            .anyMatch(
                each -> Predicates.usesAny(each, columns) && !Predicates.usesOnly(each, columns));
  }

  private PlanNode replaceJoin(Join join, PlanNode rows, PlanNode subquery) {
    PlanNode copy = PlanCopier.copyPlan(subquery, factory);
    List<Assignment> values = new ArrayList<>();
    for (int index = 0; index < subquery.columns().size(); index++) {
      Expression value = new ColumnReference(copy.columns().get(index));
      values.add(new Assignment(subquery.columns().get(index), getParameter(value)));
    }
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(join.condition()));
    if (join.kind() == JoinKind.INNER && !PlanProperties.hasExactlyOneRow(subquery)) {
      Column presence = factory.createColumn("is_present", Type.BOOLEAN);
      copy = Nodes.addColumns(copy, List.of(new Assignment(presence, Literal.TRUE)));
      conjuncts.add(getParameter(new ColumnReference(presence)));
    }
    subqueryRow = new Join(JoinKind.SINGLE, subqueryRow, copy, Literal.TRUE);
    return Plans.selectColumns(
        Nodes.addFilter(Nodes.addColumns(extractSubqueries(rows), values), conjuncts),
        join.columns());
  }

  private Parameter getParameter(Expression value) {
    return parametersByValue.computeIfAbsent(
        value, _ -> factory.getParameters().createCorrelation(value.type()));
  }

  /** Computes each largest expression of the subqueries' values once, so no backend needs to. */
  private Expression hoistValues(Expression expression) {
    if (Constants.isValue(expression)) {
      return expression;
    }
    if (!Constants.hasColumns(expression) && !ExpressionProperties.isVolatile(expression)) {
      Expression value = restoreValues(expression);
      if (Constants.hasColumns(value)
          && !Expressions.containsMatch(value, factory.getParameters()::isCorrelation)) {
        return getParameter(value);
      }
    }
    return Expressions.mapChildren(expression, this::hoistValues);
  }

  private Expression restoreValues(Expression expression) {
    for (Map.Entry<Expression, Parameter> entry : parametersByValue.entrySet()) {
      if (entry.getValue().equals(expression)) {
        return entry.getKey();
      }
    }
    return Expressions.mapChildren(expression, this::restoreValues);
  }

  private PlanNode createApply(PlanNode right) {
    List<Expression> expressions = PlanExpressions.getAll(right);
    List<Assignment> values = new ArrayList<>();
    List<Correlation> correlation = new ArrayList<>();
    parametersByValue.forEach(
        (value, parameter) -> {
          if (expressions.stream()
              .anyMatch(each -> Expressions.containsMatch(each, parameter::equals))) {
            Column column = factory.createColumn("value", value.type());
            values.add(new Assignment(column, value));
            correlation.add(new Correlation(column, parameter.index()));
          }
        });
    return new Apply(JoinKind.INNER, new Project(subqueryRow, values), right, correlation, null);
  }
}
