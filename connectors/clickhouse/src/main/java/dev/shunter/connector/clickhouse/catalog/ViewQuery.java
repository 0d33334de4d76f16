package dev.shunter.connector.clickhouse.catalog;

/**
 * The query of a view that scans one Distributed table, for a user who cannot set table filters. A
 * pin becomes its PREWHERE clause, which leaves the meaning of every name and asterisk unchanged.
 *
 * @param head the text up to the end of the FROM clause
 * @param tail the clauses after PREWHERE
 */
public record ViewQuery(String head, String tail) {
  /** Returns the query with {@code condition} on the rows of its table. */
  public String formatSubquery(String condition) {
    return "(" + head + " PREWHERE " + condition + tail + ")";
  }
}
