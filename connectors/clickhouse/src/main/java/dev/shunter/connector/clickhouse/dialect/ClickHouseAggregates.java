package dev.shunter.connector.clickhouse.dialect;

import static dev.shunter.connector.clickhouse.dialect.ClickHouseValues.formatFailure;
import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;
import static java.util.stream.Collectors.joining;

import dev.shunter.connector.sql.Aggregation;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlExpression.Constant;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The statistical aggregates that ClickHouse evaluates exactly. */
final class ClickHouseAggregates {
  private ClickHouseAggregates() {}

  /** Returns null for any other aggregate. */
  static @Nullable SqlExpression findAggregate(Aggregation call) {
    if (call.name().matches("(var|stddev).*") && call.type().kind() == TypeKind.DOUBLE) {
      return translateFloatVariance(call);
    }
    return call.name().matches("percentile_(cont|disc)") ? translatePercentile(call) : null;
  }

  private static SqlExpression translateFloatVariance(Aggregation call) {
    requireSupport(
        !call.isDistinct() && call.ordering().isEmpty() && call.overClause().isEmpty(),
        "this variance");
    String operand = applyFilter("toFloat64(" + call.arguments().getFirst().text() + ")", call);
    boolean isPopulation = call.name().endsWith("_pop");
    String result =
        "if(count(%1$s) > %2$d, %3$s%4$sStable(%1$s), NULL)"
            .formatted(
                operand,
                isPopulation ? 0 : 1,
                call.name().startsWith("var") ? "var" : "stddev",
                isPopulation ? "Pop" : "Samp");
    return new SqlExpression(
        "(" + result + " - " + formatFailure("NOT isFinite(" + result + ")") + ")", Type.DOUBLE);
  }

  /**
   * Indexes the group's sorted values. ClickHouse's own exact quantiles choose other positions, or
   * round the interpolation differently.
   */
  private static SqlExpression translatePercentile(Aggregation call) {
    SqlExpression fractions = call.arguments().getFirst();
    SqlExpression value = call.arguments().getLast();
    Constant constant = fractions.constant();
    if (constant == null || call.ordering().isEmpty() || value.displayScale() != null) {
      throw new UnsupportedPushdownException("this percentile");
    }
    String operand = applyFilter(formatSortedForm(value), call);
    String sorted =
        "array%sSort(groupArray(%s))".formatted(call.isDescending() ? "Reverse" : "", operand);
    String count = "toFloat64(count(" + operand + "))";
    if (value.getKind() == TypeKind.DOUBLE) {
      // ClickHouse does not sort NaN as the largest value.
      count = "(" + count + " - " + formatFailure("max(isNaN(" + operand + "))") + ")";
    }
    Percentiles percentiles = new Percentiles(sorted, count, call.name().endsWith("cont"));
    if (fractions.getKind() != TypeKind.ARRAY) {
      String result = percentiles.formatValue(constant.isKnown() ? constant.value() : 0.0);
      return new SqlExpression(
          value.getKind() == TypeKind.NUMERIC
              ? ClickHouseDivision.convertUnits(result, value.type())
              : result,
          value.type());
    }
    requireSupport(value.getKind() == TypeKind.DOUBLE, "an array of percentiles of this type");
    Object elements = constant.isKnown() ? constant.value() : List.of(0.0);
    if (!(elements instanceof List<?> list) || list.isEmpty()) {
      throw new UnsupportedPushdownException("the fractions " + elements);
    }
    // The result for no values is NULL, which an array cannot be in ClickHouse.
    String failure = formatFailure(count + " = 0");
    return new SqlExpression(
        list.stream()
            .map(fraction -> percentiles.formatValue(fraction) + " - " + failure)
            .collect(joining(", ", "[", "]")),
        call.type());
  }

  /** ClickHouse sorts integers several times faster than decimals. */
  private static String formatSortedForm(SqlExpression value) {
    return switch (value.getKind()) {
      case NUMERIC -> ClickHouseDivision.formatUnits(value);
      case SMALLINT, INTEGER, BIGINT, DOUBLE, TEXT, VARCHAR, DATE, TIMESTAMP, TIMESTAMPTZ ->
          value.text();
      default -> throw new UnsupportedPushdownException("a percentile of type " + value.type());
    };
  }

  private static String applyFilter(String value, Aggregation call) {
    return call.filter() == null ? value : "if(" + call.filter().text() + ", " + value + ", NULL)";
  }

  private record Percentiles(String sorted, String count, boolean isContinuous) {
    String formatValue(@Nullable Object fraction) {
      requireSupport(
          fraction instanceof Double number && number >= 0 && number <= 1,
          "the fraction " + fraction);
      String literal = ClickHouseValues.formatLiteral(fraction, Type.DOUBLE);
      String template =
          isContinuous
              ? "if(%4$s = floor(%4$s), %5$s, %5$s + (%4$s - floor(%4$s)) * (%1$s[toInt64(%4$s) + 2] - %5$s))"
              : "%1$s[greatest(1, toInt64(ceil(%3$s * %2$s)))]";
      String position = "(%s * greatest(%s - 1, 0))".formatted(literal, count);
      String lower = "%s[toInt64(%s) + 1]".formatted(sorted, position);
      return ("if(%2$s = 0, NULL, " + template + ")")
          .formatted(sorted, count, literal, position, lower);
    }
  }
}
