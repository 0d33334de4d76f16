package dev.shunter.core.connector;

import dev.shunter.core.concurrent.CancellationToken;
import java.util.Set;

/**
 * A {@link CopySource} in which the right to read one part can end without a change of state. A run
 * checks each part that it uses, and at least one of each table. So a barrier may leave that right
 * unchecked, except for its joint scopes, by which a copy that no query reads loses it too.
 */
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
