package dev.shunter.planner.search;

import dev.shunter.planner.graph.Relation;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Best-first search over the partial placements of one block. Only the cheapest way to read each
 * set of relations is pursued, and only a limited number of sets of each size, which makes the
 * search exhaustive for small blocks and a beam search for large ones.
 */
final class BlockSearch {
  /** About this many states are expanded, divided evenly among the set sizes. */
  private static final int EXPANSION_BUDGET = 48;

  private static final int MINIMUM_BEAM_WIDTH = 2;

  /**
   * A partial or complete plan in the queue.
   *
   * @param pendingStep if set, the entry stands for the result of this step in {@code state}, and
   *     its cost is a lower bound
   */
  private record Entry(
      double penalty,
      double costNanos,
      SearchState state,
      @Nullable Step pendingStep,
      @Nullable BlockPlan plan) {}

  private record StepKey(Step step, long reducedSet) {}

  /** A reduction changes the size of a set's result, so it depends on which step applied it. */
  private record StateKey(long readSet, long reducedSet) {}

  private final SearchContext context;
  private final BlockBuilder builder;
  private final int[] expansionCounts;
  private final Map<String, Long> scanSetsByBackend = new HashMap<>();
  private final Set<StateKey> expandedKeys = new HashSet<>();
  private final Map<StepKey, Statement> knownStatements = new HashMap<>();
  private final PriorityQueue<Entry> queue =
      new PriorityQueue<>(Comparator.comparingDouble(entry -> entry.penalty() + entry.costNanos()));

  BlockSearch(SearchContext context, BlockBuilder builder) {
    this.context = context;
    this.builder = builder;
    List<Relation> relations = builder.getBlock().graph().getRelations();
    expansionCounts = new int[relations.size()];
    for (int index = 0; index < relations.size(); index++) {
      String backend = relations.get(index).backend();
      if (backend != null) {
        scanSetsByBackend.merge(backend, 1L << index, Long::sum);
      }
    }
  }

  /** Returns up to {@code planCount} plans, best first. */
  List<BlockPlan> findPlans(int planCount) {
    StepEnumerator enumerator = new StepEnumerator(context, builder);
    Set<Long> planIds = new HashSet<>();
    List<BlockPlan> plans = new ArrayList<>();
    addState(builder.createInitialState());
    while (plans.size() < planCount && !queue.isEmpty()) {
      Entry entry = queue.remove();
      SearchState state = entry.state();
      if (entry.pendingStep() != null) {
        applyStep(state, entry.pendingStep());
        continue;
      }
      if (entry.plan() != null) {
        if (isTranslatable(state) && planIds.add(entry.plan().placement().getPlanId())) {
          plans.add(entry.plan());
        }
        continue;
      }
      StateKey key = new StateKey(state.readSet(), getReducedSet(state));
      if (isClosed(key) || !isTranslatable(state)) {
        continue;
      }
      expansionCounts[Long.bitCount(state.readSet())]++;
      expandedKeys.add(key);
      expandState(state, enumerator.listSteps(state));
    }
    return plans;
  }

  /**
   * Tries the steps, of which each group's plain reads must come first. Most recur in many states
   * with the same statement, so a known one is built only if it reaches the head of the queue.
   */
  private void expandState(SearchState state, List<Step> steps) {
    Set<Long> smallGroups = new HashSet<>();
    for (Step step : steps) {
      boolean isPlain = step.reduction() == Step.Reduction.NONE && step.operatorCount() == 0;
      if (!isPlain && smallGroups.contains(step.groupSet())) {
        continue;
      }
      Statement statement = knownStatements.get(new StepKey(step, getReducedSet(state)));
      if (statement == null) {
        statement = applyStep(state, step);
      } else {
        addPendingStep(state, step, statement);
      }
      if (isPlain && statement != null && context.preference.isTooSmallToReduce(statement)) {
        smallGroups.add(step.groupSet());
      }
    }
  }

  /** Queues the result of a step unless it is invalid or closed, and returns its statement. */
  private @Nullable Statement applyStep(SearchState state, Step step) {
    long reducedSet = getReducedSet(state);
    StateKey key =
        new StateKey(state.readSet() | step.groupSet(), reducedSet | getReducedSet(step));
    SearchState successor = isClosed(key) ? null : builder.applyStep(state, step);
    if (successor == null) {
      return null;
    }
    addState(successor);
    Statement statement = findStatement(successor);
    if (statement != null) {
      knownStatements.put(new StepKey(step, reducedSet), statement);
    }
    return statement;
  }

  private void addPendingStep(SearchState state, Step step, Statement statement) {
    long inputSet =
        step.sentSet() | (step.keyMode() == Step.KeyMode.EARLIEST ? 0 : step.keySourceSet());
    double readyNanos =
        Math.max(state.getReadyNanos(), state.getReadyNanos(inputSet) + statement.nanos());
    double costNanos =
        BlockPlan.combineCost(readyNanos, state.workNanos() + statement.workNanos())
            + estimateRemainingNanos(state.readSet() | step.groupSet());
    queue.add(new Entry(state.penalty(), costNanos, state, step, null));
  }

  private boolean isClosed(StateKey key) {
    int size = Long.bitCount(key.readSet());
    int beamWidth =
        context.isOverStepLimit()
            ? 1
            : Math.max(MINIMUM_BEAM_WIDTH, EXPANSION_BUDGET / expansionCounts.length);
    return size < expansionCounts.length
        && (expansionCounts[size] >= beamWidth || expandedKeys.contains(key));
  }

  /**
   * Returns a low estimate of the cost that remains: one statement per backend with unread scans.
   */
  private double estimateRemainingNanos(long readSet) {
    double nanos = 0;
    for (Map.Entry<String, Long> scans : scanSetsByBackend.entrySet()) {
      if ((scans.getValue() & ~readSet) != 0) {
        nanos += context.predictor.predictFixedNanos(scans.getKey());
      }
    }
    return BlockPlan.combineCost(0, nanos);
  }

  private void addState(SearchState state) {
    if (state.readSet() == builder.getBlock().graph().getFullSet()) {
      BlockPlan plan = builder.finishPlan(state);
      queue.add(new Entry(plan.penalty(), plan.getCostNanos(), state, null, plan));
    } else {
      double costNanos = BlockPlan.combineCost(state.getReadyNanos(), state.workNanos());
      queue.add(
          new Entry(
              state.penalty(),
              costNanos + estimateRemainingNanos(state.readSet()),
              state,
              null,
              null));
    }
  }

  private static long getReducedSet(SearchState state) {
    long reducedSet = 0;
    for (SearchState visited = state; visited != null; visited = visited.parent()) {
      reducedSet |= visited.step() == null ? 0 : getReducedSet(visited.step());
    }
    return reducedSet;
  }

  private static long getReducedSet(Step step) {
    return switch (step.reduction()) {
      case NONE -> 0;
      // Any step can cut centrally, so these states share one key, or else they would fill the
      // beam.
      case CENTRAL_TOP_ROWS -> Long.MIN_VALUE;
      default -> step.groupSet() | step.sentSet();
    };
  }

  /** Translation is the dearest part of a step, so it waits until the search pursues the state. */
  private boolean isTranslatable(SearchState state) {
    Statement statement = findStatement(state);
    return statement == null
        || context.pushdowns.prepareFragment(
                statement.remote().backend(), statement.remote().fragment())
            != null;
  }

  private static @Nullable Statement findStatement(SearchState state) {
    if (state.step() != null && !state.step().isNested()) {
      for (PlanAnnotation annotation : state.annotations()) {
        if (annotation instanceof Statement statement) {
          return statement;
        }
      }
    }
    return null;
  }
}
