package dev.shunter.server.inference;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.algebra.PlanExpressions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Follows the operands of a plan's bigint divisions back to the columns that give their type. */
final class DivisionOperands {
  /** The column at {@code index} of a common table expression. */
  private record RelationColumn(int relationId, int index) {}

  /** Each key and value is a {@link Column}, a {@link Parameter} or a {@link RelationColumn}. */
  private final SetMultimap<Object, Object> sourcesByValue = HashMultimap.create();

  private DivisionOperands() {}

  static Set<Column> findSourceColumns(PlanNode plan) {
    List<Object> operands = new ArrayList<>();
    for (Expression root : PlanExpressions.getAll(plan)) {
      Expressions.visitAll(
          root,
          expression -> {
            if (expression instanceof Call call && call.function().getName().equals("/")) {
              operands.addAll(listSources(call));
            }
          });
    }
    DivisionOperands lineage = new DivisionOperands();
    Plans.visitAll(plan, lineage::addDefinitions);
    Set<Column> columns = new HashSet<>();
    for (Object value : Traverser.forGraph(lineage.sourcesByValue::get).breadthFirst(operands)) {
      if (value instanceof Column column) {
        columns.add(column);
      }
    }
    return columns;
  }

  private void addDefinitions(PlanNode node) {
    switch (node) {
      case PlanNode.Project project ->
          project.assignments().forEach(one -> addSources(one.column(), List.of(one.expression())));
      case PlanNode.Aggregate aggregate ->
          aggregate
              .calls()
              .forEach(call -> addCall(call.output(), call.function().getName(), call.arguments()));
      case PlanNode.Window window ->
          window.calls().forEach(call -> addCall(call.output(), call.name(), call.arguments()));
      case PlanNode.Expand expand -> {
        for (PlanNode.Generator generator : expand.generators()) {
          generator.outputs().forEach(output -> addSources(output, generator.arguments()));
        }
      }
      case PlanNode.Apply apply -> {
        for (PlanNode.Correlation one : apply.correlation()) {
          sourcesByValue.put(
              new Parameter(one.parameterIndex(), one.column().type()), one.column());
        }
      }
      case PlanNode.With with -> addRelation(with.relationId(), with.definition());
      case PlanNode.Recursion recursion -> {
        addRelation(recursion.relationId(), recursion);
        addUnion(recursion);
      }
      case PlanNode.Union union -> addUnion(union);
      case PlanNode.Reference(int relationId, var columns, var indexes) -> {
        for (int index = 0; index < columns.size(); index++) {
          sourcesByValue.put(
              columns.get(index), new RelationColumn(relationId, indexes.get(index)));
        }
      }
      default -> {}
    }
  }

  private void addCall(Column output, String functionName, List<Column> arguments) {
    if (!functionName.equals("count")) {
      addSources(output, arguments.stream().map(ColumnReference::new).toList());
    }
  }

  private void addRelation(int relationId, PlanNode definition) {
    List<Column> columns = definition.columns();
    for (int index = 0; index < columns.size(); index++) {
      sourcesByValue.put(new RelationColumn(relationId, index), columns.get(index));
    }
  }

  private void addUnion(PlanNode union) {
    for (PlanNode input : Plans.getChildren(union)) {
      List<Column> columns = input.columns();
      for (int index = 0; index < columns.size(); index++) {
        sourcesByValue.put(union.columns().get(index), columns.get(index));
      }
    }
  }

  private void addSources(Column output, List<? extends Expression> expressions) {
    expressions.forEach(expression -> sourcesByValue.putAll(output, listSources(expression)));
  }

  /** Returns the columns and parameters whose widening would widen {@code expression}. */
  private static List<Object> listSources(Expression expression) {
    if (!expression.type().containsKind(TypeKind.BIGINT)) {
      return List.of();
    }
    return switch (expression) {
      case ColumnReference(Column column) -> List.of(column);
      case Parameter parameter -> List.of(parameter);
      case Cast _ -> List.of();
      // NULLIF has the type in which its two arguments are compared.
      case Case(var conditions, var results, var value, var type)
          when results.equals(List.of(new Literal(null, type)))
              && conditions.getFirst() instanceof Comparison(var _, var left, var right)
              && (left.equals(value) || right.equals(value)) ->
          Stream.of(left, right).flatMap(operand -> listSources(operand).stream()).toList();
      default ->
          Expressions.getChildren(expression).stream()
              .flatMap(child -> listSources(child).stream())
              .toList();
    };
  }
}
