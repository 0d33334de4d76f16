package dev.shunter.planner.search;

import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.planner.search.SearchState.SharedPart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
  double workNanos;
  double penalty;

  StepDraft(SearchState parent, Step step) {
    this.parent = parent;
    this.step = step;
    parts = new ArrayList<>(parent.parts());
    sharedParts = new ArrayList<>(parent.sharedParts());
    operators = parent.operators();
    operatorColumns = parent.operatorColumns();
    workNanos = parent.workNanos();
    penalty = parent.penalty();
  }

  KeyFilters getKeyFilters(int relationIndex) {
    return keyFilters.computeIfAbsent(
        relationIndex, _ -> new KeyFilters(new ArrayList<>(), new ArrayList<>()));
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
        workNanos,
        penalty,
        annotations);
  }
}
