package dev.shunter.planner.search;

import static dev.shunter.planner.graph.RelationSets.isSubset;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.Plans;
import dev.shunter.planner.estimation.RowEstimate;
import dev.shunter.planner.estimation.WorkCounter;
import dev.shunter.planner.graph.Block;
import dev.shunter.planner.graph.Operators;
import dev.shunter.planner.search.PlanAnnotation.CentralWork;
import dev.shunter.planner.search.SearchState.SharedPart;
import dev.shunter.planner.search.Step.Reduction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns steps into the physical plan of one block, and rejects any step that is not exact. */
final class BlockBuilder {
  private final SearchContext context;
  private final Block block;
  private final @Nullable LoopBuilder loops;
  private final KeyBinder binder;
  private final PartJoiner joiner;
  private final SubqueryPlanner subqueries;

  BlockBuilder(SearchContext context, Block block) {
    this.context = context;
    this.block = block;
    loops = LoopBuilder.tryCreate(context, block);
    binder = new KeyBinder(context, block.graph());
    joiner = new PartJoiner(context, block.graph());
    subqueries = new SubqueryPlanner(context, block);
  }

  Block getBlock() {
    return block;
  }

  KeyBinder getBinder() {
    return binder;
  }

  boolean canDriveLoop(long relationSet) {
    return loops != null && loops.canDrive(relationSet);
  }

  SearchState createInitialState() {
    return new SearchState(
        null,
        null,
        0,
        List.of(),
        List.of(),
        block.operators(),
        Operators.collectInputColumns(block.operators(), block.outputs()),
        false,
        null,
        0,
        0,
        List.of());
  }

  @Nullable BlockPlan rebuildPlan(Placement placement) {
    SearchState state = createInitialState();
    for (Step step : placement.steps()) {
      state = applyStep(state, step);
      if (state == null) {
        return null;
      }
    }
    return state.readSet() == block.graph().getFullSet() ? finishPlan(state) : null;
  }

  @Nullable SearchState applyStep(SearchState state, Step step) {
    boolean wasInBatchLoop = context.isInBatchLoop;
    context.isInBatchLoop |= state.loop() != null;
    SearchState successor = buildSuccessor(state, step);
    context.isInBatchLoop = wasInBatchLoop;
    return successor;
  }

  private @Nullable SearchState buildSuccessor(SearchState state, Step step) {
    long fullSet = block.graph().getFullSet();
    if (step.groupSet() == 0
        || !isSubset(step.groupSet(), fullSet & ~state.readSet())
        || (state.isReduced() && step.reduction().isBlockOperator())
        || (state.loop() != null && !step.isNested() && step.operatorCount() > 0)
        || (state.loop() != null && !canRunInLoop(step))) {
      return null;
    }
    context.countStep();
    boolean cutsCentrally = step.reduction() == Reduction.CENTRAL_TOP_ROWS;
    StepDraft draft =
        new StepDraft(state, cutsCentrally ? step.withReduction(Reduction.NONE) : step);
    Part part = placeGroup(draft);
    if (part == null) {
      return null;
    }
    draft.parts.add(part);
    List<PlanAnnotation> joinAnnotations = new ArrayList<>();
    boolean isLast = (state.readSet() | step.groupSet()) == fullSet;
    List<Part> joined = joiner.joinParts(draft.parts, isLast, joinAnnotations);
    for (PlanAnnotation annotation : joinAnnotations) {
      if (annotation instanceof CentralWork work) {
        draft.workNanos += context.predictor.predictCentralWorkNanos(work.amounts());
      }
    }
    draft.annotations.addAll(joinAnnotations);
    boolean isValid =
        cutsCentrally ? !isLast && cutPart(draft, joined) : !isLast || joined.size() == 1;
    return isValid ? draft.buildState(joined) : null;
  }

  /** A step without keys or sent rows runs once, and its result serves every batch. */
  private boolean canRunInLoop(Step step) {
    return (step.keySourceSet() | step.sentSet()) == 0
        || block.graph().listNodes(step.groupSet()).stream().allMatch(context::canReadAgain);
  }

  /** Returns the result of the step's statement or subquery, or null if the step is invalid. */
  private @Nullable Part placeGroup(StepDraft draft) {
    if (draft.step.keyMode() == Step.KeyMode.CHUNKS) {
      return new ChunkedJoin(context, block.graph()).joinChunks(draft, this::applyStep);
    }
    if (!binder.bindKeys(draft)) {
      return null;
    }
    return draft.step.isNested()
        ? subqueries.placeSubquery(draft)
        : new StatementBuilder(context, block, draft).buildStatement(joiner, loops);
  }

  /** Makes the one of {@code parts} that the step has read drive a loop, if it can. */
  private boolean cutPart(StepDraft draft, List<Part> parts) {
    int index = 0;
    while ((parts.get(index).relationSet() & draft.step.groupSet()) == 0) {
      index++;
    }
    Part part = parts.get(index);
    PlanNode rows =
        Operators.retainColumns(
            part.node(), draft.collectNeededColumns(block.graph(), part.relationSet()));
    if (loops == null
        || !(loops.cutInput(rows, part.relationSet(), null) instanceof LoopBuilder.Driver driver)) {
      return false;
    }
    WorkCounter counter = new WorkCounter(context.estimator);
    counter.countCentralOperator(driver.node());
    draft.annotations.add(new CentralWork(counter.getAmounts()));
    draft.workNanos += context.predictor.predictCentralWorkNanos(counter.getAmounts());
    draft.step = draft.step.withReduction(Reduction.CENTRAL_TOP_ROWS);
    parts.set(
        index,
        new Part(
            part.relationSet(),
            loops.openLoop(draft, driver, driver.node()),
            part.readyNanos() + context.predictor.predictCentralDelayNanos(counter.getAmounts())));
    return true;
  }

  /** Adds the operators that no statement included to a state that has read every relation. */
  BlockPlan finishPlan(SearchState state) {
    List<Step> steps = new ArrayList<>();
    List<PlanAnnotation> annotations = new ArrayList<>();
    for (SearchState visited : state.listPath()) {
      if (visited.step() != null) {
        steps.add(visited.step());
      }
      annotations.addAll(visited.annotations());
    }
    PlanNode node = state.parts().getFirst().node();
    double penalty = state.penalty() + context.preference.getCentralOperatorPenalty(state);

    WorkCounter counter = new WorkCounter(context.estimator);
    List<PlanNode> operators = state.operators();
    List<SharedPart> sharedParts = new ArrayList<>(state.sharedParts());
    for (int index = 0; index < operators.size(); index++) {
      if (loops != null && state.loop() != null && index == loops.getBodyOperatorCount()) {
        node = loops.closeLoop(state.loop(), node, sharedParts, annotations);
      }
      node = Operators.replaceInput(operators.get(index), node);
      boolean isInLoop =
          loops != null && state.loop() != null && index < loops.getBodyOperatorCount();
      if ((node instanceof Aggregate && !isInLoop)
          || (node instanceof Filter && state.loop() == null)) {
        context.trackRows(node, annotations);
      }
      if (!Operators.isSortOfTopRows(operators, index)) {
        counter.countCentralOperator(node);
      }
    }
    annotations.add(new CentralWork(counter.getAmounts()));
    node = Plans.selectColumns(node, block.outputs());
    RowEstimate estimate = context.estimator.estimateRows(node);
    node = SharedPart.defineParts(sharedParts, node);
    context.estimator.assignEstimate(node, estimate);
    return new BlockPlan(
        new Placement(steps),
        node,
        state.getReadyNanos() + context.predictor.predictCentralDelayNanos(counter.getAmounts()),
        state.workNanos() + context.predictor.predictCentralWorkNanos(counter.getAmounts()),
        penalty,
        annotations);
  }
}
