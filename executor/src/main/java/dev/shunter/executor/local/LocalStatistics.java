package dev.shunter.executor.local;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.executor.runtime.NodeCounters;
import org.jspecify.annotations.Nullable;

/**
 * The join order and the measurements of one local run. It retains no rows.
 *
 * @param estimatedRowCounts by leaf index, after the reduction by other leaves' keys
 * @param estimatedNanos the work that those rows were expected to cause
 * @param waitNanos the wait for the backends' read indexes
 * @param barrierNanos the duration of the slowest barrier that grows with its table
 * @param workNanos the work that the run has counted, which does not depend on the load
 * @param busyNanos the time in operators, summed over threads
 */
public record LocalStatistics(
    LeafPlan plan,
    NodeCounters counters,
    double[] estimatedRowCounts,
    long estimatedNanos,
    long waitNanos,
    long barrierNanos,
    long workNanos,
    long busyNanos) {
  /** Returns the rows that a node of the plan has produced, or null if it has not run. */
  public @Nullable Long findRowCount(PlanNode node) {
    return findNodeIndex(node) instanceof Integer index && counters.getExecutionCount(index) > 0
        ? counters.getRowCount(index)
        : null;
  }

  public long countExecutions(PlanNode node) {
    return findNodeIndex(node) instanceof Integer index ? counters.getExecutionCount(index) : 0;
  }

  /** Returns the size of the counters. Other runs share the plan. */
  public long estimateByteCount() {
    return 4L * Long.BYTES * plan.compilation().nodeCount();
  }

  private @Nullable Integer findNodeIndex(PlanNode node) {
    return plan.compilation().nodeIndexes().get(node);
  }
}
