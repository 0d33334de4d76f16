package dev.shunter.connector.lake.parquet;

import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the memory of concurrent row group readers below the limit at which their queries would get
 * 53200. A reader that cannot grow releases all its memory, and waits for a larger reservation. No
 * waiting reader holds memory, and no sink waits for a backend, so no deadlock is possible.
 * Thread-safe.
 */
public final class ReaderMemoryPool {
  /** All lake backends of a process share its heap. */
  public static final ReaderMemoryPool PROCESS_POOL =
      new ReaderMemoryPool(Runtime.getRuntime().maxMemory(), Duration.ofMinutes(1));

  private static final long ABORT_CHECK_INTERVAL_MILLIS = 20;

  /** One user's queries may hold 2/5 of the heap, which leaves room for their operators. */
  private final long byteLimit;

  /** A reader of up to this size, such as a look-up, is not counted and never waits. */
  private final long uncountedByteLimit;

  /** A reader of up to this size may pass waiting readers. */
  private final long smallByteLimit;

  /** Small selective readers may hold this much although others fill {@code byteLimit}. */
  private final long lookUpByteLimit;

  /** A reader with this reservation may exceed it, up to the limit of its query. */
  private final long maximumReservedByteCount;

  private final Duration stallTimeout;
  private final List<Reservation> waiters = new ArrayList<>();
  private long totalByteCount;
  private long lookUpByteCount;
  private int largeReaderCount;

  /** The one selective reader that runs although the queue or {@code byteLimit} would delay it. */
  private @Nullable Reservation priorityReader;

  /** The time at which the queue last became non-empty or admitted its first waiter. */
  private long progressNanos;

  /** Waiters run without a reservation once the queue has not advanced for {@code stallTimeout}. */
  ReaderMemoryPool(long heapByteCount, Duration stallTimeout) {
    byteLimit = heapByteCount * 5 / 16;
    uncountedByteLimit = heapByteCount / 256;
    smallByteLimit = heapByteCount / 32;
    lookUpByteLimit = heapByteCount / 16;
    maximumReservedByteCount = heapByteCount / 4;
    this.stallTimeout = stallTimeout;
  }

  /** The peak memory of one reader, until {@link #close}. Used by one thread. */
  public final class Reservation implements AutoCloseable {
    private final boolean isSelective;
    private long usedByteCount;
    private long requiredByteCount;
    private long reservedByteCount;
    private long peakByteCount;
    private boolean isRetry;
    private boolean isOversized;
    private boolean isUnlimited;

    private Reservation(boolean isSelective) {
      this.isSelective = isSelective;
    }

    /** Tests whether the reader has run out of memory before. */
    boolean isRetry() {
      return isRetry;
    }

    /** Tests whether a failed attempt needed the largest reservation, or more. */
    boolean isOversized() {
      return isOversized;
    }

    /** Raises 53200 if the pool is full. After a negative count, the bytes stay reserved. */
    void addBytes(long byteCount) {
      usedByteCount += byteCount;
      peakByteCount = Math.max(peakByteCount, usedByteCount);
      if (byteCount > 0
          && usedByteCount > Math.max(requiredByteCount, uncountedByteLimit)
          && requiredByteCount < maximumReservedByteCount
          && !isUnlimited) {
        requiredByteCount = Math.min(usedByteCount, maximumReservedByteCount);
        if (!tryGrow(this)) {
          throw new SqlException(SqlState.OUT_OF_MEMORY, "out of memory for Parquet readers");
        }
      }
    }

    /**
     * After a 53200, waits for {@code estimatedByteCount} bytes, and at least twice the reader's
     * peak. Returns false instead if another attempt would have no more memory and need no less.
     */
    public boolean awaitLargerReservation(long estimatedByteCount, ReadScope scope) {
      boolean hasMaximum =
          isUnlimited || (isRetry && reservedByteCount == maximumReservedByteCount);
      boolean becomesOversized = !isOversized && peakByteCount >= maximumReservedByteCount;
      if (requiredByteCount == 0 || (hasMaximum && !becomesOversized)) {
        return false;
      }
      isRetry = true;
      isOversized |= becomesOversized;
      usedByteCount = 0;
      if (hasMaximum) {
        return true;
      }
      requiredByteCount =
          Math.min(Math.max(estimatedByteCount, 2 * requiredByteCount), maximumReservedByteCount);
      awaitAdmission(this, scope);
      return true;
    }

    @Override
    public void close() {
      if (requiredByteCount > 0) {
        releaseReservation(this);
      }
    }
  }

  /** {@code isSelective} marks a reader with a LIMIT or a key, which probably ends soon. */
  public Reservation createReservation(boolean isSelective) {
    return new Reservation(isSelective);
  }

  private synchronized boolean tryGrow(Reservation reservation) {
    return tryReserve(reservation, !waiters.isEmpty());
  }

  /** Large readers start in the order of the queue, and small ones cannot starve them. */
  private boolean tryReserve(Reservation reservation, boolean hasEarlierWaiter) {
    boolean wasLarge = reservation.reservedByteCount > smallByteLimit;
    boolean isLarge = reservation.requiredByteCount > smallByteLimit;
    boolean isOnlyLargeReader = isLarge && largeReaderCount == (wasLarge ? 1 : 0);
    long addedByteCount = reservation.requiredByteCount - reservation.reservedByteCount;
    boolean fitsLookUpShare =
        reservation.isSelective && !isLarge && lookUpByteCount + addedByteCount <= lookUpByteLimit;
    if ((isLarge && !wasLarge && hasEarlierWaiter)
        || (totalByteCount + addedByteCount > byteLimit
            && !isOnlyLargeReader
            && !fitsLookUpShare)) {
      if (priorityReader == null && reservation.isSelective) {
        priorityReader = reservation;
      }
      if (!reservation.equals(priorityReader)) {
        return false;
      }
    }
    resizeReservation(reservation, reservation.requiredByteCount);
    return true;
  }

  private void resizeReservation(Reservation reservation, long byteCount) {
    totalByteCount += byteCount - reservation.reservedByteCount;
    largeReaderCount +=
        (byteCount > smallByteLimit ? 1 : 0)
            - (reservation.reservedByteCount > smallByteLimit ? 1 : 0);
    if (reservation.isSelective) {
      lookUpByteCount +=
          (byteCount > smallByteLimit ? 0 : byteCount)
              - (reservation.reservedByteCount > smallByteLimit
                  ? 0
                  : reservation.reservedByteCount);
    }
    reservation.reservedByteCount = byteCount;
    if (byteCount == 0 && reservation.equals(priorityReader)) {
      priorityReader = null;
    }
  }

  private synchronized void awaitAdmission(Reservation reservation, ReadScope scope) {
    if (waiters.isEmpty()) {
      progressNanos = System.nanoTime();
    }
    resizeReservation(reservation, 0);
    waiters.add(reservation);
    admitWaiters();
    try {
      while (reservation.reservedByteCount == 0) {
        scope.throwIfAborted();
        if (System.nanoTime() - progressNanos > stallTimeout.toNanos()) {
          reservation.isUnlimited = true;
          releaseReservation(reservation);
          return;
        }
        wait(ABORT_CHECK_INTERVAL_MILLIS);
      }
    } catch (InterruptedException e) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the wait for memory was interrupted", e);
    }
  }

  private synchronized void releaseReservation(Reservation reservation) {
    waiters.remove(reservation);
    resizeReservation(reservation, 0);
    admitWaiters();
  }

  private void admitWaiters() {
    boolean hasEarlierWaiter = false;
    for (Iterator<Reservation> iterator = waiters.iterator(); iterator.hasNext(); ) {
      if (tryReserve(iterator.next(), hasEarlierWaiter)) {
        iterator.remove();
        progressNanos = hasEarlierWaiter ? progressNanos : System.nanoTime();
        notifyAll();
      } else {
        hasEarlierWaiter = true;
      }
    }
  }
}
