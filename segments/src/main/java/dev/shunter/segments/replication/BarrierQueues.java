package dev.shunter.segments.replication;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.error.SqlException;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.BarrierTimes;
import dev.shunter.segments.table.TaskScheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Assigns requests to barriers. Those of one group share a queue as long as its barriers are quick
 * and succeed. Otherwise each set of tables gets a separate queue, so that a locked, slow or
 * failing table affects only its own queries. Thread-safe.
 */
final class BarrierQueues {
  private static final Logger LOGGER = LoggerFactory.getLogger(BarrierQueues.class);
  private static final long SUSPENSION_NANOS = BarrierQueue.TIMEOUT_NANOS / 4;

  /** For all tables of a shared barrier that was late or failed, until separate ones show why. */
  private static final Duration SHORT_ISOLATION = Duration.ofSeconds(1);

  /** For the tables of a separate barrier that was late or failed. */
  private static final Duration LONG_ISOLATION = Duration.ofSeconds(10);

  /**
   * @param groups the {@link CopySource#getBarrierGroup} of each scope of its requests
   * @param tables null for a shared queue
   */
  private record QueueKey(Set<Object> groups, @Nullable Set<Table> tables) {}

  private final BackendCopies copies;
  private final TaskScheduler scheduler;
  private final BarrierTimes times;
  private final Consumer<Barrier> barrierSink;
  private final Consumer<ScopeRequest> refusalSink;
  private final AtomicLong lastBarrierId = new AtomicLong();
  private final LoadingCache<QueueKey, BarrierQueue> queues;

  /** Until when the requests with all tables of a key are refused. The empty key means all. */
  private final Map<Set<Table>, Long> resumptionNanos = new ConcurrentHashMap<>();

  /** Each request reaches one of the sinks, which must not block. */
  BarrierQueues(
      BackendCopies copies, Consumer<Barrier> barrierSink, Consumer<ScopeRequest> refusalSink) {
    this.copies = copies;
    this.barrierSink = barrierSink;
    this.refusalSink = refusalSink;
    scheduler = copies.getAccess().getScheduler();
    times = copies.getBarriers().getTimes();
    queues = Caffeine.newBuilder().executor(Runnable::run).weakValues().build(this::createQueue);
  }

  void addRequest(ScopeRequest request) {
    if (!times.canShareBarrier(request.scopes()) || !tryAddRequest(request, null)) {
      addSeparateRequest(request);
    }
  }

  private void addSeparateRequest(ScopeRequest request) {
    if (!tryAddRequest(request, collectTables(request))) {
      refusalSink.accept(request);
    }
  }

  private boolean tryAddRequest(ScopeRequest request, @Nullable Set<Table> tables) {
    if (isSuspended(request) || !(copies.findSource() instanceof CopySource source)) {
      return false;
    }
    Set<Object> groups = HashSet.newHashSet(1);
    request.scopes().forEach(scope -> groups.add(source.getBarrierGroup(scope)));
    return queues.get(new QueueKey(groups, tables)).addRequest(request);
  }

  /** Tests whether a barrier has just failed, so that a query should not depend on the next. */
  private boolean isSuspended(ScopeRequest request) {
    if (resumptionNanos.isEmpty()) {
      return false;
    }
    resumptionNanos.values().removeIf(nanos -> scheduler.getNanos() - nanos >= 0);
    return resumptionNanos.keySet().stream().anyMatch(collectTables(request)::containsAll);
  }

  /** A new flow keeps the late barrier of a shared queue from making its successor's seem long. */
  private BarrierQueue createQueue(QueueKey key) {
    return key.tables instanceof Set<Table> tables
        ? new BarrierQueue(copies, lastBarrierId, key.hashCode(), new SeparateListener(tables))
        : new BarrierQueue(copies, lastBarrierId, scheduler.getNanos(), new SharedListener());
  }

  private void suspendTables(Set<Table> tables, Throwable failure) {
    LOGGER
        .atLevel(failure instanceof SqlException ? Level.DEBUG : Level.WARN)
        .setCause(failure)
        .log("Could not read a barrier of {}", tables.isEmpty() ? "any table" : tables);
    resumptionNanos.put(tables, scheduler.getNanos() + SUSPENSION_NANOS);
  }

  private static Set<Table> collectTables(ScopeRequest request) {
    return request.scopes().stream()
        .map(CopySource.Scope::table)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Any table of a shared barrier may be the cause, so all requests repeat it separately. */
  private final class SharedListener implements BarrierQueue.Listener {
    @Override
    public void handleBarrier(Barrier barrier) {
      barrierSink.accept(barrier);
    }

    @Override
    public void handleLateReading(BarrierQueue queue, Set<CopySource.Scope> scopes) {
      times.isolateTables(scopes, SHORT_ISOLATION);
      queues.asMap().values().remove(queue);
      queue.abandonRequests();
    }

    @Override
    public void handleFailedReading(Set<CopySource.Scope> scopes, Throwable failure) {
      if (scopes.isEmpty()) {
        suspendTables(Set.of(), failure);
      }
      times.isolateTables(scopes, SHORT_ISOLATION);
    }

    @Override
    public void handleFailedRequest(ScopeRequest request) {
      addSeparateRequest(request);
    }
  }

  private final class SeparateListener implements BarrierQueue.Listener {
    private final Set<Table> tables;

    SeparateListener(Set<Table> tables) {
      this.tables = tables;
    }

    @Override
    public void handleBarrier(Barrier barrier) {
      barrierSink.accept(barrier);
    }

    @Override
    public void handleLateReading(BarrierQueue queue, Set<CopySource.Scope> scopes) {
      times.isolateTables(scopes, LONG_ISOLATION);
    }

    @Override
    public void handleFailedReading(Set<CopySource.Scope> scopes, Throwable failure) {
      times.isolateTables(scopes, LONG_ISOLATION);
      suspendTables(tables, failure);
    }

    @Override
    public void handleFailedRequest(ScopeRequest request) {
      refusalSink.accept(request);
    }
  }
}
