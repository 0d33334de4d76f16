package dev.shunter.connector.sql.compensation;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.sql.Aggregation;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlText;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.number.Floats;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.function.BinaryOperator;

/** The aggregates and window functions that a compensating dialect evaluates exactly. */
record AggregateTranslator(CompensatingDialect dialect) {
  /** Holds any number of rows whose sum has room in its type. */
  private static final Type ROW_COUNT_TYPE = Type.createNumeric(12, 0);

  SqlExpression translateAggregation(Aggregation call) {
    requireSupport(call.ordering().isEmpty(), "an ordered aggregate");
    String name = call.name();
    if (call.arguments().isEmpty()) {
      return switch (name) {
        case "count" ->
            createCount(
                call.filter() == null
                    ? "count(*)"
                    : "count(CASE WHEN " + call.filter().text() + " THEN 1 END)",
                call);
        case "row_number", "rank", "dense_rank" -> createCount(name + "()", call);
        default -> throw new UnsupportedPushdownException(name);
      };
    }
    requireSupport(call.arguments().size() == 1, name);
    SqlExpression argument = call.arguments().getFirst();
    dialect.requireScalar(argument.type());
    if (call.isDistinct()) {
      argument =
          dialect.prepareGroupKey(
              name.equals("count") ? argument.withDisplayScale(null) : argument);
    }
    return switch (name) {
      case "count" -> countValues(argument, call);
      case "sum" -> translateSum(argument, call);
      case "avg" ->
          argument.getKind() == TypeKind.DOUBLE
              ? translateDoubleAggregate(argument, call)
              : translateExactAverage(argument, call);
      case "min", "max" -> translateExtremum(name, argument, call);
      case "bool_and", "every" -> translateExtremum("min", argument, call);
      case "bool_or" -> translateExtremum("max", argument, call);
      default -> throw new UnsupportedPushdownException(name);
    };
  }

  private SqlExpression countValues(SqlExpression argument, Aggregation call) {
    String operand = applyFilter(argument.getStoredText(), call);
    return createCount("count(" + (call.isDistinct() ? "DISTINCT " : "") + operand + ")", call);
  }

  private SqlExpression translateExactAverage(SqlExpression argument, Aggregation call) {
    SqlExpression sum = translateSum(argument, call);
    String count = "nullif(" + countValues(argument, call).text() + ", 0)";
    return dialect.divideNumerics(
        sum.getKind() == TypeKind.NUMERIC
            ? sum
            : dialect.getDecimals().convertInteger(sum.text(), Type.BIGINT),
        new SqlExpression(dialect.formatCast(count, ROW_COUNT_TYPE), ROW_COUNT_TYPE),
        null);
  }

  private SqlExpression createCount(String function, Aggregation call) {
    return new SqlExpression(dialect.formatCount(function + call.overClause()), Type.BIGINT);
  }

  private SqlExpression translateSum(SqlExpression argument, Aggregation call) {
    Decimals decimals = dialect.getDecimals();
    return switch (argument.getKind()) {
      case SMALLINT, INTEGER ->
          new SqlExpression(
              dialect.formatCount(formatAggregate("sum", argument.text(), call)), Type.BIGINT);
      case BIGINT -> translateSum(decimals.convertInteger(argument.text(), Type.BIGINT), call);
      case DOUBLE -> translateDoubleAggregate(argument, call);
      case NUMERIC -> {
        SqlExpression sum =
            new SqlExpression(
                formatAggregate("sum", decimals.widenSummand(argument), call),
                decimals.getSumType(argument));
        if (argument.displayScale() == null) {
          yield sum;
        }
        String scale =
            "(CASE WHEN "
                + argument.text()
                + " IS NULL THEN 0 ELSE "
                + argument.displayScale()
                + " END)";
        yield sum.withDisplayScale(formatAggregate("max", scale, call));
      }
      default ->
          throw new UnsupportedPushdownException(SqlText.formatSignature("sum", call.arguments()));
    };
  }

  private SqlExpression translateDoubleAggregate(SqlExpression argument, Aggregation call) {
    String result = formatAggregate(call.name(), argument.text(), call);
    String failureCondition = "NOT isFinite(" + result + ")";
    if (call.name().equals("avg")) {
      String magnitude = formatAggregate("max", "abs(" + argument.text() + ")", call);
      failureCondition += " OR " + magnitude + " > " + Floats.SAFE_AVERAGE_MAGNITUDE;
    } else {
      // An engine's sum starts from 0, whereas PostgreSQL's is -0 if every value is.
      String reciprocal = formatAggregate("max", "(1 / " + argument.text() + ")", call);
      result = "(CASE WHEN %s < 0 THEN -abs(%2$s) ELSE %2$s END)".formatted(reciprocal, result);
    }
    return new SqlExpression(dialect.formatGuard(failureCondition, result), Type.DOUBLE);
  }

  private SqlExpression translateExtremum(String name, SqlExpression argument, Aggregation call) {
    BinaryOperator<String> aggregator =
        (function, operand) -> formatAggregate(function, operand, call);
    SqlExpression extremum = dialect.translateExtremum(name, argument, aggregator);
    String scale = argument.displayScale();
    return scale == null
        ? extremum
        : extremum.withDisplayScale(
            dialect.formatExtremumScale(
                name,
                applyFilter(argument.text(), call),
                scale,
                (function, operands) -> function + "(" + operands + ")" + call.overClause()));
  }

  private String formatAggregate(String name, String argument, Aggregation call) {
    String operand = (call.isDistinct() ? "DISTINCT " : "") + applyFilter(argument, call);
    return dialect.getAggregateName(name) + "(" + operand + ")" + call.overClause();
  }

  private static String applyFilter(String argument, Aggregation call) {
    return call.filter() == null
        ? argument
        : "(CASE WHEN " + call.filter().text() + " THEN " + argument + " END)";
  }
}
