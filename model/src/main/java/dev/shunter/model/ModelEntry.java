package dev.shunter.model;

/** An entry of a {@link BoundedTable}. */
public interface ModelEntry {
  /** An entry is retained this many times longer than the execution that it describes takes. */
  double RETENTION_PER_COST = 10_000;

  /** Returns the {@linkplain ModelClock model time} of the last update. */
  long updateTime();

  /** Returns the duration of the work that the entry helps to plan. */
  double getCostNanos();

  /** Tests whether every learned value is finite and within its domain. */
  boolean isValid();

  /** Returns the eviction priority, which ranks a rare long query above recent short ones. */
  default double getRetentionTime() {
    return updateTime() + RETENTION_PER_COST * getCostNanos() / 1e6;
  }
}
