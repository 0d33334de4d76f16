package dev.shunter.sql.rewrite;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Recursion;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.Predicates;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes a normalized plan read each table of one backend once: the rows that any of the table's
 * scans selects become a shared relation. One read needs no snapshot across statements.
 */
public final class ScanSharing {
  /** A scan, with the condition that is directly above it. */
  private record Use(Scan scan, Expression condition, boolean isRepeated) {}

  private final String backend;
  private final Map<Table, List<Use>> uses = new LinkedHashMap<>();
  private final Set<Integer> correlationIndexes = new HashSet<>();
  private int columnCount;
  private int relationCount;

  /** New columns get the ids from {@code columnCount} on. */
  public ScanSharing(String backend, int columnCount) {
    this.backend = backend;
    this.columnCount = columnCount;
  }

  public int getColumnCount() {
    return columnCount;
  }

  /** Returns {@code plan} itself if it reads no table of the backend more than once. */
  public PlanNode shareScans(PlanNode plan) {
    collectUses(plan, Literal.TRUE, false);
    PlanNode result = plan;
    for (Map.Entry<Table, List<Use>> entry : uses.entrySet()) {
      if (entry.getValue().size() > 1 || entry.getValue().getFirst().isRepeated()) {
        result = shareTable(result, entry.getKey(), entry.getValue());
      }
    }
    return result;
  }

  private void collectUses(PlanNode node, Expression condition, boolean isRepeated) {
    switch (node) {
      case Scan scan when scan.table().backend().equals(backend) ->
          uses.computeIfAbsent(scan.table(), _ -> new ArrayList<>())
              .add(new Use(scan, condition, isRepeated));
      case With with -> relationCount = Math.max(relationCount, with.relationId() + 1);
      case Recursion recursion ->
          relationCount = Math.max(relationCount, recursion.relationId() + 1);
      case Apply apply ->
          apply.correlation().forEach(each -> correlationIndexes.add(each.parameterIndex()));
      default -> {}
    }
    boolean isLoop = node instanceof Apply || node instanceof Recursion;
    List<PlanNode> children = Plans.getChildren(node);
    for (int index = 0; index < children.size(); index++) {
      collectUses(
          children.get(index),
          node instanceof Filter filter ? filter.predicate() : Literal.TRUE,
          isRepeated || (isLoop && index > 0));
    }
  }

  private PlanNode shareTable(PlanNode plan, Table table, List<Use> tableUses) {
    List<Integer> indexes =
        tableUses.stream()
            .flatMap(use -> use.scan().columnIndexes().stream())
            .distinct()
            .sorted()
            .toList();
    List<Column> columns = new ArrayList<>();
    for (int index : indexes) {
      TableColumn column = table.columns().get(index);
      columns.add(new Column(columnCount++, column.name(), column.type()));
    }
    List<Expression> conditions = new ArrayList<>();
    for (Use use : tableUses) {
      List<Column> shared =
          use.scan().columnIndexes().stream()
              .map(index -> columns.get(indexes.indexOf(index)))
              .toList();
      conditions.add(
          Expressions.replaceColumns(
              getInvariantCondition(use), Nodes.pairColumns(use.scan().columns(), shared)));
    }
    PlanNode definition = new Scan(table, columns, indexes);
    if (!conditions.contains(Literal.TRUE)) {
      definition =
          new Filter(definition, Predicates.combineDisjuncts(Nodes.removeDuplicates(conditions)));
    }
    int relationId = relationCount++;
    return new With(relationId, definition, replaceScans(plan, table, relationId, indexes));
  }

  /** Returns the conjuncts that may be evaluated on any row, and outside any loop. */
  private Expression getInvariantCondition(Use use) {
    return Expressions.combineConjuncts(
        Expressions.splitConjuncts(use.condition()).stream()
            .filter(ExpressionProperties::isSafe)
            .filter(
                conjunct ->
                    !Expressions.containsMatch(
                        conjunct,
                        node ->
                            node instanceof Parameter parameter
                                && correlationIndexes.contains(parameter.index())))
            .toList());
  }

  private static PlanNode replaceScans(
      PlanNode node, Table table, int relationId, List<Integer> indexes) {
    if (node instanceof Scan scan && scan.table().equals(table)) {
      return new Reference(
          relationId, scan.columns(), scan.columnIndexes().stream().map(indexes::indexOf).toList());
    }
    return Plans.mapChildren(node, child -> replaceScans(child, table, relationId, indexes));
  }
}
