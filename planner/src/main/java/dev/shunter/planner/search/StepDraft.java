package dev.shunter.planner.search;

import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.planner.graph.JoinGraph;
import dev.shunter.planner.search.SearchState.SharedPart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The mutable successor of a {@link SearchState}, while one step is being applied. */
final class StepDraft {
  final SearchState parent;
  final List<Part> parts;
  final List<SharedPart> sharedParts;
  final List<PlanAnnotation> annotations = new ArrayList<>();

  /** The filters of this step's bind joins, by relation index. */
  private final Map<Integer, KeyFilters> keyFilters = new HashMap<>();

  final Set<Integer> keyParameters = new HashSet<>();
  Step step;
  List<PlanNode> operators;
  Set<Column> operatorColumns;
  LoopBuilder.@Nullable OpenLoop loop;
  double workNanos;
  double penalty;

  StepDraft(SearchState parent, Step step) {
    this.parent = parent;
    this.step = step;
    parts = new ArrayList<>(parent.parts());
    sharedParts = new ArrayList<>(parent.sharedParts());
    operators = parent.operators();
    operatorColumns = parent.operatorColumns();
    loop = parent.loop();
    workNanos = parent.workNanos();
    penalty = parent.penalty();
  }

  KeyFilters getKeyFilters(int relationIndex) {
    return keyFilters.computeIfAbsent(
        relationIndex, _ -> new KeyFilters(new ArrayList<>(), new ArrayList<>()));
  }

  /** Returns the columns of a joined set that later joins and operators read, in a new set. */
  Set<Column> collectNeededColumns(JoinGraph graph, long relationSet) {
    Set<Column> needed = new HashSet<>(operatorColumns);
    needed.addAll(graph.getJoinColumns(relationSet));
    return needed;
  }

  SearchState buildState(List<Part> joinedParts) {
    return new SearchState(
        parent,
        step,
        parent.readSet() | step.groupSet(),
        joinedParts,
        sharedParts,
        operators,
        operatorColumns,
        parent.isReduced() || step.reduction().isBlockOperator(),
        loop,
        workNanos,
        penalty,
        annotations);
  }
}
