package dev.shunter.sql.algebra;

import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Normalizes the conditions of filters and joins, where NULL means the same as false. */
public final class ConditionSimplifier {
  private ConditionSimplifier() {}

  /**
   * Returns the conjuncts of {@code condition}; those common to all arms of an OR are factored out.
   */
  public static List<Expression> splitCondition(Expression condition) {
    return switch (condition) {
      case And(var operands) -> {
        List<Expression> conjuncts = new ArrayList<>();
        operands.forEach(operand -> conjuncts.addAll(splitCondition(operand)));
        yield conjuncts.contains(Literal.FALSE) ? List.of(Literal.FALSE) : conjuncts;
      }
      case Or(var operands) -> factorDisjunction(operands);
      case Not(var operand) -> {
        Expression negation = Predicates.negate(operand);
        yield negation.equals(condition) ? List.of(condition) : splitCondition(negation);
      }
      case Comparison(var operator, var left, var right)
          when operator == ComparisonOperator.NOT_DISTINCT && right.equals(Literal.TRUE) ->
          splitCondition(left);
      case Comparison(var operator, var left, var right)
          when Constants.isValue(left) && !Constants.isValue(right) ->
          List.of(new Comparison(operator.swapOperands(), right, left));
      case Literal literal -> literal.equals(Literal.TRUE) ? List.of() : List.of(Literal.FALSE);
      default -> List.of(condition);
    };
  }

  private static List<Expression> factorDisjunction(List<Expression> operands) {
    List<List<Expression>> arms = new ArrayList<>();
    for (Expression operand : operands) {
      List<Expression> arm = splitCondition(operand);
      if (arm.size() == 1 && arm.getFirst() instanceof Or(var nested)) {
        nested.forEach(disjunct -> arms.add(Expressions.splitConjuncts(disjunct)));
      } else if (!arm.contains(Literal.FALSE)) {
        arms.add(arm);
      }
    }
    if (arms.size() <= 1) {
      return arms.isEmpty() ? List.of(Literal.FALSE) : arms.getFirst();
    }
    Set<Expression> common = new LinkedHashSet<>(arms.getFirst());
    common.removeIf(conjunct -> !ExpressionProperties.isSafe(conjunct));
    arms.forEach(arm -> common.retainAll(addMirroredComparisons(arm)));
    Set<Expression> factored = addMirroredComparisons(List.copyOf(common));
    List<Expression> remainders =
        arms.stream()
            .map(
                arm ->
                    Expressions.combineConjuncts(
                        arm.stream().filter(conjunct -> !factored.contains(conjunct)).toList()))
            .toList();
    List<Expression> conjuncts = new ArrayList<>(common);
    if (!remainders.contains(Literal.TRUE)) {
      conjuncts.add(new Or(remainders));
    }
    return conjuncts;
  }

  private static Set<Expression> addMirroredComparisons(List<Expression> conjuncts) {
    Set<Expression> forms = new HashSet<>(conjuncts);
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Comparison(var operator, var left, var right)) {
        forms.add(new Comparison(operator.swapOperands(), right, left));
      }
    }
    return forms;
  }
}
