package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.Predicates;
import java.util.List;

/**
 * Makes an equality that can fail a join key although others connect its relations, since those may
 * allow nearly all pairs. The key then sees rows that they would remove, so a run that lacks this
 * rewrite, must be able to follow its failure.
 */
final class FallibleJoinKeys {
  private FallibleJoinKeys() {}

  static PlanNode createKeys(PlanNode plan) {
    PlanNode node = Plans.mapChildren(plan, FallibleJoinKeys::createKeys);
    if (!(node instanceof Filter(Join join, var predicate))
        || ExpressionProperties.isVolatile(predicate)
        || !Predicates.usesOnly(predicate, join.columns())) {
      return node;
    }
    List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
    return conjuncts.stream().anyMatch(conjunct -> isFallibleKey(conjunct, join))
        ? FilterPushdown.push(join, conjuncts)
        : node;
  }

  /** Tests whether {@code conjunct} can fail, and can be a key of an inner join in {@code node}. */
  private static boolean isFallibleKey(Expression conjunct, PlanNode node) {
    if (!(node instanceof Join join)
        || !Predicates.isJoinEquality(conjunct)
        || ExpressionProperties.isSafe(conjunct)) {
      return false;
    }
    if (Predicates.usesOnly(conjunct, join.left().columns())) {
      return join.kind() != JoinKind.FULL && isFallibleKey(conjunct, join.left());
    }
    return join.kind() == JoinKind.INNER
        && (!Predicates.usesOnly(conjunct, join.right().columns())
            || isFallibleKey(conjunct, join.right()));
  }
}
