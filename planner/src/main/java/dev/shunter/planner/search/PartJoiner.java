package dev.shunter.planner.search;

import static dev.shunter.planner.graph.RelationSets.isSubset;

import dev.shunter.core.concurrent.PlanningBudget;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.planner.estimation.RowEstimate;
import dev.shunter.planner.estimation.WorkCounter;
import dev.shunter.planner.graph.JoinGraph;
import dev.shunter.planner.graph.Relation.Dependency;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins parts as far as their conditions connect them, smallest result first. */
final class PartJoiner {
  private record Candidate(Part left, Part right, Join join, PlanNode result) {}

  private final SearchContext context;
  private final JoinGraph graph;

  PartJoiner(SearchContext context, JoinGraph graph) {
    this.context = context;
    this.graph = graph;
  }

  /**
   * Returns the parts that remain unconnected.
   *
   * @param allowsProduct whether unconnected parts are joined too
   * @param centralAnnotations receives the joins' annotations; null for joins inside a statement
   */
  List<Part> joinParts(
      List<Part> inputs, boolean allowsProduct, @Nullable List<PlanAnnotation> centralAnnotations) {
    List<Part> parts = new ArrayList<>(inputs);
    while (parts.size() > 1) {
      Candidate best = findBestJoin(parts, false);
      if (best == null && allowsProduct) {
        best = findBestJoin(parts, true);
      }
      if (best == null) {
        break;
      }
      Candidate chosen = best;
      parts.removeIf(
          part ->
              part.relationSet() == chosen.left().relationSet()
                  || part.relationSet() == chosen.right().relationSet());
      parts.add(graph.isLarge() ? 0 : parts.size(), completeJoin(chosen, centralAnnotations));
    }
    return parts;
  }

  private Part completeJoin(
      Candidate candidate, @Nullable List<PlanAnnotation> centralAnnotations) {
    double readyNanos = Math.max(candidate.left().readyNanos(), candidate.right().readyNanos());
    if (centralAnnotations != null) {
      context.trackRows(candidate.result(), centralAnnotations);
      WorkCounter counter = new WorkCounter(context.estimator);
      counter.countCentralOperator(candidate.join());
      centralAnnotations.add(new PlanAnnotation.CentralWork(counter.getAmounts()));
      readyNanos += context.predictor.predictCentralDelayNanos(counter.getAmounts());
    }
    return new Part(
        candidate.left().relationSet() | candidate.right().relationSet(),
        candidate.result(),
        readyNanos);
  }

  private @Nullable Candidate findBestJoin(List<Part> parts, boolean allowsProduct) {
    Candidate best = null;
    for (int leftIndex = 0; leftIndex < parts.size(); leftIndex++) {
      // In a large graph one result grows, so that only its own joins are compared.
      if (best != null && graph.isLarge()) {
        break;
      }
      PlanningBudget.chargeStep();
      for (int rightIndex = 0; rightIndex < parts.size(); rightIndex++) {
        Part left = parts.get(leftIndex);
        Part right = parts.get(rightIndex);
        Dependency dependency = graph.findDetached(right.relationSet());
        if (leftIndex == rightIndex
            || graph.findDetached(left.relationSet()) != null
            || (dependency == null && rightIndex < leftIndex)) {
          continue;
        }
        Candidate candidate =
            dependency == null
                ? createInnerJoin(left, right, allowsProduct)
                : createDependentJoin(left, right, dependency);
        if (candidate != null
            && (best == null || getLogRows(candidate.result()) < getLogRows(best.result()))) {
          best = candidate;
        }
      }
    }
    return best;
  }

  private @Nullable Candidate createInnerJoin(Part first, Part second, boolean allowsProduct) {
    if (!allowsProduct && (graph.getNeighborSet(first.relationSet()) & second.relationSet()) == 0) {
      return null;
    }
    boolean isFirstSmaller = getLogRows(first.node()) < getLogRows(second.node());
    Part probe = isFirstSmaller ? second : first;
    Part build = isFirstSmaller ? first : second;
    Expression condition = graph.getCondition(probe.relationSet(), build.relationSet());
    if (condition.equals(Literal.TRUE) && !allowsProduct) {
      return null;
    }
    Join join = new Join(JoinKind.INNER, probe.node(), build.node(), condition);
    removeResolvedKeys(join, probe.relationSet() | build.relationSet());
    return new Candidate(probe, build, join, join);
  }

  private @Nullable Candidate createDependentJoin(Part left, Part right, Dependency dependency) {
    if (!isSubset(dependency.requiredSet(), left.relationSet())) {
      return null;
    }
    Join join =
        new Join(
            dependency.kind(),
            left.node(),
            right.node(),
            dependency.condition(),
            dependency.mark());
    removeResolvedKeys(join, left.relationSet() | right.relationSet());
    Expression filter = graph.getCondition(left.relationSet(), right.relationSet());
    return new Candidate(
        left, right, join, filter.equals(Literal.TRUE) ? join : new Filter(join, filter));
  }

  /** Once a part is joined with the source of its keys, the keys no longer affect the estimate. */
  private void removeResolvedKeys(Join join, long relationSet) {
    RowEstimate estimate = context.estimator.estimateRows(join);
    context.estimator.assignEstimate(
        join,
        estimate.removeKeyFilters(
            parameterIndex -> {
              SearchContext.Keys keys = context.keysByParameter.get(parameterIndex);
              return keys != null
                  && keys.graph().equals(graph)
                  && isSubset(keys.sourceSet(), relationSet);
            }));
  }

  private double getLogRows(PlanNode node) {
    return context.getRows(node).getLogValue();
  }
}
