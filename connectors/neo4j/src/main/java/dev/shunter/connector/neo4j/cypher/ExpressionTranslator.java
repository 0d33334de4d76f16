package dev.shunter.connector.neo4j.cypher;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;
import static java.util.Objects.requireNonNull;

import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates expressions over the columns of a block. */
final class ExpressionTranslator {
  private static final int MAXIMUM_TEXT_LENGTH = 1 << 16;
  private static final long MAXIMUM_EXACT_FLOAT_INTEGER = 1L << 53;

  private static final Set<ComparisonOperator> ORDERING_OPERATORS =
      EnumSet.range(ComparisonOperator.LESS, ComparisonOperator.GREATER_OR_EQUAL);

  private final StatementContext context;
  private final Map<Column, Term> columns;

  /** The operands whose values an enclosing expression has put into variables. */
  private final Map<Expression, Term> boundOperands;

  ExpressionTranslator(StatementContext context, Map<Column, Term> columns) {
    this(context, columns, Map.of());
  }

  private ExpressionTranslator(
      StatementContext context, Map<Column, Term> columns, Map<Expression, Term> boundOperands) {
    this.boundOperands = boundOperands;
    this.context = context;
    this.columns = columns;
  }

  /** Returns a numeric or integer term multiplied by 10 to the power {@code scale}. */
  static String rescaleTerm(Term term, int scale) {
    return scale == term.scale()
        ? term.getText()
        : Guards.applyIntegerOperator(
            term.getText(), "*", Guards.formatPowerOfTen(scale - term.scale()));
  }

  StatementContext getContext() {
    return context;
  }

  Term translate(Expression expression) {
    if (!boundOperands.isEmpty() && boundOperands.get(expression) instanceof Term variable) {
      return variable;
    }
    if (expression instanceof Expression.ColumnReference reference) {
      return requireNonNull(columns.get(reference.column()));
    }
    StatementContext.requireOperable(expression.type());
    Term term =
        StatementContext.isConstant(expression)
            ? translateConstant(expression)
            : bindSharedOperands(expression);
    // Projections are inlined, so nested ones could grow exponentially.
    requireSupport(term.getText().length() <= MAXIMUM_TEXT_LENGTH, "an expression of this size");
    return term;
  }

  String translateToText(Expression expression) {
    return translate(expression).getText();
  }

  /** Returns the reference to a list parameter with the elements that can equal {@code value}. */
  String translateKeyList(Expression array, Term value) {
    Type elementType = array.type().getElementType();
    StatementContext.requireOperable(elementType);
    if (!(context.evaluateConstant(array, null) instanceof List<?> elements)) {
      return context.addParameter(null);
    }
    List<@Nullable Object> keys = new ArrayList<>(elements.size());
    for (Object element : elements) {
      if (!(element instanceof BigDecimal decimal)
          || decimal.stripTrailingZeros().scale() <= value.scale()) {
        keys.add(StatementContext.encodeValue(element, elementType, value.scale()));
      }
    }
    // Without elements, a NULL value would yield false.
    requireSupport(
        elements.isEmpty() || !keys.isEmpty(), "a list without a value of the column's scale");
    // A search by element id returns a row for each occurrence in the list.
    return context.addKeyList(value.isElementId() ? keys.stream().distinct().toList() : keys);
  }

  static String formatComparison(ComparisonOperator operator, Term left, Term right) {
    int scale = Math.max(left.scale(), right.scale());
    String first = rescaleTerm(left, scale);
    String second = rescaleTerm(right, scale);
    return switch (operator) {
      case DISTINCT ->
          "(NOT " + formatComparison(ComparisonOperator.NOT_DISTINCT, left, right) + ")";
      case NOT_DISTINCT ->
          "[pair IN [[%s, %s]] | coalesce(pair[0] = pair[1], pair[0] IS NULL AND pair[1] IS NULL)][0]"
              .formatted(first, second);
      default -> "(" + first + " " + operator.getSymbol() + " " + second + ")";
    };
  }

  /**
   * Tests whether Cypher could order two values differently from SQL: it puts -0.0 before 0.0, and
   * may order text by UTF-16 units.
   */
  boolean isOrderAmbiguous(ComparisonOperator operator, Expression left, Expression right) {
    return ORDERING_OPERATORS.contains(operator)
        && (left.type().kind() == TypeKind.DOUBLE || isTextOrderAmbiguous(left, right));
  }

  private boolean isTextOrderAmbiguous(Expression left, Expression right) {
    return left.type().kind() == TypeKind.TEXT
        && Stream.of(left, right)
            .noneMatch(
                operand ->
                    StatementContext.isConstant(operand)
                        && context.evaluateConstant(operand, "") instanceof String text
                        && text.chars().allMatch(unit -> unit < Character.MIN_SURROGATE));
  }

  private Term translateComparison(ComparisonOperator operator, Expression left, Expression right) {
    Term first = translate(left);
    Term second = translate(right);
    return new Term(
        Type.BOOLEAN,
        isOrderAmbiguous(operator, left, right)
            ? "("
                + first.getComparedText()
                + " "
                + operator.getSymbol()
                + " "
                + second.getComparedText()
                + ")"
            : formatComparison(operator, first, second));
  }

  private Term translateConstant(Expression expression) {
    Object value = context.evaluateConstant(expression, null);
    int scale =
        value instanceof BigDecimal decimal
            ? decimal.scale()
            : Math.max(0, expression.type().scale());
    return new Term(
        expression.type(),
        context.addParameter(StatementContext.encodeValue(value, expression.type(), scale)),
        scale);
  }

  private Term bindSharedOperands(Expression expression) {
    List<Expression> operands =
        SharedOperands.isConditional(expression)
            ? SharedOperands.findOperands(expression, boundOperands.keySet())
            : List.of();
    if (operands.isEmpty()) {
      return translateOperation(expression);
    }
    String variable = context.createVariable();
    Map<Expression, Term> allOperands = new HashMap<>(boundOperands);
    List<String> values = new ArrayList<>();
    for (Expression operand : operands) {
      Term value = translate(operand);
      allOperands.put(operand, value.rename(variable + "[" + values.size() + "]"));
      values.add(value.getText());
    }
    Term body =
        new ExpressionTranslator(context, columns, allOperands).translateOperation(expression);
    return new Term(
        body.type(),
        "[%s IN [[%s]] | %s][0]".formatted(variable, String.join(", ", values), body.getText()),
        body.scale());
  }

  private Term translateOperation(Expression expression) {
    return switch (expression) {
      case Expression.Call call -> new CallTranslator(this, call).translateCall();
      case Expression.Cast(Expression operand, Type type) ->
          translateCast(translate(operand), type);
      case Expression.Comparison(var operator, var left, var right) ->
          translateComparison(operator, left, right);
      case Expression.ArrayComparison(var operator, boolean isAll, var value, var array) -> {
        requireSupport(
            operator == (isAll ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL),
            "this array comparison");
        Term term = translate(value);
        yield new Term(
            Type.BOOLEAN,
            (isAll ? "(NOT " : "(")
                + term.getText()
                + " IN "
                + translateKeyList(array, term)
                + ")");
      }
      case Expression.And(var operands) -> translateConjunction(operands);
      case Expression.Or(var operands) -> joinOperands(operands, " OR ");
      case Expression.Not(var operand) ->
          new Term(Type.BOOLEAN, "(NOT " + translateToText(operand) + ")");
      case Expression.IsNull(var operand) ->
          new Term(Type.BOOLEAN, "(" + translateToText(operand) + " IS NULL)");
      case Expression.Case choice -> translateCase(choice);
      case Expression.Coalesce(var operands, Type type) -> {
        List<Term> terms = operands.stream().map(this::translate).toList();
        String text =
            terms.stream().map(Term::getText).collect(Collectors.joining(", ", "coalesce(", ")"));
        yield new Term(type, text, getCommonScale(operands, terms));
      }
      default -> throw new UnsupportedPushdownException("this expression");
    };
  }

  private Term joinOperands(List<Expression> operands, String connective) {
    return new Term(Type.BOOLEAN, Block.joinOperands(operands, this::translateToText, connective));
  }

  /**
   * Neo4j's compilation time doubles with each AND inside another, so an operand that has one is
   * joined by {@code all}. The CASE keeps it from being evaluated after a false operand.
   */
  private Term translateConjunction(List<Expression> operands) {
    int splitIndex = 0;
    while (splitIndex < operands.size() && !containsConjunction(operands.get(splitIndex))) {
      splitIndex++;
    }
    if (splitIndex == operands.size() || operands.size() == 1) {
      return joinOperands(operands, " AND ");
    }
    Block.checkOperandCount(operands.size());
    splitIndex = Math.max(1, splitIndex);
    return new Term(
        Type.BOOLEAN,
        "[head IN [%s] | CASE WHEN NOT head THEN false ELSE all(test IN [head, %s] WHERE test) END][0]"
            .formatted(
                translateConjunction(operands.subList(0, splitIndex)).getText(),
                translateConjunction(operands.subList(splitIndex, operands.size())).getText()));
  }

  private static boolean containsConjunction(Expression expression) {
    return Expressions.containsMatch(expression, Expression.And.class::isInstance);
  }

  private Term translateCase(Expression.Case choice) {
    List<Expression> results = new ArrayList<>(choice.results());
    results.add(choice.otherwise());
    List<Term> terms = results.stream().map(this::translate).toList();
    StringBuilder text = new StringBuilder("CASE");
    for (int index = 0; index < choice.conditions().size(); index++) {
      text.append(" WHEN ")
          .append(translateToText(choice.conditions().get(index)))
          .append(" THEN ")
          .append(terms.get(index).getText());
    }
    return new Term(
        choice.type(),
        text + " ELSE " + terms.getLast().getText() + " END",
        getCommonScale(results, terms));
  }

  /** Alternatives keep their own display scales in SQL, so here they must all have the same. */
  private static int getCommonScale(List<Expression> alternatives, List<Term> terms) {
    int scale = -1;
    for (int index = 0; index < terms.size(); index++) {
      if (!(alternatives.get(index) instanceof Expression.Literal literal
          && literal.value() == null)) {
        requireSupport(
            scale < 0 || scale == terms.get(index).scale(),
            "a choice between numeric values of different scales");
        scale = terms.get(index).scale();
      }
    }
    return Math.max(0, scale);
  }

  private static Term translateCast(Term operand, Type type) {
    Type source = operand.type();
    if (source.equals(type) || source.withoutModifiers().equals(type)) {
      return operand;
    }
    requireSupport(type.precision() == Type.UNCONSTRAINED, "a cast to a type with modifiers");
    String text = operand.getText();
    if (Types.isInteger(source)) {
      return switch (type.kind()) {
        case SMALLINT -> new Term(type, Guards.checkRange(text, type));
        case INTEGER ->
            new Term(type, source.kind() == TypeKind.BIGINT ? Guards.checkRange(text, type) : text);
        case BIGINT, NUMERIC -> new Term(type, text);
        case DOUBLE -> new Term(type, "toFloat(" + text + ")");
        case TEXT -> new Term(type, "toString(" + text + ")");
        default -> throw new UnsupportedPushdownException("this cast");
      };
    }
    return new Term(
        type,
        switch (source + " to " + type) {
          case "numeric to smallint", "numeric to integer", "numeric to bigint" ->
              Guards.checkRange(Rounding.roundNumeric(operand, 0), type);
          case "double precision to smallint",
              "double precision to integer",
              "double precision to bigint" ->
              Guards.checkRange(
                  Guards.checkExpression(
                      Rounding.roundFloat(text), "abs(%1$s) < 9E18", "toInteger(%1$s)"),
                  type);
          case "date to text" -> TemporalCallTranslator.formatDateText(text);
          case "boolean to text" -> "toString(" + text + ")";
          case "boolean to integer" -> "toInteger(" + text + ")";
          // The quotient of two exact floats is rounded correctly.
          case "numeric to double precision" ->
              Guards.checkExpression(
                  text,
                  "abs(%1$s) <= " + MAXIMUM_EXACT_FLOAT_INTEGER,
                  "%1$s / " + Guards.formatPowerOfTen(operand.scale()) + ".0");
          case "date to timestamp without time zone" ->
              Guards.bindValue(
                  text, "CASE WHEN %1$s IS NOT NULL THEN localdatetime({date: %1$s}) END");
          case "timestamp without time zone to date" -> "date(" + text + ")";
          default -> throw new UnsupportedPushdownException("this cast");
        });
  }
}
