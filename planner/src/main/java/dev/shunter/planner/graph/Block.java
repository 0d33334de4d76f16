package dev.shunter.planner.graph;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.Plans;
import java.util.ArrayList;
import java.util.List;

/**
 * The unit of the search: freely reorderable joins below a chain of unary operators.
 *
 * @param operators lowest first; their own inputs are to be replaced
 */
public record Block(JoinGraph graph, List<PlanNode> operators, List<Column> outputs) {
  /** Tests whether parsing {@code node} yields more than a block whose one relation is the node. */
  public static boolean isDecomposable(PlanNode node) {
    return Operators.isUnary(node) || (node instanceof Join join && Operators.isReorderable(join));
  }

  public static Block parse(PlanNode root) {
    List<PlanNode> operators = new ArrayList<>();
    PlanNode base = root;
    while (Operators.isUnary(base)) {
      operators.addFirst(base);
      base = Plans.getChildren(base).getFirst();
    }
    List<Expression> movable = new ArrayList<>();
    while (!operators.isEmpty()) {
      if (operators.getFirst() instanceof Filter filter) {
        List<Expression> fixed = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
          (ExpressionProperties.isSafe(conjunct) ? movable : fixed).add(conjunct);
        }
        if (!fixed.isEmpty()) {
          operators.set(0, Operators.addFilter(filter.input(), fixed));
          break;
        }
      } else if (!Operators.isColumnSelection(operators.getFirst())) {
        break;
      }
      operators.removeFirst();
    }
    return new Block(JoinGraphBuilder.buildGraph(base, movable), operators, root.columns());
  }
}
