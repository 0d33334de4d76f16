package dev.shunter.core.expression;

import dev.shunter.core.conversion.TextCodec;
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
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.TypeCategory;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Renders expressions as SQL-like text for EXPLAIN and error messages. It is not for backends. */
public final class ExpressionFormatter {
  private static final int MAXIMUM_LITERAL_LENGTH = 200;

  private ExpressionFormatter() {}

  public static String format(Expression expression) {
    return switch (expression) {
      case ColumnReference reference -> reference.column().name();
      case Literal literal -> formatLiteral(literal);
      case Parameter parameter -> "$" + (parameter.index() + 1);
      case Call call -> formatCall(call);
      case Cast cast -> formatOperand(cast.operand()) + "::" + Types.formatName(cast.type());
      case Comparison(var operator, var left, var right) ->
          formatOperand(left) + " " + operator.getSymbol() + " " + formatOperand(right);
      case ArrayComparison(var operator, var isAll, var value, var array) ->
          formatOperand(value)
              + " "
              + operator.getSymbol()
              + (isAll ? " ALL (" : " ANY (")
              + format(array)
              + ")";
      case And and -> joinOperands(and.operands(), " AND ");
      case Or or -> joinOperands(or.operands(), " OR ");
      case Not(IsNull isNull) -> formatOperand(isNull.operand()) + " IS NOT NULL";
      case Not not -> "NOT " + formatOperand(not.operand());
      case IsNull isNull -> formatOperand(isNull.operand()) + " IS NULL";
      case Coalesce coalesce -> "COALESCE(" + formatList(coalesce.operands()) + ")";
      case Constructor(var elements, var type) ->
          (type.kind() == TypeKind.ARRAY ? "ARRAY[%s]" : "ROW(%s)").formatted(formatList(elements));
      case Case(var conditions, var results, var otherwise, var _) ->
          IntStream.range(0, conditions.size())
              .mapToObj(
                  index ->
                      " WHEN "
                          + format(conditions.get(index))
                          + " THEN "
                          + format(results.get(index)))
              .collect(Collectors.joining("", "CASE", " ELSE " + format(otherwise) + " END"));
    };
  }

  private static String formatLiteral(Literal literal) {
    Object value = literal.value();
    if (value == null) {
      return "NULL";
    }
    String text =
        value instanceof Boolean
            ? value.toString()
            : TextCodec.format(literal.type(), value, ZoneOffset.UTC);
    if (value instanceof Boolean || TypeCategory.classify(literal.type()) == TypeCategory.NUMBER) {
      return text;
    }
    String shortened =
        text.length() > MAXIMUM_LITERAL_LENGTH
            ? Texts.getPrefix(text, MAXIMUM_LITERAL_LENGTH) + "..."
            : text;
    return "'" + shortened.replace("'", "''") + "'";
  }

  private static String formatCall(Call call) {
    String name = call.function().getName();
    if (!isOperator(call)) {
      return name + "(" + formatList(call.arguments()) + ")";
    }
    return call.arguments().size() == 1
        ? name + formatOperand(call.arguments().getFirst())
        : joinOperands(call.arguments(), " " + name + " ");
  }

  private static boolean isOperator(Call call) {
    return !Texts.isLetter(call.function().getName().charAt(0));
  }

  private static String formatOperand(Expression expression) {
    boolean needsParentheses =
        expression instanceof Expression.Predicate
            || (expression instanceof Call call && isOperator(call));
    return needsParentheses ? "(" + format(expression) + ")" : format(expression);
  }

  private static String joinOperands(List<Expression> operands, String separator) {
    return operands.stream()
        .map(ExpressionFormatter::formatOperand)
        .collect(Collectors.joining(separator));
  }

  private static String formatList(List<Expression> expressions) {
    return expressions.stream().map(ExpressionFormatter::format).collect(Collectors.joining(", "));
  }
}
