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
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Assigns requests to barriers. They share one queue as long as its barriers are quick and succeed.
 * Otherwise each set of tables gets a separate queue, so that a locked, slow or failing table
 * affects only its own queries. Thread-safe.
 */
final class BarrierQueues {
  private static final Logger LOGGER = LoggerFactory.getLogger(BarrierQueues.class);
  private static final long SUSPENSION_NANOS = BarrierQueue.TIMEOUT_NANOS / 4;

  /** For all tables of a shared barrier that was late or failed, until separate ones show why. */
  private static final Duration SHORT_ISOLATION = Duration.ofSeconds(1);

  /** For the tables of a separate barrier that was late or failed. */
  private static final Duration LONG_ISOLATION = Duration.ofSeconds(10);

  private final BackendCopies copies;
  private final TaskScheduler scheduler;
  private final BarrierTimes times;
  private final Consumer<Barrier> barrierSink;
  private final Consumer<BarrierRequest> refusalSink;
  private final AtomicLong lastBarrierId = new AtomicLong();
  private final AtomicReference<BarrierQueue> sharedQueue;
  private final LoadingCache<Set<Table>, BarrierQueue> separateQueues;

  /** Until when the requests with all tables of a key are refused. The empty key means all. */
  private final Map<Set<Table>, Long> resumptionNanos = new ConcurrentHashMap<>();

  /** Each request reaches one of the sinks, which must not block. */
  BarrierQueues(
      BackendCopies copies, Consumer<Barrier> barrierSink, Consumer<BarrierRequest> refusalSink) {
    this.copies = copies;
    this.barrierSink = barrierSink;
    this.refusalSink = refusalSink;
    scheduler = copies.getAccess().getScheduler();
    times = copies.getBarriers().getTimes();
    sharedQueue = new AtomicReference<>(createSharedQueue());
    separateQueues =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakValues()
            .build(
                tables ->
                    new BarrierQueue(
                        copies, lastBarrierId, tables.hashCode(), new SeparateListener(tables)));
  }

  void addRequest(BarrierRequest request) {
    if (isSuspended(request)
        || !times.canShareBarrier(request.scopes())
        || !Objects.requireNonNull(sharedQueue.get()).addRequest(request)) {
      addSeparateRequest(request);
    }
  }

  private void addSeparateRequest(BarrierRequest request) {
    if (isSuspended(request) || !separateQueues.get(collectTables(request)).addRequest(request)) {
      refusalSink.accept(request);
    }
  }

  /** Tests whether a barrier has just failed, so that a query should not depend on the next. */
  private boolean isSuspended(BarrierRequest request) {
    if (resumptionNanos.isEmpty()) {
      return false;
    }
    resumptionNanos.values().removeIf(nanos -> scheduler.getNanos() - nanos >= 0);
    return resumptionNanos.keySet().stream().anyMatch(collectTables(request)::containsAll);
  }

  /**
   * A new flow keeps the late barrier of the previous queue from making the next ones seem long.
   */
  private BarrierQueue createSharedQueue() {
    return new BarrierQueue(copies, lastBarrierId, scheduler.getNanos(), new SharedListener());
  }

  private void suspendTables(Set<Table> tables, Throwable failure) {
    LOGGER
        .atLevel(failure instanceof SqlException ? Level.DEBUG : Level.WARN)
        .setCause(failure)
        .log("Could not read a barrier of {}", tables.isEmpty() ? "any table" : tables);
    resumptionNanos.put(tables, scheduler.getNanos() + SUSPENSION_NANOS);
  }

  private static Set<Table> collectTables(BarrierRequest request) {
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
      sharedQueue.compareAndSet(queue, createSharedQueue());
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
    public void handleFailedRequest(BarrierRequest request) {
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
    public void handleFailedRequest(BarrierRequest request) {
      refusalSink.accept(request);
    }
  }
}
