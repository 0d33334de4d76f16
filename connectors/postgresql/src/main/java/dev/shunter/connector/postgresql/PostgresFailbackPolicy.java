package dev.shunter.connector.postgresql;

import dev.shunter.connector.sql.network.FailoverConnector;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import java.util.List;

/**
 * Allows the return from a standby to its primary. After a promotion, the former primary lacks
 * commits, although it may restart as a primary.
 */
final class PostgresFailbackPolicy implements FailoverConnector.FailbackPolicy {
  @Override
  public boolean allowsFailback(Connector current, Connector first, List<Connector> others) {
    ReplicationState currentState = readState(current);
    if (!currentState.isStandby()) {
      return false;
    }
    first.checkNewConnection();
    ReplicationState firstState = readState(first);
    return firstState.canBePrimaryOf(currentState)
        && others.stream().noneMatch(other -> isPromoted(other, firstState.timeline()));
  }

  private static boolean isPromoted(Connector connector, long formerTimeline) {
    try {
      connector.checkHealth();
      ReplicationState state = readState(connector);
      return !state.isStandby() && state.timeline() > formerTimeline;
    } catch (BackendUnavailableException _) {
      return false;
    }
  }

  private static ReplicationState readState(Connector connector) {
    return ((PostgresConnector) connector).readReplicationState();
  }
}
