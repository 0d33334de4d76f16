package dev.shunter.scheduler.queue;

import static dev.shunter.scheduler.queue.SlotRequest.LONG_NANOS;

import java.util.Arrays;
import java.util.Collection;

/**
 * Decides whether a waiter may start: a connection must be free, and statements of a similar size
 * must not keep the backend busy already. See journal/idle-capacity.md. Not thread-safe.
 */
final class StartRule {
  static final int SIZE_RATIO = 4;

  /** What a long statement counts as, so that short ones find about half of the cores idle. */
  static final int LONG_WEIGHT = 3;

  /** The concurrency of statements under a second, which also spend time outside the backend. */
  private static final int MINIMUM_SHORT_CONCURRENCY = 18;

  /** A statement of this size counts as two, since it uses a core for nearly all of its time. */
  private static final long MEDIUM_NANOS = LONG_NANOS / 10;

  /**
   * The short statements per {@link SlotRequest#LONG_NANOS} up to which ranges may use all cores.
   */
  private static final int SHORT_RATE = 10;

  /** A ring buffer whose oldest entry is at {@code shortWorkIndex}. */
  private final long[] shortWorkNanos = new long[SHORT_RATE];

  private int shortWorkIndex;

  /** A smaller statement spends most of its time in the network, so only connections limit it. */
  private long networkBoundNanos;

  StartRule(long nowNanos) {
    Arrays.fill(shortWorkNanos, nowNanos - LONG_NANOS);
  }

  void setRoundTripNanos(long roundTripNanos) {
    networkBoundNanos = 2 * roundTripNanos;
  }

  void recordShortWork(long nowNanos) {
    shortWorkNanos[shortWorkIndex] = nowNanos;
    shortWorkIndex = (shortWorkIndex + 1) % SHORT_RATE;
  }

  /**
   * A waiter waits neither for much larger statements, nor for much smaller ones of under a second.
   * So that smaller long ones cannot starve it, it starts after a second if no similar one runs.
   */
  boolean isWithinConcurrency(
      Slot waiter, Collection<Slot> grantedSlots, QueueLimits limits, long nowNanos) {
    long sizeNanos = waiter.getSizeNanos(nowNanos);
    long leastNanos = Math.max(networkBoundNanos, Math.min(sizeNanos / SIZE_RATIO, LONG_NANOS));
    // Scans that slow each other down must not let more of them in.
    long greatestNanos =
        sizeNanos * SIZE_RATIO * (sizeNanos < SIZE_RATIO * LONG_NANOS ? 1 : SIZE_RATIO);
    int load = 0;
    boolean isSimilarSlotRunning = false;
    for (Slot slot : grantedSlots) {
      long slotSizeNanos = slot.getSizeNanos(nowNanos);
      // The owner of an idle slot may be waiting for a request that is not held.
      if (slotSizeNanos >= leastNanos
          && slotSizeNanos <= greatestNanos
          && (slot.isRunning() || waiter.request.isHeld())) {
        load += slot.connectionCount * getWeight(slotSizeNanos);
        isSimilarSlotRunning |=
            slotSizeNanos >= Math.min(sizeNanos / SIZE_RATIO, SIZE_RATIO * LONG_NANOS);
      }
    }
    // A lease changes too slowly for statements under a second, so their limit is not divided.
    int concurrency =
        sizeNanos < LONG_NANOS
            ? Math.max(MINIMUM_SHORT_CONCURRENCY, limits.clusterConcurrency())
            : limits.concurrency();
    return load < concurrency
        || (!isSimilarSlotRunning && nowNanos - waiter.arrivalNanos >= LONG_NANOS);
  }

  /**
   * A quarter of the connections is reserved for requests that will soon return theirs. Any request
   * that is not held gets one if only idle slots fill the rest, since their owners may wait for it.
   */
  static boolean hasConnection(
      Slot waiter, Collection<Slot> grantedSlots, QueueLimits limits, long nowNanos) {
    int usedCount = 0;
    int heldCount = 0;
    int unreservedCount = 0;
    boolean isUnreservedSlotRunning = false;
    for (Slot slot : grantedSlots) {
      usedCount += slot.connectionCount;
      heldCount += slot.request.isHeld() ? slot.connectionCount : 0;
      if (!slot.mayUseReserve(slot.getSizeNanos(nowNanos))) {
        unreservedCount += slot.connectionCount;
        isUnreservedSlotRunning |= slot.isRunning();
      }
    }
    boolean hasUnreserved = unreservedCount < limits.getUnreservedCount();
    if (waiter.request.isHeld()) {
      return usedCount < limits.connectionCount()
          && heldCount < limits.getUnreservedCount()
          && (hasUnreserved || waiter.isShort(waiter.getSizeNanos(nowNanos)));
    }
    // The reserve also holds while slots from a larger lease are still held.
    return usedCount < Math.max(limits.connectionCount(), heldCount + (limits.hasReserve() ? 1 : 0))
        && (hasUnreserved
            || !isUnreservedSlotRunning
            || waiter.isShort(waiter.getSizeNanos(nowNanos)));
  }

  /**
   * Returns how many parallel ranges of {@code owner} fit into the unused concurrency. Without
   * short work, any unused concurrency permits as many ranges as there are connections.
   */
  int countSpareRanges(Slot owner, Collection<Slot> grantedSlots, int concurrency, long nowNanos) {
    int spareLoad = concurrency;
    for (Slot slot : grantedSlots) {
      spareLoad -=
          slot.equals(owner) ? 0 : slot.connectionCount * getWeight(slot.getSizeNanos(nowNanos));
    }
    return spareLoad > 0 && !isServingShortWork(nowNanos)
        ? Integer.MAX_VALUE
        : spareLoad / getWeight(owner.getSizeNanos(nowNanos)) - owner.connectionCount;
  }

  boolean isServingShortWork(long nowNanos) {
    return nowNanos - shortWorkNanos[shortWorkIndex] < LONG_NANOS;
  }

  private static int getWeight(long sizeNanos) {
    return sizeNanos >= LONG_NANOS ? LONG_WEIGHT : sizeNanos >= MEDIUM_NANOS ? 2 : 1;
  }
}
