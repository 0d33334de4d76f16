package dev.shunter.core.connector;

import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The arguments of a barrier that several queries share.
 *
 * @param jointScopes the subset of {@code scopes} whose states must belong to one instant. An
 *     engine without snapshots needs further requests to prove that
 * @param deadlineNanos the {@link System#nanoTime} at which the call must throw
 * @param earlyStates accepts, from any thread, states that are proven each by itself before the
 *     call returns. Queries that read only one such scope then wait no longer
 */
public record BarrierRequest(
    Set<CopySource.Scope> scopes,
    Set<CopySource.Scope> jointScopes,
    long deadlineNanos,
    SpareConnections spareConnections,
    Consumer<Map<CopySource.Scope, TableState>> earlyStates) {
  /** Requests one instant for all {@code scopes}, on one connection. */
  public static BarrierRequest createJoint(Set<CopySource.Scope> scopes, long deadlineNanos) {
    return new BarrierRequest(scopes, scopes, deadlineNanos, SpareConnections.NONE, _ -> {});
  }
}
