package dev.shunter.core.connector;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/** A backend is dead, frozen or unreachable. Such a run never trains the model. */
public final class BackendUnavailableException extends SqlException {
  private final String backend;
  private final String reason;

  public BackendUnavailableException(String backend, String reason, @Nullable Throwable cause) {
    super(
        SqlState.FDW_UNABLE_TO_ESTABLISH_CONNECTION,
        "backend \"" + backend + "\" is unreachable: " + reason,
        cause);
    this.backend = backend;
    this.reason = reason;
  }

  public String getBackend() {
    return backend;
  }

  /** Returns the message without the backend's name. */
  public String getReason() {
    return reason;
  }
}
