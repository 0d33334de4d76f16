package dev.shunter.scheduler.queue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands out the time slices of a node's cores, none of which stays idle beside a waiter. Users get
 * slices by their shares. A user's go to the query that has used the least CPU time, within a
 * factor of four, and then to the oldest. Every fourth goes to its oldest query, so that one
 * finishes under any load. See journal/idle-capacity.md. Thread-safe; no method blocks.
 */
public final class CpuQueue {
  private static final int OLDEST_QUERY_PERIOD = 4;

  /** A slice that lasts this long is in a call that cannot be interrupted. */
  private static final long OVERRUN_NANOS = Duration.ofMillis(10).toNanos();

  private static final Comparator<Slice> AGE_ORDER =
      (first, second) -> Long.signum(first.queryStartNanos - second.queryStartNanos);

  private static final Comparator<Slice> SIZE_ORDER =
      Comparator.<Slice>comparingInt(slice -> slice.sizeClass).thenComparing(AGE_ORDER);

  /** One thread's request for a time slice, until its release. */
  public static final class Slice {
    private final User user;
    private final long queryStartNanos;
    private final int sizeClass;
    private final CompletableFuture<Boolean> grant;
    private long startNanos;

    private Slice(
        User user, long queryStartNanos, long usedNanos, CompletableFuture<Boolean> grant) {
      this.user = user;
      this.queryStartNanos = queryStartNanos;
      this.grant = grant;
      sizeClass = (Long.SIZE - Long.numberOfLeadingZeros(usedNanos / 4_000_000)) / 2;
    }
  }

  private static final class User {
    final String name;
    final List<Slice> waiters = new ArrayList<>();
    int sliceCount;
    long grantCount;

    /** Advances by the inverse of the user's share with each grant, as in stride scheduling. */
    double virtualTime;

    User(String name) {
      this.name = name;
    }
  }

  private final int coreCount;
  private final UserShares shares;
  private final LongSupplier clock;
  private final Map<String, User> users = new HashMap<>();
  private final List<Slice> runningSlices = new ArrayList<>();
  private int queuedCount;
  private double virtualTime;

  public CpuQueue(int coreCount, UserShares shares, LongSupplier nanoClock) {
    this.coreCount = coreCount;
    this.shares = shares;
    clock = nanoClock;
  }

  /**
   * Queues a request, which must be released whether or not it is granted.
   *
   * @param usedNanos the CPU time of all threads of the query
   * @param previous the thread's slice that ends now; the request competes for its core
   * @param grant completed with true by the queue, or with false by anyone to end the wait
   */
  public synchronized Slice requestSlice(
      String userName,
      long queryStartNanos,
      long usedNanos,
      @Nullable Slice previous,
      CompletableFuture<Boolean> grant) {
    User user = users.computeIfAbsent(userName, User::new);
    user.virtualTime = Math.max(user.virtualTime, virtualTime);
    Slice slice = new Slice(user, queryStartNanos, usedNanos, grant);
    user.waiters.add(slice);
    user.sliceCount++;
    queuedCount++;
    if (previous != null) {
      removeSlice(previous);
    }
    grantWaiters();
    return slice;
  }

  /** Ends a request, granted or not. Does nothing if it has ended. */
  public synchronized void release(Slice slice) {
    removeSlice(slice);
    grantWaiters();
  }

  public synchronized int getQueuedCount() {
    return queuedCount;
  }

  /** Must also be called periodically while requests wait, since slices can overrun. */
  public synchronized void grantWaiters() {
    while (queuedCount > 0) {
      long nowNanos = clock.getAsLong();
      Slice slice =
          runningSlices.size() < coreCount ? findNextWaiter() : findWaiterBesideOverruns(nowNanos);
      if (slice == null) {
        return;
      }
      if (slice.grant.complete(true)) {
        startSlice(slice, nowNanos);
      } else {
        removeSlice(slice);
      }
    }
  }

  private @Nullable Slice findNextWaiter() {
    User next = null;
    for (User user : users.values()) {
      if (!user.waiters.isEmpty() && (next == null || user.virtualTime < next.virtualTime)) {
        next = user;
      }
    }
    return next == null
        ? null
        : Collections.min(
            next.waiters,
            (next.grantCount + 1) % OLDEST_QUERY_PERIOD == 0 ? AGE_ORDER : SIZE_ORDER);
  }

  /** No query waits for the overrun of a larger one; the operating system shares that core. */
  private @Nullable Slice findWaiterBesideOverruns(long nowNanos) {
    if (nowNanos - runningSlices.getFirst().startNanos < OVERRUN_NANOS) {
      return null;
    }
    Slice smallest =
        users.values().stream()
            .flatMap(user -> user.waiters.stream())
            .min(SIZE_ORDER)
            .orElseThrow();
    long blockingCount =
        runningSlices.stream()
            .filter(
                slice ->
                    nowNanos - slice.startNanos < OVERRUN_NANOS
                        || slice.sizeClass <= smallest.sizeClass + 1)
            .count();
    return blockingCount < coreCount ? smallest : null;
  }

  private void startSlice(Slice slice, long nowNanos) {
    User user = slice.user;
    user.waiters.remove(slice);
    queuedCount--;
    user.grantCount++;
    virtualTime = Math.max(virtualTime, user.virtualTime);
    user.virtualTime += 1.0 / shares.getShare(user.name);
    slice.startNanos = nowNanos;
    runningSlices.add(slice);
  }

  private void removeSlice(Slice slice) {
    if (!runningSlices.remove(slice)) {
      if (!slice.user.waiters.remove(slice)) {
        return;
      }
      queuedCount--;
    }
    if (--slice.user.sliceCount == 0) {
      users.remove(slice.user.name);
    }
  }
}
