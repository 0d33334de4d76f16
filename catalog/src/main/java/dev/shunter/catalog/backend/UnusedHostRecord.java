package dev.shunter.catalog.backend;

import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import dev.shunter.core.error.SqlException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the recorded host of a backend without {@code failover_hosts}, which would otherwise
 * apply again once that key returns. A PostgreSQL primary, which has a timeline, stays recorded.
 */
final class UnusedHostRecord {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnusedHostRecord.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private UnusedHostRecord() {}

  /** Returns a thread that waits until {@code store} is writable. An interrupt ends it. */
  static Thread startRemoval(PrimaryStore store) {
    return Thread.startVirtualThread(
        () -> {
          try {
            while (!store.isWritable() || !tryRemoveRecord(store)) {
              Thread.sleep(POLL_INTERVAL);
            }
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private static boolean tryRemoveRecord(PrimaryStore store) {
    List<Primary> recorded = store.getPrimaries();
    try {
      return recorded.isEmpty()
          || recorded.getFirst().timeline() != 0
          || store.replacePrimaries(recorded, List.of());
    } catch (SqlException failure) {
      LOGGER.debug("Cannot remove the recorded host {}", recorded, failure);
      return false;
    }
  }
}
