package dev.shunter.connector.clickhouse.http;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteTexts;

import dev.shunter.core.error.SqlException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the statements that outlive their closed connections, which ClickHouse notices only while it
 * reads or writes. A KILL costs as much as a look-up and raises the counter that verifies
 * snapshots, so one SELECT first checks all recently aborted statements. Thread-safe.
 */
final class QueryKiller {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryKiller.class);
  private static final long DELAY_MILLIS = 200;

  private final ClickHouseClient client;
  private final Set<String> queryIds = new HashSet<>();

  QueryKiller(ClickHouseClient client) {
    this.client = client;
  }

  /** Does not block. */
  synchronized void scheduleKill(String queryId) {
    if (queryIds.isEmpty()) {
      CompletableFuture.delayedExecutor(
              DELAY_MILLIS, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
          .execute(this::killRunningQueries);
    }
    queryIds.add(queryId);
  }

  private void killRunningQueries() {
    String condition;
    synchronized (this) {
      condition = " WHERE query_id IN (" + quoteTexts(queryIds.stream()) + ")";
      queryIds.clear();
    }
    try {
      if (!client.queryTexts("SELECT query_id FROM system.processes" + condition, 1).isEmpty()) {
        client.queryTexts("KILL QUERY" + condition + " ASYNC FORMAT Null", 0);
      }
    } catch (SqlException exception) {
      LOGGER.debug("Could not cancel in backend {}", client.getBackendName(), exception);
    }
  }
}
