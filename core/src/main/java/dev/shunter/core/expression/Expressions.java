package dev.shunter.core.expression;

import dev.shunter.core.concurrent.PlanningBudget;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.Expression.Parameter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Traversal and construction of expressions. */
public final class Expressions {

  private Expressions() {}

  public static List<Expression> getChildren(Expression expression) {
    PlanningBudget.chargeStep();
    return switch (expression) {
      case ColumnReference _, Literal _, Parameter _ -> List.of();
      case Call call -> call.arguments();
      case Cast cast -> List.of(cast.operand());
      case Comparison comparison -> List.of(comparison.left(), comparison.right());
      case ArrayComparison comparison -> List.of(comparison.value(), comparison.array());
      case And and -> and.operands();
      case Or or -> or.operands();
      case Not not -> List.of(not.operand());
      case IsNull isNull -> List.of(isNull.operand());
      case Coalesce coalesce -> coalesce.operands();
      case Constructor constructor -> constructor.elements();
      case Case searched -> {
        List<Expression> children = new ArrayList<>(searched.conditions());
        children.addAll(searched.results());
        children.add(searched.otherwise());
        yield children;
      }
    };
  }

  /** Rebuilds {@code expression} with {@code mapper} applied to each direct child. */
  public static Expression mapChildren(Expression expression, UnaryOperator<Expression> mapper) {
    PlanningBudget.chargeStep();
    return switch (expression) {
      case ColumnReference _, Literal _, Parameter _ -> expression;
      case Call call -> new Call(call.function(), mapAll(call.arguments(), mapper), call.type());
      case Cast cast -> new Cast(mapper.apply(cast.operand()), cast.type());
      case Comparison(var operator, var left, var right) ->
          new Comparison(operator, mapper.apply(left), mapper.apply(right));
      case ArrayComparison(var operator, var isAll, var value, var array) ->
          new ArrayComparison(operator, isAll, mapper.apply(value), mapper.apply(array));
      case And and -> new And(mapAll(and.operands(), mapper));
      case Or or -> new Or(mapAll(or.operands(), mapper));
      case Not not -> new Not(mapper.apply(not.operand()));
      case IsNull isNull -> new IsNull(mapper.apply(isNull.operand()));
      case Coalesce(var operands, var type) -> new Coalesce(mapAll(operands, mapper), type);
      case Constructor(var elements, var type) -> new Constructor(mapAll(elements, mapper), type);
      case Case(var conditions, var results, var otherwise, var type) ->
          new Case(
              mapAll(conditions, mapper), mapAll(results, mapper), mapper.apply(otherwise), type);
    };
  }

  /** Visits {@code expression} and all its descendants, parents first. */
  public static void visitAll(Expression expression, Consumer<Expression> visitor) {
    visitor.accept(expression);
    for (Expression child : getChildren(expression)) {
      visitAll(child, visitor);
    }
  }

  /** Tests whether {@code expression} or one of its descendants satisfies {@code condition}. */
  public static boolean containsMatch(Expression expression, Predicate<Expression> condition) {
    if (condition.test(expression)) {
      return true;
    }
    for (Expression child : getChildren(expression)) {
      if (containsMatch(child, condition)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the referenced columns in order of first occurrence, in a new mutable set. */
  public static Set<Column> collectColumns(Expression expression) {
    Set<Column> columns = new LinkedHashSet<>();
    visitAll(
        expression,
        node -> {
          if (node instanceof ColumnReference reference) {
            columns.add(reference.column());
          }
        });
    return columns;
  }

  /** Replaces each reference to a key of {@code replacements} with its value. */
  public static Expression replaceColumns(
      Expression expression, Map<Column, ? extends Expression> replacements) {
    if (expression instanceof ColumnReference reference) {
      Expression replacement = replacements.get(reference.column());
      return replacement == null ? expression : replacement;
    }
    PlanningBudget.chargeNodes(getChildren(expression).isEmpty() ? 0 : 1);
    return mapChildren(expression, child -> replaceColumns(child, replacements));
  }

  /** Flattens nested conjunctions, in order. The literal TRUE has no conjuncts. */
  public static List<Expression> splitConjuncts(Expression expression) {
    if (expression instanceof And and) {
      return and.operands().stream().flatMap(operand -> splitConjuncts(operand).stream()).toList();
    }
    return expression.equals(Literal.TRUE) ? List.of() : List.of(expression);
  }

  /** The inverse of {@link #splitConjuncts}. */
  public static Expression combineConjuncts(Collection<Expression> conjuncts) {
    return switch (conjuncts.size()) {
      case 0 -> Literal.TRUE;
      case 1 -> conjuncts.iterator().next();
      default -> new And(List.copyOf(conjuncts));
    };
  }

  private static List<Expression> mapAll(
      List<Expression> expressions, UnaryOperator<Expression> mapper) {
    return expressions.stream().map(mapper).toList();
  }
}
