package dev.shunter.executor.queue;

/**
 * One node's lease of a site.
 *
 * @param slotCount the slots of both lanes, parallel ranges included
 * @param longCount the concurrent requests of the long lane
 * @param rangeCount the slots that the parallel ranges of those requests may take while the short
 *     lane is in use
 * @param hasReserve whether {@code slotCount} never falls below 2, so that one slot can be reserved
 *     for requests that are not held
 */
public record SlotLimits(int slotCount, int longCount, int rangeCount, boolean hasReserve) {
  public SlotLimits {
    if (slotCount < 1) {
      throw new IllegalArgumentException("slotCount must be positive, but is " + slotCount);
    }
  }

  SlotLimits withSlotCount(int newSlotCount) {
    return new SlotLimits(newSlotCount, longCount, rangeCount, hasReserve);
  }

  /** Creates the limits of a site that no other node uses. */
  public static SlotLimits createUnshared(int slotCount) {
    return new SlotLimits(slotCount, slotCount, slotCount, slotCount > 1);
  }
}
