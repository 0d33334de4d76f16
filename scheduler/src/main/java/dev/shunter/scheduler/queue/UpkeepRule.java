package dev.shunter.scheduler.queue;

import java.util.Collection;

/**
 * Reserves capacity for the upkeep of copies, so that a busy site does not cost the copies that
 * relieve it. Not thread-safe.
 */
final class UpkeepRule {
  private static final long RESERVATION_NANOS = 2 * SlotRequest.LONG_NANOS;

  private long lastRequestNanos;

  UpkeepRule(long nowNanos) {
    lastRequestNanos = nowNanos - RESERVATION_NANOS;
  }

  void recordRequest(SlotRequest request, long nowNanos) {
    if (request.isUpkeep()) {
      lastRequestNanos = nowNanos;
    }
  }

  /**
   * Tests whether upkeep goes first, whatever the concurrency. It does in as many slots as were
   * leased for it or are reserved for short statements, and long loads do not count.
   */
  static boolean hasPriority(Collection<Slot> grantedSlots, QueueLimits limits, long nowNanos) {
    return grantedSlots.stream().filter(slot -> isRecentUpkeep(slot, nowNanos)).count()
        < Math.max(limits.upkeepCount(), limits.connectionCount() - limits.getUnreservedCount());
  }

  /**
   * Tests whether the last free connection is kept for recent upkeep that has none. That needs a
   * second reserved one, since the owners of held slots may wait for it.
   */
  boolean keepsLastConnection(Collection<Slot> grantedSlots, QueueLimits limits, long nowNanos) {
    if (nowNanos - lastRequestNanos >= RESERVATION_NANOS) {
      return false;
    }
    int usedCount = 0;
    int heldCount = 0;
    for (Slot slot : grantedSlots) {
      if (isRecentUpkeep(slot, nowNanos)) {
        return false;
      }
      usedCount += slot.connectionCount;
      heldCount += slot.request.isHeld() ? slot.connectionCount : 0;
    }
    return usedCount == limits.connectionCount() - 1
        && Math.max(heldCount, limits.getUnreservedCount()) < usedCount;
  }

  private static boolean isRecentUpkeep(Slot slot, long nowNanos) {
    return slot.request.isUpkeep() && nowNanos - slot.startNanos < SlotRequest.LONG_NANOS;
  }
}
