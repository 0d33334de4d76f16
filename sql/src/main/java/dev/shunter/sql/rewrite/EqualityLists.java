package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.parameter.ParameterTable;
import java.util.ArrayList;
import java.util.List;

/**
 * Replaces {@code x = a OR x = b} by {@code x = ANY (ARRAY[a, b])}, whose array is one parameter.
 * Only adjacent arms are combined, which keeps the order of evaluation.
 */
final class EqualityLists {
  private EqualityLists() {}

  /** The constants of {@code plan} must have been hoisted. */
  static PlanNode combineEqualities(PlanNode plan, ParameterTable parameters) {
    return PlanExpressions.mapAll(plan, expression -> combineWithin(expression, parameters));
  }

  private static Expression combineWithin(Expression expression, ParameterTable parameters) {
    if (!(expression instanceof Or(var arms))) {
      return Expressions.mapChildren(expression, child -> combineWithin(child, parameters));
    }
    List<Expression> combined = new ArrayList<>();
    int start = 0;
    while (start < arms.size()) {
      int end = start + 1;
      while (end < arms.size() && canCombine(arms.get(start), arms.get(end))) {
        end++;
      }
      combined.add(
          end == start + 1
              ? combineWithin(arms.get(start), parameters)
              : createList(arms.subList(start, end), parameters));
      start = end;
    }
    return combined.size() == 1 ? combined.getFirst() : new Or(combined);
  }

  private static boolean canCombine(Expression firstArm, Expression otherArm) {
    return firstArm instanceof Comparison first
        && otherArm instanceof Comparison other
        && testsForValue(first)
        && testsForValue(other)
        && first.right().type().equals(other.right().type())
        && first.left().equals(other.left())
        && first.left() instanceof ColumnReference;
  }

  /** Equalities of dates and times stay separate, since {@link CastUnwrapper} makes them ranges. */
  private static boolean testsForValue(Comparison comparison) {
    Type type = comparison.right().type();
    return comparison.operator() == ComparisonOperator.EQUAL
        && (Types.isInteger(type) || type.kind() == TypeKind.TEXT || type.kind() == TypeKind.UUID)
        && Constants.isValue(comparison.right());
  }

  private static Expression createList(List<Expression> arms, ParameterTable parameters) {
    List<Expression> values = arms.stream().map(arm -> ((Comparison) arm).right()).toList();
    Type arrayType = Type.createArray(values.getFirst().type().withoutModifiers());
    return new ArrayComparison(
        ComparisonOperator.EQUAL,
        false,
        ((Comparison) arms.getFirst()).left(),
        parameters.deriveValue(new Constructor(values, arrayType)));
  }
}
