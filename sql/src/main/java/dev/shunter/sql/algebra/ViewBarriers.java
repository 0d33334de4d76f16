package dev.shunter.sql.algebra;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.CoercionContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Keeps expressions from the rows that a view hides. A barrier is a limit that no input reaches: no
 * rewrite, placement or backend optimizer moves an expression below a limit, unless it asks {@link
 * #admitsFilter}. See journal/view-barriers.md.
 */
public final class ViewBarriers {

  /** The offset of a barrier that admits no filter. That of any other is NULL. */
  private static final Literal CLOSED_OFFSET = Constants.createBigint(0);

  private ViewBarriers() {}

  /** Returns the plan of a view behind a barrier, unless it outputs every row of one table. */
  public static PlanNode addBarrier(PlanNode view) {
    return hidesRows(view)
        ? new Limit(view, Limit.BARRIER_COUNT, new Literal(null, Type.BIGINT), List.of())
        : view;
  }

  public static boolean isBarrier(PlanNode node) {
    return node instanceof Limit limit
        && limit.count().equals(Limit.BARRIER_COUNT)
        && (Constants.isNullLiteral(limit.offset()) || limit.offset().equals(CLOSED_OFFSET));
  }

  /** Returns {@code plan} with barriers that admit no filter and are never removed. */
  public static PlanNode closeBarriers(PlanNode plan) {
    PlanNode node = Plans.mapChildren(plan, ViewBarriers::closeBarriers);
    return node instanceof Limit limit && isBarrier(limit)
        ? new Limit(limit.input(), limit.count(), CLOSED_OFFSET, List.of())
        : node;
  }

  public static boolean containsBarrier(PlanNode plan) {
    return isBarrier(plan)
        || Plans.getChildren(plan).stream().anyMatch(ViewBarriers::containsBarrier);
  }

  /** Tests whether {@code node} is a barrier below which {@code filter} may be evaluated. */
  public static boolean admitsFilter(PlanNode node, Expression filter) {
    return isPermeableBarrier(node) && isLeakproof(filter, findFallibleColumns(node));
  }

  /** Tests whether {@code node} is a barrier, and {@code filter} can fail on none of its rows. */
  public static boolean isLeakproofAbove(PlanNode node, Expression filter) {
    return isBarrier(node) && isLeakproof(filter, Set.of());
  }

  /**
   * Removes the barriers below a limit or an aggregation that have only leakproof operators with
   * one input above them. Any other operator, also inside a view, keeps all barriers below it.
   */
  public static PlanNode removeUnneededBarriers(PlanNode plan) {
    Set<Column> fallibleColumns = findFallibleColumns(plan);
    // The final projection sees only the output of that limit or aggregation.
    return plan instanceof Project
        ? Plans.mapChildren(plan, input -> removeBarriers(input, fallibleColumns, false))
        : removeBarriers(plan, fallibleColumns, false);
  }

  private static PlanNode removeBarriers(
      PlanNode node, Set<Column> fallibleColumns, boolean hasReductionAbove) {
    if (isBarrier(node)) {
      return hasReductionAbove && isPermeableBarrier(node)
          ? removeBarriers(((Limit) node).input(), fallibleColumns, true)
          : node;
    }
    boolean isInfallibleOperator =
        switch (node) {
          case Filter _, Project _, Sort _ -> true;
          case Limit _ -> !FallibleOperators.canOperatorFail(node);
          case Aggregate aggregate ->
              aggregate.calls().stream().noneMatch(ViewBarriers::canAggregateFail);
          default -> false;
        };
    if (!isInfallibleOperator
        || !PlanExpressions.getOwn(node).stream()
            .allMatch(each -> isLeakproof(each, fallibleColumns))) {
      return node;
    }
    boolean hasReduction = hasReductionAbove || node instanceof Limit || node instanceof Aggregate;
    return Plans.mapChildren(node, input -> removeBarriers(input, fallibleColumns, hasReduction));
  }

  /**
   * Tests for a barrier whose view cannot fail on a row that it may hide. Below any other, a filter
   * would decide whether that error occurs.
   */
  private static boolean isPermeableBarrier(PlanNode node) {
    return node instanceof Limit limit
        && isBarrier(limit)
        && Constants.isNullLiteral(limit.offset())
        && !canFailOnHiddenRow(limit.input(), false, Set.copyOf(limit.columns()));
  }

  /**
   * @param outputOnlyColumns the columns that reach the barrier without a use, through operators
   *     above which a projection is lifted
   */
  private static boolean canFailOnHiddenRow(
      PlanNode node, boolean isBelowCondition, Set<Column> outputOnlyColumns) {
    if (isBelowCondition && FallibleOperators.canOperatorFail(node)) {
      return true;
    }
    if (node instanceof With with) {
      // The definition lies below whatever conditions its references have above them.
      return canFailOnHiddenRow(with.definition(), true, Set.of())
          || canFailOnHiddenRow(with.body(), isBelowCondition, Set.of());
    }
    if (node instanceof Aggregate aggregate && aggregate.input() instanceof Project project) {
      Set<Column> arguments = findDeferrableArguments(aggregate, outputOnlyColumns);
      return (isBelowCondition
              && project.assignments().stream()
                  .filter(
                      each ->
                          !arguments.contains(each.column())
                              || canFailWithoutOverflow(each.expression()))
                  .anyMatch(each -> canExpressionFail(each.expression())))
          || canFailOnHiddenRow(project.input(), isBelowCondition, Set.of());
    }
    Set<Column> unusedColumns = removeUsedColumns(outputOnlyColumns, node);
    boolean seesHiddenRows =
        isBelowCondition
            || node instanceof Filter
            || (node instanceof Join join && canJoinHideRows(join.kind()))
            || (node instanceof Apply apply && canJoinHideRows(apply.kind()));
    // An input row for which a table function returns no row is hidden too.
    boolean isInputBelowCondition =
        seesHiddenRows || (node instanceof Expand expand && !expand.isOuter());
    return (seesHiddenRows
            && PlanExpressions.getOwn(node).stream().anyMatch(ViewBarriers::canExpressionFail))
        || Plans.getChildren(node).stream()
            .anyMatch(child -> canFailOnHiddenRow(child, isInputBelowCondition, unusedColumns));
  }

  private static boolean canJoinHideRows(JoinKind kind) {
    return kind != JoinKind.SINGLE && kind != JoinKind.MARK;
  }

  private static Set<Column> removeUsedColumns(Set<Column> columns, PlanNode node) {
    List<Expression> expressions;
    switch (node) {
      case Project project -> expressions = List.copyOf(Nodes.getDefinitions(project).values());
      case Filter _, Join _, Sort _, Limit _, Window _ ->
          expressions = PlanExpressions.getOwn(node);
      default -> {
        return Set.of();
      }
    }
    Set<Column> remaining = new HashSet<>(columns);
    remaining.removeAll(PlanExpressions.collectColumns(expressions));
    ColumnMapper.getInputColumns(node).forEach(remaining::remove);
    // The right input of a join can use the columns of the left one.
    if (node instanceof Join join && !remaining.isEmpty()) {
      remaining.removeAll(PlanExpressions.collectFreeColumns(join.right()));
    }
    return remaining;
  }

  /** Returns the arguments whose overflow the second run raises only for a visible row. */
  private static Set<Column> findDeferrableArguments(
      Aggregate aggregate, Set<Column> outputOnlyColumns) {
    Set<Column> arguments = new HashSet<>();
    List<AggregateCall> otherCalls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      if (canDeferOverflow(call) && outputOnlyColumns.contains(call.output())) {
        arguments.add(call.arguments().getFirst());
      } else {
        otherCalls.add(call);
      }
    }
    ColumnMapper.getInputColumns(new Aggregate(aggregate.input(), aggregate.keys(), otherCalls))
        .forEach(arguments::remove);
    aggregate.calls().forEach(call -> arguments.remove(call.filter()));
    return arguments;
  }

  /** Tests whether {@code call} has one argument, and ignores the rows in which that is NULL. */
  public static boolean canDeferOverflow(AggregateCall call) {
    return call.arguments().size() == 1
        && call.ordering().isEmpty()
        && Set.of("sum", "avg", "min", "max", "count").contains(call.function().getName());
  }

  /** Ignores the overflows of arithmetic on numerics and times, whose ranges no real data nears. */
  private static boolean canExpressionFail(Expression expression) {
    return canFailWithoutOverflow(expression)
        || Expressions.containsMatch(expression, ViewBarriers::canNumberOverflow);
  }

  /**
   * Tests for an error that a second run does not defer. Among the operations that can overflow,
   * those are 0A000 for a numeric NaN as an integer, and 54000 for a text that is too long.
   */
  public static boolean canFailWithoutOverflow(Expression expression) {
    return !ExpressionProperties.isSafe(expression)
        || Expressions.containsMatch(
            expression,
            node ->
                switch (node) {
                  case Cast(var operand, var type) ->
                      convertsNumericToInteger(operand.type(), type);
                  case Call call ->
                      call.function().getName().equals("repeat")
                          || (Set.of("lpad", "rpad").contains(call.function().getName())
                              && Constants.hasColumns(call.arguments().get(1)));
                  default -> false;
                });
  }

  private static boolean convertsNumericToInteger(Type source, Type target) {
    return (source.kind() == TypeKind.NUMERIC && Types.isInteger(target))
        || (source.kind() == target.kind()
            && IntStream.range(0, target.components().size())
                .anyMatch(
                    index ->
                        convertsNumericToInteger(
                            source.getComponentType(index), target.getComponentType(index))));
  }

  private static boolean canNumberOverflow(Expression node) {
    boolean isBoundedNumber =
        Types.isInteger(node.type())
            || Types.isFloat(node.type())
            || (node.type().kind() == TypeKind.NUMERIC
                && node.type().precision() != Type.UNCONSTRAINED);
    return isBoundedNumber
        && (node instanceof Call || node instanceof Cast)
        && ExpressionProperties.getFailureMode(node) == FailureMode.OVERFLOW;
  }

  private static boolean canAggregateFail(AggregateCall call) {
    return switch (call.function().getName()) {
      case "count", "min", "max", "bool_and", "bool_or", "every" -> false;
      case "sum", "avg" -> {
        Type type = call.arguments().getFirst().type();
        yield !Types.isInteger(type)
            && !(type.kind() == TypeKind.NUMERIC && type.precision() != Type.UNCONSTRAINED);
      }
      default -> true;
    };
  }

  private static boolean hidesRows(PlanNode view) {
    return view instanceof Project project ? hidesRows(project.input()) : !(view instanceof Scan);
  }

  /**
   * Returns the columns whose definitions are not leakproof; a pushed filter would take these
   * along.
   */
  private static Set<Column> findFallibleColumns(PlanNode plan) {
    Set<Column> columns = new HashSet<>();
    Plans.getChildren(plan).forEach(child -> columns.addAll(findFallibleColumns(child)));
    if (plan instanceof Project project) {
      for (Assignment assignment : project.assignments()) {
        if (!isLeakproof(assignment.expression(), columns)) {
          columns.add(assignment.column());
        }
      }
    } else if (plan instanceof Union union) {
      for (PlanNode input : union.inputs()) {
        Nodes.pairColumns(union.columns(), input.columns())
            .forEach(
                (column, value) -> {
                  if (Predicates.usesAny(value, columns)) {
                    columns.add(column);
                  }
                });
      }
    }
    return columns;
  }

  /**
   * Tests whether {@code expression} has no error and no effect on any row. A failure mode of NEVER
   * does not suffice: a malformed LIKE pattern fails only on the rows that match its prefix.
   */
  private static boolean isLeakproof(Expression expression, Set<Column> fallibleColumns) {
    return !Expressions.containsMatch(
        expression,
        node ->
            switch (node) {
              case ColumnReference(var column) -> fallibleColumns.contains(column);
              case Call call -> !call.function().getName().equals("starts_with");
              case Cast(var operand, var type) -> !isTotalCast(operand.type(), type);
              default -> false;
            });
  }

  private static boolean isTotalCast(Type source, Type target) {
    boolean isNumberWidening =
        (Types.isInteger(source) || Types.isFloat(source))
            && (Types.isInteger(target) || Types.isFloat(target) || target.equals(Type.NUMERIC))
            && Types.canCoerce(source, target, CoercionContext.IMPLICIT);
    return isNumberWidening || (Types.isString(source) && target.equals(Type.TEXT));
  }
}
