package dev.shunter.connector.clickhouse.snapshot;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteName;

/** The name of a table or view in any database of the server. */
public record TableName(String database, String table) {
  public String formatSql() {
    return quoteName(database) + "." + quoteName(table);
  }

  @Override
  public String toString() {
    return database + "." + table;
  }
}
