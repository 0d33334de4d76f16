package dev.shunter.planner.graph;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.planner.graph.JoinGraph.Conjunct;
import dev.shunter.planner.graph.Relation.Dependency;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.rewrite.LimitPushdown;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Flattens a tree of joins into relations, conjuncts and classes of equal columns. */
final class JoinGraphBuilder {
  private final List<Relation> relations = new ArrayList<>();
  private final Map<Column, Integer> relationIndexes = new HashMap<>();
  private final List<Expression> pendingConjuncts = new ArrayList<>();
  private final List<Conjunct> conjuncts = new ArrayList<>();
  private final List<Set<Column>> equivalences = new ArrayList<>();
  private long dependentSet;
  private int joinCount;

  private JoinGraphBuilder() {}

  static JoinGraph buildGraph(PlanNode base, List<Expression> filters) {
    JoinGraphBuilder builder = new JoinGraphBuilder();
    builder.flatten(base);
    builder.pendingConjuncts.addAll(filters);
    builder.pendingConjuncts.forEach(builder::classifyConjunct);
    return new JoinGraph(
        builder.relations,
        builder.relationIndexes,
        builder.conjuncts,
        builder.equivalences.stream().map(builder::keepOneColumnPerRelation).toList());
  }

  /** Adds the relations of a subtree, and returns their set. */
  private long flatten(PlanNode node) {
    switch (node) {
      case Filter filter when ExpressionProperties.isSafe(filter.predicate()) -> {
        long relationSet = flatten(filter.input());
        pendingConjuncts.addAll(Expressions.splitConjuncts(filter.predicate()));
        return relationSet;
      }
      case Project project when Operators.isColumnSelection(project) && !isShadowed(project) -> {
        return flatten(project.input());
      }
      case Join join when isReorderable(join) -> {
        joinCount++;
        long leftSet = flatten(join.left());
        if (join.kind() != JoinKind.INNER) {
          return leftSet | addRelation(limitExistenceTest(join), createDependency(join, leftSet));
        }
        long rightSet = flatten(join.right());
        pendingConjuncts.addAll(Expressions.splitConjuncts(join.condition()));
        return leftSet | rightSet;
      }
      default -> {
        return addRelation(node, null);
      }
    }
  }

  /** Returns the right input of {@code join}, cut to one row if any row gives the same result. */
  private static PlanNode limitExistenceTest(Join join) {
    boolean needsOneRow =
        !Nodes.outputsRight(join.kind())
            && PlanExpressions.getOwn(join).stream()
                .noneMatch(test -> Predicates.usesAny(test, join.right().columns()));
    return needsOneRow
        ? LimitPushdown.limitRows(join.right(), Constants.createBigint(1))
        : join.right();
  }

  /** Tests whether a projection hides a column that another relation also produces. */
  private boolean isShadowed(Project project) {
    return project.input().columns().stream().anyMatch(relationIndexes::containsKey);
  }

  private boolean isReorderable(Join join) {
    return Operators.isReorderable(join) && joinCount < Long.SIZE - 2;
  }

  private Dependency createDependency(Join join, long leftSet) {
    Expression test = join.mark() == null ? join.condition() : join.mark().test();
    // A join that can raise an error must not see rows that the joins before it would remove.
    boolean canFail =
        join.kind() == JoinKind.SINGLE
            || !ExpressionProperties.isSafe(join.condition())
            || !ExpressionProperties.isSafe(test)
            || pendingConjuncts.stream()
                .anyMatch(conjunct -> !ExpressionProperties.isSafe(conjunct));
    long requiredSet =
        canFail ? leftSet : (getRelationSet(join.condition()) | getRelationSet(test));
    // Including the lowest relation, which is never dependent, gives every join a left input.
    if ((requiredSet & ~dependentSet) == 0) {
      requiredSet |= requiredSet == 0 ? Long.lowestOneBit(leftSet) : getRequirements(requiredSet);
    }
    return new Dependency(join.kind(), join.condition(), join.mark(), requiredSet);
  }

  private long getRequirements(long dependents) {
    long requirements = 0;
    for (int index : RelationSets.listMembers(dependents)) {
      Dependency dependency = relations.get(index).dependency();
      requirements |= dependency == null ? 0 : dependency.requiredSet();
    }
    return requirements;
  }

  private long addRelation(PlanNode node, @Nullable Dependency dependency) {
    int index = relations.size();
    List<Expression> filters = new ArrayList<>();
    PlanNode base = node;
    while (true) {
      if (base instanceof Filter filter && ExpressionProperties.isSafe(filter.predicate())) {
        filters.addAll(Expressions.splitConjuncts(filter.predicate()));
        base = filter.input();
      } else if (base instanceof Project project
          && Operators.isColumnSelection(project)
          && !isShadowed(project)) {
        base = project.input();
      } else {
        break;
      }
    }
    relations.add(new Relation(base, filters, Operators.findSoleBackend(base), dependency));
    base.columns().forEach(column -> relationIndexes.put(column, index));
    if (dependency != null) {
      dependentSet |= 1L << index;
      if (dependency.mark() != null) {
        relationIndexes.put(dependency.mark().column(), index);
      }
    }
    return 1L << index;
  }

  private void classifyConjunct(Expression conjunct) {
    long relationSet = getRelationSet(conjunct);
    boolean isInner = (relationSet & dependentSet) == 0;
    if (!ExpressionProperties.isSafe(conjunct) && !isEquality(conjunct)) {
      // It can raise an error, so it waits until every other relation has filtered the rows.
      conjuncts.add(new Conjunct(conjunct, (1L << relations.size()) - 1));
    } else if (isInner && Long.bitCount(relationSet) <= 1) {
      if (ExpressionProperties.isSafe(conjunct)) {
        int index = relationSet == 0 ? 0 : Long.numberOfTrailingZeros(relationSet);
        relations.get(index).filters().add(conjunct);
      } else {
        conjuncts.add(new Conjunct(conjunct, (1L << relations.size()) - 1));
      }
    } else if (isInner
        && isEquality(conjunct)
        && conjunct
            instanceof Comparison(_, ColumnReference(var left), ColumnReference(var right))) {
      mergeEquivalences(left, right);
    } else {
      conjuncts.add(new Conjunct(conjunct, relationSet));
    }
  }

  private void mergeEquivalences(Column left, Column right) {
    Set<Column> merged = new LinkedHashSet<>();
    for (Set<Column> known : List.copyOf(equivalences)) {
      if (known.contains(left) || known.contains(right)) {
        merged.addAll(known);
        equivalences.remove(known);
      }
    }
    merged.add(left);
    merged.add(right);
    equivalences.add(merged);
  }

  private List<Column> keepOneColumnPerRelation(Set<Column> equivalence) {
    Map<Integer, Column> firstColumns = new HashMap<>();
    List<Column> kept = new ArrayList<>();
    for (Column column : equivalence) {
      int index = relationIndexes.getOrDefault(column, 0);
      Column first = firstColumns.putIfAbsent(index, column);
      if (first == null) {
        kept.add(column);
      } else {
        relations.get(index).filters().add(JoinGraph.createEquality(first, column));
      }
    }
    return kept;
  }

  private long getRelationSet(Expression expression) {
    return RelationSets.getRelationSet(expression, relationIndexes);
  }

  private static boolean isEquality(Expression conjunct) {
    return conjunct instanceof Comparison comparison
        && comparison.operator() == ComparisonOperator.EQUAL;
  }
}
