package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.TotalOperators;
import dev.shunter.sql.algebra.ViewBarriers;
import dev.shunter.sql.parameter.ParameterTable;
import java.util.List;

/**
 * Makes a query read each closed view to its end. If a limit, a join or an error of the reader
 * could end the read early, it would reveal the position of a failing hidden row. So the rows are
 * materialized first, above the total operators that read all of them, which a backend may run.
 */
final class ClosedViewReads {
  private final TotalExpressions expressions;

  private ClosedViewReads(TotalExpressions expressions) {
    this.expressions = expressions;
  }

  static PlanNode materializeViews(PlanNode plan, ParameterTable parameters) {
    return materializeIfPending(
        new ClosedViewReads(new TotalExpressions(plan, parameters)).rewriteNode(plan));
  }

  private PlanNode rewriteNode(PlanNode plan) {
    PlanNode node = Plans.mapChildren(plan, this::rewriteNode);
    if (readsAllRows(node)
        && TotalOperators.isTotal(node)
        && PlanExpressions.getOwn(node).stream().allMatch(expressions::isTotal)) {
      return node;
    }
    if (node instanceof Filter(var input, var predicate) && isPending(input)) {
      List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
      List<Expression> total = conjuncts.stream().takeWhile(expressions::isTotal).toList();
      return Nodes.addFilter(
          materializeIfPending(Nodes.addFilter(input, total)),
          conjuncts.subList(total.size(), conjuncts.size()));
    }
    // A top-N stays one operator. Its sort has read all rows before its limit applies.
    if (node instanceof Limit(Sort sort, _, _, _) && isPending(sort)) {
      return ViewBarriers.addMaterialization(node);
    }
    return Plans.mapChildren(node, ClosedViewReads::materializeIfPending);
  }

  private static PlanNode materializeIfPending(PlanNode node) {
    return isPending(node) ? ViewBarriers.addMaterialization(node) : node;
  }

  /** Tests whether {@code node} streams the rows of a closed view. */
  private static boolean isPending(PlanNode node) {
    return ViewBarriers.isClosedBarrier(node)
        || (readsAllRows(node) && isPending(Plans.getChildren(node).getFirst()));
  }

  private static boolean readsAllRows(PlanNode node) {
    return node instanceof Filter
        || node instanceof Project
        || node instanceof Sort
        || node instanceof Aggregate;
  }
}
