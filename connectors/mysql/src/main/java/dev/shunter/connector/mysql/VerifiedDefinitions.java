package dev.shunter.connector.mysql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.sql.jdbc.JdbcConnection;
import dev.shunter.connector.sql.jdbc.JdbcTable;
import dev.shunter.core.catalog.Table;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The result of {@code SHOW CREATE TABLE} for each table at its last comparison with {@code
 * information_schema}, which costs many times more. Thread-safe.
 */
final class VerifiedDefinitions {
  private static final int MAXIMUM_CHARACTER_COUNT = 8 << 20;
  private static final int ACCESS_DENIED_ERROR = 1142;
  private static final Pattern COUNTER = Pattern.compile("(?<= ENGINE=InnoDB) AUTO_INCREMENT=\\d+");

  private final Cache<Table, String> textsByTable =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAXIMUM_CHARACTER_COUNT)
          .<Table, String>weigher((_, text) -> text.length())
          .build();

  /**
   * Returns the entries of {@code tables} that need a comparison.
   *
   * @param lockScript locks {@code tables} and returns no rows. It runs in the same round trip
   */
  Set<Table> selectUnverifiedTables(JdbcConnection connection, String lockScript, Set<Table> tables)
      throws SQLException {
    Map<Table, String> expectedTexts = new LinkedHashMap<>(textsByTable.getAllPresent(tables));
    StringBuilder script = new StringBuilder(lockScript);
    expectedTexts.keySet().forEach(table -> script.append("; ").append(formatQuery(table)));
    List<List<String>> rows;
    try {
      rows = connection.queryRows(script.toString());
    } catch (SQLException exception) {
      // The user may have lost the privilege for SHOW CREATE TABLE, and kept those on columns.
      textsByTable.invalidateAll(tables);
      throw exception;
    }
    Set<Table> unverifiedTables = new HashSet<>(tables);
    int rowIndex = 0;
    for (Map.Entry<Table, String> expected : expectedTexts.entrySet()) {
      if (extractText(rows.get(rowIndex++)).equals(expected.getValue())) {
        unverifiedTables.remove(expected.getKey());
      }
    }
    return unverifiedTables;
  }

  /** Records a table that {@code connection} has locked, unless the user may not show it. */
  void recordTable(JdbcConnection connection, Table table) throws SQLException {
    try {
      textsByTable.put(table, extractText(connection.queryRows(formatQuery(table)).getFirst()));
    } catch (SQLException exception) {
      if (exception.getErrorCode() != ACCESS_DENIED_ERROR) {
        throw exception;
      }
    }
  }

  private static String formatQuery(Table table) {
    return "SHOW CREATE TABLE " + JdbcTable.getSqlTable(table).sqlName();
  }

  private static String extractText(List<String> row) {
    return COUNTER.matcher(row.get(1)).replaceFirst("");
  }
}
