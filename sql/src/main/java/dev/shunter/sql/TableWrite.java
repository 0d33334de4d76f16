package dev.shunter.sql;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sql.syntax.Write;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What a statement does with the result of its template. That result has one value for each of
 * {@code columnIndexes}, without the column's modifiers, and then one boolean for each of {@code
 * defaultIndexes}, which selects the column's default instead. For UPDATE and DELETE it ends with
 * the number of the table's row, by which it is sorted.
 */
public record TableWrite(
    Kind kind,
    Table table,
    List<Integer> columnIndexes,
    List<Integer> defaultIndexes,
    Write.Options options) {
  public enum Kind {
    INSERT,
    UPDATE,
    DELETE
  }

  /** Creates the error of a command that would change a backend, a view or a system table. */
  public static SqlException createReadOnlyError(String command) {
    return new SqlException(
            SqlState.READ_ONLY_SQL_TRANSACTION,
            "cannot execute " + command + ": only the tables created in Shunter are writable")
        .withHint("Backends, views and system tables are read-only in Shunter.");
  }

  /** Returns the indexes in {@code table} of {@code columnNames}, or all if there are none. */
  public static List<Integer> findColumnIndexes(Table table, List<String> columnNames) {
    List<String> names = table.columns().stream().map(TableColumn::name).toList();
    Set<Integer> indexes = new LinkedHashSet<>();
    for (String name : columnNames.isEmpty() ? names : columnNames) {
      if (!names.contains(name)) {
        throw new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "column \"%s\" of relation \"%s\" does not exist".formatted(name, table.name()));
      }
      if (!indexes.add(names.indexOf(name))) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
    }
    return List.copyOf(indexes);
  }
}
