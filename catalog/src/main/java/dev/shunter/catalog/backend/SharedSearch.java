package dev.shunter.catalog.backend;

import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Tests keys in one backend. Searches run one at a time, and all queued requests share the next
 * one. After a search has exceeded the timeout, requests fail at once until a search ends in time
 * or the queue is empty. Thread-safe.
 */
final class SharedSearch<K> {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private final UnaryOperator<Set<K>> search;
  private final Set<K> queuedKeys = new HashSet<>();
  private CompletableFuture<Set<K>> nextResult = new CompletableFuture<>();
  private boolean isRunning;
  private long deadlineNanos;

  /**
   * @param search returns the matching ones among the given keys
   */
  SharedSearch(UnaryOperator<Set<K>> search) {
    this.search = search;
  }

  /**
   * Returns whether a search that starts after this call matches one of {@code keys}. Fails with
   * that search's error, or with a {@code TimeoutException}.
   */
  synchronized CompletableFuture<Boolean> requestSearch(Collection<K> keys) {
    queuedKeys.addAll(keys);
    long nowNanos = System.nanoTime();
    if (!isRunning) {
      isRunning = true;
      deadlineNanos = nowNanos + TIMEOUT_NANOS;
      startSearch();
    }
    return nextResult
        .thenApply(found -> keys.stream().anyMatch(found::contains))
        .orTimeout(deadlineNanos - nowNanos, TimeUnit.NANOSECONDS);
  }

  private void startSearch() {
    Thread.startVirtualThread(this::runSearch);
  }

  private void runSearch() {
    Set<K> keys;
    CompletableFuture<Set<K>> result;
    synchronized (this) {
      keys = Set.copyOf(queuedKeys);
      queuedKeys.clear();
      result = nextResult;
      nextResult = new CompletableFuture<>();
    }
    long startNanos = System.nanoTime();
    result.completeAsync(() -> search.apply(keys), Runnable::run);
    long endNanos = System.nanoTime();
    synchronized (this) {
      if (endNanos - startNanos < TIMEOUT_NANOS) {
        deadlineNanos = endNanos + TIMEOUT_NANOS;
      }
      isRunning = !queuedKeys.isEmpty();
      if (isRunning) {
        startSearch();
      }
    }
  }
}
