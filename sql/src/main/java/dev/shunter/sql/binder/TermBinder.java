package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createError;
import static dev.shunter.sql.lexer.SqlErrors.createUnsupported;
import static dev.shunter.sql.lexer.SqlErrors.locateErrors;
import static dev.shunter.sql.lexer.SqlErrors.quote;

import dev.shunter.core.concurrent.PlanningBudget;
import dev.shunter.core.datetime.DateTimeUnit;
import dev.shunter.core.datetime.IntervalParser;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeCategory;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.lexer.LiteralClass;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.syntax.Term;
import dev.shunter.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Binds the expressions of one scope. The result has the type unknown for an untyped literal. */
final class TermBinder {
  private static final Pattern TWO_CLOCK_FIELDS =
      Pattern.compile("(?<![\\d:])\\d+:\\d+(?![\\d:.])");
  private static final Literal UNTYPED_NULL = new Literal(null, Type.UNKNOWN);

  final BindingContext context;
  final Scope scope;
  final Coercer coercer;
  final NameResolver names;
  final ExpressionMatcher matcher;

  TermBinder(BindingContext context, Scope scope) {
    this.context = context;
    this.scope = scope;
    coercer = new Coercer(context);
    names = new NameResolver(context, scope);
    matcher = new ExpressionMatcher(context, scope);
  }

  Expression bindTerm(Term term) {
    PlanningBudget.chargeStep();
    return locateErrors(term.offset(), () -> bindByKind(term));
  }

  List<Expression> bindTerms(List<Term> terms) {
    return terms.stream().map(this::bindTerm).toList();
  }

  Expression bindInClause(Clause clause, Term term) {
    return scope.block().bindInClause(clause, () -> bindTerm(term));
  }

  /** Binds the boolean argument of {@code construct}. */
  Expression bindCondition(Term term, String construct) {
    return coercer.coerceArgument(bindTerm(term), Type.BOOLEAN, construct, term.offset());
  }

  Expression bindCondition(Clause clause, Term term, String construct) {
    return scope.block().bindInClause(clause, () -> bindCondition(term, construct));
  }

  /** Adds a pending part to this scope's block, and returns its placeholder. */
  Expression addPending(String name, Type type, Pending pending) {
    Column placeholder = context.getFactory().createColumn(name, type);
    scope.block().addPending(placeholder, pending);
    return new ColumnReference(placeholder);
  }

  /** Returns an expression with the value of {@code value} that may be evaluated several times. */
  Expression shareValue(Expression value) {
    return ExpressionProperties.isVolatile(value)
        ? addPending("value", value.type(), new Pending.SharedValue(value))
        : value;
  }

  /** Tests whether two calls of one function with these inputs can share their result. */
  boolean areSameInputs(List<Expression> first, List<Expression> second) {
    return (scope.block().isMatchingLiterals() || first.equals(second))
        && areEquivalentInputs(first, second);
  }

  /** Like {@link #areSameInputs}, but always compares the values of literals. */
  boolean areEquivalentInputs(List<Expression> first, List<Expression> second) {
    return first.stream().noneMatch(matcher::isVolatile)
        && matcher.areEquivalent(
            new Constructor(first, Type.UNKNOWN), new Constructor(second, Type.UNKNOWN));
  }

  boolean hasGenerators(Expression expression) {
    return Expressions.containsMatch(
        expression,
        node ->
            node instanceof ColumnReference(var column)
                && scope.block().findPending(column) instanceof Pending.SetReturningCall);
  }

  /**
   * Checks a lazily evaluated {@code construct}, in which a set-returning call would run for all
   * rows.
   */
  Expression rejectGenerators(Expression expression, String construct) {
    if (hasGenerators(expression)) {
      throw SqlException.createUnsupported("a set-returning function in " + construct);
    }
    return expression;
  }

  private Expression bindByKind(Term term) {
    return switch (term) {
      case Term.Constant constant -> bindConstant(constant);
      case Term.KeywordConstant(var value, _) ->
          value == null ? UNTYPED_NULL : new Literal(value, Type.BOOLEAN);
      case Term.ClientParameter(var number, var offset) -> {
        Expression parameter =
            context.isInView() ? null : context.getParameters().findClientParameter(number);
        if (parameter == null) {
          throw createError(
              SqlState.UNDEFINED_PARAMETER, offset, "there is no parameter $" + number);
        }
        yield parameter;
      }
      case Term.Name(var parts, var offset) -> names.resolveName(parts, offset);
      case Term.Star(var qualifier, var offset) -> names.resolveWholeRow(qualifier, offset);
      case Term.Labelled labelled -> bindTerm(labelled.operand());
      case Term.NamedArgument argument ->
          throw createUnsupported(argument.offset(), "a named argument of this function");
      case Term.TypeCast cast -> bindCast(cast);
      case Term.Collation collation -> bindCollation(collation);
      case Term.Connective(var isConjunction, var operands, _) -> {
        List<Expression> conditions =
            operands.stream()
                .map(each -> bindCondition(each, isConjunction ? "AND" : "OR"))
                .toList();
        yield isConjunction ? new And(conditions) : new Or(conditions);
      }
      case Term.Negation negation -> new Not(bindCondition(negation.operand(), "NOT"));
      case Term.BooleanTest(var operand, var value, _) -> {
        Expression condition = bindCondition(operand, "IS TRUE, FALSE or UNKNOWN");
        yield value == null
            ? new IsNull(condition)
            : new Comparison(
                ComparisonOperator.NOT_DISTINCT, condition, new Literal(value, Type.BOOLEAN));
      }
      case Term.Conditional conditional -> rejectGenerators(bindCase(conditional), "CASE");
      case Term.PrefixOperation(var symbol, var operand, _) ->
          new CallBinder(this).createCall(symbol, List.of(bindTerm(operand)));
      case Term.Operation(var symbol, var left, var right, _) ->
          new OperatorBinder(this).bindOperation(symbol, left, right);
      case Term.NullTest test ->
          new OperatorBinder(this).createNullTest(bindTerm(test.operand()), test.isNegated());
      case Term.Between between -> new OperatorBinder(this).bindBetween(between);
      case Term.InList list -> new MembershipBinder(this).bindInList(list);
      case Term.ArrayTest test -> new MembershipBinder(this).bindArrayTest(test);
      case Term.SubqueryTest test ->
          context.bindWithAliases(() -> new SubqueryBinder(this).bindTest(test));
      case Term.Subquery subquery ->
          context.bindWithAliases(() -> new SubqueryBinder(this).bindSubquery(subquery));
      case Term.FunctionCall call -> new CallBinder(this).bindCall(call);
      case Term.ArrayConstructor array -> new CompositeBinder(this).bindArray(array);
      case Term.RowConstructor row ->
          new CompositeBinder(this).createRow(new CompositeBinder(this).bindRowFields(row));
      case Term.FieldAccess access -> new CompositeBinder(this).bindFieldAccess(access);
      case Term.Subscript subscript -> new CompositeBinder(this).bindSubscript(subscript);
      case Term.Slice slice -> new CompositeBinder(this).bindSlice(slice);
    };
  }

  private Expression bindConstant(Term.Constant constant) {
    int start = constant.token().start();
    Type type = LiteralClass.classifyToken(constant.token()).getType(constant.isNegated());
    return context.isInView() || context.getParameters().findSlotClass(start) == null
        ? Constants.createFromText(
            (constant.isNegated() ? "-" : "") + constant.token().text(), type)
        : context.getParameters().createLiteralParameter(start, type, constant.isNegated());
  }

  private Expression bindCast(Term.TypeCast cast) {
    Type type = coercer.resolveCatalogType(cast.type());
    if (cast.operand() instanceof Term.TypeCast(var digits, var bits, _)
        && bits.name().equals("bit")
        && bits.modifiers().size() == 1
        && !bits.isArray()
        && (type.equals(Type.INTEGER) || type.equals(Type.BIGINT))) {
      return bindBitString(digits, bits.modifiers().getFirst(), type);
    }
    if (cast.operand() instanceof Term.ArrayConstructor array && type.kind() == TypeKind.ARRAY) {
      return new CompositeBinder(this).bindArray(array, type);
    }
    Expression operand = bindTerm(cast.operand());
    return cast.type().intervalFields().isEmpty()
        ? coercer.castExplicitly(operand, type, cast.offset())
        : bindQualifiedInterval(operand, cast.type(), type);
  }

  /** Binds {@code text::bit(length)::type}, the only use of bit strings. */
  private Expression bindBitString(Term digits, int length, Type type) {
    Expression text = bindTerm(digits);
    if (!Coercer.isUnknown(text) && text.type().kind() != TypeKind.TEXT) {
      throw SqlException.createUnsupported("a cast from " + text.type() + " to bit");
    }
    return context
        .getFactory()
        .createCall(
            type.equals(Type.INTEGER) ? "bits_to_int4" : "bits_to_int8",
            coercer.castExplicitly(text, Type.TEXT, digits.offset()),
            new Literal((long) length, Type.INTEGER));
  }

  /**
   * Binds a cast such as {@code INTERVAL '90' DAY}; its last field is the unit of a bare number.
   */
  private Expression bindQualifiedInterval(Expression operand, TypeName name, Type type) {
    String lastField = name.intervalFields().getLast();
    Expression value = operand;
    if (Coercer.isUnknown(operand)
        && context.getParameters().pinLiterals(operand) instanceof Literal(String text, _)) {
      String input =
          name.intervalFields().equals(List.of("minute", "second"))
              ? TWO_CLOCK_FIELDS.matcher(text).replaceFirst("0:$0")
              : text;
      value =
          new Literal(
              IntervalParser.parse(input, DateTimeUnit.resolveName(lastField, TypeKind.INTERVAL)),
              Type.INTERVAL);
    }
    value = coercer.castExplicitly(value, type, name.offset());
    return lastField.equals("second")
        ? value
        : context.getFactory().createCall("date_trunc", new Literal(lastField, Type.TEXT), value);
  }

  private Expression bindCollation(Term.Collation collation) {
    Expression operand = bindTerm(collation.operand());
    Type type =
        operand.type().kind() == TypeKind.ARRAY ? operand.type().getElementType() : operand.type();
    if (type.kind() == TypeKind.OPAQUE) {
      throw Types.createOpaqueError(type, "COLLATE");
    }
    if (TypeCategory.classify(type) != TypeCategory.STRING && !Coercer.isUnknown(operand)) {
      throw createError(
          SqlState.DATATYPE_MISMATCH,
          collation.offset(),
          "collations are not supported by type " + type);
    }
    if (new Collation(collation.name(), Collation.Strength.EXPLICIT).isForeign()
        && IcuFunction.findLocale(collation.name()) == null) {
      if (collation.name().endsWith("-x-icu")) {
        throw createError(
            SqlState.UNDEFINED_OBJECT,
            collation.offset(),
            "collation " + quote(collation.name()) + " for encoding \"UTF8\" does not exist");
      }
      throw createUnsupported(collation.offset(), "collation " + quote(collation.name()));
    }
    context.recordCollation();
    return new CollateClause(collation.name()).createCall(operand);
  }

  private Expression bindCase(Term.Conditional term) {
    Expression operand =
        term.operand() == null
            ? null
            : shareValue(coercer.resolveUnknown(bindTerm(term.operand())));
    List<Expression> conditions = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    for (Term condition : term.conditions()) {
      conditions.add(
          operand == null
              ? bindCondition(condition, "CASE/WHEN")
              : locateErrors(
                  condition.offset(),
                  () ->
                      context.markGenerated(
                          new OperatorBinder(this)
                              .createOperation(
                                  "=",
                                  context.getFactory().repeatExpression(operand),
                                  bindTerm(condition)))));
      results.add(bindTerm(term.results().get(results.size())));
    }
    Expression otherwise = term.otherwise() == null ? UNTYPED_NULL : bindTerm(term.otherwise());
    Type type =
        Types.findCommonType(
            Coercer.getTypes(Nodes.concatenate(List.of(otherwise), results)), "CASE");
    return new Case(
        conditions, coercer.coerceAll(results, type), coercer.coerce(otherwise, type), type);
  }
}
