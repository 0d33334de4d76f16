package dev.shunter.core.connector;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * For engines whose integer columns may hold fractions. The optimizer adds {@code x = 8} to {@code
 * x = 7.5}, which would hide a stored 7.5. {@code x > 7 AND x < 9} selects the same integers, and
 * also the fraction, which the connector then reports.
 */
public final class IntegerBounds {
  private IntegerBounds() {}

  /** Returns the conjuncts, with open bounds on integer columns that are compared as numeric. */
  public static List<Expression> splitWithOpenBounds(Expression predicate) {
    List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
    Set<Column> columns = new HashSet<>();
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Comparison(_, Cast(ColumnReference(var column), var type), _)
          && Types.isInteger(column.type())
          && type.equals(Type.NUMERIC)) {
        columns.add(column);
      }
    }
    List<Expression> result = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Comparison(var operator, ColumnReference value, var bound)
          && columns.contains(value.column())
          && Expressions.collectColumns(bound).isEmpty()) {
        Expression above = new Comparison(ComparisonOperator.GREATER, value, addOffset(bound, -1));
        Expression below = new Comparison(ComparisonOperator.LESS, value, addOffset(bound, 1));
        result.addAll(
            switch (operator) {
              case EQUAL -> List.of(above, below);
              case GREATER_OR_EQUAL -> List.of(above);
              case LESS_OR_EQUAL -> List.of(below);
              default -> List.of(conjunct);
            });
      } else {
        result.add(conjunct);
      }
    }
    return result;
  }

  private static Expression addOffset(Expression bound, long offset) {
    var addition =
        FunctionRegistry.getBuiltIn().resolveScalar("+", List.of(Type.BIGINT, Type.BIGINT));
    Expression operand = bound.type().equals(Type.BIGINT) ? bound : new Cast(bound, Type.BIGINT);
    return new Call(
        addition.function(), List.of(operand, new Literal(offset, Type.BIGINT)), Type.BIGINT);
  }
}
