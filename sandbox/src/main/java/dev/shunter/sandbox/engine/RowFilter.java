package dev.shunter.sandbox.engine;

import static java.util.Objects.requireNonNull;

import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the rows of {@code table} that lie in all {@code ranges}. */
public record RowFilter(TableDefinition table, List<Range> ranges) {
  /** The values of a column from {@code low} to {@code high}, inclusive. */
  public record Range(String columnName, Object low, Object high) {
    boolean isEquality() {
      return low.equals(high);
    }
  }

  /**
   * Selects the rows whose {@code columnNames} lie between those of {@code first} and {@code last}.
   */
  public static RowFilter createBetween(
      TableDefinition table,
      List<String> columnNames,
      @Nullable Object[] first,
      @Nullable Object[] last) {
    // The lake finds its objects by the partition column.
    return new RowFilter(
        table,
        Stream.concat(columnNames.stream(), Stream.ofNullable(table.partitionColumn()))
            .distinct()
            .map(
                name -> {
                  int index = table.getColumnIndex(name);
                  return new Range(name, requireNonNull(first[index]), requireNonNull(last[index]));
                })
            .toList());
  }

  public static RowFilter createEqual(
      TableDefinition table, List<String> columnNames, @Nullable Object[] row) {
    return createBetween(table, columnNames, row, row);
  }

  /** Returns a condition for PostgreSQL, ClickHouse and DuckDB. */
  public String formatCondition() {
    return ranges.stream()
        .map(
            range ->
                (range.isEquality() ? "%s = %s" : "%s BETWEEN %s AND %s")
                    .formatted(
                        Sql.quoteIdentifier(range.columnName()),
                        TableRows.formatLiteral(range.low()),
                        TableRows.formatLiteral(range.high())))
        .collect(Collectors.joining(" AND "));
  }
}
