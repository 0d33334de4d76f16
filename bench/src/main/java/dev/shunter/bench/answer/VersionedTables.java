package dev.shunter.bench.answer;

import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.util.List;

/**
 * Lets PostgreSQL answer in any combination of the backends' past states. Each written table
 * becomes a view of its row versions, which one setting per stream selects from.
 *
 * <p>When a query tests a version whose visibility differs among the searched states, the view
 * reports the commit that causes this. A state that differs only in other commits would lead to the
 * same execution, and so to the same answer.
 */
public final class VersionedTables {
  /** Its cost places it after a query's own conditions, which leave fewer commits to report. */
  private static final String VISIBILITY_FUNCTION =
      """
      CREATE OR REPLACE FUNCTION test_and_report_version(stream text, first_state integer, end_state integer)
      RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE COST 10 AS $$
      DECLARE
          state integer := current_setting('state.' || stream);
      BEGIN
          IF first_state > current_setting('lowest.' || stream)::integer THEN
              RAISE NOTICE '% %', stream, first_state;
          END IF;
          IF end_state <= current_setting('highest.' || stream)::integer THEN
              RAISE NOTICE '% %', stream, end_state;
          END IF;
          RETURN coalesce(first_state <= state, true) AND coalesce(end_state > state, true);
      END $$
      """;

  /**
   * Versions share their key, so the index is no longer unique. The view gets the primary key,
   * which {@code GROUP BY} relies on; no DDL can do that.
   */
  private static final String CONVERSION =
      """
      ALTER TABLE {table} RENAME TO {name}_versions;
      ALTER TABLE {table}_versions ADD stream text, ADD first_state integer, ADD end_state integer;
      CREATE VIEW {table} AS SELECT {columns} FROM {table}_versions
      WHERE stream IS NULL OR CASE
          WHEN end_state <= current_setting('lowest.' || stream)::integer
              OR first_state > current_setting('highest.' || stream)::integer THEN false
          WHEN first_state > current_setting('lowest.' || stream)::integer
              OR end_state <= current_setting('highest.' || stream)::integer
              THEN test_and_report_version(stream, first_state, end_state)
          ELSE true END;
      UPDATE pg_index SET indisunique = false, indisprimary = false WHERE indrelid = '{table}_versions'::regclass;
      UPDATE pg_constraint SET conrelid = '{table}'::regclass
      WHERE conrelid = '{table}_versions'::regclass AND contype = 'p'
      """;

  private static final String RESTORATION =
      """
      DO $$ BEGIN IF to_regclass('{table}_versions') IS NOT NULL THEN
          DELETE FROM {table}_versions WHERE first_state IS NOT NULL;
          UPDATE pg_index SET indisunique = true, indisprimary = true
          WHERE indexrelid IN (SELECT conindid FROM pg_constraint WHERE conrelid = '{table}'::regclass);
          UPDATE pg_constraint SET conrelid = '{table}_versions'::regclass WHERE conrelid = '{table}'::regclass;
          DROP VIEW {table};
          ALTER TABLE {table}_versions DROP stream, DROP first_state, DROP end_state;
          ALTER TABLE {table}_versions RENAME TO {name};
      END IF; END $$
      """;

  private VersionedTables() {}

  /** Converts {@code reference}, which holds state 0, and stores all commits of {@code history}. */
  public static void loadHistory(ReferenceDatabase reference, WriteHistory history) {
    List<TableDefinition> tables = List.copyOf(history.groupChangesByTable().keySet());
    Tasks.runStep(
        "create a function in the reference",
        () -> {
          try (Connection connection = reference.openConnection()) {
            Sql.executeStatement(connection, VISIBILITY_FUNCTION);
          }
        });
    executePerTable(reference, tables, CONVERSION);
    CommitReplay.replayHistory(reference::openConnection, history);
    executePerTable(reference, tables, "VACUUM ANALYZE {table}_versions");
  }

  /** Returns those of {@code tables} that {@link #loadHistory} has converted to state 0. */
  public static void removeHistory(ReferenceDatabase reference, List<TableDefinition> tables) {
    executePerTable(reference, tables, RESTORATION);
  }

  private static void executePerTable(
      ReferenceDatabase reference, List<TableDefinition> tables, String template) {
    Tasks.runConcurrently(
        "prepare the reference's row versions",
        tables,
        table -> {
          try (Connection connection = reference.openConnection()) {
            Sql.executeStatement(connection, CommitReplay.formatStatement(template, table));
          }
        });
  }
}
