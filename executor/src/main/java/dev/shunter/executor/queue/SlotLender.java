package dev.shunter.executor.queue;

import dev.shunter.core.connector.SpareConnections;
import java.util.function.IntConsumer;

/** Lends a site's spare slots to the session that has {@code slot}. */
public record SlotLender(SiteQueue queue, Slot slot) implements SpareConnections {
  @Override
  public void borrowConnections(int desiredCount, IntConsumer action) {
    lendSlots(queue.widenSlot(slot, desiredCount), action);
  }

  @Override
  public void borrowWithPriority(int desiredCount, IntConsumer action) {
    lendSlots(queue.widenSlotWithPriority(slot, desiredCount), action);
  }

  @Override
  public void lendOwnConnections(Runnable wait) {
    queue.setSuspended(slot, true);
    try {
      wait.run();
    } finally {
      queue.setSuspended(slot, false);
    }
  }

  private void lendSlots(int count, IntConsumer action) {
    try {
      action.accept(count);
    } finally {
      queue.narrowSlot(slot, count);
    }
  }
}
