package dev.shunter.sql.algebra;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Construction and analysis of expressions, above all of conditions. */
public final class Predicates {
  private Predicates() {}

  /** Combines distinct conjuncts so that the unsafe ones, in their order, are evaluated last. */
  public static Expression combineSafeFirst(Collection<Expression> conjuncts) {
    List<Expression> safe = new ArrayList<>();
    List<Expression> unsafe = new ArrayList<>();
    conjuncts.forEach(
        conjunct -> (ExpressionProperties.isSafe(conjunct) ? safe : unsafe).add(conjunct));
    List<Expression> all = Nodes.concatenate(safe, unsafe);
    return Expressions.combineConjuncts(
        unsafe.stream().anyMatch(ExpressionProperties::isVolatile)
            ? all
            : Nodes.removeDuplicates(all));
  }

  public static Expression combineDisjuncts(Collection<Expression> disjuncts) {
    return switch (disjuncts.size()) {
      case 0 -> Literal.FALSE;
      case 1 -> disjuncts.iterator().next();
      default -> new Or(List.copyOf(disjuncts));
    };
  }

  public static Expression conjoin(Expression first, Expression second) {
    return Expressions.combineConjuncts(
        Nodes.concatenate(Expressions.splitConjuncts(first), Expressions.splitConjuncts(second)));
  }

  /** Returns the three-valued negation, with NOT moved into comparisons and connectives. */
  public static Expression negate(Expression predicate) {
    return switch (predicate) {
      case Not(var operand) -> operand;
      case Literal(Boolean value, var type) -> new Literal(!value, type);
      case Comparison(var operator, var left, var right) ->
          new Comparison(operator.negate(), left, right);
      case ArrayComparison(var operator, var isAll, var value, var array) ->
          new ArrayComparison(operator.negate(), !isAll, value, array);
      case And(var operands) -> new Or(operands.stream().map(Predicates::negate).toList());
      case Or(var operands) -> new And(operands.stream().map(Predicates::negate).toList());
      default -> new Not(predicate);
    };
  }

  public static Expression createIsTrue(Expression predicate) {
    return new Comparison(ComparisonOperator.NOT_DISTINCT, predicate, Literal.TRUE);
  }

  public static Expression createIsNotTrue(Expression predicate) {
    return negate(createIsTrue(predicate));
  }

  public static Expression createIsNotNull(Expression operand) {
    return new Not(new IsNull(operand));
  }

  public static Expression createIf(Expression condition, Expression result, Expression otherwise) {
    return new Case(List.of(condition), List.of(result), otherwise, result.type());
  }

  /** Returns {@code value} where {@code condition} is true, and NULL elsewhere. */
  public static Expression createGuarded(Expression condition, Expression value) {
    return condition.equals(Literal.TRUE)
        ? value
        : createIf(condition, value, new Literal(null, value.type()));
  }

  /** Returns the conjuncts that the two lists of columns are pairwise not distinct. */
  public static List<Expression> matchColumns(List<Column> left, List<Column> right) {
    List<Expression> conjuncts = new ArrayList<>();
    for (int index = 0; index < left.size(); index++) {
      conjuncts.add(
          new Comparison(
              ComparisonOperator.NOT_DISTINCT,
              new ColumnReference(left.get(index)),
              new ColumnReference(right.get(index))));
    }
    return conjuncts;
  }

  public static boolean usesOnly(Expression expression, Collection<Column> columns) {
    return !Expressions.containsMatch(
        expression,
        node -> node instanceof ColumnReference(var column) && !columns.contains(column));
  }

  public static boolean usesAny(Expression expression, Collection<Column> columns) {
    return Expressions.containsMatch(
        expression,
        node -> node instanceof ColumnReference(var column) && columns.contains(column));
  }

  /**
   * Matches an equality of which exactly one operand uses {@code columns}. Returns it with that
   * operand on the left, or null.
   */
  public static @Nullable Comparison orientEquality(
      Expression conjunct, Collection<Column> columns) {
    if (!(conjunct instanceof Comparison comparison)
        || (comparison.operator() != ComparisonOperator.EQUAL
            && comparison.operator() != ComparisonOperator.NOT_DISTINCT)) {
      return null;
    }
    boolean isLeft = usesAny(comparison.left(), columns);
    if (isLeft == usesAny(comparison.right(), columns)) {
      return null;
    }
    return isLeft
        ? comparison
        : new Comparison(comparison.operator(), comparison.right(), comparison.left());
  }

  /** Tests whether {@code conjunct} is an equality with columns on both sides. */
  public static boolean isJoinEquality(Expression conjunct) {
    return conjunct instanceof Comparison(var operator, var left, var right)
        && (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_DISTINCT)
        && Constants.hasColumns(left)
        && Constants.hasColumns(right);
  }

  /** Tests whether {@code predicate} is never true if all {@code nullColumns} are NULL. */
  public static boolean rejectsNulls(Expression predicate, Set<Column> nullColumns) {
    return switch (predicate) {
      case And(var operands) ->
          operands.stream().anyMatch(operand -> rejectsNulls(operand, nullColumns));
      case Or(var operands) ->
          operands.stream().allMatch(operand -> rejectsNulls(operand, nullColumns));
      case Not(IsNull(var operand)) -> isNullIf(operand, nullColumns);
      case ArrayComparison comparison
          when !comparison.isAll() && isNullIf(comparison.value(), nullColumns) ->
          true;
      default -> isNullIf(predicate, nullColumns);
    };
  }

  /** Tests whether {@code expression} is always NULL if all {@code nullColumns} are NULL. */
  public static boolean isNullIf(Expression expression, Set<Column> nullColumns) {
    List<Expression> children = Expressions.getChildren(expression);
    if (isStrict(expression)) {
      return children.stream().anyMatch(child -> isNullIf(child, nullColumns));
    }
    return switch (expression) {
      case ColumnReference(var column) -> nullColumns.contains(column);
      case ArrayComparison comparison -> isNullIf(comparison.array(), nullColumns);
      case Coalesce _, And _, Or _ ->
          children.stream().allMatch(child -> isNullIf(child, nullColumns));
      default -> false;
    };
  }

  /** Tests whether {@code expression} is never NULL, given that {@code nonNullColumns} are not. */
  public static boolean isNeverNull(Expression expression, Set<Column> nonNullColumns) {
    return switch (expression) {
      case ColumnReference(var column) -> nonNullColumns.contains(column);
      case Literal _ -> !Constants.isNullLiteral(expression);
      case IsNull _ -> true;
      case Coalesce coalesce ->
          coalesce.operands().stream().anyMatch(operand -> isNeverNull(operand, nonNullColumns));
      case Cast cast ->
          cast.operand().type().kind() != TypeKind.JSONB
              && isNeverNull(cast.operand(), nonNullColumns);
      default -> false;
    };
  }

  private static boolean isStrict(Expression expression) {
    return switch (expression) {
      case Call call -> call.function().isStrict();
      case Comparison comparison ->
          comparison.operator() != ComparisonOperator.DISTINCT
              && comparison.operator() != ComparisonOperator.NOT_DISTINCT;
      case Cast _, Not _ -> true;
      default -> false;
    };
  }

  /** Counts the nodes of {@code expression}, and stops counting soon after {@code limit}. */
  public static int countNodes(Expression expression, int limit) {
    int count = 1;
    for (Expression child : Expressions.getChildren(expression)) {
      if (count > limit) {
        break;
      }
      count += countNodes(child, limit - count);
    }
    return count;
  }

  /** Tests whether {@code conjunct} only compares columns and values, and has no disjunction. */
  public static boolean isPlainComparison(Expression conjunct) {
    return switch (conjunct) {
      case And(var operands) -> operands.stream().allMatch(Predicates::isPlainComparison);
      case Not(var operand) -> isPlainComparison(operand);
      case Comparison _, ArrayComparison _, IsNull _ ->
          Expressions.getChildren(conjunct).stream()
              .allMatch(operand -> Expressions.getChildren(operand).isEmpty());
      default -> conjunct instanceof Expression.ColumnReference;
    };
  }
}
