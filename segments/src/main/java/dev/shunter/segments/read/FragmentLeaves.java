package dev.shunter.segments.read;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.segments.chunk.SearchKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Numbers the leaves of a fragment, and finds the semi-join reductions between them. */
final class FragmentLeaves {
  /** A column of the leaf {@code leafIndex}. */
  record LeafColumn(int leafIndex, Column column) {}

  /** The fragment needs only those rows of {@code target} whose value occurs in {@code source}. */
  record Reduction(LeafColumn source, LeafColumn target) {}

  /**
   * The leaves behind a node's output column.
   *
   * @param source has all values of the column but NULL; null if no single leaf does
   * @param targets removing their rows with some value changes the node's output only in rows that
   *     have this value or NULL
   */
  private record Origin(@Nullable LeafColumn source, List<LeafColumn> targets) {
    Origin preventReduction() {
      return new Origin(source, List.of());
    }
  }

  private final List<PlanNode> leaves = new ArrayList<>();
  private final List<Reduction> reductions = new ArrayList<>();
  private final Set<Integer> correlatedIndexes = new HashSet<>();
  private final Map<Integer, LeafColumn> parameterSources = new HashMap<>();
  private final Map<Integer, List<@Nullable Origin>> originsByRelationId = new HashMap<>();

  FragmentLeaves(PlanNode fragment) {
    visitNode(fragment);
  }

  static boolean isLeaf(PlanNode node) {
    return node instanceof PlanNode.Scan
        || node instanceof PlanNode.SentTable
        || node instanceof PlanNode.Filter(PlanNode.Scan _, _);
  }

  /** Returns the leaves in the order in which {@link Plans#mapChildren} reaches them. */
  List<PlanNode> getLeaves() {
    return leaves;
  }

  List<Reduction> getReductions() {
    return reductions;
  }

  Set<Integer> getCorrelatedIndexes() {
    return correlatedIndexes;
  }

  private Map<Column, Origin> visitNode(PlanNode node) {
    if (isLeaf(node)) {
      return visitLeaf(node);
    }
    Map<Column, Origin> origins = new HashMap<>();
    switch (node) {
      case PlanNode.Join join -> origins.putAll(visitJoin(join));
      case PlanNode.Apply apply -> origins.putAll(visitApply(apply));
      case PlanNode.Project(var input, var assignments) -> {
        Map<Column, Origin> inputs = visitNode(input);
        for (Assignment assignment : assignments) {
          if (inputs.get(KeyCondition.findColumn(assignment.expression()))
              instanceof Origin origin) {
            origins.put(assignment.column(), origin);
          }
        }
      }
      case PlanNode.Filter _, PlanNode.Sort _, PlanNode.Aggregate _ ->
          origins.putAll(visitNode(Plans.getChildren(node).getFirst()));
      // The leaves of a view have its hidden rows. If their keys reduced other leaves, a reader
      // could learn them from the rows on which its own expressions fail.
      case PlanNode.Limit limit when limit.hasBarrierCount() -> visitNode(limit.input());
      case PlanNode.Limit _, PlanNode.Window _ ->
          visitNode(Plans.getChildren(node).getFirst())
              .forEach((column, origin) -> origins.put(column, origin.preventReduction()));
      case PlanNode.Union union -> origins.putAll(visitUnion(union));
      case PlanNode.With with -> origins.putAll(visitWith(with));
      case PlanNode.Reference reference -> origins.putAll(visitReference(reference));
      default -> Plans.getChildren(node).forEach(this::visitNode);
    }
    if (node instanceof PlanNode.Aggregate aggregate) {
      origins.keySet().retainAll(aggregate.keys());
    }
    return origins;
  }

  private Map<Column, Origin> visitLeaf(PlanNode leaf) {
    Map<Column, Origin> origins = new HashMap<>();
    for (Column column : leaf.columns()) {
      LeafColumn leafColumn = new LeafColumn(leaves.size(), column);
      origins.put(
          column,
          new Origin(
              leafColumn, leaf instanceof PlanNode.SentTable ? List.of() : List.of(leafColumn)));
    }
    leaves.add(leaf);
    if (leaf instanceof PlanNode.Filter filter) {
      visitEqualities(
          filter.predicate(),
          (value, other) -> {
            if (other instanceof Expression.Parameter parameter
                && parameterSources.get(parameter.index()) instanceof LeafColumn source) {
              addReduction(source, origins.get(KeyCondition.findColumn(value)));
            }
          });
    }
    return origins;
  }

  private Map<Column, Origin> visitJoin(PlanNode.Join join) {
    Map<Column, Origin> left = visitNode(join.left());
    Map<Column, Origin> right = visitNode(join.right());
    JoinKind kind = join.kind();
    visitEqualities(
        join.condition(),
        (leftValue, rightValue) -> {
          if (kind != JoinKind.FULL
              && left.get(KeyCondition.findColumn(leftValue)) instanceof Origin leftOrigin
              && right.get(KeyCondition.findColumn(rightValue)) instanceof Origin rightOrigin) {
            addReduction(leftOrigin.source, rightOrigin);
            if (kind == JoinKind.INNER || kind == JoinKind.SEMI) {
              addReduction(rightOrigin.source, leftOrigin);
            }
          }
        });
    if (kind == JoinKind.FULL) {
      left.replaceAll((_, origin) -> origin.preventReduction());
    }
    right.forEach(
        (column, origin) ->
            left.putIfAbsent(column, kind == JoinKind.INNER ? origin : origin.preventReduction()));
    return left;
  }

  private Map<Column, Origin> visitApply(PlanNode.Apply apply) {
    Map<Column, Origin> origins = visitNode(apply.left());
    for (PlanNode.Correlation correlation : apply.correlation()) {
      correlatedIndexes.add(correlation.parameterIndex());
      parameterSources.compute(
          correlation.parameterIndex(),
          (_, _) ->
              origins.get(correlation.column()) instanceof Origin origin ? origin.source : null);
    }
    visitNode(apply.right())
        .forEach((column, origin) -> origins.putIfAbsent(column, origin.preventReduction()));
    apply
        .correlation()
        .forEach(correlation -> parameterSources.remove(correlation.parameterIndex()));
    return origins;
  }

  private Map<Column, Origin> visitUnion(PlanNode.Union union) {
    Map<Column, Origin> origins = new HashMap<>();
    union.columns().forEach(column -> origins.put(column, new Origin(null, new ArrayList<>())));
    for (PlanNode input : union.inputs()) {
      List<@Nullable Origin> inputOrigins = listOrigins(input);
      for (int index = 0; index < inputOrigins.size(); index++) {
        if (inputOrigins.get(index) instanceof Origin origin) {
          Objects.requireNonNull(origins.get(union.columns().get(index)))
              .targets
              .addAll(origin.targets);
        }
      }
    }
    return origins;
  }

  private Map<Column, Origin> visitWith(PlanNode.With with) {
    originsByRelationId.put(with.relationId(), listOrigins(with.definition()));
    Map<Column, Origin> origins = visitNode(with.body());
    originsByRelationId.remove(with.relationId());
    return origins;
  }

  /** Other references may need the rows that this one does not. */
  private Map<Column, Origin> visitReference(PlanNode.Reference reference) {
    Map<Column, Origin> origins = new HashMap<>();
    List<@Nullable Origin> definition = originsByRelationId.get(reference.relationId());
    for (int index = 0; definition != null && index < reference.columns().size(); index++) {
      if (definition.get(reference.columnIndexes().get(index)) instanceof Origin origin) {
        origins.put(reference.columns().get(index), origin.preventReduction());
      }
    }
    return origins;
  }

  /** Visits {@code node}, and returns the origin of each of its columns. */
  private List<@Nullable Origin> listOrigins(PlanNode node) {
    Map<Column, Origin> origins = visitNode(node);
    return node.columns().stream().<@Nullable Origin>map(origins::get).toList();
  }

  private void addReduction(@Nullable LeafColumn source, @Nullable Origin origin) {
    if (source == null || origin == null) {
      return;
    }
    for (LeafColumn target : origin.targets) {
      if (SearchKeys.areComparable(source.column.type(), target.column.type())) {
        reductions.add(new Reduction(source, target));
      }
    }
  }

  /**
   * Passes the operands of each equality among the conjuncts to {@code visitor}, in both orders.
   */
  private static void visitEqualities(
      Expression condition, BiConsumer<Expression, Expression> visitor) {
    for (Expression conjunct : Expressions.splitConjuncts(condition)) {
      if (conjunct instanceof Expression.Comparison(var operator, var left, var right)
          && operator == ComparisonOperator.EQUAL) {
        visitor.accept(left, right);
        visitor.accept(right, left);
      }
    }
  }
}
