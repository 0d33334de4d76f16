package dev.shunter.planner.search;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.KeySet;
import dev.shunter.core.plan.PlanNode.Remote;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.SentTable;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.model.SiteTraffic;
import dev.shunter.planner.estimation.CostPredictor.Prediction;
import dev.shunter.planner.estimation.CountSource;
import dev.shunter.planner.estimation.Quantity;
import dev.shunter.planner.estimation.RowEstimate;
import dev.shunter.planner.estimation.Work;
import dev.shunter.planner.estimation.WorkCounter;
import dev.shunter.planner.graph.Block;
import dev.shunter.planner.graph.JoinGraph;
import dev.shunter.planner.graph.LateralJoin;
import dev.shunter.planner.graph.Operators;
import dev.shunter.planner.graph.PartialAggregation;
import dev.shunter.planner.graph.Relation;
import dev.shunter.planner.graph.Relation.Dependency;
import dev.shunter.planner.graph.RelationSets;
import dev.shunter.planner.search.Step.Reduction;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.Predicates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Builds the backend statement of one step. Each instance is used once. */
final class StatementBuilder {
  /** Stands in during a search, which translates only the statements that it pursues. */
  private static final PreparedFragment UNTRANSLATED = () -> "";

  /** An early grouping that keeps more of its rows than this gains less than its cost can err. */
  private static final double LARGEST_USEFUL_GROUP_SHARE = 0.6;

  /** Each concurrent range of an early grouping can return every group. */
  private static final double LARGEST_SPLIT_GROUP_SHARE = 0.02;

  private static final double MINIMUM_SEND_PROBABILITY = 0.2;

  /** A statement in a batch loop may run again, so it needs a session of its own. */
  private static final double LOOP_COST_RATIO = 1.25;

  private final SearchContext context;
  private final Block block;
  private final JoinGraph graph;
  private final StepDraft draft;
  private final Step step;
  private final int fragmentId;
  private final List<Expression> residualConjuncts = new ArrayList<>();
  private final List<PlanNode> sentTables = new ArrayList<>();
  private boolean isPartitionable = true;
  private double startNanos;

  /** The input of an early grouping, whose groups may repeat; 0 if the step has none. */
  private double groupedRowCount;

  private double largestUsefulRowCount = Double.POSITIVE_INFINITY;

  StatementBuilder(SearchContext context, Block block, StepDraft draft) {
    this.context = context;
    this.block = block;
    this.draft = draft;
    graph = block.graph();
    step = draft.step;
    fragmentId = context.allocateFragmentId();
  }

  /** Returns the statement's result, or null if the step is invalid. */
  @Nullable Part buildStatement(PartJoiner joiner, @Nullable LoopBuilder loops) {
    int[] members = RelationSets.listMembers(step.groupSet());
    String backend = graph.getRelations().get(members[0]).backend();
    List<Part> inputs = new ArrayList<>();
    for (int index : members) {
      PlanNode node = backend == null ? null : buildRelation(index, backend);
      if (node == null) {
        return null;
      }
      inputs.add(new Part(1L << index, node, 0));
    }
    long relationSet = step.groupSet() | step.sentSet();
    if (backend == null || takeSentParts(inputs) != step.sentSet()) {
      return null;
    }
    List<Part> joined = joiner.joinParts(inputs, false, null);
    PlanNode fragment =
        joined.size() == 1 ? addOperators(joined.getFirst().node(), relationSet, backend) : null;
    if (fragment == null) {
      return null;
    }
    Set<Column> needed = draft.collectNeededColumns(graph, relationSet);
    residualConjuncts.forEach(conjunct -> needed.addAll(Expressions.collectColumns(conjunct)));
    Part part =
        step.reduction() == Reduction.TOP_ROWS
            ? createDriver(loops, backend, fragment, needed, relationSet)
            : createRemote(backend, Operators.retainColumns(fragment, needed), relationSet);
    if (part == null || residualConjuncts.isEmpty()) {
      return part;
    }
    PlanNode filtered = Operators.addFilter(part.node(), residualConjuncts);
    context.trackRows(filtered, draft.annotations);
    WorkCounter counter = new WorkCounter(context.estimator);
    residualConjuncts.forEach(each -> counter.countExpression(each, context.getRows(part.node())));
    List<Work.Amount> amounts = counter.getAmounts();
    draft.annotations.add(new PlanAnnotation.CentralWork(amounts));
    draft.workNanos += context.predictor.predictCentralWorkNanos(amounts);
    return new Part(
        relationSet,
        filtered,
        part.readyNanos() + context.predictor.predictCentralDelayNanos(amounts));
  }

  /**
   * Sends {@code left}, the result of the apply's left input, to the backend of its right input.
   */
  @Nullable Part buildLateralJoin(LateralJoin join, Part left) {
    SentTable table = new SentTable(0, left.node().columns());
    context.estimator.assignEstimate(table, context.estimator.estimateRows(left.node()));
    sentTables.add(left.node());
    startNanos = left.readyNanos();
    isPartitionable = false;
    return createRemote(join.backend(), join.createFragment(table), step.groupSet());
  }

  private @Nullable PlanNode buildRelation(int index, String backend) {
    Relation relation = graph.getRelations().get(index);
    if (!backend.equals(relation.backend())) {
      return null;
    }
    KeyFilters keyFilters = draft.getKeyFilters(index);
    if (!(relation.node() instanceof Scan scan)) {
      isPartitionable &= keyFilters.isEmpty();
      return keyFilters.filterSubquery(Operators.addFilter(relation.node(), relation.filters()));
    }
    List<Expression> pushed =
        new ArrayList<>(context.pushdowns.selectConjuncts(scan, relation.filters()));
    Set<Expression> pushedSet = Collections.newSetFromMap(new IdentityHashMap<>());
    pushedSet.addAll(pushed);
    for (Expression conjunct : relation.filters()) {
      if (!pushedSet.contains(conjunct) && context.estimator.findKeyParameter(conjunct) < 0) {
        // A dependent relation's filter has to precede its join.
        if (relation.dependency() != null && (step.groupSet() | step.sentSet()) != 1L << index) {
          return null;
        }
        residualConjuncts.add(conjunct);
      }
    }
    pushed.addAll(keyFilters.required());
    pushed.addAll(context.pushdowns.selectConjuncts(scan, keyFilters.optional()));
    return Operators.addFilter(scan, pushed);
  }

  /** Moves the step's sent parts from the draft into the statement, and returns their set. */
  private long takeSentParts(List<Part> inputs) {
    long sentSet = 0;
    for (Part part : List.copyOf(draft.parts)) {
      if ((part.relationSet() & step.sentSet()) != 0) {
        PlanNode rows =
            Operators.retainColumns(
                part.node(), draft.collectNeededColumns(graph, part.relationSet()));
        SentTable table = new SentTable(sentTables.size(), rows.columns());
        context.estimator.assignEstimate(table, context.estimator.estimateRows(part.node()));
        sentTables.add(rows);
        inputs.add(new Part(part.relationSet(), table, 0));
        startNanos = Math.max(startNanos, part.readyNanos());
        sentSet |= part.relationSet();
        isPartitionable = false;
      }
    }
    draft.parts.removeIf(part -> (part.relationSet() & step.sentSet()) != 0);
    return sentSet;
  }

  private @Nullable PlanNode addOperators(PlanNode joins, long relationSet, String backend) {
    if ((step.reduction() == Reduction.NONE || step.reduction() == Reduction.TOP_ROWS)
        && step.operatorCount() == 0) {
      return joins;
    }
    if (!residualConjuncts.isEmpty() && step.reduction() != Reduction.PARTIAL_AGGREGATION) {
      return null;
    }
    if (step.reduction() != Reduction.NONE && step.operatorCount() > 0) {
      return null;
    }
    boolean isGrouping =
        step.reduction() == Reduction.PARTIAL_AGGREGATION || step.reduction() == Reduction.DISTINCT;
    groupedRowCount = isGrouping ? context.getRows(joins).getValue() : 0;
    if (isGrouping && !context.isFinal && context.preference.isCostBased()) {
      largestUsefulRowCount = LARGEST_USEFUL_GROUP_SHARE * groupedRowCount;
    }
    return switch (step.reduction()) {
      case NONE -> relationSet == graph.getFullSet() ? addBlockOperators(joins) : null;
      case PARTIAL_AGGREGATION -> addPartialAggregation(joins, relationSet, backend);
      case TOP_ROWS, CENTRAL_TOP_ROWS -> null;
      case DISTINCT -> removeDuplicates(joins, relationSet);
    };
  }

  private @Nullable PlanNode addBlockOperators(PlanNode joins) {
    List<PlanNode> operators = draft.operators;
    if (step.operatorCount() > operators.size()) {
      return null;
    }
    PlanNode fragment = joins;
    for (PlanNode operator : operators.subList(0, step.operatorCount())) {
      if (!Operators.isPushable(operator)) {
        return null;
      }
      fragment = Operators.replaceInput(operator, fragment);
    }
    isPartitionable = false;
    setOperators(operators.subList(step.operatorCount(), operators.size()));
    return fragment;
  }

  private @Nullable PlanNode addPartialAggregation(
      PlanNode joins, long relationSet, String backend) {
    Dependency detached = graph.findDetached(relationSet);
    if (detached != null && detached.kind() != JoinKind.LEFT) {
      return null;
    }
    // A filter that stays in Shunter applies to the groups.
    Set<Column> keyColumns = PlanExpressions.collectColumns(residualConjuncts);
    keyColumns.addAll(graph.getJoinColumns(relationSet));
    PartialAggregation.Split split =
        PartialAggregation.splitAggregate(
            joins,
            draft.operators,
            keyColumns,
            detached != null,
            graph.preservesRows(relationSet),
            Operators::canEvaluateEarly,
            value -> context.pushdowns.supportsValue(backend, joins, value),
            context::allocateColumnId);
    if (split == null) {
      return null;
    }
    setOperators(split.operators());
    return split.partial();
  }

  private @Nullable PlanNode removeDuplicates(PlanNode input, long relationSet) {
    Dependency detached = graph.findDetached(relationSet);
    PlanNode keys = Operators.retainColumns(input, graph.getJoinColumns(relationSet));
    boolean isExact =
        detached != null
            && detached.ignoresDuplicates()
            && !keys.columns().isEmpty()
            && keys.columns().stream().allMatch(PartialAggregation::isExactKey);
    return isExact ? new PlanNode.Aggregate(keys, keys.columns(), List.of()) : null;
  }

  /** Returns one batch of the first rows of {@code joins}. */
  private @Nullable Part createDriver(
      @Nullable LoopBuilder loops,
      String backend,
      PlanNode joins,
      Set<Column> needed,
      long relationSet) {
    if (loops == null
        || !(loops.cutInput(joins, relationSet, backend) instanceof LoopBuilder.Driver driver)) {
      return null;
    }
    isPartitionable = false;
    needed.addAll(Nodes.getKeyColumns(driver.batching().ordering()));
    Part part = createRemote(backend, Operators.retainColumns(driver.node(), needed), relationSet);
    return part == null
        ? null
        : new Part(relationSet, loops.openLoop(draft, driver, part.node()), part.readyNanos());
  }

  private @Nullable Part createRemote(String backend, PlanNode fragment, long relationSet) {
    PreparedFragment prepared = context.isFinal ? prepareFragment(backend, fragment) : UNTRANSLATED;
    if (prepared == null) {
      return null;
    }
    List<KeySet> keySets = new ArrayList<>();
    List<Quantity> keyCounts = new ArrayList<>();
    for (int parameterIndex : collectKeyParameters(fragment)) {
      SearchContext.Keys keys = context.keysByParameter.get(parameterIndex);
      if (keys != null) {
        boolean isOwn = draft.keyParameters.contains(parameterIndex);
        keySets.add(keys.createKeySet(parameterIndex, isOwn && isPartitionable));
        if (keys.count() != null) {
          keyCounts.add(keys.count());
        }
        startNanos = Math.max(startNanos, keys.readyNanos());
      }
    }
    Remote remote = new Remote(fragmentId, backend, fragment, prepared, keySets, sentTables);
    RowEstimate estimate = context.estimator.estimateRows(fragment);
    Quantity rows =
        context.trackCount(
            new CountSource.FragmentRows(fragmentId),
            estimate.getRows(),
            estimate.shape(),
            draft.annotations);
    if (rows.getValue() > largestUsefulRowCount) {
      return null;
    }
    context.estimator.assignEstimate(remote, estimate.withRows(rows));
    Work work =
        new WorkCounter(context.estimator).countStatement(backend, fragment, keyCounts, rows);
    Prediction prediction = context.predictor.predictStatement(work);
    int splitCount = context.predictor.chooseSplitCount(work, prediction.time());
    if (splitCount > 1 && (context.isFinal ? prepared.isSplittable() : isSplittable(remote))) {
      work = work.withSplitCount(splitCount);
      prediction = context.predictor.predictStatement(work);
    }
    double sendProbability = estimateSendProbability(keySets);
    boolean isBatched =
        step.reduction() == Reduction.TOP_ROWS
            || (draft.loop != null && (step.keySourceSet() | step.sentSet()) != 0);
    double runNanos =
        (isBatched ? LOOP_COST_RATIO : 1)
            * sendProbability
            * context.predictor.getRankingNanos(work, prediction.time());
    // A class that has run before will run again, which repays the compilation.
    double compileNanos =
        context.isFirstRun && context.repetitionDepth == 0
            ? sendProbability * prediction.compileNanos()
            : 0;
    double nanos = runNanos + compileNanos;
    SiteTraffic traffic = context.predictor.getTraffic(backend);
    double workNanos =
        traffic.getPrice() * (runNanos * work.getSpeedup() * prediction.workShare() + compileNanos);
    SessionStatements earlier = SessionStatements.collect(draft.parent, backend);
    if (!context.pushdowns.allowsConcurrentStatements(backend)) {
      startNanos = Math.max(startNanos, earlier.sumNanos());
    }
    double inputCount =
        keyCounts.stream().mapToDouble(Quantity::getValue).sum()
            + sentTables.stream().mapToDouble(table -> context.getRows(table).getValue()).sum();
    var statement =
        new PlanAnnotation.Statement(
            remote,
            work,
            rows.getValue(),
            context.predictor.predictRowNanos(backend, fragment.columns().size()),
            inputCount,
            sendProbability,
            startNanos,
            nanos,
            workNanos,
            prediction.time(),
            context.repetitionDepth > 0);
    draft.annotations.add(statement);
    draft.workNanos += workNanos;
    // A lost snapshot repeats both the latency and the work of the plan so far.
    draft.workNanos +=
        (earlier.add(statement).estimateRetryCount(traffic) - earlier.estimateRetryCount(traffic))
            * (startNanos + nanos + draft.workNanos);
    Restrictions restrictions = context.pushdowns.getRestrictions();
    boolean isAvoided =
        restrictions.unstableBackends().contains(backend)
            || restrictions.stalls().matchesStatement(remote, work);
    draft.penalty +=
        context.preference.getStepPenalty(
            step, draft.parent.readSet() == 0, Math.max(rows.getValue(), inputCount), isAvoided);
    if (context.preference.pushesByRule() && relationSet != graph.getFullSet()) {
      draft.penalty += Preference.getProductPenalty(countProducts(fragment));
    }
    return new Part(relationSet, remote, startNanos + nanos);
  }

  private int countProducts(PlanNode node) {
    return (node instanceof Join join && isProduct(join) ? 1 : 0)
        + Plans.getChildren(node).stream().mapToInt(this::countProducts).sum();
  }

  /**
   * Tests whether a join has no equality, or only some on unindexed columns that are expected to
   * multiply rows.
   */
  private boolean isProduct(Join join) {
    List<Expression> operands =
        PlanExpressions.getOwn(join).stream()
            .flatMap(condition -> Expressions.splitConjuncts(condition).stream())
            .filter(Predicates::isJoinEquality)
            .flatMap(equality -> Expressions.getChildren(equality).stream())
            .toList();
    if (operands.isEmpty()) {
      return Plans.getChildren(join).stream()
          .noneMatch(input -> PlanProperties.isUnique(input, Set.of()));
    }
    ToDoubleFunction<PlanNode> rowCounter =
        node -> context.estimator.estimateRows(node).unkeyedRows().getValue();
    return operands.stream()
            .map(context.estimator.getColumns()::findOrigin)
            .noneMatch(origin -> origin != null && origin.isIndexed())
        && rowCounter.applyAsDouble(join)
            > rowCounter.applyAsDouble(join.left()) + rowCounter.applyAsDouble(join.right());
  }

  /**
   * A statement without keys is not sent. The square root allows for the error of an estimate below
   * one key.
   */
  private double estimateSendProbability(List<KeySet> keySets) {
    double keyCount = 1;
    for (KeySet keySet : keySets) {
      if (context.keysByParameter.get(keySet.parameterIndex()) instanceof SearchContext.Keys keys
          && keys.count() != null) {
        keyCount = Math.min(keyCount, keys.count().getValue());
      }
    }
    return Math.max(MINIMUM_SEND_PROBABILITY, Math.sqrt(keyCount));
  }

  /** Steps that differ only in the sources of their inputs are taken to split alike. */
  private boolean isSplittable(Remote remote) {
    List<Object> kind =
        List.of(
            graph,
            step.groupSet(),
            step.reduction(),
            step.operatorCount(),
            step.sentSet() != 0,
            step.keySourceSet() != 0,
            step.keyMode());
    return context.pushdowns.isSplittable(
        kind, () -> prepareFragment(remote.backend(), remote.fragment()));
  }

  private @Nullable PreparedFragment prepareFragment(String backend, PlanNode fragment) {
    PreparedFragment prepared = context.pushdowns.prepareFragment(backend, fragment);
    return prepared != null
            && context.getRows(fragment).getValue() < LARGEST_SPLIT_GROUP_SHARE * groupedRowCount
        ? prepared.allowPartialGroups()
        : prepared;
  }

  private SortedSet<Integer> collectKeyParameters(PlanNode fragment) {
    SortedSet<Integer> parameterIndexes = new TreeSet<>();
    if (!context.keysByParameter.isEmpty()) {
      Plans.visitAll(
          fragment,
          node -> {
            if (node instanceof Filter filter) {
              Expressions.visitAll(
                  filter.predicate(),
                  each -> parameterIndexes.add(context.estimator.findKeyParameter(each)));
            }
          });
    }
    return parameterIndexes.tailSet(0);
  }

  private void setOperators(List<PlanNode> operators) {
    draft.operators = operators;
    draft.operatorColumns = Operators.collectInputColumns(operators, block.outputs());
  }
}
