package dev.shunter.scheduler.queue;

import static com.google.common.base.Preconditions.checkState;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one slow template from taking all connections of a client's pool, whichever plans it runs
 * and wherever its queries wait. Only a query that would take a connection from a much faster
 * template is refused. See journal/bugs/REV1-slow-template-fills-the-pool.md. Thread-safe.
 */
public final class TemplateAdmission {
  /** A template is slow once this many of its unfinished queries are long. */
  private static final int LONG_QUERY_COUNT = 8;

  /** A slow template may always have this many connections. */
  private static final int GUARANTEED_CONNECTION_COUNT = 16;

  /** It may also have this fraction of its user's connections. */
  private static final int CONNECTION_DIVISOR = 2;

  /**
   * A connection serves fast templates once it has run this many short queries in a row. With
   * fewer, it may belong to one client that alternates between short and long queries.
   */
  private static final int SHORT_QUERY_COUNT = 8;

  /** With this many requests waiting for a backend, {@link #SHORT_QUERY_COUNT} does not apply. */
  private static final int BACKLOG_COUNT = 64;

  /** The connections of one user, which count as one pool. Guards their state. */
  private static final class Pool {
    /** The connections that run each template, in the order of their queries' starts. */
    final Map<Long, SequencedSet<Connection>> connectionsByTemplate = new HashMap<>();

    final PoolUsage usage;
    int connectionCount;
    int busyCount;

    Pool(long nowNanos) {
      usage = new PoolUsage(nowNanos);
    }
  }

  /** One client connection, which runs one query at a time. */
  public final class Connection implements AutoCloseable {
    private final String user;
    private final Pool pool;

    /** The template of the running query, or else of the last one that was admitted. */
    private long templateId;

    private long startNanos;
    private @Nullable Long lastDurationNanos;

    /** The finished queries since the last long one, or since the connection was opened. */
    private long shortQueryCount;

    private boolean isBusy;

    private Connection(String user, Pool pool) {
      this.user = user;
      this.pool = pool;
    }

    /**
     * Admits a query, which {@link #finishQuery} must end.
     *
     * @param sites returns the queues of the backends that the template reads
     * @throws SqlException 53000 if the template is slow and has its part of the connections
     */
    public void startQuery(long newTemplateId, Supplier<List<SiteQueue>> sites) {
      // The sites have their own locks, so they are read outside that of the pool.
      if (findRefusal(newTemplateId) instanceof String reason
          && sites.get() instanceof List<SiteQueue> queues
          && !queues.isEmpty()
          && queues.stream().noneMatch(SiteQueue::isRecovering)
          && (shortQueryCount >= SHORT_QUERY_COUNT
              || queues.stream().anyMatch(queue -> queue.getQueuedCount() >= BACKLOG_COUNT))) {
        List<String> names = queues.stream().map(queue -> '"' + queue.getSiteName() + '"').toList();
        throw new SqlException(
                SqlState.INSUFFICIENT_RESOURCES,
                "this query overloads backend %s or the planner: %s"
                    .formatted(String.join(", ", names), reason))
            .withHint("Retry after a short delay, or send this query on connections of its own.");
      }
      synchronized (pool) {
        checkState(!isBusy, "a connection of %s already runs a query", user);
        isBusy = true;
        templateId = newTemplateId;
        startNanos = clock.getAsLong();
        pool.busyCount++;
        pool.usage.recordArrival(
            pool.connectionCount - pool.busyCount, pool.connectionCount, startNanos);
        pool.connectionsByTemplate
            .computeIfAbsent(templateId, _ -> new LinkedHashSet<>(2))
            .add(this);
      }
    }

    public void finishQuery() {
      synchronized (pool) {
        checkState(isBusy, "a connection of %s runs no query", user);
        isBusy = false;
        lastDurationNanos = clock.getAsLong() - startNanos;
        shortQueryCount = lastDurationNanos > SlotRequest.LONG_NANOS ? 0 : shortQueryCount + 1;
        pool.busyCount--;
        pool.connectionsByTemplate.computeIfPresent(
            templateId, (_, running) -> running.remove(this) && running.isEmpty() ? null : running);
      }
    }

    @Override
    public void close() {
      closeConnection(this);
    }

    private @Nullable String findRefusal(long newTemplateId) {
      synchronized (pool) {
        SequencedSet<Connection> running = pool.connectionsByTemplate.get(newTemplateId);
        if (running == null
            || running.size() < GUARANTEED_CONNECTION_COUNT
            || running.size() * CONNECTION_DIVISOR < pool.connectionCount
            || lastDurationNanos == null
            || templateId == newTemplateId) {
          return null;
        }
        long ageNanos =
            clock.getAsLong()
                - running.stream().skip(LONG_QUERY_COUNT - 1).findFirst().orElseThrow().startNanos;
        return ageNanos > Math.max(SlotRequest.LONG_NANOS, StartRule.SIZE_RATIO * lastDurationNanos)
                && pool.usage.recordSlowArrival(pool.connectionCount, clock.getAsLong())
            ? "its slow executions occupy %d of the %d connections of user \"%s\" to this planner"
                .formatted(running.size(), pool.connectionCount, user)
            : null;
      }
    }
  }

  private final Map<String, Pool> poolsByUser = new HashMap<>();
  private final LongSupplier clock;

  public TemplateAdmission(LongSupplier nanoClock) {
    clock = nanoClock;
  }

  public synchronized Connection openConnection(String user) {
    Pool pool = poolsByUser.computeIfAbsent(user, _ -> new Pool(clock.getAsLong()));
    synchronized (pool) {
      pool.connectionCount++;
    }
    return new Connection(user, pool);
  }

  private synchronized void closeConnection(Connection connection) {
    synchronized (connection.pool) {
      if (--connection.pool.connectionCount == 0) {
        poolsByUser.remove(connection.user);
      }
    }
  }
}
