package dev.shunter.sql.binder;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.type.Type;
import dev.shunter.sql.algebra.PlanCopier;
import dev.shunter.sql.algebra.PlanExpressions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether two expressions of a scope are written alike, as GROUP BY, DISTINCT and ORDER BY
 * require. Each occurrence of a subquery has its own placeholder, so placeholders are compared by
 * their definitions.
 */
final class ExpressionMatcher {
  /** Makes a definition depend on a column, so that it is never evaluated as a constant. */
  private static final Expression DEFINITION_TAG =
      new ColumnReference(new Column(Integer.MIN_VALUE, "definition", Type.UNKNOWN));

  private final BindingContext context;
  private final Scope scope;

  ExpressionMatcher(BindingContext context, Scope scope) {
    this.context = context;
    this.scope = scope;
  }

  boolean areEquivalent(Expression first, Expression second) {
    if (!first.type().equals(second.type())) {
      return false;
    }
    boolean hasPlaceholders = hasPlaceholder(first) && hasPlaceholder(second);
    return context
        .getParameters()
        .areEquivalent(
            RoundingCasts.removeAllCasts(
                hasPlaceholders ? expandPlaceholders(first) : first, context),
            RoundingCasts.removeAllCasts(
                hasPlaceholders ? expandPlaceholders(second) : second, context));
  }

  /** Tests whether {@code expression} calls a volatile function, also in a subquery. */
  boolean isVolatile(Expression expression) {
    return ExpressionProperties.isVolatile(
        hasPlaceholder(expression) ? expandPlaceholders(expression) : expression);
  }

  /** Tests whether {@code expression} contains a subquery or a shared volatile value. */
  boolean hasPlaceholder(Expression expression) {
    return Expressions.containsMatch(
        expression,
        node -> node instanceof ColumnReference(var column) && findDefinition(column) != null);
  }

  private Expression expandPlaceholders(Expression expression) {
    return expression instanceof ColumnReference(var column)
            && findDefinition(column) instanceof Expression definition
        ? definition
        : Expressions.mapChildren(expression, this::expandPlaceholders);
  }

  private @Nullable Expression findDefinition(Column column) {
    Expression definition = context.findPlaceholderDefinition(column);
    if (definition != null) {
      return definition;
    }
    definition =
        switch (scope.findPending(column)) {
          case Pending.ScalarSubquery(var plan) ->
              describePlan(plan, plan.columns().indexOf(column), column);
          case Pending.MarkSubquery(var plan, var test) ->
              describePlan(new Filter(plan, test), -1, column);
          case Pending.SharedValue(var value) when ExpressionProperties.isVolatile(value) ->
              new Constructor(List.of(DEFINITION_TAG, expandPlaceholders(value)), column.type());
          case null, default -> null;
        };
    if (definition != null) {
      context.recordPlaceholderDefinition(column, definition);
    }
    return definition;
  }

  /** Returns the operators of {@code plan} as one literal, followed by their expressions. */
  private Expression describePlan(PlanNode plan, int outputIndex, Column placeholder) {
    PlanNode canonical = PlanCopier.createCanonicalCopy(context.defineStatementRelations(plan));
    List<Object> shape =
        List.of(
            outputIndex,
            context.getAliases(placeholder),
            PlanExpressions.mapAll(canonical, _ -> Literal.TRUE));
    List<Expression> parts =
        new ArrayList<>(List.of(DEFINITION_TAG, new Literal(shape, Type.UNKNOWN)));
    PlanExpressions.getAll(canonical).forEach(each -> parts.add(expandPlaceholders(each)));
    return new Constructor(parts, placeholder.type());
  }
}
