package dev.shunter.planner.search;

import static dev.shunter.planner.graph.RelationSets.isSubset;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.planner.graph.JoinGraph;
import dev.shunter.planner.graph.KeyLink;
import dev.shunter.planner.graph.LateralJoin;
import dev.shunter.planner.graph.Operators;
import dev.shunter.planner.graph.PartialAggregation;
import dev.shunter.planner.graph.Relation;
import dev.shunter.planner.graph.RelationSets;
import dev.shunter.planner.search.Step.KeyMode;
import dev.shunter.planner.search.Step.Reduction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lists the steps that are worth trying in a state. {@link BlockBuilder} decides their validity.
 */
final class StepEnumerator {
  /** Up to this many unread relations of one backend, every subset is a possible statement. */
  private static final int EXHAUSTIVE_GROUP_SIZE = 4;

  private static final double MAXIMUM_SENT_ROW_COUNT = 1e6;
  private static final int GREEDY_SEED_COUNT = 2;

  private final SearchContext context;
  private final BlockBuilder builder;
  private final JoinGraph graph;
  private final Map<String, Long> relationSetsByBackend = new LinkedHashMap<>();
  private final List<PlanNode> filteredRelations = new ArrayList<>();
  private final boolean hasAggregate;

  StepEnumerator(SearchContext context, BlockBuilder builder) {
    this.context = context;
    this.builder = builder;
    graph = builder.getBlock().graph();
    for (int index = 0; index < graph.getRelations().size(); index++) {
      Relation relation = graph.getRelations().get(index);
      filteredRelations.add(Operators.addFilter(relation.node(), relation.filters()));
      String backend = relation.backend();
      if (backend != null
          && (relation.node() instanceof Scan
              || (context.pushdowns.allowsOperators(backend)
                  && context.preference.allowsPushedSubquery()))) {
        relationSetsByBackend.merge(backend, 1L << index, Long::sum);
      }
    }
    List<PlanNode> operators = builder.getBlock().operators();
    hasAggregate =
        context.pushdowns.getRestrictions().allowsReductions()
            && PartialAggregation.findAggregate(operators) >= 0;
  }

  List<Step> listSteps(SearchState state) {
    long unreadSet = graph.getFullSet() & ~state.readSet();
    long frontier = graph.getNeighborSet(state.readSet());
    // Past the step limit, a plan only grows along its joins.
    long startSet = context.isOverStepLimit() && frontier != 0 ? frontier : unreadSet;
    boolean isGreedy = graph.isLarge() || context.isGreedy();
    long seedSet = isGreedy ? selectSeeds(frontier == 0 ? unreadSet : frontier) : startSet;
    List<Step> steps = new ArrayList<>();
    relationSetsByBackend.forEach(
        (backend, relationSet) -> {
          PushdownLevel level = getPushdownLevel(backend);
          boolean allowsOperators = context.pushdowns.allowsOperators(backend);
          for (long groupSet :
              isGreedy
                  ? listGreedyGroups(state, seedSet, relationSet & unreadSet)
                  : listGroups(relationSet & unreadSet)) {
            if (allowsOperators) {
              if ((groupSet & seedSet) != 0) {
                addStatementSteps(state, groupSet, steps);
              }
            } else if (Long.bitCount(groupSet) == 1) {
              Step read = Step.createStatement(groupSet, 0, Reduction.NONE, 0);
              if (level.allowsKeys()) {
                addKeyVariants(state, read, steps);
              } else {
                steps.add(read);
              }
            }
          }
        });
    for (int index : RelationSets.listMembers(seedSet)) {
      if (!(graph.getRelations().get(index).node() instanceof Scan)) {
        addKeyVariants(
            state,
            Step.createStatement(1L << index, 0, Reduction.NONE, 0).withNested(List.of()),
            steps);
      }
      if (LateralJoin.find(graph.getRelations().get(index).node()) instanceof LateralJoin join
          && context.pushdowns.allowsOperators(join.backend())
          && (context.preference.isCostBased() || context.preference.isRandom())) {
        steps.add(Step.createStatement(1L << index, 0, Reduction.NONE, 1).withNested(List.of()));
      }
    }
    if (!context.pushdowns.getRestrictions().allowsSentRows()) {
      steps.removeIf(StepEnumerator::sendsRows);
    }
    addCentralCuts(state, steps);
    steps.removeIf(
        step -> !context.preference.allowsStep(step, state.readSet(), graph.getFullSet()));
    return steps;
  }

  /**
   * Adds a variant of each plain step whose result could drive a loop over the unread relations.
   */
  private void addCentralCuts(SearchState state, List<Step> steps) {
    for (Step step : state.isReduced() ? List.<Step>of() : List.copyOf(steps)) {
      long readSet = state.readSet() | step.groupSet();
      if (step.reduction() == Reduction.NONE
          && readSet != graph.getFullSet()
          && builder.canDriveLoop(graph.findComponent(step.groupSet(), readSet))) {
        steps.add(step.withReduction(Reduction.CENTRAL_TOP_ROWS));
      }
    }
  }

  /** Returns the smallest relations of {@code candidateSet}, and its first one. */
  private long selectSeeds(long candidateSet) {
    return Arrays.stream(RelationSets.listMembers(candidateSet))
        .boxed()
        .sorted(
            Comparator.comparingDouble(
                index -> context.getRows(filteredRelations.get(index)).getLogValue()))
        .limit(GREEDY_SEED_COUNT)
        .mapToLong(index -> 1L << index)
        .reduce(Long.lowestOneBit(candidateSet), (first, second) -> first | second);
  }

  /**
   * Lists each seed alone, and with its component of {@code relationSet}: a large one only in the
   * first steps.
   */
  private Set<Long> listGreedyGroups(SearchState state, long seedSet, long relationSet) {
    boolean isEarly = state.listPath().size() <= relationSetsByBackend.size();
    Set<Long> groups = new LinkedHashSet<>();
    for (int index : RelationSets.listMembers(seedSet & relationSet)) {
      groups.add(1L << index);
      long component = graph.findComponent(1L << index, relationSet);
      if (isEarly || Long.bitCount(component) <= 2 * EXHAUSTIVE_GROUP_SIZE) {
        groups.add(component);
      }
    }
    return groups;
  }

  private Set<Long> listGroups(long relationSet) {
    Set<Long> groups = new LinkedHashSet<>();
    if (Long.bitCount(relationSet) <= EXHAUSTIVE_GROUP_SIZE) {
      for (long subset = relationSet; subset != 0; subset = (subset - 1) & relationSet) {
        groups.add(subset);
      }
      return groups;
    }
    for (int index : RelationSets.listMembers(relationSet)) {
      long group = 1L << index;
      for (long added = group; added != 0; group |= added) {
        groups.add(group);
        added = graph.getNeighborSet(group) & relationSet;
      }
    }
    return groups;
  }

  private void addStatementSteps(SearchState state, long groupSet, List<Step> steps) {
    if (graph.isConnected(groupSet)) {
      addOperatorVariants(state, groupSet, 0, steps);
    }
    long neighborSet = graph.getNeighborSet(groupSet);
    long allSentSet = 0;
    Set<Long> sentSets = new LinkedHashSet<>();
    for (Part part : state.parts()) {
      if ((part.relationSet() & neighborSet) != 0
          && context.getRows(part.node()).getValue() <= MAXIMUM_SENT_ROW_COUNT) {
        sentSets.add(part.relationSet());
        allSentSet |= part.relationSet();
      }
    }
    sentSets.add(allSentSet);
    for (long sentSet : sentSets) {
      if (sentSet != 0 && graph.isConnected(groupSet | sentSet)) {
        addOperatorVariants(state, groupSet, sentSet, steps);
      }
    }
  }

  private void addOperatorVariants(
      SearchState state, long groupSet, long sentSet, List<Step> steps) {
    boolean isWhole = (groupSet | sentSet) == graph.getFullSet();
    List<Step> variants = new ArrayList<>();
    // A plain join on one key with a sent table returns at least what its keys alone would.
    if (sentSet == 0 || !hasOnlyKeyLinks(state, groupSet, sentSet)) {
      variants.add(Step.createStatement(groupSet, sentSet, Reduction.NONE, 0));
    }
    if (isWhole) {
      for (int count : listOperatorCounts(state.operators())) {
        variants.add(Step.createStatement(groupSet, sentSet, Reduction.NONE, count));
      }
    }
    Relation.Dependency detached = graph.findDetached(groupSet | sentSet);
    if (detached != null && detached.ignoresDuplicates()) {
      variants.add(Step.createStatement(groupSet, 0, Reduction.DISTINCT, 0));
    } else if (!state.isReduced()) {
      if (hasAggregate) {
        variants.add(Step.createStatement(groupSet, sentSet, Reduction.PARTIAL_AGGREGATION, 0));
      }
      if (builder.canDriveLoop(groupSet | sentSet)) {
        variants.add(Step.createStatement(groupSet, sentSet, Reduction.TOP_ROWS, 0));
      }
    }
    variants.forEach(variant -> addKeyVariants(state, variant, steps));
  }

  private boolean hasOnlyKeyLinks(SearchState state, long groupSet, long sentSet) {
    return state.parts().stream()
        .filter(part -> isSubset(part.relationSet(), sentSet))
        .allMatch(
            part ->
                builder.getBinder().findLink(part.relationSet(), groupSet) != null
                    && builder
                        .getBinder()
                        .listImpliedFilters(part.relationSet(), groupSet)
                        .isEmpty());
  }

  /** A range is two values, and the apply of a nested step sends its left input. */
  private static boolean sendsRows(Step step) {
    return step.sentSet() != 0
        || (step.keySourceSet() != 0 && step.keyMode() != KeyMode.RANGE)
        || (step.isNested() && step.operatorCount() > 0);
  }

  /** Lists the lengths of the operator prefixes that end in an operator worth pushing. */
  private static List<Integer> listOperatorCounts(List<PlanNode> operators) {
    List<Integer> counts = new ArrayList<>();
    for (int index = 0; index < operators.size(); index++) {
      PlanNode operator = operators.get(index);
      if (!Operators.isPushable(operator)) {
        break;
      }
      if (!(operator instanceof Project) && !Operators.isSortOfTopRows(operators, index)) {
        counts.add(index + 1);
      }
    }
    return counts;
  }

  /**
   * Adds a step without keys, with the keys or their range from each linked part, and with those of
   * all.
   */
  private void addKeyVariants(SearchState state, Step step, List<Step> steps) {
    steps.add(step);
    Set<Long> sourceSets = new LinkedHashSet<>();
    long allSourceSet = 0;
    long earlySourceSet = 0;
    long impliedSourceSet = 0;
    int impliedSourceCount = 0;
    for (Part part : state.parts()) {
      KeyLink link = builder.getBinder().findLink(part.relationSet(), step.groupSet());
      if (link == null
          && step.sentSet() == 0
          && !builder
              .getBinder()
              .listImpliedFilters(part.relationSet(), step.groupSet())
              .isEmpty()) {
        steps.add(step.withKeys(part.relationSet(), KeyMode.RANGE));
        impliedSourceSet |= part.relationSet();
        impliedSourceCount++;
      }
      if (step.sentSet() == 0 && builder.getBinder().areTilesPromising(part, step.groupSet())) {
        steps.add(step.withKeys(part.relationSet(), KeyMode.TILES));
        if (step.reduction() == Reduction.NONE
            && step.operatorCount() == 0
            && !step.isNested()
            && ChunkedJoin.isPromising(context, part)) {
          steps.add(step.withKeys(part.relationSet(), KeyMode.CHUNKS));
        }
      }
      if (link != null
          && (state.isBatch(part)
              || !builder.getBinder().isUnselective(part, link, step.groupSet()))) {
        sourceSets.add(part.relationSet());
        allSourceSet |= part.relationSet();
        if (step.sentSet() == 0 && builder.getBinder().isRangePromising(part, link)) {
          steps.add(step.withKeys(part.relationSet(), KeyMode.RANGE));
        }
        if (builder.getBinder().findEarliestSource(state.sharedParts(), part, link) != null) {
          earlySourceSet |= part.relationSet();
        }
      }
    }
    if (impliedSourceCount > 1) {
      steps.add(step.withKeys(impliedSourceSet, KeyMode.RANGE));
    }
    if (allSourceSet != 0) {
      sourceSets.add(allSourceSet);
    }
    for (long sourceSet : sourceSets) {
      steps.add(step.withKeys(sourceSet, KeyMode.LATEST));
      if ((sourceSet & earlySourceSet) != 0 && step.sentSet() == 0) {
        steps.add(step.withKeys(sourceSet, KeyMode.EARLIEST));
      }
    }
  }

  private PushdownLevel getPushdownLevel(String backend) {
    return context.pushdowns.getRestrictions().getPushdownLevel(backend);
  }
}
