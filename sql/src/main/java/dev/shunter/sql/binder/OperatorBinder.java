package dev.shunter.sql.binder;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.CollatedComparison;
import dev.shunter.core.type.CoercionContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.binder.BindingContext.Origin;
import dev.shunter.sql.binder.NameResolver.NamedValue;
import dev.shunter.sql.lexer.SqlLimit;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.syntax.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds binary operators, among them the comparisons of values and of rows. */
final class OperatorBinder {
  /** An operand of a comparison: one value, or the fields of a row constructor. */
  record Operand(List<Expression> values, boolean isRow) {}

  private final TermBinder terms;

  OperatorBinder(TermBinder terms) {
    this.terms = terms;
  }

  static @Nullable ComparisonOperator findComparison(String symbol) {
    return Arrays.stream(ComparisonOperator.values())
        .filter(operator -> operator.getSymbol().equals(symbol))
        .findFirst()
        .orElse(null);
  }

  Operand bindOperand(Term term) {
    return term instanceof Term.RowConstructor row
        ? new Operand(new CompositeBinder(terms).bindRowFields(row), true)
        : new Operand(List.of(terms.bindTerm(term)), false);
  }

  Operand repeatOperand(Operand operand) {
    operand.values().forEach(terms.context.getFactory()::repeatExpression);
    return operand;
  }

  Expression bindOperation(String symbol, Term left, Term right) {
    Operand first = bindOperand(left);
    if (first.isRow()
        && right instanceof Term.Subquery subquery
        && subquery.kind() == Term.SubqueryKind.SCALAR) {
      return createOperation(
          symbol, first, new Operand(new SubqueryBinder(terms).bindRowSubquery(subquery), true));
    }
    return createOperation(symbol, first, bindOperand(JsonPathArguments.removeCast(symbol, right)));
  }

  Expression createOperation(String symbol, Operand left, Operand right) {
    ComparisonOperator operator = findComparison(symbol);
    return operator != null && left.isRow() && right.isRow()
        ? compareRows(operator, left.values(), right.values())
        : createOperation(symbol, getValue(left), getValue(right));
  }

  Expression getValue(Operand operand) {
    return operand.isRow()
        ? new CompositeBinder(terms).createRow(operand.values())
        : operand.values().getFirst();
  }

  Expression createOperation(String symbol, Expression left, Expression right) {
    ComparisonOperator operator = findComparison(symbol);
    if (operator != null) {
      return createComparison(operator, left, right);
    }
    return symbol.startsWith("!~~")
        ? Predicates.negate(
            terms.context.markGenerated(createOperation(symbol.substring(1), left, right)))
        : new CallBinder(terms).createCall(symbol, List.of(left, right));
  }

  Expression createComparison(ComparisonOperator operator, Expression left, Expression right) {
    boolean isNullSafe =
        operator == ComparisonOperator.DISTINCT || operator == ComparisonOperator.NOT_DISTINCT;
    if (isNullSafe && (Constants.isNullLiteral(left) || Constants.isNullLiteral(right))) {
      Expression isNull =
          new IsNull(terms.coercer.resolveUnknown(Constants.isNullLiteral(left) ? right : left));
      return operator == ComparisonOperator.DISTINCT
          ? Predicates.negate(terms.context.markGenerated(isNull))
          : isNull;
    }
    if (!isNullSafe
        && bindCollatedComparison(operator.getSymbol(), left, right, false)
            instanceof Expression comparison) {
      return comparison;
    }
    if (!isNullSafe
        && bindCollatedComparison(operator.swapOperands().getSymbol(), right, left, false)
            instanceof Expression comparison) {
      return comparison;
    }
    List<Type> types =
        Types.resolveComparison(isNullSafe ? "=" : operator.getSymbol(), left.type(), right.type());
    return new Comparison(
        operator,
        terms.coercer.coerceOperand(left, types.getFirst()),
        terms.coercer.coerceOperand(right, types.getLast()));
  }

  /**
   * Returns null unless {@code value} has a nondeterministic collation, and {@code constant} is
   * text without columns.
   */
  @Nullable Expression bindCollatedComparison(
      String operator, Expression value, Expression constant, boolean isArray) {
    Type operandType =
        CollatedComparison.resolveOperandType(
            value.type(),
            constant.type().kind() == TypeKind.ARRAY
                ? constant.type().getElementType()
                : constant.type());
    Type constantType = isArray ? Type.createArray(operandType) : operandType;
    if (!CollatedComparison.isApplicable(value.type())
        || Constants.hasColumns(constant)
        || !Types.canCoerce(constant.type(), constantType, CoercionContext.IMPLICIT)
        || Expressions.containsMatch(
            constant, part -> part instanceof Expression.Call(CollateClause _, _, _))) {
      return null;
    }
    Expression.Call comparison =
        new Expression.Call(
            new CollatedComparison(value.type(), operator),
            List.of(value, terms.coercer.coerce(constant, constantType)),
            Type.BOOLEAN);
    return terms.context.getFactory().getLaziness().includes(Laziness.COLLATIONS)
        ? new CollatedLookup(terms, comparison).createLookup()
        : comparison;
  }

  /**
   * Compares two rows field by field, so that a NULL field makes the result unknown only if it
   * decides it.
   */
  Expression compareRows(
      ComparisonOperator operator, List<Expression> left, List<Expression> right) {
    if (left.size() != right.size() || left.isEmpty()) {
      throw left.size() == right.size()
          ? SqlException.createUnsupported("comparing rows of zero length")
          : new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
    List<Expression> comparisons = new ArrayList<>();
    for (int index = 0; index < left.size(); index++) {
      comparisons.add(createComparison(operator, left.get(index), right.get(index)));
    }
    return switch (operator) {
      case EQUAL, NOT_DISTINCT -> Expressions.combineConjuncts(comparisons);
      case NOT_EQUAL, DISTINCT -> Predicates.combineDisjuncts(comparisons);
      case LESS, LESS_OR_EQUAL ->
          compareLexicographically(
              comparisons, left, right, ComparisonOperator.LESS, ComparisonOperator.LESS_OR_EQUAL);
      case GREATER, GREATER_OR_EQUAL ->
          compareLexicographically(
              comparisons,
              left,
              right,
              ComparisonOperator.GREATER,
              ComparisonOperator.GREATER_OR_EQUAL);
    };
  }

  /** Builds {@code a <= x AND (a < x OR rest)}, whose first conjunct an index can use. */
  private Expression compareLexicographically(
      List<Expression> comparisons,
      List<Expression> leftFields,
      List<Expression> rightFields,
      ComparisonOperator strict,
      ComparisonOperator inclusive) {
    SqlLimit.NESTING_DEPTH.checkCount(2L * comparisons.size());
    Expression result = terms.context.markGenerated(comparisons.getLast());
    for (int index = comparisons.size() - 2; index >= 0; index--) {
      Function<ComparisonOperator, Expression> compare =
          createFieldComparator(
                  comparisons.get(index), leftFields.get(index), rightFields.get(index))
              .andThen(terms.context::markGenerated);
      Expression isDecidedLater = new And(List.of(compare.apply(ComparisonOperator.EQUAL), result));
      result =
          new And(
              List.of(
                  compare.apply(inclusive),
                  new Or(List.of(compare.apply(strict), isDecidedLater))));
      terms.context.markGenerated(result);
    }
    return terms.context.recordOrigin(result, Origin.ROW_COMPARISON);
  }

  /** Returns a function that repeats {@code comparison} of two fields with another operator. */
  private Function<ComparisonOperator, Expression> createFieldComparator(
      Expression comparison, Expression leftField, Expression rightField) {
    if (terms.context.getFactory().repeatExpression(comparison) instanceof Comparison pair) {
      Expression left = terms.shareValue(pair.left());
      Expression right = terms.shareValue(pair.right());
      return operator -> new Comparison(operator, left, right);
    }
    // Under a nondeterministic collation, each operator is a function.
    Expression left = terms.shareValue(leftField);
    Expression right = terms.shareValue(rightField);
    return operator -> createComparison(operator, left, right);
  }

  Expression bindBetween(Term.Between between) {
    Operand value = bindOperand(between.operand());
    Operand lower = bindOperand(between.lower());
    Operand upper = bindOperand(between.upper());
    Expression test = createRangeTest(value, lower, upper);
    if (between.isSymmetric()) {
      test =
          new Or(
              List.of(
                  test,
                  terms
                      .context
                      .getFactory()
                      .repeatExpression(createRangeTest(value, upper, lower))));
    }
    return between.isNegated() ? Predicates.negate(test) : test;
  }

  private Expression createRangeTest(Operand value, Operand lower, Operand upper) {
    return new And(
        List.of(
            createOperation(">=", value, lower),
            createOperation("<=", repeatOperand(value), upper)));
  }

  /** A row IS NULL if all its fields are, and IS NOT NULL if none is. */
  Expression createNullTest(Expression operand, boolean isNegated) {
    List<Expression> values =
        operand.type().kind() == TypeKind.RECORD
            ? new CompositeBinder(terms)
                    .extractFields(
                        operand instanceof Expression.Constructor
                            ? operand
                            : terms.shareValue(operand))
                    .stream()
                    .map(NamedValue::value)
                    .toList()
            : List.of(operand);
    // PostgreSQL too expands the test of a row constructor to tests of its fields.
    boolean isRowTest =
        operand.type().kind() == TypeKind.RECORD
            && (!(operand instanceof Expression.Constructor)
                || terms.context.findRowFields(operand) != null);
    Expression test =
        Expressions.combineConjuncts(
            values.stream()
                .map(
                    value -> {
                      Expression isNull = new IsNull(value);
                      if (isNegated || isRowTest) {
                        terms.context.markGenerated(isNull);
                      }
                      return isNegated ? Predicates.negate(isNull) : isNull;
                    })
                .toList());
    return isRowTest ? terms.context.recordOrigin(test, Origin.ROW_NULL_TEST) : test;
  }
}
