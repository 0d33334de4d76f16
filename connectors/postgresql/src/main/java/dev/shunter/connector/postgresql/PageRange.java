package dev.shunter.connector.postgresql;

import org.jspecify.annotations.Nullable;

/**
 * The pages of a table from {@code startPage}, and before {@code endPage}.
 *
 * @param endPage null for the last range
 */
record PageRange(long startPage, @Nullable Long endPage) {
  String formatCondition(String alias) {
    String start = formatBound(alias, ">=", startPage);
    return endPage == null ? start : start + " AND " + formatBound(alias, "<", endPage);
  }

  private static String formatBound(String alias, String symbol, long page) {
    return alias
        + ".ctid "
        + PostgresValues.qualifyOperator(symbol)
        + " '("
        + page
        + ",0)'::pg_catalog.tid";
  }
}
