package dev.shunter.connector.sql.network;

import dev.shunter.core.connector.DropMonitor;

/** The requests of a {@link DropMonitor}, each identified by the connection that waits for it. */
public interface PooledRequests<C extends BackendConnection> extends DropMonitor.Requests<C> {
  @Override
  default long getSilentNanos(C connection) {
    return connection.getBlockedNanos();
  }

  @Override
  default void abortRequest(C connection) {
    connection.closeAsDropped();
  }
}
