package dev.shunter.core.error;

import org.jspecify.annotations.Nullable;

/** An error that is reported to the client with a SQLSTATE. */
public class SqlException extends RuntimeException {
  private final SqlState state;
  private int position;
  private @Nullable String hint;
  private boolean isFromJoinKey;
  private @Nullable String detail;
  private @Nullable String context;

  public SqlException(SqlState state, String message) {
    this(state, message, null);
  }

  public SqlException(SqlState state, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.state = state;
  }

  /** Creates the 0A000 error that names an unsupported construct. */
  public static SqlException createUnsupported(String construct) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, construct + " is not supported");
  }

  /** Creates the 21000 error of a scalar subquery. */
  public static SqlException createCardinalityViolation() {
    return new SqlException(
        SqlState.CARDINALITY_VIOLATION,
        "more than one row returned by a subquery used as an expression");
  }

  public static SqlException createStatementTimeout() {
    return new SqlException(
        SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
  }

  public SqlState getState() {
    return state;
  }

  /** Returns the one-based character position in the statement text, or 0 if there is none. */
  public int getPosition() {
    return position;
  }

  public @Nullable String getHint() {
    return hint;
  }

  /** Tests whether a join raised this error while it computed its keys for an input row. */
  public boolean isFromJoinKey() {
    return isFromJoinKey;
  }

  /** Sets {@link #isFromJoinKey} and returns this exception. */
  public SqlException markFromJoinKey() {
    isFromJoinKey = true;
    return this;
  }

  /** Sets the one-based character position and returns this exception. */
  public SqlException withPosition(int position) {
    this.position = position;
    return this;
  }

  public @Nullable String getDetail() {
    return detail;
  }

  /** Sets the detail, which only the client receives, and returns this exception. */
  public SqlException withDetail(String detail) {
    this.detail = detail;
    return this;
  }

  public @Nullable String getContext() {
    return context;
  }

  /** Sets where the error arose, such as a line of COPY data, and returns this exception. */
  public SqlException withContext(String context) {
    this.context = context;
    return this;
  }

  /** Sets the hint and returns this exception. */
  public SqlException withHint(String hint) {
    this.hint = hint;
    return this;
  }
}
