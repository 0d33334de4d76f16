package dev.shunter.catalog.backend;

import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.cluster.Protocol;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.FactRecordingConnector;
import dev.shunter.core.error.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a connector's facts in the replicated catalog. */
final class BackendFacts implements FactRecordingConnector.Facts {
  /** Each value repeats its key, because the limit counts only values. */
  private static final CatalogSection<String> SECTION =
      new CatalogSection<>("backend facts", String.class, 8 << 20, Protocol.CATALOG);

  private static final Logger LOGGER = LoggerFactory.getLogger(BackendFacts.class);
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final String backendName;
  private final CatalogStore store;
  private final ClusterState cluster;
  private final Set<String> offeredKeys = ConcurrentHashMap.newKeySet();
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

  @Override
  public void offerFact(String table, String attribute) {
    if (!containsFact(table, attribute)
        && store.isWritable(SECTION)
        && offeredKeys.add(formatKey(table, attribute))) {
      Thread.startVirtualThread(this::commitOfferedKeys);
    }
  }

  /** The facts that are offered during one commit share the next. */
  private synchronized void commitOfferedKeys() {
    List<String> keys = List.copyOf(offeredKeys);
    try {
      store.commitChanges(
          transaction -> keys.forEach(key -> transaction.putEntry(SECTION, key, key)));
    } catch (SqlException failure) {
      LOGGER.warn("Cannot store facts of backend {}: {}", backendName, failure.getMessage());
    } finally {
      keys.forEach(offeredKeys::remove);
    }
  }

  private String formatKey(String table, String attribute) {
    return String.join("/", backendName, attribute, table);
  }
}
