package dev.shunter.connector.clickhouse.dialect;

import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlExpression.Constant;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Formats the conditions that only serve to skip granules, and that a filter repeats exactly. */
final class KeyConditions {
  private static final int MAXIMUM_LIST_LENGTH = 16_000;

  private KeyConditions() {}

  /**
   * Returns {@code condition} in a form that no other statement has, so that the query condition
   * cache has no entry for it. The primary index sees through {@code materialize}, but PREWHERE
   * does not split its argument.
   */
  static String hideFromCache(String condition) {
    return "materialize(%s AND materialize(%d) > 0)"
        .formatted(condition, ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE));
  }

  /**
   * Returns a condition that holds if {@code key} compares with one of {@code values}; null if no
   * index could use one.
   */
  static @Nullable String formatComparisons(
      SqlExpression key, ComparisonOperator operator, List<?> values) {
    boolean isComparable =
        key.getKind() == TypeKind.TEXT
            || key.getKind() == TypeKind.UUID
            || Types.isInteger(key.type())
            || key.stored() != null;
    if (!isComparable
        || ClickHouseValues.isOrderedByStoredForm(key.type())
        || operator == ComparisonOperator.DISTINCT
        || operator == ComparisonOperator.NOT_DISTINCT) {
      return null;
    }
    List<Object> constants =
        values.stream().filter(Objects::nonNull).map(Object.class::cast).toList();
    if (key.getKind() == TypeKind.NUMERIC) {
      List<String> storedKeys =
          constants.stream()
              .map(value -> ClickHouseValues.formatStoredKey(key, value))
              .filter(Objects::nonNull)
              .toList();
      if (operator != ComparisonOperator.EQUAL) {
        return storedKeys.isEmpty()
            ? null
            : key.getStoredText() + " " + operator.getSymbol() + " " + storedKeys.getFirst();
      }
      return formatList(key.getStoredText(), storedKeys);
    }
    if (constants.size() == 1) {
      return formatBound(key, operator, constants.getFirst());
    }
    if (ClickHouseValues.isTemporal(key.type())) {
      LongSummaryStatistics bounds =
          constants.stream().mapToLong(Long.class::cast).summaryStatistics();
      return constants.isEmpty()
          ? null
          : formatRange(key, new KeyRange(bounds.getMin(), bounds.getMax()));
    }
    return formatList(
        key.text(),
        constants.stream()
            .map(value -> ClickHouseValues.formatLiteral(value, key.type()))
            .toList());
  }

  /** A longer list could exceed {@code max_query_size}, which a read-only user cannot raise. */
  private static @Nullable String formatList(String key, List<String> literals) {
    String list = String.join(", ", literals);
    return list.isEmpty() || list.length() > MAXIMUM_LIST_LENGTH
        ? null
        : key + " IN (" + list + ")";
  }

  static String formatRange(SqlExpression key, KeyRange range) {
    if (range.maximumKey() == Long.MAX_VALUE) {
      return formatBound(key, ComparisonOperator.GREATER_OR_EQUAL, range.minimumKey());
    }
    return range.minimumKey() == range.maximumKey()
        ? formatBound(key, ComparisonOperator.EQUAL, range.minimumKey())
        : formatBound(key, ComparisonOperator.GREATER_OR_EQUAL, range.minimumKey())
            + " AND "
            + formatBound(key, ComparisonOperator.LESS_OR_EQUAL, range.maximumKey());
  }

  private static String formatBound(SqlExpression key, ComparisonOperator operator, Object bound) {
    SqlExpression constant =
        new SqlExpression(ClickHouseValues.formatLiteral(bound, key.type()), key.type())
            .withConstant(Constant.createLiteral(bound));
    return ClickHouseComparisons.formatComparison(operator, key, constant);
  }
}
