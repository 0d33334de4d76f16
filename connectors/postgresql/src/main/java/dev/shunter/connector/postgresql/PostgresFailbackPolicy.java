package dev.shunter.connector.postgresql;

import dev.shunter.connector.sql.network.FailoverConnector;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.error.SqlException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allows the return from a standby to its primary. After a promotion, the former primary lacks
 * commits, although it may restart as a primary.
 */
final class PostgresFailbackPolicy implements FailoverConnector.StatefulFailbackPolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresFailbackPolicy.class);
  private static final long UNKNOWN_POSITION = -1;

  /** The standby's WAL position when the first host failed. */
  private volatile long failoverPosition = UNKNOWN_POSITION;

  /** The first host's WAL position when it responded again. */
  private volatile long returnPosition = UNKNOWN_POSITION;

  @Override
  public void recordFailover(Connector current, boolean hasLeftFirstHost) {
    failoverPosition = UNKNOWN_POSITION;
    returnPosition = UNKNOWN_POSITION;
    try {
      if (hasLeftFirstHost) {
        failoverPosition = readState(current).walPosition();
      }
    } catch (SqlException failure) {
      LOGGER.debug("Could not read the WAL position after a failover", failure);
    }
  }

  @Override
  public boolean allowsFailback(Connector current, Connector first, List<Connector> others) {
    ReplicationState currentState = readState(current);
    if (!currentState.isStandby()) {
      return false;
    }
    first.checkNewConnection();
    ReplicationState firstState = readState(first);
    if (returnPosition == UNKNOWN_POSITION) {
      returnPosition = firstState.walPosition();
    }
    // WAL that arrived after the failover may be of a promoted server, whose timeline shows late.
    boolean hasOnlyWalOfFirstHost =
        currentState.walPosition() == failoverPosition
            || currentState.walPosition() >= returnPosition;
    return hasOnlyWalOfFirstHost
        && firstState.canBePrimaryOf(currentState)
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
