package dev.shunter.planner.search;

import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.sql.algebra.Nodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A partial placement of one block: a node of the search tree.
 *
 * @param step the step from {@code parent}
 * @param readSet the relations that were read so far
 * @param parts the results that are not yet joined with one another
 * @param sharedParts the results that later statements take keys from, in order of definition
 * @param operators the block's operators that are still to be placed, lowest first
 * @param operatorColumns the columns that those operators and the block's output need
 * @param isReduced whether a step has applied a partial aggregation or a top-N
 * @param loop set from the step that has applied a top-N
 * @param workNanos the predicted work of all sites, each at its price
 * @param penalty a policy's addition to the rank
 * @param annotations those of {@code step} alone
 */
record SearchState(
    @Nullable SearchState parent,
    @Nullable Step step,
    long readSet,
    List<Part> parts,
    List<SharedPart> sharedParts,
    List<PlanNode> operators,
    Set<Column> operatorColumns,
    boolean isReduced,
    LoopBuilder.@Nullable OpenLoop loop,
    double workNanos,
    double penalty,
    List<PlanAnnotation> annotations) {

  /** A result that is evaluated once and read through references. */
  record SharedPart(int relationId, Part part) {
    /** Returns {@code body} in the scope of {@code parts}. */
    static PlanNode defineParts(List<SharedPart> parts, PlanNode body) {
      PlanNode node = body;
      for (SharedPart shared : parts.reversed()) {
        node = new With(shared.relationId(), shared.part().node(), node);
      }
      return node;
    }

    Reference createReference(List<Column> columns) {
      List<Column> available = part.node().columns();
      return columns.equals(available)
          ? Nodes.createReference(relationId, columns)
          : new Reference(relationId, columns, columns.stream().map(available::indexOf).toList());
    }
  }

  /** Returns this state with {@code part} as its only result, and without its work. */
  SearchState withOnlyPart(Part part) {
    return new SearchState(
        parent,
        step,
        readSet,
        List.of(part),
        List.of(),
        operators,
        operatorColumns,
        isReduced,
        loop,
        0,
        penalty,
        annotations);
  }

  double getReadyNanos() {
    return getReadyNanos(readSet);
  }

  /** Returns when the parts that hold any of {@code relationSet} are complete. */
  double getReadyNanos(long relationSet) {
    double readyNanos = 0;
    for (Part part : parts) {
      if ((part.relationSet() & relationSet) != 0) {
        readyNanos = Math.max(readyNanos, part.readyNanos());
      }
    }
    return readyNanos;
  }

  /** Returns the states from the first step to this one. */
  List<SearchState> listPath() {
    List<SearchState> path = new ArrayList<>();
    for (SearchState state = this; state != null && state.step != null; state = state.parent) {
      path.addFirst(state);
    }
    return path;
  }

  /** Tests whether {@code part} holds only one batch of its relations' rows. */
  boolean isBatch(Part part) {
    return loop != null && (loop.driver().relationSet() & part.relationSet()) != 0;
  }
}
