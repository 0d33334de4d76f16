package dev.shunter.executor.runtime;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.executor.memory.QueryResources;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The CPU time, memory and deadline that the threads of one statement or run share. Thread-safe.
 */
public final class WorkAccount {
  private final CpuSite site;
  private final String user;
  private final QueryResources resources;
  private final CancellationToken cancellation;
  private final long startNanos = System.nanoTime();
  private final long deadlineNanos;
  private final CpuDelay delay;
  private final AtomicLong usedNanos = new AtomicLong();
  private final AtomicLong workNanos = new AtomicLong();
  private final AtomicLong queuedNanos = new AtomicLong();
  private final AtomicBoolean hasQueued = new AtomicBoolean();
  private final Set<CompletableFuture<Boolean>> pendingGrants = ConcurrentHashMap.newKeySet();
  private long workLimitNanos = Long.MAX_VALUE;
  private Supplier<SqlException> workLimitError = SqlException::createStatementTimeout;

  /** Creates an account that uses the share of {@code user}. */
  public WorkAccount(
      CpuSite site,
      String user,
      QueryResources resources,
      CancellationToken cancellation,
      long deadlineNanos) {
    this.site = site;
    this.resources = resources;
    this.cancellation = cancellation;
    this.deadlineNanos = deadlineNanos;
    this.user = user;
    delay = new CpuDelay(site.getSlotCount());
  }

  /**
   * Cancels the work with {@code error} once {@link #getWorkNanos} exceeds the limit. Precedes all
   * work.
   */
  public void limitWork(long limitNanos, Supplier<SqlException> error) {
    workLimitNanos = limitNanos;
    workLimitError = error;
  }

  /** Returns the nominal duration of the counted steps, which no load or pause changes. */
  public long getWorkNanos() {
    return workNanos.get();
  }

  void addWorkNanos(long nanos) {
    if (workNanos.addAndGet(nanos) > workLimitNanos) {
      cancellation.cancel(workLimitError.get());
    }
  }

  /** Runs {@code action} on this thread, with a meter that charges this account. */
  public <T extends @Nullable Object> T runMetered(Supplier<T> action) {
    return new ThreadMeter(this).runAction(action);
  }

  /** As {@link #runMetered}, without a result. */
  public void runTask(Runnable task) {
    runMetered(
        () -> {
          task.run();
          return true;
        });
  }

  public QueryResources getResources() {
    return resources;
  }

  public CancellationToken getCancellation() {
    return cancellation;
  }

  CpuSite getSite() {
    return site;
  }

  /** See {@link CpuDelay}. */
  public long getDelayNanos() {
    return delay.getNanos(System.nanoTime());
  }

  CpuDelay getDelay() {
    return delay;
  }

  long getQueuedNanos() {
    return queuedNanos.get();
  }

  void addQueuedNanos(long nanos) {
    queuedNanos.addAndGet(nanos);
  }

  void checkRunning(long nowNanos) {
    cancellation.throwIfCancelled();
    if (nowNanos - deadlineNanos > 0) {
      throw SqlException.createStatementTimeout();
    }
  }

  /** Adds CPU time, and tests whether the first slice, which needs no slot, is over. */
  boolean needsSlotAfter(long nanos) {
    return usedNanos.addAndGet(nanos) > ThreadMeter.SLICE_NANOS || hasQueued.get();
  }

  void addUsedNanos(long nanos) {
    usedNanos.addAndGet(nanos);
  }

  /** Waits for this thread's next slot, or throws the cancellation. */
  void awaitSlot() {
    if (hasQueued.compareAndSet(false, true)) {
      cancellation.addListener(_ -> pendingGrants.forEach(grant -> grant.complete(false)));
    }
    CompletableFuture<Boolean> grant = new CompletableFuture<>();
    pendingGrants.add(grant);
    try {
      cancellation.throwIfCancelled();
      site.renewSlot(user, startNanos, usedNanos.get(), grant);
    } finally {
      pendingGrants.remove(grant);
    }
    cancellation.throwIfCancelled();
  }
}
