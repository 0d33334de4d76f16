package dev.shunter.catalog.backend;

import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.cluster.Protocol;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.FactRecordingConnector;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Reads a connector's facts from the replicated catalog. */
final class BackendFacts implements FactRecordingConnector.Facts {
  static final CatalogSection<String> SECTION =
      new CatalogSection<>("backend facts", String.class, 8 << 20, Protocol.CATALOG);

  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final String backendName;
  private final CatalogStore store;
  private final ClusterState cluster;
  private volatile boolean wasReady;

  BackendFacts(String backendName, CatalogStore store, ClusterState cluster) {
    this.backendName = backendName;
    this.store = store;
    this.cluster = cluster;
  }

  @Override
  public boolean containsFact(String table, String attribute) {
    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    while (!wasReady && !cluster.readiness().getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0 || Thread.currentThread().isInterrupted()) {
        throw new BackendUnavailableException(
            backendName, "its tables depend on the cluster's state, which this node lacks", null);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    wasReady = true;
    return store.getEntries(SECTION).containsKey(formatKey(table, attribute))
        || cluster.releasedFacts().apply(backendName).contains(table + "\0\0" + attribute);
  }

  private String formatKey(String table, String attribute) {
    return String.join("/", backendName, attribute, table);
  }
}
