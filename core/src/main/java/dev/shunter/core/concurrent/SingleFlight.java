package dev.shunter.core.concurrent;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets concurrent misses of one cache key share a computation. Unlike in a loading cache, a waiting
 * statement keeps its own timeout and cancellation, and never receives another statement's error.
 */
public final class SingleFlight<K> {
  private static final long LIMIT_CHECK_INTERVAL_MILLIS = 20;

  private final Map<K, CountDownLatch> computations = new ConcurrentHashMap<>();

  /**
   * Returns the value of {@code lookup}. On a miss, waits for at most one running computation of
   * {@code key}, and calls {@code computeAndStore} if the value is still missing.
   */
  public <V> V getOrCompute(K key, Supplier<@Nullable V> lookup, Supplier<V> computeAndStore) {
    V value = lookup.get();
    if (value != null) {
      return value;
    }
    CountDownLatch completion = new CountDownLatch(1);
    try {
      if (computations.putIfAbsent(key, completion) instanceof CountDownLatch running) {
        awaitCompletion(running);
      }
      value = lookup.get();
      return value != null ? value : computeAndStore.get();
    } finally {
      computations.remove(key, completion);
      completion.countDown();
    }
  }

  private static void awaitCompletion(CountDownLatch completion) {
    WorkMeter meter = WorkMeter.getCurrent();
    meter.runBlocking(
        () -> {
          try {
            while (!completion.await(LIMIT_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
              meter.checkLimits();
            }
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        });
  }
}
