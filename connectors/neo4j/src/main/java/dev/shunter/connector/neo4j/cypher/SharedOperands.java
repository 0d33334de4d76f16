package dev.shunter.connector.neo4j.cypher;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.FailureMode;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the repeated parts of an expression that can be evaluated once, before it. Each copy would
 * bring its guards, and Neo4j's compilation time follows the length of the text.
 */
final class SharedOperands {
  private final Set<Expression> boundOperands;
  private final Set<Expression> candidates = new HashSet<>();
  private final Set<Expression> repeatedOperands = new HashSet<>();
  private final Set<Expression> outermostOperands = new LinkedHashSet<>();

  private SharedOperands(Set<Expression> boundOperands) {
    this.boundOperands = boundOperands;
  }

  /** Returns the largest such parts, apart from {@code boundOperands}. */
  static List<Expression> findOperands(Expression expression, Set<Expression> boundOperands) {
    SharedOperands search = new SharedOperands(boundOperands);
    search.visitChildren(expression, true);
    if (!search.repeatedOperands.isEmpty()) {
      search.collectOutermost(expression);
    }
    return List.copyOf(search.outermostOperands);
  }

  /** Tests whether only the first child of {@code expression} is evaluated for every row. */
  static boolean isConditional(Expression expression) {
    return expression instanceof Expression.And
        || expression instanceof Expression.Or
        || expression instanceof Expression.Case
        || expression instanceof Expression.Coalesce;
  }

  private void collectOutermost(Expression expression) {
    if (repeatedOperands.contains(expression)) {
      outermostOperands.add(expression);
    } else if (!boundOperands.contains(expression)) {
      Expressions.getChildren(expression).forEach(this::collectOutermost);
    }
  }

  private void visitChildren(Expression parent, boolean isAlwaysEvaluated) {
    boolean isChildEvaluated = isAlwaysEvaluated;
    for (Expression child : Expressions.getChildren(parent)) {
      if (candidates.contains(child)) {
        repeatedOperands.add(child);
      } else if (!boundOperands.contains(child) && !StatementContext.isConstant(child)) {
        if (isChildEvaluated || ExpressionProperties.getFailureMode(child) == FailureMode.NEVER) {
          candidates.add(child);
        }
        visitChildren(child, isChildEvaluated);
      }
      isChildEvaluated &= !isConditional(parent);
    }
  }
}
