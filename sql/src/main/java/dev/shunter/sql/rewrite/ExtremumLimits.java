package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.SortKey;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanCopier;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.parameter.Constants;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Restates {@code min} and {@code max} over several backends as the first row of an order, whose
 * limit can drive a batch loop. Each call gets its own copy of the input.
 */
final class ExtremumLimits {
  private ExtremumLimits() {}

  static PlanNode limitInputs(PlanNode plan, PlanFactory factory, CopyBudget budget) {
    if (!(plan instanceof Aggregate(var input, var keys, var calls))
        || !keys.isEmpty()
        || calls.isEmpty()
        || !calls.stream().allMatch(ExtremumLimits::isOrderedExtremum)
        || countBackends(input) < 2
        || !PlanProperties.canCopyAndFilter(input)
        || !budget.tryReserve(input, calls.size())) {
      return Plans.mapChildren(plan, child -> limitInputs(child, factory, budget));
    }
    return calls.stream()
        .map(call -> aggregateFirstRow(input, call, factory))
        .reduce((left, right) -> new Join(JoinKind.INNER, left, right, Literal.TRUE))
        .orElseThrow();
  }

  private static boolean isOrderedExtremum(AggregateCall call) {
    return Nodes.isExtremum(call)
        && call.arguments().size() == 1
        && call.ordering().isEmpty()
        && ExtremumJoins.ORDERED_KINDS.contains(call.arguments().getFirst().type().kind());
  }

  private static int countBackends(PlanNode plan) {
    Set<String> backends = new HashSet<>();
    Plans.visitAll(
        plan,
        node -> {
          if (node instanceof Scan scan) {
            backends.add(scan.table().backend());
          }
        });
    return backends.size();
  }

  private static PlanNode aggregateFirstRow(
      PlanNode input, AggregateCall call, PlanFactory factory) {
    PlanNode copy = PlanCopier.copyPlan(input, factory);
    Column value = copy.columns().get(input.columns().indexOf(call.arguments().getFirst()));
    boolean isDescending = call.function().getName().equals("max");
    PlanNode firstRow =
        LimitPushdown.limitInOrder(
            Nodes.addFilter(copy, List.of(new Not(new IsNull(new ColumnReference(value))))),
            List.of(new SortKey(value, isDescending, isDescending)),
            Constants.createBigint(1));
    return new Aggregate(
        firstRow,
        List.of(),
        List.of(
            new AggregateCall(
                call.output(), call.function(), List.of(value), false, null, List.of())));
  }
}
