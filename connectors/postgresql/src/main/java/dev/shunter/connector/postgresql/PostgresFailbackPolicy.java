package dev.shunter.connector.postgresql;

import dev.shunter.connector.sql.network.FailoverConnector;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.error.SqlException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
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

  private final Set<Connector> comparedHosts = ConcurrentHashMap.newKeySet();

  /**
   * The hosts that {@link #isUnusedCopy} accepts. They are compared again, also after a restart.
   */
  private final Set<Connector> promotedCopies = ConcurrentHashMap.newKeySet();

  /** The state with the latest timeline that any host has reported, other than a promoted copy. */
  private final Map<Long, ReplicationState> latestStatesBySystemId = new ConcurrentHashMap<>();

  @Override
  public boolean isCompared(Connector other) {
    return comparedHosts.contains(other);
  }

  @Override
  public boolean isFormerPrimary(Connector candidate) {
    return findState(candidate) instanceof ReplicationState state
        && !recordState(state).isStandby()
        && hasSeenSuccessor(state);
  }

  private boolean hasSeenSuccessor(ReplicationState state) {
    return latestStatesBySystemId.getOrDefault(state.systemId(), state).succeeds(state);
  }

  @Override
  public void recordFailover(Connector current, boolean hasLeftFirstHost) {
    comparedHosts.clear();
    promotedCopies.clear();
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
        && !hasSeenSuccessor(firstState)
        && findSuccessor(first, others, true) == null;
  }

  @Override
  public @Nullable Connector findSuccessor(Connector candidate, List<Connector> others) {
    return findSuccessor(candidate, others, false);
  }

  /**
   * Prefers the latest timeline, and on it the primary.
   *
   * @param hasFailed whether {@code candidate} is known to have failed, so that any promoted server
   *     is its successor
   */
  private @Nullable Connector findSuccessor(
      Connector candidate, List<Connector> others, boolean hasFailed) {
    ReplicationState former = others.isEmpty() ? null : findState(candidate);
    if (former == null) {
      return null;
    }
    if (recordState(former).isStandby()) {
      return hasSeenSuccessor(former) ? findLatestPrimary(former, others) : null;
    }
    Map<Connector, ReplicationState> states = new ConcurrentHashMap<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Connector other : others) {
        threads.execute(
            () -> {
              if (findState(other) instanceof ReplicationState state) {
                if (!hasFailed && isUnusedCopy(other, state, former)) {
                  promotedCopies.add(other);
                  return;
                }
                promotedCopies.remove(other);
                comparedHosts.add(other);
                if (recordState(state).succeeds(former)) {
                  states.put(other, state);
                }
              }
            });
      }
    }
    return states.entrySet().stream()
        .max(
            Map.Entry.comparingByValue(
                Comparator.comparingLong(ReplicationState::timeline)
                    .thenComparing(state -> !state.isStandby())))
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  /** A standby can keep following a former primary, and then never gets the later commits. */
  private @Nullable Connector findLatestPrimary(ReplicationState standby, List<Connector> others) {
    return others.stream()
        .filter(
            other ->
                findState(other) instanceof ReplicationState state
                    && !state.isStandby()
                    && state.succeeds(standby)
                    && !hasSeenSuccessor(state))
        .findFirst()
        .orElse(null);
  }

  /**
   * Tests whether {@code host} was promoted while {@code primary} ran, and has since ended no more
   * writing transactions than that. Both servers continue the ids of their common history.
   */
  private boolean isUnusedCopy(Connector host, ReplicationState state, ReplicationState primary) {
    return state.succeeds(primary)
        && (promotedCopies.contains(host) || state.wasPromotedBeside(primary))
        && state.nextTransactionId() <= primary.nextTransactionId();
  }

  private @Nullable ReplicationState findState(Connector connector) {
    try {
      connector.checkHealth();
      return ((PostgresConnector) connector).readReplicationState();
    } catch (SqlException failure) {
      LOGGER.debug("Could not read the replication state of a host", failure);
      return null;
    }
  }

  private ReplicationState readState(Connector connector) {
    return recordState(((PostgresConnector) connector).readReplicationState());
  }

  private ReplicationState recordState(ReplicationState state) {
    latestStatesBySystemId.merge(
        state.systemId(), state, (latest, next) -> next.succeeds(latest) ? next : latest);
    return state;
  }
}
