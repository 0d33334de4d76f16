package dev.shunter.server.session;

import dev.shunter.core.error.OpaqueTypeException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.error.ViewTypeException;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Removes from a running query's error whatever can quote a row or a column that a view hides. */
final class ErrorRedaction {
  /** Shunter's own messages for these states name only limits, sizes, settings and grants. */
  private static final Set<SqlState> SAFE_STATES =
      EnumSet.of(
          SqlState.CARDINALITY_VIOLATION,
          SqlState.INSUFFICIENT_PRIVILEGE,
          SqlState.INSUFFICIENT_RESOURCES,
          SqlState.DISK_FULL,
          SqlState.OUT_OF_MEMORY,
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          SqlState.STATEMENT_TOO_COMPLEX,
          SqlState.QUERY_CANCELED,
          SqlState.ADMIN_SHUTDOWN,
          SqlState.CANNOT_CONNECT_NOW);

  private ErrorRedaction() {}

  /**
   * Returns {@code error} if it is known to be safe, and otherwise only its state and the one of
   * {@code backendNames} that it concerns. A backend's message can quote a file or a partition.
   */
  static SqlException redactError(SqlException error, List<String> backendNames) {
    String backend =
        backendNames.stream()
            .map(name -> "backend \"" + name + "\"")
            .filter(String.valueOf(error.getMessage())::contains)
            .findFirst()
            .orElse(null);
    SqlState state = error.getState();
    if (error instanceof OpaqueTypeException
        || error instanceof ViewTypeException
        || (backend == null && SAFE_STATES.contains(state))) {
      return error;
    }
    String condition = state.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    String message = backend == null ? condition : condition + " in " + backend;
    return new SqlException(
            state,
            backend != null && state == SqlState.FDW_UNABLE_TO_ESTABLISH_CONNECTION
                ? backend + " is unreachable"
                : message)
        .withHint("The full message is shown only to users with grants on the view's tables.");
  }
}
