package dev.shunter.planner.estimation;

import dev.shunter.core.plan.PlanNode;

/** Something that the executor counts. */
public sealed interface CountSource {
  record FragmentRows(int fragmentId) implements CountSource {}

  record KeyCount(int parameterIndex) implements CountSource {}

  /** The output of a central node, which is found by identity. */
  record NodeRows(PlanNode node) implements CountSource {}
}
