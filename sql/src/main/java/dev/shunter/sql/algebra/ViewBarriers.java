package dev.shunter.sql.algebra;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.CoercionContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.sql.parameter.Constants;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps expressions from the rows that a view hides. A barrier is a limit that no input reaches: no
 * rewrite, placement or backend optimizer moves an expression below a limit, unless it asks {@link
 * #admitsFilter}. See journal/view-barriers.md.
 */
public final class ViewBarriers {

  private static final Literal NO_OFFSET = new Literal(null, Type.BIGINT);
  private static final Literal CLOSED_OFFSET = Constants.createBigint(0);

  private ViewBarriers() {}

  /** Returns the plan of a view behind a barrier, unless it outputs every row of one table. */
  public static PlanNode addBarrier(PlanNode view) {
    return hidesRows(view) ? new Limit(view, Limit.BARRIER_COUNT, NO_OFFSET, List.of()) : view;
  }

  /** Tests for an open or closed barrier, or a materialization. */
  public static boolean isBarrier(PlanNode node) {
    return isOpenBarrier(node)
        || isClosedBarrier(node)
        || (node instanceof Limit limit && limit.isMaterialization());
  }

  /** Tests for a barrier that admits no filter, and is never removed. */
  public static boolean isClosedBarrier(PlanNode node) {
    return isBarrierWithOffset(node, CLOSED_OFFSET);
  }

  private static boolean isOpenBarrier(PlanNode node) {
    return isBarrierWithOffset(node, NO_OFFSET);
  }

  private static boolean isBarrierWithOffset(PlanNode node, Literal offset) {
    return node instanceof Limit limit
        && limit.count().equals(Limit.BARRIER_COUNT)
        && limit.offset().equals(offset);
  }

  public static PlanNode closeBarrier(PlanNode barrier) {
    return new Limit(((Limit) barrier).input(), Limit.BARRIER_COUNT, CLOSED_OFFSET, List.of());
  }

  /** Returns a plan that reads all rows of {@code input} before it returns the first. */
  public static PlanNode addMaterialization(PlanNode input) {
    return new Limit(input, Limit.MATERIALIZATION_COUNT, NO_OFFSET, List.of());
  }

  public static boolean containsBarrier(PlanNode plan) {
    return isBarrier(plan)
        || Plans.getChildren(plan).stream().anyMatch(ViewBarriers::containsBarrier);
  }

  /** Tests whether {@code node} is a barrier below which {@code filter} may be evaluated. */
  public static boolean admitsFilter(PlanNode node, Expression filter) {
    return isOpenBarrier(node) && isLeakproof(filter, findFallibleColumns(node));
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
      return hasReductionAbove && isOpenBarrier(node)
          ? removeBarriers(((Limit) node).input(), fallibleColumns, true)
          : node;
    }
    boolean isInfallibleOperator =
        switch (node) {
          case Filter _, Project _, Sort _ -> true;
          case Limit limit ->
              !Constants.hasColumns(limit.count()) && !Constants.hasColumns(limit.offset());
          case Aggregate _ -> TotalOperators.isTotal(node);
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

  public static boolean hidesRows(PlanNode view) {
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
            !isLeakproofNode(node)
                || (node instanceof ColumnReference(var column)
                    && fallibleColumns.contains(column)));
  }

  /** Tests whether {@code node} itself has no error and no effect, whatever its operands. */
  public static boolean isLeakproofNode(Expression node) {
    return switch (node) {
      case ColumnReference _,
          Literal _,
          Parameter _,
          And _,
          Or _,
          Not _,
          IsNull _,
          Case _,
          Coalesce _,
          Constructor _ ->
          true;
      case Comparison comparison -> Types.isOrderable(comparison.left().type());
      case ArrayComparison comparison -> Types.isOrderable(comparison.value().type());
      case Call call -> call.function().getName().equals("starts_with");
      case Cast(var operand, var type) -> isTotalCast(operand.type(), type);
    };
  }

  private static boolean isTotalCast(Type source, Type target) {
    boolean isNumberWidening =
        (Types.isInteger(source) || Types.isFloat(source))
            && (Types.isInteger(target) || Types.isFloat(target) || target.equals(Type.NUMERIC))
            && Types.canCoerce(source, target, CoercionContext.IMPLICIT);
    return isNumberWidening || (Types.isString(source) && target.equals(Type.TEXT));
  }
}
