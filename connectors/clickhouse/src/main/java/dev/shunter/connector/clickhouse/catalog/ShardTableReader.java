package dev.shunter.connector.clickhouse.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.error.SqlException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Reads the definitions on shards in the background, so that an unresponsive shard does not delay
 * the discovery of other tables. A late result serves the next discovery.
 */
final class ShardTableReader {
  /** Shorter than the time for which a query waits for a discovery after a schema change. */
  private static final long REFRESH_TIMEOUT_MILLIS = 2_000;

  /** Without earlier definitions, a discovery waits until the shards are silent for this long. */
  private static final long SILENCE_TIMEOUT_MILLIS = 4_000;

  private static final int MAXIMUM_TABLE_COUNT = 10_000;

  private final ClickHouseClient client;
  private final Map<String, ShardTables> tablesByEngineClause =
      Caffeine.newBuilder().maximumSize(MAXIMUM_TABLE_COUNT).<String, ShardTables>build().asMap();
  private final Map<String, CompletableFuture<ShardTables>> lastReadByCluster = new HashMap<>();
  private final Set<String> pendingEngineClauses = ConcurrentHashMap.newKeySet();

  ShardTableReader(ClickHouseClient client) {
    this.client = client;
  }

  /** Returns the result of the last successful read, which may be outdated. */
  @Nullable ShardTables findEarlierTables(TableDefinition distributed) {
    return tablesByEngineClause.get(distributed.engineClause());
  }

  /** Throws {@link BackendUnavailableException} if a shard is unreachable or responds too late. */
  synchronized ShardTables readShardTables(TableDefinition distributed) {
    String cluster = distributed.listEngineArguments().getFirst();
    CompletableFuture<?> previousRead = lastReadByCluster.get(cluster);
    if (previousRead == null) {
      previousRead = CompletableFuture.completedFuture(true);
    }
    boolean isClusterBusy = !previousRead.isDone();
    if (!pendingEngineClauses.add(distributed.engineClause())) {
      throw createTimeout(cluster);
    }
    // The reads of a cluster are sequential, so that a frozen shard blocks only one statement.
    AtomicBoolean hasResponse = new AtomicBoolean();
    CompletableFuture<ShardTables> read =
        previousRead.handleAsync(
            (_, _) -> refreshTables(distributed, hasResponse), Thread::startVirtualThread);
    lastReadByCluster.put(cluster, read);
    if (isClusterBusy) {
      throw createTimeout(cluster);
    }
    boolean hasTimeout =
        findEarlierTables(distributed) != null
            || (previousRead.isCompletedExceptionally()
                && previousRead.exceptionNow() instanceof BackendUnavailableException);
    try {
      return hasTimeout
          ? read.get(REFRESH_TIMEOUT_MILLIS, MILLISECONDS)
          : waitWhileResponding(read, hasResponse);
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(exception);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw createTimeout(cluster);
    } catch (TimeoutException _) {
      throw createTimeout(cluster);
    }
  }

  private static ShardTables waitWhileResponding(
      CompletableFuture<ShardTables> read, AtomicBoolean hasResponse)
      throws ExecutionException, InterruptedException, TimeoutException {
    while (true) {
      try {
        return read.get(SILENCE_TIMEOUT_MILLIS, MILLISECONDS);
      } catch (TimeoutException exception) {
        if (!hasResponse.getAndSet(false)) {
          throw exception;
        }
      }
    }
  }

  private ShardTables refreshTables(TableDefinition distributed, AtomicBoolean hasResponse) {
    try {
      ShardTables tables =
          ShardTables.readFromShards(client, distributed, () -> hasResponse.set(true));
      tablesByEngineClause.put(distributed.engineClause(), tables);
      return tables;
    } catch (SqlException exception) {
      // Without earlier tables, the next discovery waits for this error and reports it.
      if (!(exception instanceof BackendUnavailableException)) {
        tablesByEngineClause.remove(distributed.engineClause());
      }
      throw exception;
    } finally {
      pendingEngineClauses.remove(distributed.engineClause());
    }
  }

  private BackendUnavailableException createTimeout(String cluster) {
    return new BackendUnavailableException(
        client.getBackendName(), "a shard of the cluster " + cluster + " has not responded", null);
  }
}
