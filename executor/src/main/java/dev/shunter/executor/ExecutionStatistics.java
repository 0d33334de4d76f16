package dev.shunter.executor;

import dev.shunter.core.plan.PlanNode;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of one run, however it ended.
 *
 * @param fragments one element per {@code Remote} of the plan
 * @param nodes finds a node outside the fragments by identity
 * @param busyNanos the time in central operators, summed over threads, without any waiting
 * @param delayNanos the wall time that the run has lost to other queries on the CPU, plus its waits
 *     for copies, which include all time since its last row
 */
public record ExecutionStatistics(
    List<FragmentStatistics> fragments,
    Function<PlanNode, @Nullable NodeStatistics> nodes,
    long busyNanos,
    long delayNanos,
    long peakMemoryByteCount,
    long spilledByteCount) {
  static final ExecutionStatistics EMPTY =
      new ExecutionStatistics(List.of(), _ -> null, 0, 0, 0, 0);

  public @Nullable FragmentStatistics findFragment(int fragmentId) {
    for (FragmentStatistics fragment : fragments) {
      if (fragment.fragmentId() == fragmentId) {
        return fragment;
      }
    }
    return null;
  }

  public @Nullable NodeStatistics findNode(PlanNode node) {
    return nodes.apply(node);
  }
}
