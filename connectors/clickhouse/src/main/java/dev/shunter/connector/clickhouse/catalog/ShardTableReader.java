package dev.shunter.connector.clickhouse.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.error.SqlException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads facts about the tables on shards in the background, so that an unresponsive shard does not
 * delay the discovery of other tables. A late result serves the next discovery.
 *
 * @param <T> the result of a read
 */
final class ShardTableReader<T> {
  /** How long a read waits for the shards if an earlier result can serve instead. */
  private static final long REFRESH_TIMEOUT_MILLIS = 2_000;

  /** Without an earlier result, a discovery waits until the shards are silent for this long. */
  private static final long SILENCE_TIMEOUT_MILLIS = 4_000;

  /** After waiting this long, a discovery leaves the remaining refreshes to the next ones. */
  private static final long REFRESH_BUDGET_NANOS = MILLISECONDS.toNanos(300);

  private static final int MAXIMUM_TABLE_COUNT = 10_000;

  private final ClickHouseClient client;
  private final Map<String, T> resultsByKey =
      Caffeine.newBuilder().maximumSize(MAXIMUM_TABLE_COUNT).<String, T>build().asMap();
  private final Map<String, CompletableFuture<T>> lastReadByCluster = new HashMap<>();
  private final Set<String> pendingKeys = ConcurrentHashMap.newKeySet();

  /** The keys that were read since the last discovery that deferred none. */
  private final Set<String> refreshedKeys = new HashSet<>();

  private boolean hasDeferredRefresh;
  private long waitNanos;

  ShardTableReader(ClickHouseClient client) {
    this.client = client;
  }

  synchronized void startDiscovery() {
    if (!hasDeferredRefresh) {
      refreshedKeys.clear();
    }
    hasDeferredRefresh = false;
    waitNanos = 0;
  }

  /** Returns the result of the last successful read, which may be outdated. */
  @Nullable T findEarlierResult(String key) {
    return resultsByKey.get(key);
  }

  /**
   * Throws {@link BackendUnavailableException} if a shard is unreachable or responds too late.
   *
   * @param key identifies the result across discoveries
   * @param isOutdated whether a query has contradicted the earlier result, which is otherwise
   *     refreshed in turn
   * @param reader runs its argument after each response
   */
  synchronized T readResult(
      String key, String cluster, boolean isOutdated, Function<Runnable, T> reader) {
    if (!isOutdated && findEarlierResult(key) instanceof T earlierResult) {
      if (refreshedKeys.contains(key)) {
        return earlierResult;
      }
      if (waitNanos > REFRESH_BUDGET_NANOS) {
        hasDeferredRefresh = true;
        return earlierResult;
      }
    }
    refreshedKeys.add(key);
    long startNanos = System.nanoTime();
    try {
      return readAndWait(key, cluster, reader);
    } finally {
      waitNanos += System.nanoTime() - startNanos;
    }
  }

  private T readAndWait(String key, String cluster, Function<Runnable, T> reader) {
    CompletableFuture<?> previousRead = lastReadByCluster.get(cluster);
    if (previousRead == null) {
      previousRead = CompletableFuture.completedFuture(true);
    }
    boolean isClusterBusy = !previousRead.isDone();
    if (!pendingKeys.add(key)) {
      throw createTimeout(cluster);
    }
    // The reads of a cluster are sequential, so that a frozen shard blocks only one statement.
    AtomicBoolean hasResponse = new AtomicBoolean();
    CompletableFuture<T> read =
        previousRead.handleAsync(
            (_, _) -> refreshResult(key, reader, hasResponse), Thread::startVirtualThread);
    lastReadByCluster.put(cluster, read);
    if (isClusterBusy) {
      throw createTimeout(cluster);
    }
    boolean hasTimeout =
        findEarlierResult(key) != null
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

  private T waitWhileResponding(CompletableFuture<T> read, AtomicBoolean hasResponse)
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

  private T refreshResult(String key, Function<Runnable, T> reader, AtomicBoolean hasResponse) {
    try {
      T result = reader.apply(() -> hasResponse.set(true));
      resultsByKey.put(key, result);
      return result;
    } catch (SqlException exception) {
      // Without an earlier result, the next discovery waits for this error and reports it.
      if (!(exception instanceof BackendUnavailableException)) {
        resultsByKey.remove(key);
      }
      throw exception;
    } finally {
      pendingKeys.remove(key);
    }
  }

  private BackendUnavailableException createTimeout(String cluster) {
    return new BackendUnavailableException(
        client.getBackendName(), "a shard of " + cluster + " has not responded", null);
  }
}
