package dev.shunter.scheduler.queue;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The executions with one {@link SlotRequest#flowKey}, which correct each other's estimates. */
final class Flow {
  /** In the order of {@link Slot#startNanos}. */
  private final SequencedSet<Slot> runningSlots = new LinkedHashSet<>(2);

  /** The slots that wait or are granted. */
  int slotCount;

  /** The duration of the last statement that completed; 0 if none has. */
  private long lastDurationNanos;

  private long lastStartNanos;

  /** A moving average of the durations. */
  private long meanDurationNanos;

  /**
   * Returns the size of a waiter. It exceeds {@code estimateNanos} only while another execution
   * runs, so that one execution can always show that a lock or a slowdown has ended.
   */
  long predictSizeNanos(long estimateNanos, long nowNanos) {
    boolean hasDuration = lastDurationNanos > 0;
    long sizeNanos = hasDuration ? Math.min(estimateNanos, meanDurationNanos) : estimateNanos;
    for (Slot slot : runningSlots) {
      // A start cannot be undone, so no burst may rely on an estimate that no run has confirmed.
      sizeNanos = Math.max(sizeNanos, hasDuration ? lastDurationNanos : SlotRequest.LONG_NANOS);
      // The age of a statement says nothing about a waiter once a later statement has completed.
      if (!hasDuration || slot.startNanos - lastStartNanos >= 0) {
        return Math.max(sizeNanos, nowNanos - slot.startNanos);
      }
    }
    return sizeNanos;
  }

  void addRunningSlot(Slot slot) {
    runningSlots.addLast(slot);
  }

  void removeRunningSlot(Slot slot) {
    runningSlots.remove(slot);
  }

  void recordCompletion(long startNanos, long durationNanos) {
    lastStartNanos = startNanos;
    lastDurationNanos = Math.max(SlotRequest.MINIMUM_SIZE_NANOS, durationNanos);
    meanDurationNanos =
        meanDurationNanos == 0
            ? lastDurationNanos
            : (3 * meanDurationNanos + lastDurationNanos) / 4;
  }

  boolean hasCompletion() {
    return lastDurationNanos > 0;
  }
}
