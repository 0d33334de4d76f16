package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.LazyEvaluation;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.Predicates;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** The relations of a plan that are connected by equalities which never fail. */
final class TotalJoinKeys {
  private final EquivalenceClasses<Column> connected = new EquivalenceClasses<>();

  private TotalJoinKeys() {}

  /**
   * A join computes its keys for all rows of its inputs. So an equality that can fail stays a key
   * only if the join would otherwise be a cross product. Below {@link Laziness#JOIN_KEYS}, the
   * others stay keys too, but of a join in Shunter, which reports their failure.
   */
  static PlanNode holdOtherKeys(PlanNode plan, Laziness laziness) {
    TotalJoinKeys keys = new TotalJoinKeys();
    Plans.visitAll(plan, keys::connectNode);
    return keys.holdKeys(plan, laziness);
  }

  private PlanNode holdKeys(PlanNode plan, Laziness laziness) {
    PlanNode node = Plans.mapChildren(plan, child -> holdKeys(child, laziness));
    return node instanceof PlanNode.Join || node instanceof PlanNode.Filter
        ? PlanExpressions.mapOwn(node, condition -> holdEqualities(condition, laziness))
        : node;
  }

  private Expression holdEqualities(Expression condition, Laziness laziness) {
    if (condition instanceof Expression.And) {
      return Expressions.mapChildren(condition, operand -> holdEqualities(operand, laziness));
    }
    if (!Predicates.isJoinEquality(condition)
        || !laziness.needsGuard(condition)
        || !isConnected(condition)) {
      return condition;
    }
    return laziness == Laziness.JOIN_KEYS
        ? LazyEvaluation.holdEquality(condition)
        : LazyEvaluation.evaluateLocally(condition);
  }

  private boolean isConnected(Expression equality) {
    Set<Column> columns = Expressions.collectColumns(equality);
    return columns.stream()
        .allMatch(column -> connected.areEquivalent(column, columns.iterator().next()));
  }

  private void connectNode(PlanNode node) {
    switch (node) {
      case PlanNode.Join _, PlanNode.Filter _ ->
          PlanExpressions.getOwn(node).stream()
              .flatMap(condition -> Expressions.splitConjuncts(condition).stream())
              .filter(Predicates::isJoinEquality)
              .filter(
                  equality -> ExpressionProperties.getFailureMode(equality) == FailureMode.NEVER)
              .forEach(equality -> connectColumns(Expressions.collectColumns(equality)));
      // A value that is computed from several relations does not join them.
      case PlanNode.Project project ->
          project
              .assignments()
              .forEach(
                  assignment ->
                      connected.merge(
                          assignment.column(),
                          Expressions.collectColumns(assignment.expression()).stream()
                              .findFirst()
                              .orElse(assignment.column())));
      default -> {
        Set<Column> newColumns = new HashSet<>(node.columns());
        Plans.getChildren(node).forEach(child -> child.columns().forEach(newColumns::remove));
        connectColumns(newColumns);
      }
    }
  }

  private void connectColumns(Collection<Column> columns) {
    columns.forEach(column -> connected.merge(columns.iterator().next(), column));
  }
}
