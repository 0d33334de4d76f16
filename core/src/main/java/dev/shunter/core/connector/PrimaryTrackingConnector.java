package dev.shunter.core.connector;

import java.util.List;
import java.util.function.Predicate;

/**
 * A connector that reads only the one of its hosts that the cluster has accepted as the primary.
 */
public interface PrimaryTrackingConnector extends Connector {
  /**
   * A server process that was seen as a primary. The catalog stores this record.
   *
   * @param host the configured address at which it was seen, with the port
   * @param systemId equal on all physical copies of a server
   * @param timeline increases with each promotion
   * @param startMicros when the process started; it is only compared for equality
   */
  record Primary(String host, long systemId, long timeline, long startMicros) {
    /** Tests whether {@code other} is the same process, possibly at another address. */
    public boolean isSameProcess(Primary other) {
      return systemId == other.systemId
          && timeline == other.timeline
          && startMicros == other.startMicros;
    }

    /** Tests whether this is a copy of {@code other}'s system, on its timeline or a later one. */
    public boolean canContinue(Primary other) {
      return systemId == other.systemId && timeline >= other.timeline;
    }
  }

  /** The recorded primaries of one backend: the accepted one, or several in a conflict. */
  interface PrimaryStore {
    /** Does no I/O. */
    List<Primary> getPrimaries();

    /** Returns the latest processes against which a conflict or a reset was decided. */
    default List<Primary> getDismissedPrimaries() {
      return List.of();
    }

    /** Returns false until this planner has the catalog and all members can read the record. */
    boolean isWritable();

    /**
     * Commits {@code updated} and returns true, unless the record differs from {@code expected}.
     */
    boolean replacePrimaries(List<Primary> expected, List<Primary> updated);
  }

  /**
   * A host that a planner could not reach.
   *
   * @param outageMillis the time since then; a more recent connector cannot have seen the outage
   */
  record FailedHost(String address, long outageMillis) {}

  /** Called before the first discovery, and only in a planner. */
  void setPrimaryStore(PrimaryStore store);

  /**
   * Sets a blocking test of whether {@link #isReadingHost} holds on any planner. It throws {@link
   * BackendUnavailableException} instead of returning false if no majority has responded.
   */
  default void setPeerCheck(Predicate<FailedHost> isHostInUse) {}

  /**
   * Tests whether this connector precedes the outage and reads {@code host}, and that accepts a new
   * connection. Only an engine without roles needs to answer.
   */
  default boolean isReadingHost(FailedHost host) {
    return false;
  }

  /**
   * Replaces the record with the only host that responds as a primary, or with the first host of an
   * engine without roles, and returns its address.
   *
   * @throws dev.shunter.core.error.SqlException and changes nothing, if there are none or several
   */
  String resetPrimary();

  /**
   * Repeats another planner's {@link #resetPrimary}, which returned {@code host}. An engine with
   * roles fails and changes nothing if it finds another primary.
   */
  default String repeatReset(String host) {
    return resetPrimary();
  }
}
