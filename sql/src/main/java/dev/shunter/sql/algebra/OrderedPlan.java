package dev.shunter.sql.algebra;

import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.plan.WindowCall;
import dev.shunter.core.type.Type;
import java.util.List;

/** A plan that outputs the columns of its row order; {@code keys} is empty if it has no order. */
public record OrderedPlan(PlanNode plan, List<SortKey> keys) {
  /** Finds the order of {@code plan}, and passes the columns of that order up to its output. */
  public static OrderedPlan exposeOrder(PlanNode plan, PlanFactory factory) {
    if (plan instanceof Expand expand) {
      return exposeExpandedOrder(expand, factory);
    }
    if (plan instanceof Sort sort) {
      return new OrderedPlan(plan, sort.keys());
    }
    if (!(plan instanceof Project
        || plan instanceof Filter
        || plan instanceof Limit
        || plan instanceof With)) {
      return new OrderedPlan(plan, List.of());
    }
    OrderedPlan input = exposeOrder(Plans.getChildren(plan).getLast(), factory);
    PlanNode rebuilt =
        switch (plan) {
          case Project project ->
              Nodes.widenProject(project, input.plan(), Nodes.getKeyColumns(input.keys()));
          case With with -> new With(with.relationId(), with.definition(), input.plan());
          default -> Plans.mapChildren(plan, _ -> input.plan());
        };
    return new OrderedPlan(rebuilt, input.keys());
  }

  /** The rows that one input row generates stay together, in the order of their generation. */
  private static OrderedPlan exposeExpandedOrder(Expand expand, PlanFactory factory) {
    OrderedPlan input = exposeOrder(expand.input(), factory);
    if (input.keys().isEmpty()) {
      return new OrderedPlan(expand, List.of());
    }
    WindowCall rowNumber = factory.createNumbering("row_number");
    Column ordinality =
        expand.ordinality() == null
            ? factory.createColumn("ordinality", Type.BIGINT)
            : expand.ordinality();
    PlanNode numbered = new Window(input.plan(), List.of(), input.keys(), List.of(rowNumber));
    List<SortKey> keys =
        List.of(
            new SortKey(rowNumber.output(), false, false), new SortKey(ordinality, false, false));
    return new OrderedPlan(
        new Sort(new Expand(numbered, expand.generators(), ordinality, expand.isOuter()), keys),
        keys);
  }
}
