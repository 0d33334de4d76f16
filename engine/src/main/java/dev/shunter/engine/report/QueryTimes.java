package dev.shunter.engine.report;

/**
 * Divides the time since a statement's arrival into contiguous phases, so that every delay of its
 * thread is part of one of them. Used by the session's thread.
 */
public final class QueryTimes {
  private final long arrivalNanos;
  private long phaseStartNanos;
  private long planningNanos;
  private long executionNanos;
  private long majorityNanos;

  QueryTimes(long arrivalNanos) {
    this.arrivalNanos = arrivalNanos;
    phaseStartNanos = arrivalNanos;
  }

  /** Ends a phase of reading, analyzing or planning the statement. */
  public void finishPlanning() {
    planningNanos += finishPhase();
  }

  /** Ends a phase of running plans. Its {@code connectionWaitNanos} belong to no phase. */
  public void finishExecution(long connectionWaitNanos) {
    executionNanos += finishPhase() - connectionWaitNanos;
  }

  /** Ends a wait for a majority of the planners. */
  public void finishMajorityWait() {
    majorityNanos += finishPhase();
  }

  /** Returns the time from the arrival to the end of the latest phase. */
  public long getElapsedNanos() {
    return phaseStartNanos - arrivalNanos;
  }

  public long getPlanningNanos() {
    return planningNanos;
  }

  public long getExecutionNanos() {
    return executionNanos;
  }

  public long getMajorityNanos() {
    return majorityNanos;
  }

  private long finishPhase() {
    long previousStartNanos = phaseStartNanos;
    phaseStartNanos = System.nanoTime();
    return phaseStartNanos - previousStartNanos;
  }
}
