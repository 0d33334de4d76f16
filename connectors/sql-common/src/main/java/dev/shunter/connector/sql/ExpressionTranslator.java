package dev.shunter.connector.sql;

import static dev.shunter.connector.sql.SqlExpression.createPredicate;
import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import dev.shunter.connector.sql.SqlExpression.Constant;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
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
import dev.shunter.core.function.Volatility;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Translates expressions over the given input columns. */
record ExpressionTranslator(SqlDialect dialect, Map<Column, SqlExpression> columns) {
  /** Inlined projections and compensations repeat operands, which can grow exponentially. */
  private static final int MAXIMUM_TEXT_LENGTH = 200_000;

  SqlExpression getColumn(Column column) {
    return requireNonNull(columns.get(column), column::toString);
  }

  List<SqlExpression> getColumns(List<Column> selectedColumns) {
    return selectedColumns.stream().map(this::getColumn).toList();
  }

  /** Translates a conjunct of WHERE, ON or HAVING, where NULL is equivalent to false. */
  String translateCondition(Expression conjunct) {
    String text = translateExpression(conjunct).text();
    String indexCondition = dialect.findIndexCondition(conjunct, this::translateExpression);
    return indexCondition == null ? text : "(" + indexCondition + " AND " + text + ")";
  }

  SqlExpression translateExpression(Expression expression) {
    SqlExpression translated =
        switch (expression) {
          case ColumnReference(var column) -> getColumn(column);
          case Literal(var value, var type) ->
              dialect.translateConstant(Constant.createLiteral(value), type);
          case Parameter(var index, var type) ->
              requireNonNullElseGet(
                  dialect.correlatedValues.get(index),
                  () -> dialect.translateParameter(index, type));
          case Call _, Comparison _
              when dialect.translateNestedCall(expression, this::translateExpression)
                  instanceof SqlExpression nested ->
              nested;
          case Call(var function, var arguments, var type) -> {
            requireSupport(function.getVolatility() != Volatility.VOLATILE, "a volatile function");
            yield dialect.translateCall(function.getName(), translateAll(arguments), type);
          }
          case Cast(var operand, var type) ->
              dialect.translateCast(translateExpression(operand), type);
          case Comparison(var operator, Cast(var local, var type), var instant)
              when local.type().kind() == TypeKind.TIMESTAMP && type.equals(Type.TIMESTAMPTZ) ->
              dialect.compareLocalTime(
                  operator, translateExpression(local), translateExpression(instant));
          case Comparison(var operator, var left, var right) ->
              dialect.translateComparison(
                  operator, translateExpression(left), translateExpression(right));
          case ArrayComparison(var operator, var isAll, var value, var array) ->
              dialect.translateArrayComparison(
                  operator, isAll, translateExpression(value), translateExpression(array));
          case And(var operands) -> {
            dialect.checkConjunctCount(operands.size());
            yield translateConnective(" AND ", operands);
          }
          case Or(var operands) -> translateConnective(" OR ", operands);
          case Not(var operand) ->
              createPredicate("(NOT " + translateExpression(operand).text() + ")");
          case IsNull(var operand) ->
              createPredicate("(" + translateExpression(operand).getStoredText() + " IS NULL)");
          case Case searched -> translateCase(searched);
          case Coalesce coalesce -> translateCoalesce(coalesce);
          case Constructor(var elements, var type) -> {
            requireSupport(type.kind() == TypeKind.ARRAY, "a record");
            yield dialect.translateArray(translateAll(elements), type);
          }
        };
    requireSupport(translated.text().length() <= MAXIMUM_TEXT_LENGTH, "a very long expression");
    return translated;
  }

  private List<SqlExpression> translateAll(List<Expression> expressions) {
    List<SqlExpression> translated = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      translated.add(translateExpression(expression));
    }
    return translated;
  }

  private SqlExpression translateConnective(String keyword, List<Expression> operands) {
    return createPredicate("(" + SqlText.joinTexts(keyword, translateAll(operands)) + ")");
  }

  private SqlExpression translateCase(Case searched) {
    List<SqlExpression> values = translateAll(searched.results());
    values.add(translateExpression(searched.otherwise()));
    List<SqlExpression> results = dialect.unifyValues(values, searched.type());
    List<String> conditions =
        translateAll(searched.conditions()).stream().map(SqlExpression::text).toList();
    return createChoice(formatCase(conditions, results, SqlExpression::text), conditions, results);
  }

  private SqlExpression translateCoalesce(Coalesce coalesce) {
    List<SqlExpression> results =
        dialect.unifyValues(translateAll(coalesce.operands()), coalesce.type());
    List<String> conditions =
        results.subList(0, results.size() - 1).stream()
            .map(result -> result.text() + " IS NOT NULL")
            .toList();
    return createChoice("coalesce(" + SqlText.joinTexts(", ", results) + ")", conditions, results);
  }

  /** Creates a value that is one of {@code results}, and has the display scale of that result. */
  private static SqlExpression createChoice(
      String text, List<String> conditions, List<SqlExpression> results) {
    boolean hasFixedScale = results.stream().allMatch(result -> result.displayScale() == null);
    return new SqlExpression(text, results.getFirst().type())
        .withDisplayScale(
            hasFixedScale ? null : formatCase(conditions, results, SqlExpression::getScaleText));
  }

  private static String formatCase(
      List<String> conditions,
      List<SqlExpression> results,
      Function<SqlExpression, String> formatter) {
    if (conditions.isEmpty()) {
      return formatter.apply(results.getLast());
    }
    StringBuilder text = new StringBuilder("(CASE");
    for (int index = 0; index < conditions.size(); index++) {
      text.append(" WHEN ").append(conditions.get(index));
      text.append(" THEN ").append(formatter.apply(results.get(index)));
    }
    return text + " ELSE " + formatter.apply(results.getLast()) + " END)";
  }
}
