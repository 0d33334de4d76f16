package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.data.Sql;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Writes with SQL text that PostgreSQL and DuckDB both accept. */
@FunctionalInterface
interface SqlWriteSession extends WriteSession {
  /** Runs statements that are separated by semicolons as one transaction. */
  void executeTransaction(String statements) throws Exception;

  @Override
  default void insertRows(List<TableRows> batches) throws Exception {
    executeTransaction(
        batches.stream().map(TableRows::formatInsert).collect(Collectors.joining("; ")));
  }

  @Override
  default void updateRow(TableRows row, String columnName) throws Exception {
    UnaryOperator<String> formatEquality =
        name ->
            Sql.quoteIdentifier(name) + " = " + TableRows.formatLiteral(row.getFirstValue(name));
    executeTransaction(
        "UPDATE %s SET %s WHERE %s"
            .formatted(
                row.table().getQuotedName(),
                formatEquality.apply(columnName),
                row.table().primaryKey().stream()
                    .map(formatEquality)
                    .collect(Collectors.joining(" AND "))));
  }
}
