package dev.shunter.executor.runtime;

import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.executor.queue.ClientLoad;
import dev.shunter.executor.queue.SiteQueue;
import dev.shunter.executor.queue.Slot;
import dev.shunter.executor.queue.SlotLimits;
import dev.shunter.executor.queue.SlotRequest;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The node's CPU as a site. A thread of a long computation needs a slot of the long lane. Short
 * work takes none, and has the remaining carriers of the virtual threads to itself. Thread-safe.
 *
 * <p>A thread may be queued while it holds a lock, so the slot of a thread that blocks is revoked.
 */
public final class CpuSite {
  private final int slotCount;
  private final SiteQueue queue;
  private final ClientLoad clients = new ClientLoad();
  private final Map<Thread, Slot> slots = new ConcurrentHashMap<>();
  private final AtomicBoolean isRevocationScheduled = new AtomicBoolean();

  /** Creates a site where one user can have {@code slotCount} slots, and another user one more. */
  public CpuSite(int slotCount) {
    this.slotCount = slotCount;
    int longCount = slotCount + 1;
    queue =
        new SiteQueue("CPU", new SlotLimits(2 * longCount, longCount, 0, true), System::nanoTime);
    queue.setClientLoad(clients);
  }

  public ClientLoad getClientLoad() {
    return clients;
  }

  int getSlotCount() {
    return slotCount;
  }

  /** Gives this thread a new slot in its turn, unless {@code grant} is completed with false. */
  void renewSlot(SlotRequest request, CompletableFuture<Boolean> grant) {
    releaseSlot(Thread.currentThread());
    Slot slot = queue.enqueue(request, grant);
    if (!grant.isDone()) {
      scheduleRevocation();
    }
    if (grant.join()) {
      slots.put(Thread.currentThread(), slot);
    } else {
      queue.release(slot);
    }
  }

  void releaseSlot(Thread thread) {
    Slot slot = slots.remove(thread);
    if (slot != null) {
      queue.release(slot);
    }
  }

  private void scheduleRevocation() {
    if (isRevocationScheduled.compareAndSet(false, true)) {
      var _ = Timeouts.scheduleAction(this::revokeBlockedSlots, ThreadMeter.SLICE_NANOS);
    }
  }

  private void revokeBlockedSlots() {
    for (Thread thread : slots.keySet()) {
      if (thread.getState() != Thread.State.RUNNABLE) {
        releaseSlot(thread);
      }
    }
    isRevocationScheduled.set(false);
    if (queue.getQueuedCount() > 0) {
      scheduleRevocation();
    }
  }
}
