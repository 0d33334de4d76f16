package dev.shunter.sql.rewrite;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;

/** The refusal of a closed view that reads a setting, with which a reader could filter its rows. */
public final class ClosedViewException extends SqlException {
  private final String hazard;

  ClosedViewException(String hazard) {
    super(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied for a view that uses current_setting, since "
            + hazard
            + " can fail on a row that it hides; this needs grants on the view's tables,"
            + " or the view option security_barrier = false");
    this.hazard = hazard;
  }

  /** Describes what can fail on a hidden row. */
  public String getHazard() {
    return hazard;
  }
}
