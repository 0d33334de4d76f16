package dev.shunter.sql;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.List;

/** SQLSTATE 42P01, with the qualified names that the catalog lacks. */
public final class UndefinedRelationException extends SqlException {
  private final transient List<RelationName> candidateNames;

  public UndefinedRelationException(String message, List<RelationName> candidateNames) {
    super(SqlState.UNDEFINED_TABLE, message);
    this.candidateNames = candidateNames;
  }

  /** Returns the name in each schema that was searched. */
  public List<RelationName> getCandidateNames() {
    return candidateNames;
  }
}
