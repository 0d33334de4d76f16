package dev.shunter.sql.binder;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;

/** The query can be bound only after {@link BindingContext#enableRowMarkers}. */
public final class MissingRowMarkerException extends SqlException {
  private static final long serialVersionUID = 1L;

  MissingRowMarkerException() {
    super(
        SqlState.FEATURE_NOT_SUPPORTED,
        "a whole-row reference to this outer-joined relation is not supported");
  }
}
