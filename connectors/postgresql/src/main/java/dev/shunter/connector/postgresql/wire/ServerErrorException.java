package dev.shunter.connector.postgresql.wire;

import java.io.IOException;
import java.util.Set;

/** An ErrorResponse. The connection is closed after it, which also ends its transaction. */
public final class ServerErrorException extends IOException {
  static final String QUERY_CANCELED = "57014";
  static final String TOO_MANY_CONNECTIONS = "53300";

  private static final Set<String> CONNECTION_CLASSES = Set.of("08", "28", "3D");

  private final String code;
  private final String routine;
  private final boolean isStatementError;

  ServerErrorException(String code, String message, String routine, String severity) {
    super(message);
    // PgBouncer reports its limit of clients as a protocol violation.
    this.code = message.startsWith("no more connections allowed") ? TOO_MANY_CONNECTIONS : code;
    this.routine = routine;
    // A pooler's own errors name no routine.
    isStatementError = severity.equals("ERROR") && !routine.isEmpty();
  }

  static boolean isConnectionLimit(IOException exception) {
    return exception instanceof ServerErrorException error
        && error.code.equals(TOO_MANY_CONNECTIONS);
  }

  /** Returns the SQLSTATE. */
  public String getCode() {
    return code;
  }

  public String getErrorClass() {
    return code.substring(0, Math.min(2, code.length()));
  }

  /**
   * Tests whether the server refused or ended the session, rather than one statement. A foreign
   * table passes on the same SQLSTATEs from its own server.
   */
  boolean isConnectionFailure() {
    return !isStatementError
        && (CONNECTION_CLASSES.contains(getErrorClass()) || code.startsWith("57P"));
  }

  /**
   * Tests whether the transaction that exported a snapshot has ended. Its file is then missing, for
   * which older servers report 22023, or is about to be deleted.
   */
  boolean isEndedSnapshot() {
    return (routine.equals("ImportSnapshot") && code.equals("22023"))
        || (routine.equals("SetTransactionSnapshot") && code.equals("55000"));
  }

  /** Tests whether a schema change altered the result type of a prepared statement. */
  boolean isStalePreparedStatement() {
    return routine.startsWith("RevalidateCached");
  }
}
