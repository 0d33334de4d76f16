package dev.shunter.sql.parser;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;

/** INTO in a query. If that query is the whole statement, {@link SelectIntoParser} accepts it. */
public final class MisplacedIntoException extends SqlException {
  MisplacedIntoException(int offset) {
    super(SqlState.SYNTAX_ERROR, "SELECT ... INTO is not allowed here");
    withPosition(offset + 1);
  }
}
