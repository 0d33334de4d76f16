package dev.shunter.executor.compiler;

import dev.shunter.core.plan.PlanNode.Remote;

/**
 * A fragment in its position in a plan.
 *
 * @param mask its bit in a fragment mask
 * @param prerequisiteMask the fragments that its key sets and tables need
 * @param isRepeated whether it may run once per iteration of a recursion or an apply
 * @param keyParameterIndexes the parameter of each key set
 */
public record CompiledFragment(
    Remote remote,
    long mask,
    long prerequisiteMask,
    boolean isRepeated,
    int[] keyParameterIndexes) {
  /** Tests whether the result depends only on the query's parameters and the snapshot. */
  public boolean isReusable() {
    return !isRepeated && remote.keySets().isEmpty() && remote.tables().isEmpty();
  }

  public boolean canReuseResultOf(CompiledFragment earlier) {
    return isReusable()
        && remote.fragment().equals(earlier.remote.fragment())
        && (remote.prepared().hasPartialGroups() || !earlier.remote.prepared().hasPartialGroups());
  }

  /** Tests whether neither fragment waits for the other. */
  public boolean isIndependentOf(CompiledFragment other) {
    return (prerequisiteMask & other.mask) == 0 && (other.prerequisiteMask & mask) == 0;
  }
}
