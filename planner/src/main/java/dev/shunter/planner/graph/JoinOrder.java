package dev.shunter.planner.graph;

import static dev.shunter.planner.graph.RelationSets.isSubset;

import dev.shunter.core.concurrent.PlanningBudget;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import dev.shunter.planner.graph.Relation.Dependency;
import dev.shunter.sql.algebra.PlanProperties;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * Orders the joins of a local plan, whose scans other scans' keys have already reduced. In each
 * block the largest input streams through hash tables of the others.
 */
public final class JoinOrder {
  /** What joining one more input can do to the number of rows; the best first. */
  private enum Growth {
    NONE,
    BY_MATCHES,
    PRODUCT
  }

  private record Input(long relationSet, PlanNode node, int size) {}

  private final JoinGraph graph;
  private final Set<Column> operatorColumns;

  private JoinOrder(Block block) {
    graph = block.graph();
    operatorColumns = Operators.collectInputColumns(block.operators(), block.outputs());
  }

  /**
   * Returns a plan with the same result. It has the same {@link Scan} objects, each below the same
   * filter for any {@code sizes}.
   *
   * @param sizes ranks the scans by their row counts
   */
  public static PlanNode orderJoins(PlanNode plan, ToIntFunction<Scan> sizes) {
    return PlanningBudget.runPlanning(() -> orderNode(plan, sizes));
  }

  private static PlanNode orderNode(PlanNode node, ToIntFunction<Scan> sizes) {
    if (!Block.isDecomposable(node)) {
      return Plans.mapChildren(node, child -> orderNode(child, sizes));
    }
    Block block = Block.parse(node);
    PlanNode ordered = new JoinOrder(block).joinRelations(sizes);
    for (PlanNode operator : block.operators()) {
      ordered = Operators.replaceInput(operator, ordered);
    }
    return Plans.selectColumns(ordered, block.outputs());
  }

  private static int findSize(PlanNode node, ToIntFunction<Scan> sizes) {
    return switch (node) {
      case Scan scan -> sizes.applyAsInt(scan);
      case PlanNode.Aggregate aggregate when aggregate.keys().isEmpty() -> 0;
      default ->
          Plans.getChildren(node).stream().mapToInt(each -> findSize(each, sizes)).max().orElse(0);
    };
  }

  private PlanNode joinRelations(ToIntFunction<Scan> sizes) {
    List<Input> inputs = new ArrayList<>();
    for (Relation relation : graph.getRelations()) {
      PlanNode node = Operators.addFilter(orderNode(relation.node(), sizes), relation.filters());
      inputs.add(new Input(1L << inputs.size(), node, findSize(node, sizes)));
    }
    Input first =
        inputs.stream()
            .filter(input -> graph.findDetached(input.relationSet) == null)
            .max(Comparator.comparingInt(Input::size))
            .orElseThrow();
    PlanNode joined = first.node;
    for (long joinedSet = first.relationSet; joinedSet != graph.getFullSet(); ) {
      Input next = chooseInput(inputs, joinedSet);
      joined = addInput(joinedSet, joined, next);
      joinedSet |= next.relationSet;
    }
    return joined;
  }

  private Input chooseInput(List<Input> inputs, long joinedSet) {
    return inputs.stream()
        .filter(input -> (input.relationSet & joinedSet) == 0)
        .filter(
            input ->
                !(graph.findDetached(input.relationSet) instanceof Dependency dependency)
                    || isSubset(dependency.requiredSet(), joinedSet))
        .min(
            Comparator.comparing((Input input) -> findGrowth(joinedSet, input))
                .thenComparingInt(Input::size))
        .orElseThrow();
  }

  private Growth findGrowth(long joinedSet, Input input) {
    PlanningBudget.chargeStep();
    Dependency dependency = graph.findDetached(input.relationSet);
    Expression condition =
        dependency == null
            ? graph.getCondition(joinedSet, input.relationSet)
            : dependency.condition();
    if ((dependency != null && dependency.kind() != JoinKind.LEFT)
        || PlanProperties.matchesAtMostOnce(input.node, condition)) {
      return Growth.NONE;
    }
    return condition.equals(Literal.TRUE) ? Growth.PRODUCT : Growth.BY_MATCHES;
  }

  private PlanNode addInput(long joinedSet, PlanNode joined, Input input) {
    PlanNode left = retainNeededColumns(joinedSet, joined);
    PlanNode right = retainNeededColumns(input.relationSet, input.node);
    Expression condition = graph.getCondition(joinedSet, input.relationSet);
    if (!(graph.findDetached(input.relationSet) instanceof Dependency dependency)) {
      return new Join(JoinKind.INNER, left, right, condition);
    }
    Join join = new Join(dependency.kind(), left, right, dependency.condition(), dependency.mark());
    return condition.equals(Literal.TRUE) ? join : new PlanNode.Filter(join, condition);
  }

  private PlanNode retainNeededColumns(long relationSet, PlanNode node) {
    Set<Column> columns = new HashSet<>(operatorColumns);
    columns.addAll(graph.getJoinColumns(relationSet));
    return Operators.retainColumns(node, columns);
  }
}
