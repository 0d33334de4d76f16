package dev.shunter.sql.algebra;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Generator;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Mark;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Values;
import dev.shunter.core.plan.Plans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Access to the expressions of plans.
 *
 * <p>Until decorrelation, the right input of a join may use columns of the left input. Such free
 * columns occur only in expressions: never as keys, and never as identity assignments.
 */
public final class PlanExpressions {
  private PlanExpressions() {}

  /** Rebuilds {@code node} with {@code mapper} applied to each of its own expressions. */
  public static PlanNode mapOwn(PlanNode node, UnaryOperator<Expression> mapper) {
    return switch (node) {
      case Values(var columns, var rows) ->
          new Values(columns, rows.stream().map(row -> row.stream().map(mapper).toList()).toList());
      case Filter(var input, var predicate) -> new Filter(input, mapper.apply(predicate));
      case Project(var input, var assignments) ->
          new Project(
              input,
              assignments.stream()
                  .map(
                      assignment ->
                          new Assignment(
                              assignment.column(), mapper.apply(assignment.expression())))
                  .toList());
      case Join(var kind, var left, var right, var condition, var mark) ->
          new Join(kind, left, right, mapper.apply(condition), mapMark(mark, mapper));
      case Apply(var kind, var left, var right, var correlation, var mark) ->
          new Apply(kind, left, right, correlation, mapMark(mark, mapper));
      case Limit(var input, var count, var offset, var tieKeys) ->
          new Limit(input, mapper.apply(count), mapper.apply(offset), tieKeys);
      case Expand(var input, var generators, var ordinality, var isOuter) ->
          new Expand(
              input,
              generators.stream().map(generator -> mapArguments(generator, mapper)).toList(),
              ordinality,
              isOuter);
      default -> node;
    };
  }

  public static Generator mapArguments(Generator generator, UnaryOperator<Expression> mapper) {
    return new Generator(
        generator.function(),
        generator.arguments().stream().map(mapper).toList(),
        generator.outputs());
  }

  public static @Nullable Mark mapMark(@Nullable Mark mark, UnaryOperator<Expression> mapper) {
    return mark == null ? null : new Mark(mark.column(), mapper.apply(mark.test()));
  }

  /** Rebuilds {@code plan} with {@code mapper} applied to the expressions of all its nodes. */
  public static PlanNode mapAll(PlanNode plan, UnaryOperator<Expression> mapper) {
    return mapOwn(Plans.mapChildren(plan, child -> mapAll(child, mapper)), mapper);
  }

  public static List<Expression> getOwn(PlanNode node) {
    List<Expression> expressions = new ArrayList<>();
    mapOwn(
        node,
        expression -> {
          expressions.add(expression);
          return expression;
        });
    return expressions;
  }

  public static List<Expression> getAll(PlanNode plan) {
    List<Expression> expressions = new ArrayList<>();
    Plans.visitAll(plan, node -> expressions.addAll(getOwn(node)));
    return expressions;
  }

  /** Replaces columns in the own expressions of {@code node}. */
  public static PlanNode replaceOwn(PlanNode node, Map<Column, Expression> replacements) {
    return mapOwn(node, expression -> Expressions.replaceColumns(expression, replacements));
  }

  /** Replaces free columns in all expressions of {@code plan}. */
  public static PlanNode replaceAll(PlanNode plan, Map<Column, Expression> replacements) {
    return replacements.isEmpty()
        ? plan
        : mapAll(plan, expression -> Expressions.replaceColumns(expression, replacements));
  }

  /** Returns the columns that {@code expressions} use, in order, in a new mutable set. */
  public static Set<Column> collectColumns(List<Expression> expressions) {
    Set<Column> columns = new LinkedHashSet<>();
    expressions.forEach(expression -> columns.addAll(Expressions.collectColumns(expression)));
    return columns;
  }

  /** Returns the input columns that {@code node} itself reads, by name or by position. */
  public static Set<Column> collectUsedColumns(PlanNode node) {
    Set<Column> columns = collectColumns(getOwn(node));
    columns.addAll(ColumnMapper.getInputColumns(node));
    if (node instanceof PlanNode.With with) {
      columns.addAll(with.definition().columns());
    } else if (node instanceof PlanNode.Union || node instanceof PlanNode.Recursion) {
      Plans.getChildren(node).forEach(child -> columns.addAll(child.columns()));
    }
    return columns;
  }

  /** Returns the columns that {@code plan} uses but does not produce, in a new mutable set. */
  public static Set<Column> collectFreeColumns(PlanNode plan) {
    Set<Column> free = collectColumns(getAll(plan));
    Plans.visitAll(
        plan,
        node -> {
          if (!free.isEmpty() && !(node instanceof Join join && join.mark() == null)) {
            node.columns().forEach(free::remove);
          }
        });
    return free;
  }

  public static boolean isCorrelated(PlanNode plan, List<Column> outerColumns) {
    return !Collections.disjoint(collectFreeColumns(plan), outerColumns);
  }

  /** Returns the columns of {@code left} that {@code right} uses, in order of first use. */
  public static List<Column> findCorrelation(PlanNode left, PlanNode right) {
    Set<Column> free = collectFreeColumns(right);
    if (!free.isEmpty()) {
      free.retainAll(Set.copyOf(left.columns()));
    }
    return List.copyOf(free);
  }
}
