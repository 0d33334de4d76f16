package dev.shunter.connector.lake.table;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;

/** Some files do not form a table that can be read exactly. The message is the reason. */
public final class UnservedTableException extends SqlException {
  public UnservedTableException(String reason) {
    super(SqlState.FDW_ERROR, reason);
  }
}
