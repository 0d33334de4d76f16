package dev.shunter.sandbox.engine;

import static java.util.Objects.requireNonNull;

import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one table, with values in the order of its columns, in JDBC's and java.time's classes.
 */
public record TableRows(TableDefinition table, List<@Nullable Object[]> rows) {
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS");

  /** Reads a repeatable random sample of at most {@code rowCount} rows. */
  public static TableRows readSample(Dataset dataset, TableDefinition table, int rowCount)
      throws SQLException {
    return readRows(
        table, dataset.formatQuery(table) + " USING SAMPLE " + rowCount + " ROWS (reservoir, 1)");
  }

  /** Reads the rows of a DuckDB query that has the columns of {@code table}. */
  public static TableRows readRows(TableDefinition table, String query) throws SQLException {
    List<@Nullable Object[]> rows = Collections.synchronizedList(new ArrayList<>());
    RowBatches.loadRows(query, rows::addAll);
    return new TableRows(table, List.copyOf(rows));
  }

  /** Returns an INSERT statement for PostgreSQL and DuckDB. */
  String formatInsert() {
    return "INSERT INTO " + table.getQuotedName() + " VALUES " + formatValues("");
  }

  /** Returns the rows of a VALUES list, with {@code suffix} after each one's last value. */
  public String formatValues(String suffix) {
    return rows.stream()
        .map(
            row ->
                Arrays.stream(row)
                    .map(TableRows::formatLiteral)
                    .collect(Collectors.joining(", ", "(", suffix + ")")))
        .collect(Collectors.joining(", "));
  }

  /** Returns the first row's value in {@code columnName}, which must not be NULL. */
  Object getFirstValue(String columnName) {
    return requireNonNull(rows.getFirst()[table.getColumnIndex(columnName)]);
  }

  static String formatLiteral(@Nullable Object value) {
    return switch (value) {
      case null -> "NULL";
      case Number _, Boolean _ -> value.toString();
      case LocalDateTime time -> Sql.quoteLiteral(TIMESTAMP_FORMAT.format(time));
      default -> Sql.quoteLiteral(value);
    };
  }
}
