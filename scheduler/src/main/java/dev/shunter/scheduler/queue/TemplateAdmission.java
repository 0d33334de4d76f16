package dev.shunter.scheduler.queue;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps slow templates from taking all connections of a client's pool: one template, whichever
 * plans it runs and wherever its queries wait, or several whose statements are long. Only a query
 * that would take a connection from a much faster template is refused. See
 * journal/bugs/REV1-slow-template-fills-the-pool.md. Thread-safe.
 */
public final class TemplateAdmission {
  /** A template is slow once this many of its unfinished queries are long. */
  private static final int LONG_QUERY_COUNT = 8;

  /** A slow template may always have this many connections. */
  private static final int GUARANTEED_CONNECTION_COUNT = 16;

  /** It may also have this fraction of its user's connections. */
  private static final int CONNECTION_DIVISOR = 2;

  /** No query is refused while it leaves this fraction of its user's connections idle. */
  private static final int RESERVE_DIVISOR = 4;

  /**
   * A connection serves fast templates once it has run this many short queries in a row. With
   * fewer, it may belong to one client that alternates between short and long queries.
   */
  private static final int SHORT_QUERY_COUNT = 8;

  /** With this many requests waiting for a backend, {@link #SHORT_QUERY_COUNT} does not apply. */
  private static final int BACKLOG_COUNT = 64;

  /**
   * A pool at the arrival of a slow template's query.
   *
   * @param templateCount the connections that run the template; 0 if too few of them are long
   * @param isAlwaysLong whether no short query of the template began after one of its long ones
   */
  private record Occupancy(
      int connectionCount, int busyCount, int templateCount, boolean isAlwaysLong) {
    boolean isExcessive(int slowCount) {
      return slowCount >= GUARANTEED_CONNECTION_COUNT
          && slowCount * CONNECTION_DIVISOR >= connectionCount;
    }

    boolean isNearlyFull() {
      return (connectionCount - busyCount - 1) * RESERVE_DIVISOR < connectionCount;
    }
  }

  /** The unfinished queries of one template in one pool. */
  private static final class Executions {
    /** In the order of their queries' starts. */
    final SequencedSet<Connection> connections = new LinkedHashSet<>(2);

    /** The start of the last query that was short, or else of the first one. */
    long lastShortStartNanos;

    Executions(long nowNanos) {
      lastShortStartNanos = nowNanos;
    }
  }

  /** The connections of one user, which count as one pool. Guards their state. */
  private static final class Pool {
    final Map<Long, Executions> executionsByTemplate = new HashMap<>();
    final Set<SiteQueue> slowSites = Collections.newSetFromMap(new WeakHashMap<>());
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
      requireAdmission(newTemplateId, sites);
      synchronized (pool) {
        checkState(!isBusy, "a connection of %s already runs a query", user);
        isBusy = true;
        templateId = newTemplateId;
        startNanos = clock.getAsLong();
        pool.busyCount++;
        pool.usage.recordArrival(
            pool.connectionCount - pool.busyCount, pool.connectionCount, startNanos);
        pool.executionsByTemplate
            .computeIfAbsent(templateId, _ -> new Executions(startNanos))
            .connections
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
        Executions executions = requireNonNull(pool.executionsByTemplate.get(templateId));
        executions.connections.remove(this);
        if (executions.connections.isEmpty()) {
          pool.executionsByTemplate.remove(templateId);
        } else if (lastDurationNanos <= SlotRequest.LONG_NANOS) {
          executions.lastShortStartNanos = startNanos;
        }
      }
    }

    @Override
    public void close() {
      closeConnection(this);
    }

    private void requireAdmission(long newTemplateId, Supplier<List<SiteQueue>> sites) {
      // The sites have their own locks, so they are read outside that of the pool.
      if (!(findOccupancy(newTemplateId) instanceof Occupancy occupancy)) {
        return;
      }
      List<SiteQueue> queues = sites.get();
      // A saturated machine has a backlog and long statements too, but few runs of short queries.
      int longCount =
          occupancy.isAlwaysLong && shortQueryCount >= SHORT_QUERY_COUNT
              ? countLongStatements(queues)
              : 0;
      String reason;
      if (occupancy.isExcessive(occupancy.templateCount)) {
        reason = "its slow executions occupy " + occupancy.templateCount;
      } else if (occupancy.isExcessive(longCount)) {
        reason = "it is among the slow queries that occupy " + longCount;
      } else {
        return;
      }
      if (recordSlowArrival()
          && occupancy.isNearlyFull()
          && !queues.isEmpty()
          && queues.stream().noneMatch(SiteQueue::isRecovering)
          && (shortQueryCount >= SHORT_QUERY_COUNT
              || queues.stream().anyMatch(queue -> queue.getQueuedCount() >= BACKLOG_COUNT))) {
        List<String> names = queues.stream().map(queue -> '"' + queue.getSiteName() + '"').toList();
        throw new SqlException(
                SqlState.INSUFFICIENT_RESOURCES,
                "this query overloads backend %s or the planner: %s of the %d connections of user \"%s\" to this planner"
                    .formatted(String.join(", ", names), reason, occupancy.connectionCount, user))
            .withHint("Retry after a short delay, or send this query on connections of its own.");
      }
    }

    /** Returns null unless the template is slow, and much slower than the previous one. */
    private @Nullable Occupancy findOccupancy(long newTemplateId) {
      synchronized (pool) {
        Executions executions = pool.executionsByTemplate.get(newTemplateId);
        if (executions == null
            || pool.busyCount < GUARANTEED_CONNECTION_COUNT
            || lastDurationNanos == null
            || templateId == newTemplateId) {
          return null;
        }
        long latestStartNanos =
            clock.getAsLong()
                - Math.max(SlotRequest.LONG_NANOS, StartRule.SIZE_RATIO * lastDurationNanos);
        List<Connection> longQueries =
            executions.connections.stream()
                .takeWhile(running -> latestStartNanos - running.startNanos > 0)
                .toList();
        if (longQueries.isEmpty()) {
          return null;
        }
        return new Occupancy(
            pool.connectionCount,
            pool.busyCount,
            longQueries.size() >= LONG_QUERY_COUNT ? executions.connections.size() : 0,
            longQueries.getLast().startNanos - executions.lastShortStartNanos >= 0);
      }
    }

    /**
     * Counts the user's long statements at the sites of all its slow templates; 0 if {@code queues}
     * have none. A backlog or a pause delays short statements, and so adds nothing.
     */
    private int countLongStatements(List<SiteQueue> queues) {
      if (queues.stream().allMatch(queue -> queue.countLongStatements(user) == 0)) {
        return 0;
      }
      List<SiteQueue> slowSites;
      synchronized (pool) {
        pool.slowSites.addAll(queues);
        slowSites = List.copyOf(pool.slowSites);
      }
      return slowSites.stream().mapToInt(queue -> queue.countLongStatements(user)).sum();
    }

    private boolean recordSlowArrival() {
      synchronized (pool) {
        return pool.usage.recordSlowArrival(pool.connectionCount, clock.getAsLong());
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
