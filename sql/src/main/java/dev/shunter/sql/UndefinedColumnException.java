package dev.shunter.sql;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.List;

/** SQLSTATE 42703, with what a backend that infers its schema needs to search for the column. */
public final class UndefinedColumnException extends SqlException {
  private final String columnName;
  private final transient List<Table> candidateTables;

  public UndefinedColumnException(String message, String columnName, List<Table> candidateTables) {
    super(SqlState.UNDEFINED_COLUMN, message);
    this.columnName = columnName;
    this.candidateTables = candidateTables;
  }

  public String getColumnName() {
    return columnName;
  }

  /**
   * Returns every table that the statement had resolved, which includes those in the name's scope.
   */
  public List<Table> getCandidateTables() {
    return candidateTables;
  }
}
