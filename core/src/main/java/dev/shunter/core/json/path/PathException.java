package dev.shunter.core.json.path;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;

/** An error in the data, which a filter turns into unknown, and which {@code silent} suppresses. */
final class PathException extends SqlException {
  private static final long serialVersionUID = 1L;

  PathException(SqlState state, String message) {
    super(state, message);
  }
}
