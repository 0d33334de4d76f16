package dev.shunter.connector.postgresql;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.shunter.connector.postgresql.feed.ReplicationStream;
import dev.shunter.connector.postgresql.feed.ServerStatus;
import dev.shunter.connector.postgresql.wire.ReplicationConnection;
import dev.shunter.connector.postgresql.wire.WireBackend;
import dev.shunter.connector.sql.SqlText;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.FeedBudget;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link ReplicationStream} open while the server allows one, and proves the tables that
 * are asked for. Its thread starts with the first of them. The stream is confirmed only after a
 * check of the server, so the server ends a stream that is not being checked. Thread-safe.
 */
final class PublicationFeed implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PublicationFeed.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  /** What is known about one table. */
  private static final class Subscription {
    final AtomicBoolean isQueued = new AtomicBoolean();
    volatile @Nullable PublishedTable proof;
    volatile long nextAttemptNanos = System.nanoTime();
  }

  private final Supplier<WireBackend> backend;
  private final IntSupplier majorVersion;
  private final FeedBudget budget = new FeedBudget();
  private final LoadingCache<TableDefinition, Subscription> subscriptions =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterAccess(Duration.ofHours(1))
          .build(_ -> new Subscription());
  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("postgresql-feed-monitor").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  /** Identifies the running series of checks; null if the feed is stopped. */
  private final AtomicReference<@Nullable Object> runId = new AtomicReference<>();

  private final AtomicBoolean isFlushQueued = new AtomicBoolean();

  /** Unlike {@link #stream}, it may be waiting for its slot. */
  private volatile @Nullable ReplicationStream latestStream;

  private volatile @Nullable ReplicationStream stream;
  private volatile boolean canFlush;
  private @Nullable String loggedObstacle;

  /** {@code backend} supplies the server that new sessions use. */
  PublicationFeed(Supplier<WireBackend> backend, IntSupplier majorVersion) {
    this.backend = backend;
    this.majorVersion = majorVersion;
  }

  /** Does no I/O. If the result is null, a proof is attempted in the background. */
  @Nullable PublishedTable findProof(Table table) {
    ReplicationStream current = stream;
    if (current == null) {
      startChecks();
      return null;
    }
    Subscription subscription = getSubscription(table);
    if (subscription.proof instanceof PublishedTable proof && proof.stream().equals(current)) {
      return proof;
    }
    if (System.nanoTime() - subscription.nextAttemptNanos >= 0
        && !subscription.isQueued.getAndSet(true)) {
      thread.execute(() -> proveTable(table, subscription, current));
    }
    return null;
  }

  FeedBudget getBudget() {
    return budget;
  }

  /** Reports that the proof of {@code table} may no longer hold. */
  void discardProof(Table table) {
    getSubscription(table).proof = null;
  }

  /** Drops the slot soon. The next {@link #findProof} after that creates another. */
  synchronized void stopStream() {
    if (runId.getAndSet(null) != null) {
      thread.execute(this::closeStream);
    }
  }

  /** Makes the server flush its WAL soon, if that is allowed. */
  void requestFlush() {
    if (canFlush && !isFlushQueued.getAndSet(true)) {
      thread.execute(
          () -> {
            isFlushQueued.set(false);
            ServerStatus.flushWal(backend.get());
          });
    }
  }

  /** Returns why there can be no stream, with the remedy, or null. Creates no slot. */
  @Nullable String findObstacle() {
    try (ReplicationStream unopened = new ReplicationStream(budget);
        ReplicationConnection connection = new ReplicationConnection()) {
      String obstacle =
          ServerStatus.readStatus(backend.get(), Objects.requireNonNullElse(stream, unopened))
              .obstacle();
      if (obstacle == null) {
        connection.openConnection(backend.get().getLogin(), Connector.HEALTH_TIMEOUT);
      }
      return obstacle;
    } catch (IOException exception) {
      return "a replication connection failed: %s. It needs a direct connection, and ALTER ROLE %s REPLICATION;"
          .formatted(
              exception.getMessage(), SqlText.quoteIdentifier(backend.get().getLogin().user()));
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
    closeStream();
  }

  private Subscription getSubscription(Table table) {
    return subscriptions.get(PostgresTable.getHandle(table).definition());
  }

  private void proveTable(Table table, Subscription subscription, ReplicationStream current) {
    PublishedTable proof = null;
    try {
      proof = PublishedTable.tryProve(backend.get(), majorVersion.getAsInt(), current, table);
    } catch (RuntimeException exception) {
      LOGGER.debug("Could not read how table {} is published", table, exception);
    }
    subscription.nextAttemptNanos = System.nanoTime() + (proof == null ? RETRY_DELAY.toNanos() : 0);
    subscription.proof = proof;
    subscription.isQueued.set(false);
  }

  private void startChecks() {
    if (runId.get() == null) {
      synchronized (this) {
        Object id = new Object();
        if (runId.compareAndSet(null, id)) {
          thread.execute(() -> checkServer(id));
        }
      }
    }
  }

  private void checkServer(Object id) {
    if (!id.equals(runId.get())) {
      return;
    }
    String obstacle;
    try {
      obstacle = maintainStream();
    } catch (IOException | RuntimeException exception) {
      obstacle = String.valueOf(exception.getMessage());
    }
    if (obstacle != null || thread.isShutdown()) {
      closeStream();
    }
    if (!Objects.equals(obstacle, loggedObstacle) && !thread.isShutdown()) {
      LOGGER.info(
          "Backend {} has {}",
          backend.get().getName(),
          obstacle == null ? "a change feed" : "no change feed: " + obstacle);
      loggedObstacle = obstacle;
    }
    Duration delay = obstacle == null ? CHECK_INTERVAL : RETRY_DELAY;
    var _ = thread.schedule(() -> checkServer(id), delay.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Starts or confirms the stream, or returns why it must not run. */
  private @Nullable String maintainStream() throws IOException {
    ReplicationStream current =
        stream instanceof ReplicationStream open ? open : new ReplicationStream(budget);
    latestStream = current;
    long receivedLsn = current.getLog().getReceivedLsn();
    ServerStatus status = ServerStatus.readStatus(backend.get(), current);
    if (status.obstacle() != null) {
      return status.obstacle();
    }
    canFlush = status.canFlush();
    current.setRecentXid(status.recentXid());
    if (stream == null) {
      return startStream(current);
    }
    if (!status.hasSlot()) {
      return "the server no longer has its slot";
    }
    current.confirmLsn(receivedLsn);
    return null;
  }

  /** Keeps checking the server meanwhile, since a slot retains WAL while its creation waits. */
  private @Nullable String startStream(ReplicationStream unopened) {
    WireBackend server = backend.get();
    FutureTask<Boolean> start =
        new FutureTask<>(
            () -> {
              unopened.startStream(server.getLogin());
              return true;
            });
    Thread.startVirtualThread(start);
    while (true) {
      try {
        start.get(CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        stream = unopened;
        return null;
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return "the backend is being closed.";
      } catch (ExecutionException failure) {
        return "it could not start: " + Objects.requireNonNull(failure.getCause()).getMessage();
      } catch (TimeoutException _) {
        if (ServerStatus.readStatus(server, unopened).obstacle() instanceof String obstacle) {
          ServerStatus.cancelSlotCreation(server, unopened);
          return obstacle;
        }
      }
    }
  }

  private void closeStream() {
    stream = null;
    if (latestStream instanceof ReplicationStream latest) {
      latest.close();
    }
  }
}
