package dev.shunter.core.plan;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.concurrent.PlanningBudget;
import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.KeySet;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Recursion;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.Remote;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.SentTable;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Values;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.PlanNode.With;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Traversal and construction of plans. The fragment of a {@link Remote} is not its child. */
public final class Plans {
  private Plans() {}

  public static List<PlanNode> getChildren(PlanNode node) {
    List<PlanNode> children = new ArrayList<>(2);
    mapChildren(
        node,
        child -> {
          children.add(child);
          return child;
        });
    return children;
  }

  /** Rebuilds {@code node} with {@code mapper} applied to each direct child, in order. */
  public static PlanNode mapChildren(PlanNode node, UnaryOperator<PlanNode> mapper) {
    PlanningBudget.chargeStep();
    return switch (node) {
      case Scan _, Values _, Reference _, SentTable _ -> node;
      case Filter(var input, var predicate) -> new Filter(mapper.apply(input), predicate);
      case Project(var input, var assignments) -> new Project(mapper.apply(input), assignments);
      case Join(var kind, var left, var right, var condition, var mark) ->
          new Join(kind, mapper.apply(left), mapper.apply(right), condition, mark);
      case Apply(var kind, var left, var right, var correlation, var mark) ->
          new Apply(kind, mapper.apply(left), mapper.apply(right), correlation, mark);
      case Aggregate(var input, var keys, var calls) ->
          new Aggregate(mapper.apply(input), keys, calls);
      case Window(var input, var partitionKeys, var ordering, var calls) ->
          new Window(mapper.apply(input), partitionKeys, ordering, calls);
      case Sort(var input, var keys) -> new Sort(mapper.apply(input), keys);
      case Limit(var input, var count, var offset, var tieKeys) ->
          new Limit(mapper.apply(input), count, offset, tieKeys);
      case Union(var inputs, var columns) ->
          new Union(inputs.stream().map(mapper).toList(), columns);
      case Expand(var input, var generators, var ordinality, var isOuter) ->
          new Expand(mapper.apply(input), generators, ordinality, isOuter);
      case With(var relationId, var definition, var body) ->
          new With(relationId, mapper.apply(definition), mapper.apply(body));
      case Recursion(var relationId, var initial, var step, var isDistinct, var columns) ->
          new Recursion(relationId, mapper.apply(initial), mapper.apply(step), isDistinct, columns);
      case PlanNode.BatchLoop(var relationId, var driver, var body, var batching) ->
          new PlanNode.BatchLoop(relationId, mapper.apply(driver), mapper.apply(body), batching);
      case Remote(
              var fragmentId,
              var backend,
              var fragment,
              var prepared,
              var keySets,
              var tables) ->
          new Remote(
              fragmentId,
              backend,
              fragment,
              prepared,
              keySets.stream()
                  .map(
                      keys ->
                          new KeySet(
                              keys.parameterIndex(),
                              mapper.apply(keys.source()),
                              keys.isPartitionable(),
                              keys.isScalar()))
                  .toList(),
              tables.stream().map(mapper).toList());
    };
  }

  /** Visits {@code node} and all its descendants, parents first. */
  public static void visitAll(PlanNode node, Consumer<PlanNode> visitor) {
    visitor.accept(node);
    for (PlanNode child : getChildren(node)) {
      visitAll(child, visitor);
    }
  }

  /** Returns {@code node} with exactly the output {@code columns}, which it must produce. */
  public static PlanNode selectColumns(PlanNode node, List<Column> columns) {
    return node.columns().equals(columns)
        ? node
        : new Project(node, columns.stream().map(Assignment::createIdentity).toList());
  }

  /** Creates a scan in which a column's id is its index in {@code table}. */
  public static PlanNode.Scan createScan(Table table, List<Integer> columnIndexes) {
    List<Column> columns = new ArrayList<>();
    for (int index : columnIndexes) {
      TableColumn column = table.columns().get(index);
      columns.add(new Column(index, column.name(), column.type()));
    }
    return new PlanNode.Scan(table, columns, columnIndexes);
  }
}
