package dev.shunter.bench.answer;

import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.engine.Change;
import dev.shunter.sandbox.engine.RowFilter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;

/**
 * Lets DuckDB answer in any combination of the backends' past states, from a dataset's files and
 * without a copy of them. Only the rows that were written are held in memory, as versions.
 */
public final class VersionedFiles implements AutoCloseable {
  /** The closest that DuckDB comes to PostgreSQL's semantics. */
  private static final String SETTINGS =
      """
      SET integer_division = true; SET default_null_order = 'NULLS_LAST_ON_ASC_FIRST_ON_DESC';
      SET parquet_metadata_cache = true
      """;

  private static final String CONVERSION =
      """
      CREATE TABLE {table}_versions AS
      SELECT *, NULL::text AS stream, NULL::integer AS first_state, NULL::integer AS end_state
      FROM (%1$s) WHERE %2$s;
      CREATE OR REPLACE VIEW {table} AS FROM (%1$s) WHERE NOT (%2$s)
      UNION ALL SELECT {columns} FROM {table}_versions
      WHERE coalesce(first_state <= %3$s, true) AND coalesce(end_state > %3$s, true)
      """;

  private final DuckDBConnection database;

  /** {@code dataset} holds state 0. */
  public VersionedFiles(Dataset dataset, WriteHistory history) throws SQLException {
    database = dataset.openDatabase().unwrap(DuckDBConnection.class);
    String currentState =
        history.getStreams().stream()
            .map(commits -> Sql.quoteLiteral(commits.getFirst().label()))
            .map(label -> "WHEN %1$s THEN getvariable(%1$s)".formatted(label))
            .collect(Collectors.joining(" ", "CASE stream ", " END"));
    for (Map.Entry<TableDefinition, List<Change>> entry :
        history.groupChangesByTable().entrySet()) {
      Sql.executeStatement(
          database,
          CommitReplay.formatStatement(CONVERSION, entry.getKey())
              .formatted(
                  dataset.formatQuery(entry.getKey()),
                  formatChangedRows(entry.getValue()),
                  currentState));
    }
    CommitReplay.replayHistory(this::openConnection, history);
  }

  public Connection openConnection() throws SQLException {
    Connection connection = database.duplicate();
    Sql.executeStatement(connection, SETTINGS);
    return connection;
  }

  @Override
  public void close() throws SQLException {
    database.close();
  }

  /** Selects at least the rows that {@code changes} update or delete, each by a key's value. */
  private static String formatChangedRows(List<Change> changes) {
    Map<String, String> valuesByColumn =
        changes.stream()
            .flatMap(
                change ->
                    switch (change) {
                      case Change.Insert _ -> Stream.<RowFilter>empty();
                      case Change.Update update -> Stream.of(update.filter());
                      case Change.Delete delete -> Stream.of(delete.filter());
                    })
            .map(filter -> filter.ranges().getFirst())
            .distinct()
            .collect(
                Collectors.groupingBy(
                    RowFilter.Range::columnName,
                    Collectors.mapping(
                        range -> Sql.quoteLiteral(range.low()), Collectors.joining(", "))));
    return valuesByColumn.entrySet().stream()
        .map(entry -> "%s IN (%s)".formatted(Sql.quoteIdentifier(entry.getKey()), entry.getValue()))
        .reduce((first, second) -> first + " OR " + second)
        .orElse("false");
  }
}
