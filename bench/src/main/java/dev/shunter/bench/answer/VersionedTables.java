package dev.shunter.bench.answer;

import dev.shunter.sandbox.ReferenceDatabase;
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

/**
 * Lets a reference database answer in any combination of the backends' past states. Each written
 * table becomes a view of its row versions, which one setting per stream selects from.
 */
public final class VersionedTables {
  private static final int COMMITS_PER_BATCH = 200;

  /**
   * Versions share their key, so the index is no longer unique. The view gets the primary key,
   * which {@code GROUP BY} relies on; no DDL can do that.
   */
  private static final String CONVERSION =
      """
      ALTER TABLE {table} RENAME TO {name}_versions;
      ALTER TABLE {table}_versions ADD setting text, ADD first_state integer, ADD end_state integer;
      ALTER TABLE {table}_versions ALTER setting SET DEFAULT {setting}, ALTER first_state SET DEFAULT {state};
      CREATE VIEW {table} AS SELECT {columns} FROM {table}_versions
      WHERE (first_state IS NULL OR first_state <= current_setting(setting)::integer)
          AND (end_state IS NULL OR end_state > current_setting(setting)::integer);
      UPDATE pg_index SET indisunique = false, indisprimary = false WHERE indrelid = '{table}_versions'::regclass;
      UPDATE pg_constraint SET conrelid = '{table}'::regclass
      WHERE conrelid = '{table}_versions'::regclass AND contype = 'p'
      """;

  private VersionedTables() {}

  /** Converts {@code reference}, which holds state 0, and stores all commits of {@code history}. */
  public static void loadHistory(ReferenceDatabase reference, WriteHistory history) {
    List<TableDefinition> tables =
        history.getStreams().stream()
            .flatMap(List::stream)
            .flatMap(commit -> commit.changes().stream())
            .map(Change::getTable)
            .distinct()
            .toList();
    executePerTable(reference, tables, CONVERSION);
    Tasks.runConcurrently(
        "replay the commits in the reference",
        history.getStreams(),
        commits -> {
          try (Connection connection = reference.openConnection()) {
            replayCommits(connection, commits);
          }
        });
    executePerTable(reference, tables, "VACUUM ANALYZE {table}_versions");
  }

  /**
   * Returns the statement after which a session sees the first {@code commitCount} commits of a
   * stream.
   */
  static String formatSetState(String streamLabel, int commitCount) {
    return "SET state." + streamLabel + " = " + commitCount + ";";
  }

  private static void executePerTable(
      ReferenceDatabase reference, List<TableDefinition> tables, String template) {
    Tasks.runConcurrently(
        "prepare the reference's row versions",
        tables,
        table -> {
          try (Connection connection = reference.openConnection()) {
            Sql.executeStatement(connection, formatStatement(template, table));
          }
        });
  }

  private static void replayCommits(Connection connection, List<Commit> commits)
      throws SQLException {
    String label = commits.getFirst().label();
    Sql.executeStatement(connection, "SET replay.setting = 'state." + label + "'");
    StringBuilder script = new StringBuilder();
    for (int state = 1; state <= commits.size(); state++) {
      script.append(formatSetState(label, state));
      commits
          .get(state - 1)
          .changes()
          .forEach(change -> script.append(formatChange(change)).append(';'));
      if (state % COMMITS_PER_BATCH == 0 || state == commits.size()) {
        Sql.executeStatement(connection, script.toString());
        script.setLength(0);
      }
    }
  }

  private static String formatChange(Change change) {
    TableDefinition table = change.getTable();
    return switch (change) {
      case Change.Insert insert -> insert.formatSql();
      case Change.Delete delete ->
          formatStatement(
                  "UPDATE {table}_versions SET setting = {setting}, end_state = {state}", table)
              + formatCurrentVersions(delete.filter());
      case Change.Update update ->
          formatStatement(
                  "INSERT INTO {table}_versions SELECT {columns}, {setting}, first_state, {state} FROM {table}_versions",
                  table)
              + formatCurrentVersions(update.filter())
              + formatStatement(
                  "; UPDATE {table}_versions SET setting = {setting}, first_state = {state}, ",
                  table)
              + update.formatAssignments()
              + formatCurrentVersions(update.filter());
    };
  }

  private static String formatCurrentVersions(RowFilter filter) {
    return " WHERE end_state IS NULL AND " + filter.formatCondition();
  }

  private static String formatStatement(String template, TableDefinition table) {
    return template
        .replace("{table}", table.getQualifiedName())
        .replace("{name}", table.name())
        .replace("{state}", "current_setting({setting})::integer")
        .replace("{setting}", "current_setting('replay.setting')")
        .replace(
            "{columns}",
            Sql.quoteIdentifiers(table.columns().stream().map(ColumnDefinition::name).toList()));
  }
}
