package dev.shunter.sql.rewrite;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.TypeDependencies;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Follows the operands of integer divisions back to the scanned columns that give their type. */
public final class DivisionOperands {
  private final TypeDependencies dependencies;
  private final Map<Integer, List<Column>> columnsByRelationId = new HashMap<>();
  private final List<PlanNode.Reference> references = new ArrayList<>();
  private final List<PlanNode.Scan> scans = new ArrayList<>();

  private DivisionOperands(PlanNode bound, TypeDependencies dependencies) {
    this.dependencies = dependencies;
    Plans.visitAll(bound, this::addDefinitions);
    for (PlanNode.Reference reference : references) {
      if (columnsByRelationId.get(reference.relationId()) instanceof List<Column> columns) {
        addColumns(
            reference.columns(), reference.columnIndexes().stream().map(columns::get).toList());
      }
    }
  }

  /**
   * Returns the indexes of those columns, by inferred table.
   *
   * @param bound the plan before normalization, which removes operands that only contribute a type
   */
  public static Map<Table, Set<Integer>> findColumnIndexes(PlanNode bound, PlanFactory factory) {
    Map<Table, Set<Integer>> indexesByTable = new LinkedHashMap<>(findAllIndexes(bound, factory));
    indexesByTable.keySet().removeIf(table -> !InferredSchema.isInferred(table));
    return indexesByTable;
  }

  /** Makes the scans of those columns verify their {@link Table.DerivedTypes}. */
  public static PlanNode addTypeVerification(PlanNode bound, PlanFactory factory) {
    Set<Table> tables = findAllIndexes(bound, factory).keySet();
    return tables.isEmpty() ? bound : replaceHandles(bound, tables);
  }

  private static PlanNode replaceHandles(PlanNode node, Set<Table> tables) {
    return node instanceof PlanNode.Scan(var table, var columns, var indexes)
            && table.handle() instanceof Table.DerivedTypes handle
            && tables.contains(table)
        ? new PlanNode.Scan(table.withHandle(handle.withTypeVerification()), columns, indexes)
        : Plans.mapChildren(node, child -> replaceHandles(child, tables));
  }

  private static Map<Table, Set<Integer>> findAllIndexes(PlanNode bound, PlanFactory factory) {
    if (listOperandColumns(bound).isEmpty()) {
      return Map.of();
    }
    // A division that nothing depends on, as in an unused column of a view, needs no search.
    return new DivisionOperands(bound, factory.getTypeDependencies())
        .findSourceIndexes(listOperandColumns(new ColumnPruner(true).pruneColumns(bound)));
  }

  private Map<Table, Set<Integer>> findSourceIndexes(List<Column> operandColumns) {
    Set<Column> sources = dependencies.findSources(operandColumns);
    Map<Table, Set<Integer>> indexesByTable = new LinkedHashMap<>();
    for (PlanNode.Scan scan : scans) {
      for (int index = 0; index < scan.columns().size(); index++) {
        if (sources.contains(scan.columns().get(index))) {
          indexesByTable
              .computeIfAbsent(scan.table(), _ -> new TreeSet<>())
              .add(scan.columnIndexes().get(index));
        }
      }
    }
    return indexesByTable;
  }

  private static List<Column> listOperandColumns(PlanNode plan) {
    List<Column> columns = new ArrayList<>();
    for (Expression root : PlanExpressions.getAll(plan)) {
      Expressions.visitAll(
          root,
          expression -> {
            if (expression instanceof Call call && call.function().getName().equals("/")) {
              columns.addAll(listSources(call));
            }
          });
    }
    return columns;
  }

  private void addDefinitions(PlanNode node) {
    switch (node) {
      case PlanNode.Scan scan -> scans.add(scan);
      case PlanNode.Values(var columns, var rows) -> rows.forEach(row -> addRow(columns, row));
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
      case PlanNode.With with ->
          columnsByRelationId.put(with.relationId(), with.definition().columns());
      case PlanNode.Recursion recursion -> {
        columnsByRelationId.put(recursion.relationId(), recursion.columns());
        addUnion(recursion);
      }
      case PlanNode.Union union -> addUnion(union);
      case PlanNode.Reference reference -> references.add(reference);
      default -> {}
    }
  }

  private void addCall(Column output, String functionName, List<Column> arguments) {
    if (!functionName.equals("count")) {
      addSources(output, Nodes.createReferences(arguments));
    }
  }

  private void addUnion(PlanNode union) {
    Plans.getChildren(union).forEach(input -> addColumns(union.columns(), input.columns()));
  }

  private void addColumns(List<Column> outputs, List<Column> inputs) {
    addRow(outputs, Nodes.createReferences(inputs));
  }

  private void addRow(List<Column> outputs, List<Expression> values) {
    for (int index = 0; index < outputs.size(); index++) {
      addSources(outputs.get(index), List.of(values.get(index)));
    }
  }

  private void addSources(Column output, List<Expression> arguments) {
    dependencies.addSources(output, listArgumentSources(output.type(), arguments));
  }

  /** Returns the columns whose widening would widen {@code expression}. */
  private static List<Column> listSources(Expression expression) {
    if (getIntegerWidth(expression.type()) == 0) {
      return List.of();
    }
    return switch (expression) {
      case ColumnReference(Column column) -> List.of(column);
      // Only a cast of a row, or to a wider integer, can be implicit.
      case Cast(var operand, var type)
          when !type.containsKind(TypeKind.RECORD)
              && getIntegerWidth(operand.type()) >= getIntegerWidth(type) ->
          List.of();
      // NULLIF has the type in which its first argument is compared with the second.
      case Case(var conditions, var results, var value, var type)
          when results.equals(List.of(new Literal(null, type)))
              && conditions.getFirst() instanceof Comparison(var _, var left, var right)
              && left.equals(value) ->
          Stream.of(left, right).flatMap(operand -> listSources(operand).stream()).toList();
      default -> listArgumentSources(expression.type(), Expressions.getChildren(expression));
    };
  }

  /** A result that is narrower than an argument, as of cardinality, does not take its type. */
  private static List<Column> listArgumentSources(Type resultType, List<Expression> arguments) {
    int resultWidth = getIntegerWidth(resultType);
    return arguments.stream()
        .filter(
            argument ->
                argument.type().kind() == TypeKind.RECORD
                    || getIntegerWidth(argument.type()) <= resultWidth)
        .flatMap(argument -> listSources(argument).stream())
        .toList();
  }

  /** Returns the number of bits of the widest integer in {@code type}, or 0 if it has none. */
  private static int getIntegerWidth(Type type) {
    if (type.containsKind(TypeKind.BIGINT)) {
      return Long.SIZE;
    }
    if (type.containsKind(TypeKind.INTEGER)) {
      return Integer.SIZE;
    }
    return type.containsKind(TypeKind.SMALLINT) ? Short.SIZE : 0;
  }
}
