package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Mark;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanCopier;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.List;

/**
 * Restates {@code x NOT IN (SELECT y ...)} over nullable columns as an anti join, which keys can
 * restrict, and tests for NULLs that each read at most one row of the subquery.
 */
record NullAwareAntiJoins(PlanFactory factory, CopyBudget budget) {
  PlanNode splitJoins(PlanNode plan) {
    PlanNode node = Plans.mapChildren(plan, this::splitJoins);
    if (!(node instanceof Filter(Join join, var predicate))
        || !(join.mark() instanceof Mark(var column, Comparison test))
        || test.operator() != ComparisonOperator.EQUAL
        || !join.condition().equals(Literal.TRUE)
        || !Predicates.usesOnly(test.left(), join.left().columns())
        || !Predicates.usesOnly(test.right(), join.right().columns())
        || test.left().type().kind() == TypeKind.RECORD
        || !ExpressionProperties.isSafe(test)
        || !ExpressionProperties.isSafe(predicate)) {
      return node;
    }
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(predicate));
    if (!conjuncts.remove(new Not(new ColumnReference(column)))
        || !PlanProperties.canCopyAndFilter(join.right())
        || !budget.tryReserve(join.right(), 2)) {
      return node;
    }
    PlanNode rows = new Join(JoinKind.ANTI, join.left(), join.right(), test);
    if (isNullable(test.right(), join.right())) {
      PlanNode nulls = Nodes.addFilter(join.right(), List.of(new IsNull(test.right())));
      rows = new Join(JoinKind.ANTI, rows, copyFirstRow(nulls), Literal.TRUE);
    }
    if (isNullable(test.left(), join.left())) {
      rows = new Join(JoinKind.ANTI, rows, copyFirstRow(join.right()), new IsNull(test.left()));
    }
    return Nodes.addFilter(
        Nodes.addColumns(rows, List.of(new Assignment(column, Literal.FALSE))), conjuncts);
  }

  private PlanNode copyFirstRow(PlanNode plan) {
    return LimitPushdown.limitRows(PlanCopier.copyPlan(plan, factory), Constants.createBigint(1));
  }

  private static boolean isNullable(Expression value, PlanNode input) {
    return !Predicates.isNeverNull(value, PlanProperties.findNonNullColumns(input));
  }
}
