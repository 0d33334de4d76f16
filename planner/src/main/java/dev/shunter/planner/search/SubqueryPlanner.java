package dev.shunter.planner.search;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Recursion;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.TypeKind;
import dev.shunter.planner.estimation.WorkCounter;
import dev.shunter.planner.graph.Block;
import dev.shunter.planner.graph.LateralJoin;
import dev.shunter.planner.graph.Operators;
import dev.shunter.planner.graph.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Places a relation that is not a scan, by searching or rebuilding the blocks inside it. */
final class SubqueryPlanner {
  private static final double ASSUMED_ITERATION_COUNT = 5;
  private static final int SMALL_SUBQUERY_LEAF_COUNT = 3;

  private record Key(int relationIndex, KeyFilters keyFilters) {}

  private record Subquery(
      PlanNode node,
      List<Placement> placements,
      double readyNanos,
      double workNanos,
      double penalty,
      List<PlanAnnotation> annotations) {}

  private final SearchContext context;
  private final Block block;
  private final Map<Key, Optional<Subquery>> subqueries = new HashMap<>();

  SubqueryPlanner(SearchContext context, Block block) {
    this.context = context;
    this.block = block;
  }

  /** Returns the subquery's result, or null if the step is invalid. */
  @Nullable Part placeSubquery(StepDraft draft) {
    Step step = draft.step;
    int index = Long.numberOfTrailingZeros(step.groupSet());
    Relation relation = block.graph().getRelations().get(index);
    if (step.operatorCount() == 1
        && LateralJoin.find(relation.node()) instanceof LateralJoin join) {
      return placeLateralJoin(draft, join, relation.filters());
    }
    if (!Preference.isBareRead(step) || relation.node() instanceof PlanNode.Scan) {
      return null;
    }
    KeyFilters keyFilters = draft.getKeyFilters(index);
    Key key = new Key(index, keyFilters);
    // Planning each level both with and without keys would double the time per level of nesting.
    if (!context.isFinal
        && context.isGreedy()
        && !keyFilters.isEmpty()
        && !subqueries.containsKey(key)
        && countLeaves(relation.node()) > SMALL_SUBQUERY_LEAF_COUNT) {
      return null;
    }
    Subquery subquery =
        subqueries
            .computeIfAbsent(
                key,
                _ ->
                    Optional.ofNullable(
                        planRelation(relation, keyFilters, step.nested().iterator())))
            .orElse(null);
    if (subquery == null) {
      return null;
    }
    draft.step = step.withNested(subquery.placements());
    draft.annotations.addAll(subquery.annotations());
    draft.workNanos += subquery.workNanos();
    draft.penalty +=
        subquery.penalty()
            + context.preference.getStepPenalty(step, draft.parent.readSet() == 0, 0, false);
    PlanNode rows =
        relation.node() instanceof Apply
            ? removeUnusedArrays(subquery.node(), draft)
            : subquery.node();
    return new Part(step.groupSet(), rows, subquery.readyNanos());
  }

  /** An apply repeats its left row, such as an array of all keys, in each row that it finds. */
  private PlanNode removeUnusedArrays(PlanNode rows, StepDraft draft) {
    Set<Column> retained = draft.collectNeededColumns(block.graph(), draft.step.groupSet());
    rows.columns().stream()
        .filter(column -> column.type().kind() != TypeKind.ARRAY)
        .forEach(retained::add);
    return Operators.retainColumns(rows, retained);
  }

  private @Nullable Part placeLateralJoin(
      StepDraft draft, LateralJoin join, List<Expression> filters) {
    Step step = draft.step;
    boolean isValid =
        step.equals(
            Step.createStatement(Long.lowestOneBit(step.groupSet()), 0, Step.Reduction.NONE, 1)
                .withNested(step.nested()));
    BlockPlan left =
        isValid ? placeBlock(join.apply().left(), false, step.nested().iterator()) : null;
    if (left == null) {
      return null;
    }
    draft.step = step.withNested(List.of(left.placement()));
    draft.annotations.addAll(left.annotations());
    draft.workNanos += left.workNanos();
    draft.penalty += left.penalty();
    Part joined =
        new StatementBuilder(context, block, draft)
            .buildLateralJoin(join, new Part(step.groupSet(), left.node(), left.readyNanos()));
    // The search translates no statement of a nested step later.
    if (joined == null
        || context.pushdowns.prepareFragment(
                join.backend(), ((PlanNode.Remote) joined.node()).fragment())
            == null) {
      return null;
    }
    return new Part(
        step.groupSet(), Operators.addFilter(joined.node(), filters), joined.readyNanos());
  }

  private @Nullable Subquery planRelation(
      Relation relation, KeyFilters keyFilters, Iterator<Placement> recorded) {
    PlanNode node = keyFilters.filterSubquery(relation.node());
    if (node == null) {
      return null;
    }
    boolean isBlock = Block.isDecomposable(node);
    List<PlanNode> inputs = isBlock ? List.of(node) : Plans.getChildren(node);
    List<BlockPlan> plans = new ArrayList<>();
    List<PlanAnnotation> annotations = new ArrayList<>();
    double readyNanos = 0;
    double workNanos = 0;
    for (PlanNode input : inputs) {
      boolean isRepeated = !plans.isEmpty() && (node instanceof Apply || node instanceof Recursion);
      BlockPlan plan = placeBlock(input, isRepeated, recorded);
      if (plan == null) {
        return null;
      }
      double repetitions = isRepeated ? countRepetitions(node) : 1;
      readyNanos =
          isRepeated
              ? readyNanos + repetitions * plan.readyNanos()
              : Math.max(readyNanos, plan.readyNanos());
      workNanos += repetitions * plan.workNanos();
      annotations.addAll(plan.annotations());
      plans.add(plan);
    }
    Iterator<BlockPlan> placed = plans.iterator();
    PlanNode physical =
        isBlock ? placed.next().node() : Plans.mapChildren(node, _ -> placed.next().node());
    if (node instanceof PlanNode.Join) {
      WorkCounter counter = new WorkCounter(context.estimator);
      counter.countCentralOperator(physical);
      annotations.add(new PlanAnnotation.CentralWork(counter.getAmounts()));
    }
    PlanNode filtered = Operators.addFilter(physical, relation.filters());
    if (filtered instanceof PlanNode.Filter || node instanceof Recursion) {
      context.trackRows(filtered, annotations);
    }
    return new Subquery(
        filtered,
        plans.stream().map(BlockPlan::placement).toList(),
        readyNanos,
        workNanos,
        plans.stream().mapToDouble(BlockPlan::penalty).sum(),
        annotations);
  }

  private static int countLeaves(PlanNode node) {
    return Math.max(
        1, Plans.getChildren(node).stream().mapToInt(SubqueryPlanner::countLeaves).sum());
  }

  private double countRepetitions(PlanNode node) {
    return node instanceof Apply apply
        ? Math.max(1, context.getRows(apply.left()).getValue())
        : ASSUMED_ITERATION_COUNT;
  }

  private @Nullable BlockPlan placeBlock(
      PlanNode node, boolean isRepeated, Iterator<Placement> recorded) {
    context.repetitionDepth += isRepeated ? 1 : 0;
    BlockBuilder builder = new BlockBuilder(context, Block.parse(node));
    BlockPlan plan;
    if (context.isFinal) {
      plan = recorded.hasNext() ? builder.rebuildPlan(recorded.next()) : null;
    } else {
      plan = new BlockSearch(context, builder).findPlans(1).stream().findFirst().orElse(null);
    }
    context.repetitionDepth -= isRepeated ? 1 : 0;
    return plan;
  }
}
