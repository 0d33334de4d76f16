package dev.shunter.core.error;

/** A 53200 of planning that has itself taken most of the memory that any statement can reserve. */
public final class OversizedPlanningException extends SqlException {
  public OversizedPlanningException(SqlException cause) {
    super(cause.getState(), String.valueOf(cause.getMessage()), cause);
  }
}
