package dev.shunter.connector.neo4j;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one repeat at a time, and divides the time equally between the waiters. Concurrent repeats
 * slow each other, so that more of them overlap a commit; see journal/neo4j-repeat-queue.md.
 * Thread-safe.
 */
final class RepeatQueue {
  private static final long ABORT_POLL_NANOS = Duration.ofMillis(20).toNanos();

  /** Bounds the client connections that waiting queries occupy. */
  private static final int MAXIMUM_QUERY_COUNT = 64;

  private record Waiter(
      Thread thread,
      Object queryKey,
      List<StatementRead> reads,
      long arrivalNanos,
      long spentNanos,
      long durationNanos) {}

  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(
          Comparator.comparingLong(waiter -> waiter.spentNanos + waiter.durationNanos));
  private volatile @Nullable Thread owner;

  /** Tests whether another thread owns the queue or waits for it. */
  synchronized boolean isContended() {
    Thread thread = owner;
    return !waiters.isEmpty() || (thread != null && !thread.equals(Thread.currentThread()));
  }

  /** Counts queries, not waiters: a query and its hedge occupy one client connection. */
  synchronized boolean isFullFor(Object queryKey) {
    return waiters.size() >= MAXIMUM_QUERY_COUNT
        && waiters.stream()
                .map(Waiter::queryKey)
                .filter(key -> !key.equals(queryKey))
                .distinct()
                .count()
            >= MAXIMUM_QUERY_COUNT;
  }

  /**
   * Queues the current thread, and returns whether it owns the queue already. An owner first yields
   * to those who will have spent less time after their next repeat. The caller must finally call
   * {@link #release}.
   *
   * @param reads may receive the results of other sessions while they wait
   * @param spentNanos the duration of the earlier repeats of {@code reads}
   */
  synchronized boolean enqueue(Object queryKey, List<StatementRead> reads, long spentNanos) {
    Thread thread = Thread.currentThread();
    waiters.add(
        new Waiter(
            thread,
            queryKey,
            reads,
            System.nanoTime(),
            spentNanos,
            SnapshotProof.sumDurations(reads)));
    if (owner == null || thread.equals(owner)) {
      selectOwner();
    }
    return thread.equals(owner);
  }

  /** Also returns, without ownership, once {@code continuesWaiting} is false. */
  void waitForOwnership(BooleanSupplier continuesWaiting) {
    while (!Thread.currentThread().equals(owner) && continuesWaiting.getAsBoolean()) {
      LockSupport.parkNanos(ABORT_POLL_NANOS);
    }
  }

  /**
   * Gives the results of {@code provenReads} to the equal reads that were waiting at {@code
   * startNanos}, before those ran. Their sessions then have only their other reads to repeat.
   */
  synchronized void shareResults(List<StatementRead> provenReads, long startNanos) {
    for (Waiter waiter : List.copyOf(waiters)) {
      if (startNanos - waiter.arrivalNanos > 0) {
        List<StatementRead> otherReads = new ArrayList<>(waiter.reads);
        otherReads.removeIf(read -> provenReads.stream().anyMatch(read::adoptResult));
        if (otherReads.size() < waiter.reads.size()) {
          waiters.remove(waiter);
          waiters.add(
              new Waiter(
                  waiter.thread,
                  waiter.queryKey,
                  waiter.reads,
                  waiter.arrivalNanos,
                  waiter.spentNanos,
                  SnapshotProof.sumDurations(otherReads)));
        }
      }
    }
  }

  /** Does nothing if the current thread neither owns the queue nor waits for it. */
  synchronized void release() {
    Thread thread = Thread.currentThread();
    waiters.removeIf(waiter -> waiter.thread.equals(thread));
    if (thread.equals(owner)) {
      selectOwner();
    }
  }

  private void selectOwner() {
    Waiter next = waiters.poll();
    owner = next == null ? null : next.thread;
    if (next != null && !next.thread.equals(Thread.currentThread())) {
      LockSupport.unpark(next.thread);
    }
  }
}
