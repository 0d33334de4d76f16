package dev.shunter.connector.lake.store;

import dev.shunter.core.concurrent.ParallelTasks;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A group of reads that share a deadline and are aborted together. Thread-safe. */
public final class ReadScope implements AutoCloseable {
  /** How long the reads of a scope may wait in an overloaded store, in total. */
  private static final Duration MAXIMUM_DELAY = Duration.ofSeconds(5);

  /** The most that one read counts, since a single long wait is a pause and not a queue. */
  private static final Duration MAXIMUM_READ_DELAY = Duration.ofMillis(250);

  private final @Nullable ReadScope parent;
  private final long deadlineNanos;
  private final Set<Runnable> abortActions = ConcurrentHashMap.newKeySet(4);
  private final AtomicReference<@Nullable SqlException> abortReason = new AtomicReference<>();
  private final Runnable parentAction = this::abortRequests;
  private final AtomicLong delayNanos = new AtomicLong();
  private final PinnedContents pinnedContents;
  private volatile int runningThreadCount = 1;

  private ReadScope(@Nullable ReadScope parent, long deadlineNanos) {
    this.parent = parent;
    pinnedContents = parent == null ? new PinnedContents() : parent.pinnedContents;
    this.deadlineNanos = deadlineNanos;
  }

  public static ReadScope createWithDeadline(long deadlineNanos) {
    return new ReadScope(null, deadlineNanos);
  }

  public static ReadScope createWithoutDeadline() {
    return new ReadScope(null, System.nanoTime() + Long.MAX_VALUE / 2);
  }

  /** Creates a scope that ends with this one, and can also be aborted alone. */
  public ReadScope createChild() {
    ReadScope child = new ReadScope(this, deadlineNanos);
    abortActions.add(child.parentAction);
    return child;
  }

  /** Fails running and future reads with {@code reason}, without blocking. */
  public void abort(SqlException reason) {
    abortReason.compareAndSet(null, reason);
    abortRequests();
  }

  /** Runs numbered tasks on up to {@code threadCount} threads; a failure aborts this scope. */
  public void runTasks(int taskCount, int threadCount, IntConsumer task) {
    runningThreadCount = Math.clamp(taskCount, 1, threadCount);
    ParallelTasks.runTasks(
        taskCount,
        threadCount,
        () -> abort(new SqlException(SqlState.QUERY_CANCELED, "a concurrent read failed")),
        task);
  }

  /** Tests whether the reads so far have waited too long in an overloaded store. */
  public boolean isDelayed() {
    return delayNanos.get() > MAXIMUM_DELAY.toNanos();
  }

  /** Records a read whose share of the scope's time should be at most {@code allowedNanos}. */
  void recordRead(long elapsedNanos, long allowedNanos) {
    delayNanos.addAndGet(
        Math.min(MAXIMUM_READ_DELAY.toNanos(), elapsedNanos / runningThreadCount - allowedNanos));
  }

  /** Ends the requests in flight. */
  public void abortRequests() {
    abortActions.forEach(Runnable::run);
  }

  public void throwIfAborted() {
    if (parent != null) {
      parent.throwIfAborted();
    }
    SqlException reason = abortReason.get();
    if (reason != null) {
      throw reason;
    }
    if (getRemainingNanos() <= 0) {
      throw new SqlException(
          SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
    }
  }

  /** Waits for a result that other scopes may share, and so is not cancelled by this one. */
  public <T> T awaitResult(CompletableFuture<T> sharedResult) {
    CompletableFuture<T> result = sharedResult.copy();
    return runAbortable(
        () -> result.cancel(false),
        () -> {
          Future<?> timeout =
              Timeouts.scheduleAction(() -> result.cancel(false), getRemainingNanos());
          try {
            return result.get();
          } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause
                ? cause
                : new IllegalStateException(e);
          } catch (InterruptedException e) {
            throw new SqlException(
                SqlState.QUERY_CANCELED, "the wait for a file list was interrupted", e);
          } finally {
            timeout.cancel(false);
          }
        });
  }

  /** Runs a blocking {@code operation}, which {@code abortAction} makes fail promptly. */
  <T> T runAbortable(Runnable abortAction, Supplier<T> operation) {
    abortActions.add(abortAction);
    try {
      throwIfAborted();
      return operation.get();
    } catch (RuntimeException e) {
      throwIfAborted();
      throw e;
    } finally {
      abortActions.remove(abortAction);
    }
  }

  PinnedContents getPinnedContents() {
    return pinnedContents;
  }

  long getRemainingNanos() {
    return deadlineNanos - System.nanoTime();
  }

  @Override
  public void close() {
    if (parent != null) {
      parent.abortActions.remove(parentAction);
    }
  }
}
