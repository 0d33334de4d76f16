package dev.shunter.connector.clickhouse.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.SnapshotChangedException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/**
 * Ends the sessions that wait for a frozen shard of one table: ClickHouse chooses replicas per
 * table. A slow statement is silent too, so long sessions share a probe. Thread-safe.
 */
final class ShardMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(400);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REPEAT_DELAY = Duration.ofMillis(500);

  /** ClickHouse tries the next replica after a handshake of 10 seconds. */
  private static final Duration REPLICA_TIMEOUT =
      Duration.ofSeconds(10).plus(Connector.HEALTH_TIMEOUT);

  private final ClickHouseClient client;
  private final AtomicInteger runningAttemptCount = new AtomicInteger();
  private CompletableFuture<?> latestProbe = CompletableFuture.completedFuture(true);
  private long probeStartNanos = System.nanoTime() - PROBE_INTERVAL.toNanos();
  private long replicaChangeNanos = probeStartNanos;
  private Set<String> replicas = Set.of();

  ShardMonitor(ClickHouseClient client) {
    this.client = client;
  }

  /** Fails {@code runner} if a shard stops responding before it is cancelled. Does not block. */
  void watchSession(QueryRunner runner, ShardProbe probe) {
    long startNanos = System.nanoTime();
    checkSession(runner, probe, startNanos);
    Thread.startVirtualThread(
        () -> {
          while (!runner.waitForEnd(POLL_INTERVAL)) {
            checkSession(runner, probe, startNanos);
            startProbeIfDue(probe);
          }
        });
  }

  private synchronized void checkSession(QueryRunner runner, ShardProbe probe, long startNanos) {
    Duration timeout = probe.mayHaveReplicas() ? REPLICA_TIMEOUT : Connector.HEALTH_TIMEOUT;
    boolean isSilent =
        !latestProbe.isDone() && System.nanoTime() - probeStartNanos > timeout.toNanos();
    boolean isUnreachable =
        probeStartNanos - startNanos > 0
            && latestProbe.isCompletedExceptionally()
            && latestProbe.exceptionNow().getCause() instanceof ServerErrorException error
            && error.hasName("ALL_CONNECTION_TRIES_FAILED");
    if (isSilent || isUnreachable) {
      runner.cancel(
          () ->
              new BackendUnavailableException(
                  client.getBackendName(),
                  "a shard of the cluster " + probe.cluster() + " does not respond",
                  null));
    } else if (replicaChangeNanos - startNanos > 0) {
      // A statement that has reached the earlier replica does not move to the next one.
      runner.cancel(() -> new SnapshotChangedException(client.getBackendName()));
    }
  }

  private synchronized void startProbeIfDue(ShardProbe probe) {
    if (latestProbe.isDone() && System.nanoTime() - probeStartNanos > PROBE_INTERVAL.toNanos()) {
      probeStartNanos = System.nanoTime();
      latestProbe = startProbe(probe).thenAccept(rows -> recordReplicas(probe, rows));
    }
  }

  private CompletableFuture<List<Row>> startProbe(ShardProbe probe) {
    CompletableFuture<List<Row>> result = new CompletableFuture<>();
    Thread.startVirtualThread(() -> runAttempt(probe, result, REPEAT_DELAY));
    return result;
  }

  /**
   * A dropped connection is silent too, so a late attempt is repeated on a new connection, with
   * twice the {@code delay}.
   */
  private void runAttempt(ShardProbe probe, CompletableFuture<List<Row>> result, Duration delay) {
    CompletableFuture.delayedExecutor(delay.toMillis(), MILLISECONDS, Thread::startVirtualThread)
        .execute(
            () -> {
              if (!result.isDone()) {
                client.getPool().closeIdleConnections();
                runAttempt(probe, result, delay.multipliedBy(2));
              }
            });
    boolean isOnlyAttempt = runningAttemptCount.getAndIncrement() == 0;
    try {
      result.complete(readReplicas(isOnlyAttempt ? probe.queries() : probe.queries().reversed()));
    } catch (RuntimeException exception) {
      result.completeExceptionally(exception);
    } finally {
      runningAttemptCount.decrementAndGet();
    }
  }

  private List<Row> readReplicas(List<String> queries) {
    for (String query : queries) {
      List<Row> rows = client.queryTextsIfGranted(query, 1);
      if (!rows.isEmpty()) {
        return rows;
      }
    }
    return List.of();
  }

  private synchronized void recordReplicas(ShardProbe probe, List<Row> rows) {
    Set<String> earlierReplicas = replicas.isEmpty() ? probe.replicas() : replicas;
    replicas = rows.stream().map(row -> row.getString(0)).collect(Collectors.toSet());
    if (!probe.replicas().isEmpty() && !replicas.equals(earlierReplicas)) {
      replicaChangeNanos = System.nanoTime();
    }
  }
}
