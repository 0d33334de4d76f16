package dev.shunter.planner.search;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.BatchLoop;
import dev.shunter.core.plan.PlanNode.Batching;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.model.Hashes;
import dev.shunter.planner.estimation.CountSource;
import dev.shunter.planner.estimation.Quantity;
import dev.shunter.planner.estimation.RowEstimate;
import dev.shunter.planner.estimation.Work;
import dev.shunter.planner.estimation.WorkCounter;
import dev.shunter.planner.graph.Block;
import dev.shunter.planner.graph.JoinGraph;
import dev.shunter.planner.graph.RelationSets;
import dev.shunter.planner.graph.TopRows;
import dev.shunter.planner.search.SearchState.SharedPart;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanProperties;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds the batch loop of a block that selects only its first rows. One step cuts a result, the
 * driver, to its own first rows; the later steps, which see one batch of those, form the body.
 */
final class LoopBuilder {
  /** The rows of the first batch, over those that are expected to fill the limit. */
  private static final double FETCH_MARGIN = 2;

  private static final double MINIMUM_EXTRA_ROW_COUNT = 8;

  /** Each further batch repeats a slow driver, so it fetches one more row per this much time. */
  private static final double DRIVER_NANOS_PER_EXTRA_ROW = 200_000;

  /** A first batch with a greater share of the driver's rows saves too little to risk a second. */
  private static final double LARGEST_USEFUL_SHARE = 0.5;

  private static final double SURVIVAL_DEVIATION = 2;

  /**
   * A result that was cut to its first rows.
   *
   * @param relationSet the relations that the result joins
   * @param survivalRate the expected rows of the body per row of the result
   */
  record Driver(PlanNode node, long relationSet, Batching batching, Quantity survivalRate) {}

  /**
   * A loop whose body is being placed.
   *
   * @param batch the body's reference to the driver's rows
   * @param outerPartCount the number of shared parts that were defined before the loop
   */
  record OpenLoop(Driver driver, Reference batch, int outerPartCount) {}

  private final SearchContext context;
  private final JoinGraph graph;
  private final TopRows topRows;

  private LoopBuilder(SearchContext context, JoinGraph graph, TopRows topRows) {
    this.context = context;
    this.graph = graph;
    this.topRows = topRows;
  }

  /** Returns null if {@code block} can have no loop, or is expected to need most of its rows. */
  static @Nullable LoopBuilder tryCreate(SearchContext context, Block block) {
    // A loop stores the inputs that do not depend on its batch, and a recursion may be endless.
    if (!context.pushdowns.getRestrictions().allowsReductions()
        || !(TopRows.find(block.operators()) instanceof TopRows topRows)
        || (context.hasRecursion && topRows.keys().isEmpty())
        || PlanProperties.isVolatile(topRows.limit())) {
      return null;
    }
    LoopBuilder builder = new LoopBuilder(context, block.graph(), topRows);
    return builder.isUsefulCut(
            FETCH_MARGIN * builder.estimateNeededCount(), topRows.limit().input())
        ? builder
        : null;
  }

  /** Tests whether the join of {@code relationSet} has the first sort key, if there is any. */
  boolean canDrive(long relationSet) {
    List<Column> columns = new ArrayList<>();
    for (int index : RelationSets.listMembers(relationSet)) {
      columns.addAll(graph.getRelations().get(index).node().columns());
    }
    return canDrive(relationSet, columns);
  }

  /**
   * Cuts {@code input}, the join of {@code relationSet}, or returns null if it cannot drive a loop.
   *
   * @param backend the backend that evaluates the driver, or null for Shunter
   */
  @Nullable Driver cutInput(PlanNode input, long relationSet, @Nullable String backend) {
    if (!canDrive(relationSet, input.columns())
        || (backend != null && !context.canReadAgain(input))) {
      return null;
    }
    RowEstimate inputEstimate = context.estimator.estimateRows(input);
    RowEstimate outputEstimate = context.estimator.estimateRows(topRows.limit().input());
    Quantity survivalRate =
        outputEstimate
            .getRows()
            .divide(inputEstimate.getRows())
            .freezeFactors()
            .multiply(
                context.createClassFactor(
                    Hashes.combine(outputEstimate.shape(), relationSet), SURVIVAL_DEVIATION));
    double fetchRatio = FETCH_MARGIN / Math.min(1, survivalRate.getValue());
    double neededFetchCount = fetchRatio * estimateNeededCount();
    int keyCount = chooseKeyCount(input, backend != null, neededFetchCount);
    boolean needsAllTies =
        topRows.isGrouped()
            || keyCount < topRows.keys().size()
            || !topRows.limit().tieKeys().isEmpty();
    PlanNode sorted = topRows.sortInput(input, keyCount, context::allocateColumnId);
    Parameter count = new Parameter(context.allocateParameterIndex(), Type.BIGINT);
    Limit cut = new Limit(sorted, count, new Literal(0L, Type.BIGINT), List.of());
    double extraRowCount =
        MINIMUM_EXTRA_ROW_COUNT
            + (needsAllTies ? FETCH_MARGIN * estimateTieCount(input, keyCount) : 0);
    if (!isUsefulCut(neededFetchCount + extraRowCount, input)) {
      return null;
    }
    if (backend != null) {
      Quantity rows = assignRowCount(cut, neededFetchCount + extraRowCount);
      Work work = new WorkCounter(context.estimator).countStatement(backend, cut, List.of(), rows);
      extraRowCount +=
          context.predictor.predictStatement(work).time().median() / DRIVER_NANOS_PER_EXTRA_ROW;
    }
    assignRowCount(cut, neededFetchCount + extraRowCount);
    // A loop that does not resume returns only the rows of its last batch, and so of one read.
    // The executor recognizes rows by Java's equality, under which byte arrays differ.
    boolean isResumable =
        (backend == null || PlanProperties.isRepeatable(input))
            && graph.listNodes(graph.getFullSet() & ~relationSet).stream()
                .allMatch(PlanProperties::isRepeatable)
            && cut.columns().stream()
                .noneMatch(column -> column.type().containsKind(TypeKind.BYTEA));
    return new Driver(
        cut,
        relationSet,
        new Batching(
            count.index(),
            sorted instanceof Sort sort && keyCount > 0 ? sort.keys() : List.of(),
            needsAllTies,
            isResumable,
            topRows.limit().count(),
            topRows.limit().offset(),
            fetchRatio,
            extraRowCount),
        survivalRate);
  }

  /**
   * Starts a loop over {@code rows}, the result of {@code driver}, and returns one batch of them.
   */
  PlanNode openLoop(StepDraft draft, Driver driver, PlanNode rows) {
    Reference batch = Nodes.createReference(context.allocateRelationId(), rows.columns());
    RowEstimate estimate = context.estimator.estimateRows(rows);
    context.estimator.assignEstimate(
        batch,
        estimate.withRows(estimate.getRows().attachCountSource(new CountSource.NodeRows(batch))));
    draft.loop =
        new OpenLoop(
            new Driver(rows, driver.relationSet(), driver.batching(), driver.survivalRate()),
            batch,
            draft.sharedParts.size());
    context.isInBatchLoop = true;
    return batch;
  }

  /** Returns the number of the block's operators that belong to the body. */
  int getBodyOperatorCount() {
    return topRows.bodyOperatorCount();
  }

  /** Returns the loop around {@code body}, which takes its own parts from {@code sharedParts}. */
  PlanNode closeLoop(
      OpenLoop loop,
      PlanNode body,
      List<SharedPart> sharedParts,
      List<PlanAnnotation> annotations) {
    Driver driver = loop.driver();
    List<SharedPart> innerParts = sharedParts.subList(loop.outerPartCount(), sharedParts.size());
    PlanNode node =
        new BatchLoop(
            loop.batch().relationId(),
            driver.node(),
            SharedPart.defineParts(innerParts, body),
            driver.batching());
    innerParts.clear();
    Quantity rows =
        context.addCount(
            new CountSource.NodeRows(body),
            context.getRows(loop.batch()).freezeFactors().multiply(driver.survivalRate()),
            annotations);
    context.estimator.assignEstimate(node, context.estimator.estimateRows(body).withRows(rows));
    return node;
  }

  private boolean canDrive(long relationSet, List<Column> columns) {
    return graph.findDetached(relationSet) == null
        && (topRows.keys().isEmpty() || topRows.countAvailableKeys(columns) > 0);
  }

  private boolean isUsefulCut(double rowCount, PlanNode input) {
    return context.isFinal
        || !context.preference.isCostBased()
        || rowCount < LARGEST_USEFUL_SHARE * context.getRows(input).getValue();
  }

  private double estimateNeededCount() {
    return context.estimator.getRowLimit(topRows.limit().count()).getValue()
        + (context.estimation.findConstant(topRows.limit().offset()) instanceof Long offset
            ? Math.max(0, offset)
            : 0);
  }

  /**
   * An engine may read an index in order only if it has all sort keys, so further keys are omitted.
   */
  private int chooseKeyCount(PlanNode input, boolean isPushed, double fetchCount) {
    int keyCount = topRows.countAvailableKeys(input.columns());
    return isPushed
            && keyCount > 1
            && (input instanceof Filter filter ? filter.input() : input) instanceof Scan scan
            && topRows.keyValues().getFirst() instanceof ColumnReference(Column key)
            && !PlanProperties.listIndexPrefixes(scan, key).isEmpty()
            && estimateTieCount(input, 1) < fetchCount
        ? 1
        : keyCount;
  }

  /** Estimates the rows of {@code input} that are equal in the first {@code keyCount} keys. */
  private double estimateTieCount(PlanNode input, int keyCount) {
    Quantity rows = context.getRows(input);
    for (Expression value : topRows.keyValues().subList(0, keyCount)) {
      rows = rows.divide(context.estimator.getColumns().getDistinctCount(value));
    }
    return rows.getValue();
  }

  private Quantity assignRowCount(Limit cut, double fetchCount) {
    Quantity rows =
        Quantity.getMinimum(context.getRows(cut.input()), Quantity.createConstant(fetchCount))
            .freezeFactors();
    context.estimator.assignEstimate(cut, context.estimator.estimateRows(cut).withRows(rows));
    return rows;
  }
}
