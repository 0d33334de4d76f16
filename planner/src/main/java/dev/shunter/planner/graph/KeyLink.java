package dev.shunter.planner.graph;

import static dev.shunter.planner.graph.RelationSets.isSubset;

import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.planner.graph.Relation.Dependency;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A way to restrict relations by the values of an intermediate result: rows whose target is not
 * among the source's values cannot contribute to the block's result.
 *
 * @param targets the restricted expression, by relation index
 */
public record KeyLink(Expression source, Map<Integer, Expression> targets) {
  static final Set<TypeKind> UNSUITABLE_KINDS =
      EnumSet.of(
          TypeKind.ARRAY, TypeKind.RECORD, TypeKind.JSON, TypeKind.UNKNOWN, TypeKind.BOOLEAN);

  /** Lists the links from the joined {@code sourceSet} to relations of {@code groupSet}. */
  public static List<KeyLink> listLinks(JoinGraph graph, long sourceSet, long groupSet) {
    List<KeyLink> links = new ArrayList<>();
    if (graph.findDetached(sourceSet) == null && graph.findDetached(groupSet) == null) {
      for (List<Column> equivalence : graph.getEquivalences()) {
        Column source = graph.findRepresentative(equivalence, sourceSet);
        Column target = graph.findRepresentative(equivalence, groupSet);
        if (source != null && target != null) {
          addLink(graph, new ColumnReference(source), new ColumnReference(target), groupSet, links);
        }
      }
    }
    for (Expression condition : graph.listRequiredConditions(sourceSet, groupSet)) {
      addEqualityLinks(graph, condition, sourceSet, groupSet, links);
    }
    return links;
  }

  /** Returns the link as one equality per target, or none if its source can raise an error. */
  public List<ImpliedFilter> listFilters() {
    if (!ExpressionProperties.isSafe(source)) {
      return List.of();
    }
    return targets.entrySet().stream()
        .map(
            target ->
                new ImpliedFilter(
                    target.getKey(),
                    new Comparison(ComparisonOperator.EQUAL, target.getValue(), source)))
        .toList();
  }

  private static void addEqualityLinks(
      JoinGraph graph, Expression condition, long sourceSet, long groupSet, List<KeyLink> links) {
    for (Comparison equality : listEqualities(condition)) {
      long leftSet = graph.getRelationSet(equality.left());
      if (leftSet != 0
          && isSubset(leftSet, sourceSet)
          && graph.isRestrictable(equality.right(), groupSet)) {
        addLink(graph, equality.left(), equality.right(), groupSet, links);
      }
    }
  }

  /** Adds a link that also restricts everything in the group that must equal {@code target}. */
  private static void addLink(
      JoinGraph graph, Expression source, Expression target, long groupSet, List<KeyLink> links) {
    if (UNSUITABLE_KINDS.contains(source.type().kind())) {
      return;
    }
    if (target instanceof Cast cast
        && !mayHoldFraction(graph, cast.operand())
        && KeyConversion.invertCast(cast, source) instanceof Expression key) {
      addLink(graph, key, cast.operand(), groupSet, links);
      return;
    }
    Map<Integer, Expression> targets = new HashMap<>();
    targets.put(Long.numberOfTrailingZeros(graph.getRelationSet(target)), target);
    for (List<Column> equivalence : graph.getEquivalences()) {
      if (target instanceof ColumnReference(Column column) && equivalence.contains(column)) {
        for (Column member : equivalence) {
          long memberSet = graph.getRelationSet(member);
          if (isSubset(memberSet, groupSet)) {
            targets.put(Long.numberOfTrailingZeros(memberSet), new ColumnReference(member));
          }
        }
      }
    }
    for (int index : RelationSets.listMembers(groupSet)) {
      Dependency dependency = graph.getRelations().get(index).dependency();
      if (dependency != null && !targets.containsKey(index)) {
        for (Comparison equality : listEqualities(dependency.condition())) {
          if (targets.containsValue(equality.left())
              && ExpressionProperties.isSafe(equality)
              && graph.getRelationSet(equality.right()) == 1L << index) {
            targets.put(index, equality.right());
          }
        }
      }
    }
    links.add(new KeyLink(source, targets));
  }

  /** An integer key would hide a fraction that is stored in an integer column without a schema. */
  private static boolean mayHoldFraction(JoinGraph graph, Expression value) {
    return Types.isInteger(value.type())
        && InferredSchema.mayHoldFractions(
            graph
                .getRelations()
                .get(Long.numberOfTrailingZeros(graph.getRelationSet(value)))
                .node());
  }

  /**
   * Returns each equality of a condition in both orientations. The join evaluates its operands on
   * all rows of its inputs.
   */
  private static List<Comparison> listEqualities(Expression condition) {
    List<Comparison> equalities = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(condition)) {
      if (conjunct instanceof Comparison equality
          && equality.operator() == ComparisonOperator.EQUAL
          && !ExpressionProperties.isVolatile(equality)) {
        equalities.add(equality);
        equalities.add(new Comparison(equality.operator(), equality.right(), equality.left()));
      }
    }
    return equalities;
  }
}
