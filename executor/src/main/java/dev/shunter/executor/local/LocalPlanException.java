package dev.shunter.executor.local;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;

/** A local run was abandoned, so that its query needs a searched plan. It reaches no client. */
public final class LocalPlanException extends SqlException {
  private final boolean isCovered;

  public LocalPlanException(boolean isCovered) {
    super(
        SqlState.INTERNAL_ERROR,
        isCovered ? "the local plan exceeded its limits" : "copies do not cover the query");
    this.isCovered = isCovered;
  }

  /** Tests whether copies had all rows, so that the run ended only for its cost. */
  public boolean isCovered() {
    return isCovered;
  }
}
