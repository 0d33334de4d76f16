package dev.shunter.core.connector;

import dev.shunter.core.concurrent.CancellationToken;
import java.util.Set;

/** A {@link CopySource} in which the right to read one part can end without a change of state. */
public interface PartRights {
  /** Tests whether that can happen at present. Does no I/O. */
  boolean hasPartRights();

  /**
   * Tests whether the backend lets all of {@code parts} be read, each at some time after {@code
   * earliestNanos}. The store holds one of its slots for this call.
   *
   * @throws dev.shunter.core.error.SqlException on any other failure; queries then send statements
   */
  boolean canReadParts(
      Set<?> parts, long earliestNanos, long deadlineNanos, CancellationToken cancellation);
}
