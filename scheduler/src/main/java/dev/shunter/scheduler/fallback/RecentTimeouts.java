package dev.shunter.scheduler.fallback;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One node's timeouts per kind of statement, for the time that they need to reach the replicated
 * model. A timeout counts only if no statement with its key has completed in time since its run
 * began, so the slow tail of a loaded backend counts for nothing. Thread-safe.
 */
public final class RecentTimeouts {
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAXIMUM_KEY_COUNT = 1 << 14;

  private static final class Entry {
    private boolean hasCompleted;
    private long completionNanos;
    private int timeoutCount;
    private long timeoutNanos;
    private @Nullable Object retryOwner;
    private long retryStartNanos;

    synchronized OptionalLong tryStartRetry(Object owner, long nowNanos) {
      if (retryOwner == null) {
        retryOwner = owner;
        retryStartNanos = nowNanos;
        return OptionalLong.empty();
      }
      return timeoutCount == 0 ? OptionalLong.empty() : OptionalLong.of(nowNanos - retryStartNanos);
    }

    synchronized void finishRetry(Object owner) {
      retryOwner = owner.equals(retryOwner) ? null : retryOwner;
    }

    synchronized void recordCompletion(long nowNanos) {
      hasCompleted = true;
      completionNanos = nowNanos;
      timeoutCount = 0;
    }

    synchronized void recordTimeout(long runStartNanos, long nowNanos) {
      if (!hasCompletedSince(runStartNanos)) {
        timeoutCount++;
        timeoutNanos = nowNanos;
      }
    }

    synchronized long measureStall(long startNanos) {
      long sinceNanos = hasCompletedSince(startNanos) ? completionNanos : startNanos;
      return timeoutCount == 0 ? 0 : timeoutNanos - sinceNanos;
    }

    synchronized boolean hasCompletedSince(long startNanos) {
      return hasCompleted && completionNanos - startNanos >= 0;
    }

    synchronized int countTimeouts(long nowNanos) {
      return nowNanos - timeoutNanos < LIFETIME_NANOS ? timeoutCount : 0;
    }
  }

  private final Cache<Long, Entry> entries =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAXIMUM_KEY_COUNT).build();

  public void recordCompletion(long key, long nowNanos) {
    entries.get(key, _ -> new Entry()).recordCompletion(nowNanos);
  }

  public void recordTimeout(long key, long runStartNanos, long nowNanos) {
    entries.get(key, _ -> new Entry()).recordTimeout(runStartNanos, nowNanos);
  }

  /**
   * Admits one retry at a time until a statement completes, because stalled retries occupy the
   * workers that fallbacks need. Returns the age of the running retry if {@code owner} must wait
   * for it.
   */
  public OptionalLong tryStartRetry(long key, Object owner, long nowNanos) {
    return entries.get(key, _ -> new Entry()).tryStartRetry(owner, nowNanos);
  }

  public void finishRetry(long key, Object owner) {
    entries.get(key, _ -> new Entry()).finishRetry(owner);
  }

  /**
   * Returns the time from {@code startNanos} or the last completion, whichever is later, to the
   * last timeout.
   */
  public long measureStall(long key, long startNanos) {
    return entries.getIfPresent(key) instanceof Entry entry ? entry.measureStall(startNanos) : 0;
  }

  public boolean hasCompletedSince(long key, long startNanos) {
    return entries.getIfPresent(key) instanceof Entry entry && entry.hasCompletedSince(startNanos);
  }

  /** Returns the consecutive timeouts, or 0 if the last one had expired by {@code nowNanos}. */
  public int countTimeouts(long key, long nowNanos) {
    return entries.getIfPresent(key) instanceof Entry entry ? entry.countTimeouts(nowNanos) : 0;
  }
}
