package dev.shunter.sql.algebra;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.vector.ObjectVector;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that plans retain, with their constants and native texts. */
public final class PlanSizes {
  private static final int NODE_BYTE_COUNT = 200;
  private static final int COLUMN_BYTE_COUNT = 32;
  private static final int EXPRESSION_BYTE_COUNT = 48;

  /** Covers a statement's estimates, and the connector's state besides the text. */
  private static final int STATEMENT_BYTE_COUNT = 2000;

  private final Set<Object> countedValues = Collections.newSetFromMap(new IdentityHashMap<>());

  private long byteCount;

  private PlanSizes() {}

  public static long estimateByteCount(PlanNode plan) {
    return estimateByteCount(List.of(plan));
  }

  /** Counts a constant once that several of {@code plans} share. */
  public static long estimateByteCount(List<PlanNode> plans) {
    PlanSizes sizes = new PlanSizes();
    plans.forEach(sizes::addPlan);
    return sizes.byteCount;
  }

  private void addPlan(PlanNode plan) {
    Deque<PlanNode> nodes = new ArrayDeque<>(List.of(plan));
    while (nodes.pollLast() instanceof PlanNode node) {
      byteCount += NODE_BYTE_COUNT + (long) COLUMN_BYTE_COUNT * node.columns().size();
      PlanExpressions.getOwn(node).forEach(root -> Expressions.visitAll(root, this::addExpression));
      nodes.addAll(Plans.getChildren(node));
      if (node instanceof PlanNode.Remote remote) {
        byteCount += STATEMENT_BYTE_COUNT + 2L * remote.prepared().getNativeText().length();
        nodes.add(remote.fragment());
      }
    }
  }

  private void addExpression(Expression expression) {
    byteCount += EXPRESSION_BYTE_COUNT;
    if (expression instanceof Expression.Literal literal && countedValues.add(literal)) {
      addValue(literal.value());
    }
  }

  /** Unlike {@link ObjectVector}'s estimate of a list, this never throws a query's cancellation. */
  private void addValue(@Nullable Object value) {
    if (value instanceof List<?> elements) {
      byteCount += EXPRESSION_BYTE_COUNT + 4L * elements.size();
      elements.forEach(this::addValue);
    } else {
      byteCount += ObjectVector.estimateValueByteCount(value);
    }
  }
}
