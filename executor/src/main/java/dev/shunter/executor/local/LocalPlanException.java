package dev.shunter.executor.local;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.segments.read.ReadIndexes;

/** A local run was abandoned, so that its query needs a searched plan. It reaches no client. */
public final class LocalPlanException extends SqlException {
  private final boolean isCovered;
  private transient ReadIndexes readIndexes = ReadIndexes.NONE;

  public LocalPlanException(boolean isCovered) {
    super(
        SqlState.INTERNAL_ERROR,
        isCovered ? "the local plan exceeded its limits" : "copies do not cover the query");
    this.isCovered = isCovered;
  }

  public LocalPlanException withReadIndexes(ReadIndexes indexes) {
    readIndexes = indexes;
    return this;
  }

  public ReadIndexes getReadIndexes() {
    return readIndexes;
  }

  /** Tests whether copies had all rows, so that the run ended only for its cost. */
  public boolean isCovered() {
    return isCovered;
  }
}
