package dev.shunter.server.query.admission;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The few slots in which a node runs heavy queries. Waiting users get them in turn. After the
 * longest wait a query is refused, unless no slot was released in that time: it then takes one of a
 * few overflow slots, so that queries that run for minutes do not block the others. Thread-safe.
 */
public final class HeavyQueryQueue {
  private static final int MAXIMUM_QUEUE_LENGTH = 512;
  private static final int OVERFLOW_FACTOR = 4;
  private static final Duration DEFAULT_LONGEST_WAIT = Duration.ofSeconds(8);

  private final int slotCount;
  private final Duration longestWait;
  private final LinkedHashMap<String, Deque<CompletableFuture<Boolean>>> waitersByUser =
      new LinkedHashMap<>();
  private int runningCount;
  private int waiterCount;
  private long releaseCount;
  private long overloadEndNanos = System.nanoTime();

  public HeavyQueryQueue() {
    this(Math.max(4, Runtime.getRuntime().availableProcessors() / 4), DEFAULT_LONGEST_WAIT);
  }

  public HeavyQueryQueue(int slotCount, Duration longestWait) {
    this.slotCount = slotCount;
    this.longestWait = longestWait;
  }

  /** Blocks until the query has a slot, for which it must call {@link #releaseSlot}. */
  void acquireSlot(String user, long deadlineNanos, CancellationToken cancellation) {
    CompletableFuture<Boolean> grant = new CompletableFuture<>();
    long releaseCountAtArrival;
    synchronized (this) {
      releaseCountAtArrival = releaseCount;
      if (runningCount < slotCount) {
        runningCount++;
        return;
      }
      if (waiterCount == MAXIMUM_QUEUE_LENGTH
          || (System.nanoTime() - overloadEndNanos < 0 && waitersByUser.containsKey(user))) {
        throw createRefusal();
      }
      waiterCount++;
      waitersByUser.computeIfAbsent(user, _ -> new ArrayDeque<>()).add(grant);
    }
    cancellation.addListener(_ -> grant.complete(false));
    long timeoutNanos = Math.min(longestWait.toNanos(), deadlineNanos - System.nanoTime());
    if (grant.completeOnTimeout(false, timeoutNanos, TimeUnit.NANOSECONDS).join()) {
      return;
    }
    removeWaiter(user, grant);
    cancellation.throwIfCancelled();
    if (timeoutNanos < longestWait.toNanos()) {
      throw new SqlException(
          SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
    }
    acquireOverflowSlot(releaseCountAtArrival);
  }

  synchronized void releaseSlot() {
    runningCount--;
    releaseCount++;
    while (runningCount < slotCount && !waitersByUser.isEmpty()) {
      Map.Entry<String, Deque<CompletableFuture<Boolean>>> next = waitersByUser.pollFirstEntry();
      runningCount += next.getValue().remove().complete(true) ? 1 : 0;
      waiterCount--;
      if (!next.getValue().isEmpty()) {
        waitersByUser.putLast(next.getKey(), next.getValue());
      }
    }
  }

  synchronized boolean isIdle() {
    return runningCount == 0;
  }

  synchronized int getWaiterCount() {
    return waiterCount;
  }

  private synchronized void removeWaiter(String user, CompletableFuture<Boolean> grant) {
    Deque<CompletableFuture<Boolean>> waiters = waitersByUser.get(user);
    if (waiters != null && waiters.remove(grant)) {
      waiterCount--;
      if (waiters.isEmpty()) {
        waitersByUser.remove(user);
      }
    }
  }

  /** After a refusal here, a user who is already waiting is refused at once for some time. */
  private synchronized void acquireOverflowSlot(long releaseCountAtArrival) {
    if (releaseCount != releaseCountAtArrival || runningCount >= OVERFLOW_FACTOR * slotCount) {
      overloadEndNanos = System.nanoTime() + longestWait.toNanos();
      throw createRefusal();
    }
    runningCount++;
  }

  private SqlException createRefusal() {
    return AdmissionControl.createOverloadError(
        "%d large queries are running and %d are waiting".formatted(runningCount, waiterCount));
  }
}
