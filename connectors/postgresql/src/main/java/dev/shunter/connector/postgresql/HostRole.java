package dev.shunter.connector.postgresql;

import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;

/** The result of reading the replication role of one host. */
sealed interface HostRole {
  /** The host accepts writes. */
  record Writable(Primary primary) implements HostRole {}

  /**
   * The host is in recovery.
   *
   * @param timeline a lower bound, which follows a switch at the next restartpoint
   */
  record Standby(long systemId, long timeline) implements HostRole {
    boolean canFollow(Primary primary) {
      return systemId == primary.systemId() && timeline <= primary.timeline();
    }
  }

  /** The host has not reported its role, for a {@code reason} that names the host. */
  record Unknown(String reason, boolean isTimeout) implements HostRole {}
}
