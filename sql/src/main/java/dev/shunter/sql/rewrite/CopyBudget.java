package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.Predicates;

/**
 * Bounds the nodes that the optional rewrites of one template copy, so that they neither multiply
 * its planning time nor make it exceed a limit that its default plan observes.
 */
final class CopyBudget {
  private static final int MAXIMUM_NODE_COUNT = 2_000;

  private int remainingNodeCount = MAXIMUM_NODE_COUNT;

  /** The plan itself counts, because each form repeats its parts that the rewrite leaves alone. */
  CopyBudget(PlanNode plan) {
    remainingNodeCount -= countNodes(plan);
  }

  /** Reserves {@code copyCount} copies of {@code plan}, if they fit. */
  boolean tryReserve(PlanNode plan, int copyCount) {
    long nodeCount = (long) copyCount * countNodes(plan);
    if (nodeCount > remainingNodeCount) {
      return false;
    }
    remainingNodeCount -= (int) nodeCount;
    return true;
  }

  private static int countNodes(PlanNode plan) {
    int nodeCount = 1 + (plan instanceof Scan ? plan.columns().size() : 0);
    for (Expression expression : PlanExpressions.getOwn(plan)) {
      nodeCount += Predicates.countNodes(expression, MAXIMUM_NODE_COUNT);
    }
    for (PlanNode child : Plans.getChildren(plan)) {
      nodeCount += nodeCount > MAXIMUM_NODE_COUNT ? 0 : countNodes(child);
    }
    return nodeCount;
  }
}
