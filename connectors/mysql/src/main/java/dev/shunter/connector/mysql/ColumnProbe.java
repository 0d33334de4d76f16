package dev.shunter.connector.mysql;

import dev.shunter.connector.mysql.StorageType.InvalidDates;
import dev.shunter.connector.sql.SqlTable;
import dev.shunter.connector.sql.jdbc.JdbcConnection;
import dev.shunter.connector.sql.jdbc.JdbcTable;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import java.sql.SQLException;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Searches the index of one column for NULLs and invalid dates, in a transaction's snapshot.
 *
 * @param table the quoted name of the table
 * @param column the quoted name of the column
 */
record ColumnProbe(JdbcConnection connection, String table, String column) {
  /** Values outside these years are tested one by one, since a sentinel would add 90,000 months. */
  private static final YearMonth FIRST_MONTH = YearMonth.of(1900, 1);

  private static final YearMonth END_MONTH = YearMonth.of(2100, 1);

  /** As {@link dev.shunter.connector.sql.jdbc.JdbcEngine#narrowTables}. */
  static Map<Table, SqlTable> narrowTables(JdbcConnection connection, PlanNode fragment)
      throws SQLException {
    NullSensitiveColumns columns = new NullSensitiveColumns(fragment);
    List<PlanNode.Scan> scans = new ArrayList<>();
    Plans.visitAll(
        fragment,
        node -> {
          if (node instanceof PlanNode.Scan scan) {
            scans.add(scan);
          }
        });
    Map<Table, SqlTable> narrowedTables = new HashMap<>();
    for (PlanNode.Scan scan : scans) {
      for (int index : columns.selectColumns(scan)) {
        SqlTable table =
            narrowedTables.getOrDefault(scan.table(), JdbcTable.getSqlTable(scan.table()));
        String column = Literals.quoteIdentifier(scan.table().columns().get(index).name());
        List<String> types = new ArrayList<>(table.storageTypes());
        StorageType storage = StorageType.parseText(types.get(index));
        types.set(
            index,
            new ColumnProbe(connection, table.sqlName(), column).narrowType(storage).formatText());
        narrowedTables.put(scan.table(), new SqlTable(table.sqlName(), types, table.kind()));
      }
    }
    return narrowedTables;
  }

  private StorageType narrowType(StorageType storage) throws SQLException {
    boolean hasPartialDates = storage.invalidDates() == InvalidDates.ANY;
    List<String> row =
        queryRow(
            storage.isNullable() ? formatExists(column + " IS NULL") : "0",
            storage.hasInvalidDates() ? formatExists(storage.formatZeroTest(column)) : "0",
            hasPartialDates ? formatExtremeMonth("min") : "0",
            hasPartialDates ? formatExtremeMonth("max") : "0");
    InvalidDates invalidDates = row.get(1).equals("1") ? InvalidDates.ZERO : InvalidDates.NONE;
    if (hasPartialDates && containsPartialDate(row.get(2), row.get(3))) {
      invalidDates = InvalidDates.ANY;
    }
    return storage.narrowValues(row.get(0).equals("1"), invalidDates);
  }

  /** A date such as 2024-02-31 or 2024-03-00 sorts between the ends of two months. */
  private boolean containsPartialDate(String firstMonthNumber, String lastMonthNumber)
      throws SQLException {
    YearMonth first = parseMonth(firstMonthNumber);
    YearMonth last = parseMonth(lastMonthNumber);
    StringJoiner ranges = new StringJoiner(" OR ", "(", ")");
    ranges.add("%1$s >= '0001-01-01' AND %1$s < '%2$s'".formatted(column, first.atDay(1)));
    for (YearMonth month = first; month.isBefore(last); month = month.plusMonths(1)) {
      ranges.add(
          "%1$s > '%2$s 23:59:59.999999' AND %1$s < '%3$s'"
              .formatted(column, month.atEndOfMonth(), month.plusMonths(1).atDay(1)));
    }
    ranges.add("%s > '%s 23:59:59.999999'".formatted(column, last.atEndOfMonth()));
    String condition = ranges + " AND " + MySqlCalendar.formatValidTime(column, "1") + " IS NULL";
    return queryRow(formatExists(condition)).getFirst().equals("1");
  }

  /** Formats the count of months since the year 0. The month 0 counts as the previous December. */
  private String formatExtremeMonth(String function) {
    return "(SELECT 12 * year(%1$s(%2$s)) + month(%1$s(%2$s)) - 1 FROM %3$s WHERE %2$s >= '%4$s' AND %2$s < '%5$s')"
        .formatted(function, column, table, FIRST_MONTH.atDay(1), END_MONTH.atDay(1));
  }

  private static YearMonth parseMonth(String monthNumber) {
    return monthNumber.isEmpty()
        ? FIRST_MONTH
        : YearMonth.of(0, 1).plusMonths(Long.parseLong(monthNumber));
  }

  private String formatExists(String condition) {
    return "EXISTS (SELECT 1 FROM " + table + " WHERE " + condition + ")";
  }

  private List<String> queryRow(String... values) throws SQLException {
    return connection
        .queryRows(connection.addTag("SELECT " + String.join(", ", values)))
        .getFirst();
  }
}
