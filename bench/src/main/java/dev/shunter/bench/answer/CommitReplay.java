package dev.shunter.bench.answer;

import dev.shunter.sandbox.data.ColumnDefinition;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.engine.Change;
import dev.shunter.sandbox.engine.RowFilter;
import dev.shunter.sandbox.support.Tasks;
import dev.shunter.sandbox.write.Commit;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;

/**
 * Stores commits as row versions, in PostgreSQL or DuckDB. A table {@code NAME_versions} has the
 * columns of {@code NAME}, then {@code stream}, {@code first_state} and {@code end_state}: the
 * label of the stream that wrote the row, and the numbers of the commits that added and removed the
 * version. Each of the three is NULL if there is none.
 */
final class CommitReplay {
  private static final int COMMITS_PER_BATCH = 200;

  private CommitReplay() {}

  /** The tables of versions must hold the initial rows that {@code history} changes. */
  static void replayHistory(Callable<Connection> reference, WriteHistory history) {
    Tasks.runConcurrently(
        "replay the commits in the reference",
        history.getStreams(),
        commits -> {
          try (Connection connection = reference.call()) {
            replayCommits(connection, commits);
          }
        });
  }

  /** Replaces {@code {table}}, {@code {name}} and {@code {columns}}. */
  static String formatStatement(String template, TableDefinition table) {
    return template
        .replace("{table}", table.getQualifiedName())
        .replace("{name}", table.name())
        .replace(
            "{columns}",
            Sql.quoteIdentifiers(table.columns().stream().map(ColumnDefinition::name).toList()));
  }

  private static void replayCommits(Connection connection, List<Commit> commits)
      throws SQLException {
    String stream = Sql.quoteLiteral(commits.getFirst().label());
    StringBuilder script = new StringBuilder();
    for (int state = 1; state <= commits.size(); state++) {
      for (Change change : commits.get(state - 1).changes()) {
        script.append(formatChange(change, stream, state)).append(';');
      }
      if (state % COMMITS_PER_BATCH == 0 || state == commits.size()) {
        Sql.executeStatement(connection, "BEGIN; " + script + " COMMIT");
        script.setLength(0);
      }
    }
  }

  private static String formatChange(Change change, String stream, int state) {
    TableDefinition table = change.getTable();
    String setStream = "UPDATE {table}_versions SET stream = " + stream;
    return switch (change) {
      case Change.Insert insert ->
          formatStatement("INSERT INTO {table}_versions VALUES ", table)
              + insert.rows().formatValues(", %s, %d, NULL".formatted(stream, state));
      case Change.Delete delete ->
          formatStatement(setStream + ", end_state = " + state, table)
              + formatCurrentVersions(delete.filter());
      case Change.Update update ->
          formatStatement(
                  "INSERT INTO {table}_versions SELECT {columns}, %s, first_state, %d FROM {table}_versions"
                      .formatted(stream, state),
                  table)
              + formatCurrentVersions(update.filter())
              + formatStatement("; " + setStream + ", first_state = " + state + ", ", table)
              + update.formatAssignments()
              + formatCurrentVersions(update.filter());
    };
  }

  private static String formatCurrentVersions(RowFilter filter) {
    return " WHERE end_state IS NULL AND " + filter.formatCondition();
  }
}
