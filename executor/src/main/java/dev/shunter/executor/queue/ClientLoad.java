package dev.shunter.executor.queue;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * What the queues of one node know about its clients: each user's share and connections, and
 * whether the node is recovering, so that a backlog is likely to drain by itself. Thread-safe.
 */
public final class ClientLoad {
  /** The queries without a backlog that end a recovery; a JVM optimizes after as many calls. */
  private static final int RECOVERY_QUERY_COUNT = 5000;

  /** Bounds a recovery that cannot end, because the load also exceeds a warm site's capacity. */
  private static final Duration RECOVERY_PERSISTENCE = Duration.ofMinutes(1);

  /** The connections of one user. */
  public final class Pool {
    private final AtomicInteger runningCount = new AtomicInteger();
    private final AtomicInteger connectionCount = new AtomicInteger();
    private volatile int share = 1;

    /** Returns the number of running queries, the new one included. */
    public int startQuery() {
      if (!hasReceivedQuery) {
        hasReceivedQuery = true;
      }
      return runningCount.incrementAndGet();
    }

    public void finishQuery() {
      runningCount.decrementAndGet();
      if (isRecovering()) {
        remainingRecoveryCount.decrementAndGet();
      }
    }

    /** A connection is idle while a result and the next query travel, so never all are busy. */
    boolean isExhausted() {
      int count = connectionCount.get();
      return count > 0 && 4 * runningCount.get() >= 3 * count;
    }
  }

  private final Map<String, Pool> pools = new ConcurrentHashMap<>();
  private final Pool emptyPool = new Pool();
  private final AtomicInteger remainingRecoveryCount = new AtomicInteger(RECOVERY_QUERY_COUNT);
  private final AtomicReference<@Nullable Long> firstBacklogNanos = new AtomicReference<>();
  private volatile boolean hasReceivedQuery;

  public boolean hasReceivedQuery() {
    return hasReceivedQuery;
  }

  public void addConnection(String user) {
    pools.compute(
        user,
        (_, existing) -> {
          Pool pool = existing == null ? new Pool() : existing;
          pool.connectionCount.incrementAndGet();
          return pool;
        });
  }

  public void removeConnection(String user) {
    pools.computeIfPresent(
        user, (_, pool) -> pool.connectionCount.decrementAndGet() == 0 ? null : pool);
  }

  /** Returns an empty pool for a user without a connection, such as that of the hedges. */
  public Pool getPool(String user) {
    return pools.getOrDefault(user, emptyPool);
  }

  public int getConnectionCount(String user) {
    return getPool(user).connectionCount.get();
  }

  /** Makes a connected user count as {@code share} users in each queue. */
  public void setShare(String user, int share) {
    if (pools.get(user) instanceof Pool pool) {
      pool.share = share;
    }
  }

  /** Records that a backend may be cold, or that clients have a backlog from an outage. */
  public void startRecovery() {
    firstBacklogNanos.set(null);
    remainingRecoveryCount.set(RECOVERY_QUERY_COUNT);
  }

  /**
   * Records a backlog. Until {@link #RECOVERY_PERSISTENCE} after its first one, a recovery in
   * progress counts its queries anew.
   */
  void extendRecovery(long nowNanos) {
    if (isRecovering()) {
      Long firstNanos = firstBacklogNanos.compareAndExchange(null, nowNanos);
      if (firstNanos == null || nowNanos - firstNanos < RECOVERY_PERSISTENCE.toNanos()) {
        remainingRecoveryCount.set(RECOVERY_QUERY_COUNT);
      }
    }
  }

  boolean isRecovering() {
    return remainingRecoveryCount.get() > 0;
  }

  /** Tests whether a backlog is too old to drain by itself; a recovery extends {@code limit}. */
  boolean hasPersisted(Duration age, Duration limit) {
    return age.compareTo(isRecovering() ? RECOVERY_PERSISTENCE : limit) >= 0;
  }

  int getShare(String user) {
    return getPool(user).share;
  }
}
