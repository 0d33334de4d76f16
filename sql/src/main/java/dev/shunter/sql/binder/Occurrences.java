package dev.shunter.sql.binder;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.sql.algebra.Predicates;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * The occurrences of columns in expressions, each with its guard: a condition that holds for every
 * row whose evaluation reaches it. The binder repeats operands, as in {@code (a, b) IN (...)}, so
 * one placeholder can have several guards.
 */
final class Occurrences {
  /**
   * @param isPartial whether a condition was omitted that may protect later ones from errors
   */
  private record Guard(Expression condition, boolean isPartial) {}

  private final Predicate<Expression> isUnavailable;
  private final Map<Column, List<Supplier<Guard>>> guardsByColumn = new HashMap<>();

  /** Guards omit the conditions for which {@code isUnavailable} holds when they are computed. */
  Occurrences(Predicate<Expression> isUnavailable) {
    this.isUnavailable = isUnavailable;
  }

  /**
   * Adds an expression that is evaluated where {@code condition} holds, and returns its columns in
   * the order of evaluation.
   */
  Set<Column> addExpression(Expression expression, Supplier<Expression> condition) {
    Set<Column> columns = new LinkedHashSet<>();
    visitExpression(expression, () -> new Guard(condition.get(), false), columns);
    return columns;
  }

  /** Returns the disjunction of the guards of all occurrences of {@code columns}. */
  Expression computeGuard(List<Column> columns) {
    Set<Expression> disjuncts = new LinkedHashSet<>();
    List<Expression> firstConjuncts = null;
    for (Column column : columns) {
      for (Supplier<Guard> guard : guardsByColumn.getOrDefault(column, List.of())) {
        Expression condition = guard.get().condition();
        List<Expression> conjuncts = Expressions.splitConjuncts(condition);
        if (conjuncts.isEmpty()) {
          return Literal.TRUE;
        }
        if (firstConjuncts == null) {
          firstConjuncts = conjuncts;
          disjuncts.add(condition);
        } else if (!conjuncts.containsAll(firstConjuncts)) {
          disjuncts.add(condition);
        }
      }
    }
    return Predicates.combineDisjuncts(disjuncts);
  }

  private void visitExpression(Expression expression, Supplier<Guard> guard, Set<Column> columns) {
    switch (expression) {
      case ColumnReference(var column) -> {
        columns.add(column);
        guardsByColumn.computeIfAbsent(column, _ -> new ArrayList<>()).add(guard);
      }
      case Case searched -> {
        for (int index = 0; index < searched.conditions().size(); index++) {
          Expression condition = searched.conditions().get(index);
          Supplier<Guard> reached =
              narrowGuard(
                  guard, searched.conditions().subList(0, index), Predicates::createIsNotTrue);
          visitExpression(condition, reached, columns);
          visitExpression(
              searched.results().get(index),
              narrowGuard(reached, List.of(condition), UnaryOperator.identity()),
              columns);
        }
        visitExpression(
            searched.otherwise(),
            narrowGuard(guard, searched.conditions(), Predicates::createIsNotTrue),
            columns);
      }
      case Coalesce coalesce -> visitInOrder(coalesce.operands(), guard, IsNull::new, columns);
      case Or or -> visitInOrder(or.operands(), guard, Predicates::createIsNotTrue, columns);
      case And and ->
          visitInOrder(
              and.operands(),
              guard,
              operand -> Predicates.createIsNotTrue(Predicates.negate(operand)),
              columns);
      default ->
          Expressions.getChildren(expression)
              .forEach(child -> visitExpression(child, guard, columns));
    }
  }

  private void visitInOrder(
      List<Expression> operands,
      Supplier<Guard> guard,
      UnaryOperator<Expression> continuation,
      Set<Column> columns) {
    for (int index = 0; index < operands.size(); index++) {
      visitExpression(
          operands.get(index),
          narrowGuard(guard, operands.subList(0, index), continuation),
          columns);
    }
  }

  private Supplier<Guard> narrowGuard(
      Supplier<Guard> guard, List<Expression> earlierOperands, UnaryOperator<Expression> test) {
    return () -> {
      Guard outer = guard.get();
      List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(outer.condition()));
      boolean isPartial = outer.isPartial();
      for (Expression operand : earlierOperands) {
        if (isUnavailable.test(operand)) {
          return new Guard(Expressions.combineConjuncts(conjuncts), true);
        }
        for (Expression conjunct : Expressions.splitConjuncts(test.apply(operand))) {
          if (ExpressionProperties.isVolatile(conjunct)
              || (isPartial && !ExpressionProperties.isSafe(conjunct))) {
            isPartial = true;
          } else {
            conjuncts.add(conjunct);
          }
        }
      }
      return new Guard(Expressions.combineConjuncts(conjuncts), isPartial);
    };
  }
}
