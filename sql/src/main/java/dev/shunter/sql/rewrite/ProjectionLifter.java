package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Mark;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Values;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.ColumnMapper;
import dev.shunter.sql.algebra.ConditionSimplifier;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.Predicates;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Moves projections, and conjuncts that can fail, as far up as they can go. Joins become adjacent,
 * renames disappear, and nothing that can fail sees a row that the rest of its block rejects.
 */
final class ProjectionLifter {
  /** Larger values are computed where they are written, since substitution can double sizes. */
  private static final int MAXIMUM_LIFTED_NODES = 200;

  /**
   * A plan whose top operators are still to be applied: first {@code conjuncts}, then {@code
   * values}. Both use only columns of {@code plan}, or free columns.
   */
  private record Lifted(PlanNode plan, Map<Column, Expression> values, List<Expression> conjuncts) {
    Lifted(PlanNode plan) {
      this(plan, Map.of(), List.of());
    }

    Expression substitute(Expression expression) {
      return values.isEmpty() ? expression : Expressions.replaceColumns(expression, values);
    }

    Lifted applyConjuncts() {
      return new Lifted(Nodes.addFilter(plan, conjuncts), values, List.of());
    }

    /** Computes the values of {@code columns} now. */
    Lifted computeValues(Collection<Column> columns) {
      Map<Column, Expression> remaining = new LinkedHashMap<>(values);
      List<Assignment> assignments = new ArrayList<>();
      for (Column column : columns) {
        Expression value = remaining.remove(column);
        if (value != null) {
          assignments.add(new Assignment(column, value));
        }
      }
      return new Lifted(
          Nodes.addColumns(Nodes.addFilter(plan, conjuncts), assignments), remaining, List.of());
    }

    /** Computes the values that would not be NULL on a row that an outer join pads. */
    Lifted prepareForPadding() {
      Set<Column> padded = Set.copyOf(plan.columns());
      return computeValues(
          values.entrySet().stream()
              .filter(entry -> !isNullWhenPadded(entry.getValue(), padded))
              .map(Map.Entry::getKey)
              .toList());
    }
  }

  private ProjectionLifter() {}

  /** Returns an equivalent plan with the same output columns. */
  static PlanNode liftProjections(PlanNode plan) {
    Lifted lifted = lift(plan).applyConjuncts();
    List<Column> columns = plan.columns();
    return Nodes.createProject(
        lifted.plan(),
        columns,
        Nodes.createReferences(columns).stream().map(lifted::substitute).toList());
  }

  private static Lifted lift(PlanNode node) {
    return switch (node) {
      case Project project -> liftProject(project);
      case Values(var columns, var rows) when rows.size() == 1 && !columns.isEmpty() ->
          lift(Nodes.createProject(Nodes.ONE_ROW, columns, rows.getFirst()));
      case Filter filter -> liftFilter(filter);
      case Join join -> liftJoin(join);
      case Aggregate _, Window _, Sort _, Limit _, Expand _ -> liftThrough(node);
      default -> new Lifted(Plans.mapChildren(node, ProjectionLifter::liftProjections));
    };
  }

  private static Lifted liftProject(Project project) {
    Lifted input = lift(project.input());
    Map<Column, Expression> values = new LinkedHashMap<>();
    List<Column> immovable = new ArrayList<>();
    for (Assignment assignment : project.assignments()) {
      Expression value = input.substitute(assignment.expression());
      if (!value.equals(new ColumnReference(assignment.column()))) {
        values.put(assignment.column(), value);
        if (Predicates.countNodes(value, MAXIMUM_LIFTED_NODES) > MAXIMUM_LIFTED_NODES
            || ExpressionProperties.isVolatile(value)) {
          immovable.add(assignment.column());
        }
      }
    }
    Lifted lifted = new Lifted(input.plan(), values, input.conjuncts());
    return immovable.isEmpty() ? lifted : lifted.computeValues(immovable);
  }

  private static Lifted liftFilter(Filter filter) {
    Lifted input = lift(filter.input());
    List<Expression> safe = new ArrayList<>();
    List<Expression> unsafe = new ArrayList<>(input.conjuncts());
    for (Expression conjunct :
        ConditionSimplifier.splitCondition(input.substitute(filter.predicate()))) {
      (ExpressionProperties.isSafe(conjunct) ? safe : unsafe).add(conjunct);
    }
    Lifted lifted = new Lifted(Nodes.addFilter(input.plan(), safe), input.values(), unsafe);
    return ExpressionProperties.isVolatile(filter.predicate()) ? lifted.applyConjuncts() : lifted;
  }

  /** Lifts through a node with one input, computing below it the values that it names directly. */
  private static Lifted liftThrough(PlanNode node) {
    Lifted input = lift(Plans.getChildren(node).getFirst());
    Set<Column> available = Set.copyOf(input.plan().columns());
    UnaryOperator<Column> renamer =
        column ->
            input.values().get(column) instanceof ColumnReference(var source)
                    && available.contains(source)
                ? source
                : column;
    PlanNode renamed = new ColumnMapper(renamer, UnaryOperator.identity()).mapNode(node);
    Lifted prepared = input.computeValues(ColumnMapper.getInputColumns(renamed));
    Map<Column, Expression> values = new LinkedHashMap<>(prepared.values());
    if (node instanceof Aggregate aggregate) {
      values.keySet().retainAll(Set.copyOf(aggregate.keys()));
    }
    PlanNode rebuilt =
        Plans.mapChildren(
            PlanExpressions.mapOwn(renamed, prepared::substitute), _ -> prepared.plan());
    return new Lifted(rebuilt, values, List.of());
  }

  private static Lifted liftJoin(Join join) {
    JoinKind kind = join.kind();
    if ((kind == JoinKind.LEFT || kind == JoinKind.SINGLE)
        && join.condition().equals(Literal.TRUE)
        && PlanProperties.hasExactlyOneRow(join.right())) {
      kind = JoinKind.INNER;
    }
    Lifted left = lift(join.left());
    PlanNode rightInput = join.right();
    if (!PlanExpressions.findCorrelation(join.left(), rightInput).isEmpty()) {
      left = left.applyConjuncts();
      rightInput = PlanExpressions.replaceAll(rightInput, left.values());
    }
    Lifted right = lift(rightInput);
    return kind == JoinKind.INNER
        ? liftInnerJoin(left, right, join.condition())
        : liftOtherJoin(join, left, right);
  }

  private static Lifted liftInnerJoin(Lifted left, Lifted right, Expression condition) {
    Map<Column, Expression> values = mergeValues(left, right);
    List<Expression> kept = new ArrayList<>();
    List<Expression> deferred = Nodes.concatenate(left.conjuncts(), right.conjuncts());
    for (Expression conjunct :
        ConditionSimplifier.splitCondition(Expressions.replaceColumns(condition, values))) {
      (ExpressionProperties.isSafe(conjunct) ? kept : deferred).add(conjunct);
    }
    PlanNode plan;
    if (right.plan().equals(Nodes.ONE_ROW) || left.plan().equals(Nodes.ONE_ROW)) {
      plan = Nodes.addFilter(right.plan().equals(Nodes.ONE_ROW) ? left.plan() : right.plan(), kept);
    } else {
      plan =
          new Join(JoinKind.INNER, left.plan(), right.plan(), Expressions.combineConjuncts(kept));
    }
    Lifted lifted = new Lifted(plan, values, deferred);
    return ExpressionProperties.isVolatile(condition) ? lifted.applyConjuncts() : lifted;
  }

  private static Lifted liftOtherJoin(Join join, Lifted leftInput, Lifted rightInput) {
    JoinKind kind = join.kind();
    Lifted left = kind == JoinKind.FULL ? leftInput.prepareForPadding() : leftInput;
    Lifted right = Nodes.outputsRight(kind) ? rightInput.prepareForPadding() : rightInput;
    Map<Column, Expression> values = mergeValues(left, right);
    List<Expression> conjuncts =
        Nodes.concatenate(
            right.conjuncts(),
            ConditionSimplifier.splitCondition(
                Expressions.replaceColumns(join.condition(), values)));
    Expression condition = Predicates.combineSafeFirst(conjuncts);
    Mark mark =
        PlanExpressions.mapMark(join.mark(), test -> Expressions.replaceColumns(test, values));
    if (kind == JoinKind.SINGLE
        || !ExpressionProperties.isSafe(condition)
        || (mark != null && !ExpressionProperties.isSafe(mark.test()))) {
      left = left.applyConjuncts();
    }
    return new Lifted(
        new Join(kind, left.plan(), right.plan(), condition, mark),
        Nodes.outputsRight(kind) ? values : left.values(),
        left.conjuncts());
  }

  /**
   * Also requires that no part of {@code value} can fail on a padded row, as 1 / coalesce(x, 0)
   * can.
   */
  private static boolean isNullWhenPadded(Expression value, Set<Column> padded) {
    return Predicates.isNullIf(value, padded)
        && Expressions.getChildren(value).stream()
            .allMatch(
                child -> ExpressionProperties.isSafe(child) || isNullWhenPadded(child, padded));
  }

  private static Map<Column, Expression> mergeValues(Lifted left, Lifted right) {
    Map<Column, Expression> values = new LinkedHashMap<>(left.values());
    values.putAll(right.values());
    return values;
  }
}
