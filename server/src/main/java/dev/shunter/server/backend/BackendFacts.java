package dev.shunter.server.backend;

import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.FactRecordingConnector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Keeps a connector's facts in the cluster's store of schema facts. */
final class BackendFacts implements FactRecordingConnector.Facts {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final String backendName;
  private final SchemaFactStore store;
  private volatile boolean wasCurrent;

  BackendFacts(String backendName, SchemaFactStore store) {
    this.backendName = backendName;
    this.store = store;
  }

  @Override
  public boolean containsFact(String table, String attribute) {
    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    while (!wasCurrent && !store.isCurrent()) {
      if (System.nanoTime() - deadlineNanos > 0 || Thread.currentThread().isInterrupted()) {
        throw new BackendUnavailableException(
            backendName, "its tables depend on the cluster's state, which this node lacks", null);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    wasCurrent = true;
    return store.getFacts(backendName).contains(formatFact(table, attribute));
  }

  @Override
  public void offerFact(String table, String attribute) {
    if (!containsFact(table, attribute)) {
      store.offerFacts(backendName, List.of(formatFact(table, attribute)));
    }
  }

  /** Returns a fact in the form of an inferred schema, with an empty field name. */
  private static String formatFact(String table, String attribute) {
    return String.join("\0", table, "", attribute);
  }
}
