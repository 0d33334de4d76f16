package dev.shunter.sql.binder;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.function.AggregateFunction;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Generator;
import dev.shunter.core.plan.WindowCall.BoundKind;
import dev.shunter.core.plan.WindowCall.Exclusion;
import dev.shunter.core.plan.WindowCall.Unit;
import dev.shunter.sql.algebra.Nodes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of an expression that only a plan node can compute. The expression holds a column in its
 * place, and the node is added when the block's plan is built.
 */
sealed interface Pending {
  /** A scalar subquery, whose only column is the placeholder. */
  record ScalarSubquery(PlanNode plan) implements Pending {}

  /** EXISTS, with the test TRUE, or ANY. */
  record MarkSubquery(PlanNode plan, Expression test) implements Pending {}

  /** A volatile value that is used several times and must be evaluated once. */
  record SharedValue(Expression value) implements Pending {}

  record SetReturningCall(Generator generator) implements Pending {}

  /** A call of GROUPING. */
  record GroupingMask(List<Expression> arguments) implements Pending {}

  record AggregateUse(
      AggregateFunction function,
      List<Expression> arguments,
      boolean isDistinct,
      @Nullable Expression filter,
      List<OrderItem> ordering)
      implements Pending {}

  record WindowUse(
      String name,
      @Nullable AggregateFunction aggregate,
      List<Expression> arguments,
      @Nullable Expression filter,
      WindowKeys keys,
      WindowFrame frame)
      implements Pending {}

  record WindowKeys(List<Expression> partitioning, List<OrderItem> ordering) {
    List<Expression> getValues() {
      return Nodes.concatenate(partitioning, ordering.stream().map(OrderItem::value).toList());
    }
  }

  record WindowFrame(Unit unit, FrameEnd start, FrameEnd end, Exclusion exclusion) {}

  record FrameEnd(BoundKind kind, @Nullable Expression value) {}

  record OrderItem(Expression value, boolean isDescending, boolean isNullsFirst) {}

  /** A pending part with its placeholder column. */
  record Entry<T extends Pending>(Column column, T pending) {}
}
