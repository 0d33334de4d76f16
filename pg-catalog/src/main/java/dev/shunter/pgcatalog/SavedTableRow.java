package dev.shunter.pgcatalog;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code shunter.saved_tables}.
 *
 * @param byteCount the size of the table's files
 * @param changedAt the time of its last commit of rows
 * @param refreshSeconds null unless it is a materialized view with data and an interval
 */
public record SavedTableRow(
    String schemaName,
    String tableName,
    String owner,
    boolean isMaterializedView,
    long rowCount,
    long byteCount,
    Instant changedAt,
    @Nullable Double refreshSeconds) {
  /** A session, which lists all committed tables, whoever may read them. */
  public interface Source {
    List<SavedTableRow> listSavedTables();
  }

  static List<SavedTableRow> listReadableRows(SessionContext session) {
    return ((Source) session)
        .listSavedTables().stream()
            .filter(row -> session.getUser().canReadRelation(row.schemaName, row.tableName))
            .toList();
  }
}
