package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createError;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.CollatedComparison;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Generator;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.binder.BindingContext.Origin;
import dev.shunter.sql.binder.OperatorBinder.Operand;
import dev.shunter.sql.lexer.LiteralClass;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.syntax.Term;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds IN lists, and ANY and ALL over arrays. */
final class MembershipBinder {
  private final TermBinder terms;
  private final OperatorBinder operators;

  MembershipBinder(TermBinder terms) {
    this.terms = terms;
    operators = new OperatorBinder(terms);
  }

  Expression bindInList(Term.InList list) {
    Operand left = operators.bindOperand(list.operand());
    Expression test =
        left.isRow() ? null : bindLiteralList(left.values().getFirst(), list.listOffset());
    if (test == null) {
      test = bindItems(left, list.items());
    }
    return list.isNegated() ? Predicates.negate(test) : test;
  }

  /**
   * Binds a list that the fingerprint made one slot to one array parameter; null for other lists.
   */
  private @Nullable Expression bindLiteralList(Expression value, int listOffset) {
    LiteralClass literalClass =
        terms.context.isInView() ? null : terms.context.getParameters().findSlotClass(listOffset);
    // For a real value, a list of one element and a longer list resolve differently.
    if (literalClass == null || value.type().kind() == TypeKind.REAL) {
      return null;
    }
    Type elementType =
        findElementType(List.of(getComparedType(value), literalClass.getType(false)));
    return elementType == null
        ? null
        : createArrayComparison(
            ComparisonOperator.EQUAL,
            false,
            value,
            terms.context.getParameters().createListParameter(listOffset, elementType));
  }

  /**
   * As in PostgreSQL, two or more items without columns form an array; the others are tested one by
   * one.
   */
  private Expression bindItems(Operand left, List<Term> items) {
    List<Operand> separate = new ArrayList<>(items.stream().map(operators::bindOperand).toList());
    List<Expression> constants =
        separate.stream().filter(MembershipBinder::isConstant).map(operators::getValue).toList();
    List<Expression> tests = new ArrayList<>();
    if (!left.isRow() && constants.size() > 1) {
      Expression value = left.values().getFirst();
      Type elementType =
          findElementType(
              Nodes.concatenate(List.of(getComparedType(value)), Coercer.getTypes(constants)));
      if (elementType != null && CollatedComparison.isApplicable(value.type())) {
        // The backend gets one comparison per item, each in the list's common type.
        separate.replaceAll(item -> isConstant(item) ? coerceItem(item, elementType) : item);
      } else if (elementType != null) {
        Expression array =
            new Constructor(
                terms.coercer.coerceAll(constants, elementType), Type.createArray(elementType));
        tests.add(createArrayComparison(ComparisonOperator.EQUAL, false, value, array));
        separate.removeIf(MembershipBinder::isConstant);
      }
    }
    separate.forEach(
        item -> tests.add(operators.createOperation("=", operators.repeatOperand(left), item)));
    return Predicates.combineDisjuncts(tests);
  }

  private static Type getComparedType(Expression value) {
    return CollatedComparison.isApplicable(value.type())
        ? CollatedComparison.resolveOperandType(value.type(), Type.UNKNOWN)
        : value.type();
  }

  private Operand coerceItem(Operand item, Type type) {
    return new Operand(terms.coercer.coerceAll(item.values(), type), item.isRow());
  }

  private static boolean isConstant(Operand item) {
    return !item.isRow() && !Constants.hasColumns(item.values().getFirst());
  }

  private static @Nullable Type findElementType(List<Type> types) {
    try {
      Type type = Types.findCommonType(types, "IN").withoutModifiers();
      return type.components().isEmpty() ? type : null;
    } catch (SqlException _) {
      // Without a common type, each comparison resolves, or reports its error, by itself.
      return null;
    }
  }

  Expression bindArrayTest(Term.ArrayTest test) {
    if (test.array() instanceof Term.Subquery(var kind, var query, _)
        && kind == Term.SubqueryKind.ARRAY
        && OperatorBinder.findComparison(test.symbol()) != null
        && !(test.left() instanceof Term.RowConstructor)) {
      return new SubqueryBinder(terms)
          .bindElementTest(
              new Term.SubqueryTest(
                  test.symbol(), test.isAll(), test.left(), query, test.offset()));
    }
    Expression value = terms.bindTerm(test.left());
    Expression array = terms.bindTerm(test.array());
    if (!Coercer.isUnknown(array) && array.type().kind() != TypeKind.ARRAY) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          test.offset(),
          "op ANY/ALL (array) requires array on right side");
    }
    ComparisonOperator operator = OperatorBinder.findComparison(test.symbol());
    if (operator != null) {
      return createArrayComparison(operator, test.isAll(), value, array);
    }
    Expression shared = terms.shareValue(value);
    if (array instanceof Constructor constructor) {
      List<Expression> tests =
          constructor.elements().stream()
              .map(element -> testElement(test, shared, element))
              .toList();
      return test.isAll()
          ? terms.context.recordOrigin(Expressions.combineConjuncts(tests), Origin.ALL_TEST)
          : terms.context.recordOrigin(Predicates.combineDisjuncts(tests), Origin.ANY_TEST);
    }
    return testUnnested(
        test,
        shared,
        terms.shareValue(
            Coercer.isUnknown(array)
                ? terms.coercer.coerce(array, Type.createArray(Type.TEXT))
                : array));
  }

  private Expression testElement(Term.ArrayTest test, Expression value, Expression element) {
    Expression result =
        operators.createOperation(
            test.symbol(), terms.context.getFactory().repeatExpression(value), element);
    if (result.type().kind() != TypeKind.BOOLEAN) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          test.offset(),
          "op ANY/ALL (array) requires operator to yield boolean");
    }
    return terms.context.markGenerated(result);
  }

  /** Evaluates an operator other than a comparison over the elements, as a subquery on unnest. */
  private Expression testUnnested(Term.ArrayTest test, Expression value, Expression array) {
    Generator unnest =
        new CallBinder(terms)
            .createGenerator("unnest", List.of(terms.context.getFactory().repeatExpression(array)));
    Column element = unnest.outputs().getFirst();
    PlanNode elements = new Expand(Nodes.ONE_ROW, List.of(unnest), null, false);
    Expression result =
        new SubqueryBinder(terms)
            .createQuantifiedTest(
                elements, testElement(test, value, new ColumnReference(element)), test.isAll());
    return Predicates.createGuarded(Predicates.createIsNotNull(array), result);
  }

  private Expression createArrayComparison(
      ComparisonOperator operator, boolean isAll, Expression value, Expression array) {
    if (operators.bindCollatedComparison(
            operator.getSymbol() + (isAll ? " ALL" : " ANY"), value, array, true)
        instanceof Expression comparison) {
      return comparison;
    }
    Type elementType = Coercer.isUnknown(array) ? Type.UNKNOWN : array.type().getElementType();
    List<Type> types = Types.resolveComparison(operator.getSymbol(), value.type(), elementType);
    return new ArrayComparison(
        operator,
        isAll,
        terms.coercer.coerceOperand(value, types.getFirst()),
        terms.coercer.coerceArrayOperand(array, types.getLast()));
  }
}
