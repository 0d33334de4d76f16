package dev.shunter.executor.memory;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;

/** An operator lacks memory for state that cannot spill. Another plan may not need that state. */
public final class QueryMemoryException extends SqlException {
  public QueryMemoryException(String message) {
    super(SqlState.OUT_OF_MEMORY, message);
  }
}
