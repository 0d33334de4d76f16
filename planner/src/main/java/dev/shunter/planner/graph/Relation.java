package dev.shunter.planner.graph;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Mark;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An input of a join graph: a scan, or a subquery that is planned on its own.
 *
 * @param filters the conjuncts that involve only this relation
 * @param backend the backend in which all of {@code node} might run
 * @param dependency set if the relation is the right input of a join other than an inner one
 */
public record Relation(
    PlanNode node,
    List<Expression> filters,
    @Nullable String backend,
    @Nullable Dependency dependency) {

  /** A join that can take place once all of {@code requiredSet} are joined with one another. */
  public record Dependency(
      JoinKind kind, Expression condition, @Nullable Mark mark, long requiredSet) {
    /** Tests whether every left row gets the same right rows, or NULLs if there are none. */
    public boolean isScalarSubquery() {
      return (kind == JoinKind.SINGLE || kind == JoinKind.LEFT) && condition.equals(Literal.TRUE);
    }

    /** Tests whether the join only asks if a matching right row exists. */
    public boolean ignoresDuplicates() {
      return kind == JoinKind.SEMI || kind == JoinKind.ANTI || kind == JoinKind.MARK;
    }
  }
}
