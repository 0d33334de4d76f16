package dev.shunter.sql;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;

/** SQLSTATE 42703, with what a backend that infers its schema needs to search for the column. */
public final class UndefinedColumnException extends SqlException {
  private final String columnName;
  private final transient List<Table> candidateTables;
  private final transient List<RelationName> enclosingViews = new ArrayList<>();

  public UndefinedColumnException(String message, String columnName, List<Table> candidateTables) {
    super(SqlState.UNDEFINED_COLUMN, message);
    this.columnName = columnName;
    this.candidateTables = candidateTables;
  }

  public void addEnclosingView(RelationName view) {
    enclosingViews.add(view);
  }

  /** Returns the views whose definitions name the column, directly or through other views. */
  public List<RelationName> getEnclosingViews() {
    return enclosingViews;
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
