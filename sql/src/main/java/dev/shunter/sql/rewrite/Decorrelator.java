package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Correlation;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Mark;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Sort;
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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Removes the uses of left columns from the right inputs of joins, innermost join first. It tries,
 * in this order: moving the top operator of the right input above the join, pulling the correlated
 * conjuncts up into the join condition, a domain join, and evaluation per row.
 */
final class Decorrelator {
  private final PlanFactory factory;

  private final boolean keepsIndexSearches;
  private final boolean sharesDomains;
  private boolean hasCopiedScan;

  /**
   * @param formNumber with {@link PlanForms#PER_ROW}, the joins that {@link #hasIndexSearch} finds
   *     are evaluated per row
   */
  Decorrelator(PlanFactory factory, int formNumber) {
    this.factory = factory;
    keepsIndexSearches = (formNumber & PlanForms.PER_ROW) != 0;
    sharesDomains = (formNumber & PlanForms.SHARED_DOMAINS) != 0;
  }

  /** Tests whether {@link #decorrelate} made a domain join read a table again. */
  boolean hasCopiedScan() {
    return hasCopiedScan;
  }

  private boolean allowCopy(PlanNode source) {
    Plans.visitAll(source, node -> hasCopiedScan |= !sharesDomains && node instanceof Scan);
    return !sharesDomains;
  }

  /**
   * Tests whether a correlated subquery of {@code plan} needs only the first rows in the order of
   * an index.
   */
  static boolean hasIndexSearch(PlanNode plan) {
    return (plan instanceof Join join
            && isIndexSearch(join.right())
            && !PlanExpressions.findCorrelation(join.left(), join.right()).isEmpty())
        || Plans.getChildren(plan).stream().anyMatch(Decorrelator::hasIndexSearch);
  }

  private static boolean isIndexSearch(PlanNode subquery) {
    return switch (subquery) {
      case Project project -> isIndexSearch(project.input());
      case Filter filter -> isIndexSearch(filter.input());
      case Limit(Sort(Filter(Scan scan, _), var keys), _, _, _) ->
          !PlanProperties.listIndexPrefixes(scan, keys.getFirst().column()).isEmpty();
      case Aggregate(Filter(Scan scan, _), var keys, var calls) ->
          keys.isEmpty()
              && calls.stream()
                  .allMatch(
                      call ->
                          Nodes.isExtremum(call)
                              && !PlanProperties.listIndexPrefixes(
                                      scan, call.arguments().getFirst())
                                  .isEmpty());
      default -> false;
    };
  }

  PlanNode decorrelate(PlanNode plan) {
    PlanNode node = Plans.mapChildren(plan, this::decorrelate);
    return node instanceof Join join
        ? Plans.selectColumns(rewriteJoin(join), join.columns())
        : node;
  }

  /** Returns a plan with at least the columns of {@code join}. */
  private PlanNode rewriteJoin(Join join) {
    List<Column> correlation = PlanExpressions.findCorrelation(join.left(), join.right());
    if (correlation.isEmpty()) {
      return join;
    }
    if (PlanProperties.isVolatile(join.right())
        || (keepsIndexSearches && isIndexSearch(join.right()))) {
      return createApply(join, correlation);
    }
    PlanNode result = moveTopOperator(join, correlation);
    if (result == null) {
      result = new CorrelationPuller(correlation, factory).rewriteJoin(join);
    }
    if (result == null) {
      result = DomainJoin.rewriteJoin(join, correlation, factory, this::allowCopy);
    }
    if (result != null) {
      return result;
    }
    Join guarded = hoistGuardedValues(join);
    return createApply(guarded, PlanExpressions.findCorrelation(guarded.left(), guarded.right()));
  }

  /**
   * Computes in the left input each CASE over its columns, since rows with equal parameters share a
   * run.
   */
  private Join hoistGuardedValues(Join join) {
    Map<Expression, Column> hoisted = new LinkedHashMap<>();
    Set<Column> leftColumns = Set.copyOf(join.left().columns());
    PlanNode right =
        PlanExpressions.mapAll(join.right(), value -> hoistCases(value, leftColumns, hoisted));
    List<Assignment> assignments = new ArrayList<>();
    hoisted.forEach((value, column) -> assignments.add(new Assignment(column, value)));
    return new Join(
        join.kind(),
        Nodes.addColumns(join.left(), assignments),
        right,
        join.condition(),
        join.mark());
  }

  private Expression hoistCases(
      Expression value, Set<Column> leftColumns, Map<Expression, Column> hoisted) {
    if (value instanceof Expression.Case
        && Constants.hasColumns(value)
        && leftColumns.containsAll(Expressions.collectColumns(value))
        && ExpressionProperties.isSafe(value)
        && !Expressions.containsMatch(value, factory.getParameters()::isCorrelation)) {
      return new ColumnReference(
          hoisted.computeIfAbsent(value, _ -> factory.createColumn("case", value.type())));
    }
    return Expressions.mapChildren(value, child -> hoistCases(child, leftColumns, hoisted));
  }

  private @Nullable PlanNode moveTopOperator(Join join, List<Column> correlation) {
    boolean isUnconditional = join.condition().equals(Literal.TRUE);
    return switch (join.right()) {
      case Filter(var input, var predicate) -> rewriteWithRight(join, input, predicate);
      case Sort sort -> rewriteWithRight(join, sort.input(), Literal.TRUE);
      case PlanNode right
          when PlanProperties.hasExactlyOneRow(right)
              && !(join.kind() == JoinKind.INNER && isUnconditional) ->
          rewriteSingleRow(join);
      case Project project -> moveProject(join, project, correlation);
      case Expand(var input, var generators, var ordinality, var isOuter)
          when join.kind() == JoinKind.INNER ->
          Nodes.addFilter(
              new Expand(joinAll(join.left(), input), generators, ordinality, isOuter),
              Expressions.splitConjuncts(join.condition()));
      case Expand expand
          when join.kind() == JoinKind.LEFT
              && isUnconditional
              && expand.input().equals(Nodes.ONE_ROW) ->
          new Expand(join.left(), expand.generators(), expand.ordinality(), true);
      case Limit limit when testsExistence(join) && Constants.isNullLiteral(limit.offset()) -> {
        Expression count =
            new Coalesce(List.of(limit.count(), Constants.createBigint(1)), Type.BIGINT);
        yield rewriteWithRight(
            join,
            limit.input(),
            new Comparison(ComparisonOperator.GREATER, count, Constants.createBigint(0)));
      }
      default -> null;
    };
  }

  private static boolean testsExistence(Join join) {
    List<Column> rightColumns = join.right().columns();
    return !Nodes.outputsRight(join.kind())
        && PlanExpressions.getOwn(join).stream()
            .noneMatch(expression -> Predicates.usesAny(expression, rightColumns));
  }

  private PlanNode rewriteWithRight(Join join, PlanNode right, Expression earlierCondition) {
    return rewriteJoin(
        new Join(
            join.kind(),
            join.left(),
            right,
            Predicates.conjoin(earlierCondition, join.condition()),
            join.mark()));
  }

  private PlanNode joinAll(PlanNode left, PlanNode right) {
    return rewriteJoin(new Join(JoinKind.INNER, left, right, Literal.TRUE));
  }

  /** With one right row for each left row, the join condition is just a test on that pair. */
  private PlanNode rewriteSingleRow(Join join) {
    Expression condition = join.condition();
    if (join.kind() == JoinKind.LEFT || join.kind() == JoinKind.SINGLE) {
      List<Column> columns = join.right().columns();
      PlanNode copy = PlanCopier.copyPlan(join.right(), factory);
      Map<Column, Expression> copies = Nodes.pairColumns(columns, copy.columns());
      List<Assignment> assignments =
          columns.stream()
              .map(
                  column ->
                      new Assignment(
                          column,
                          Expressions.replaceColumns(
                              Predicates.createGuarded(condition, new ColumnReference(column)),
                              copies)))
              .toList();
      return Nodes.addColumns(joinAll(join.left(), copy), assignments);
    }
    PlanNode pairs = joinAll(join.left(), join.right());
    Mark mark = join.mark();
    if (mark != null) {
      return Nodes.addColumns(
          pairs,
          List.of(
              new Assignment(
                  mark.column(), Predicates.createIf(condition, mark.test(), Literal.FALSE))));
    }
    return new Filter(
        pairs, join.kind() == JoinKind.ANTI ? Predicates.createIsNotTrue(condition) : condition);
  }

  private @Nullable PlanNode moveProject(Join join, Project project, List<Column> correlation) {
    Map<Column, Expression> definitions = Nodes.getDefinitions(project);
    Join substituted = (Join) PlanExpressions.replaceOwn(join, definitions);
    if (!Nodes.outputsRight(join.kind())) {
      return rewriteWithRight(substituted, project.input(), Literal.TRUE);
    }
    PlanNode input = project.input();
    Expression isMatched = Literal.TRUE;
    if (join.kind() != JoinKind.INNER && !definitions.isEmpty()) {
      if (definitions.values().stream()
          .allMatch(
              value ->
                  ExpressionProperties.isSafe(value) && !Predicates.usesAny(value, correlation))) {
        return null;
      }
      Column marker = factory.createColumn("is_matched", Type.BOOLEAN);
      input = Nodes.addColumns(input, List.of(new Assignment(marker, Literal.TRUE)));
      isMatched = new ColumnReference(marker);
    }
    List<Assignment> assignments = new ArrayList<>();
    for (Map.Entry<Column, Expression> definition : definitions.entrySet()) {
      assignments.add(
          new Assignment(
              definition.getKey(), Predicates.createGuarded(isMatched, definition.getValue())));
    }
    return Nodes.addColumns(rewriteWithRight(substituted, input, Literal.TRUE), assignments);
  }

  private PlanNode createApply(Join join, List<Column> correlatedColumns) {
    boolean isConditionAbove = join.kind() == JoinKind.INNER;
    List<Expression> conjuncts = Expressions.splitConjuncts(join.condition());
    PlanNode right = isConditionAbove ? join.right() : Nodes.addFilter(join.right(), conjuncts);
    List<Correlation> correlation = new ArrayList<>();
    Map<Column, Expression> parameters = new HashMap<>();
    for (Column column :
        isConditionAbove
            ? correlatedColumns
            : PlanExpressions.findCorrelation(join.left(), right)) {
      Parameter parameter = factory.getParameters().createCorrelation(column.type());
      correlation.add(new Correlation(column, parameter.index()));
      parameters.put(column, parameter);
    }
    PlanNode apply =
        new Apply(
            join.kind(),
            join.left(),
            PlanExpressions.replaceAll(right, parameters),
            correlation,
            join.mark());
    return isConditionAbove ? Nodes.addFilter(apply, conjuncts) : apply;
  }
}
