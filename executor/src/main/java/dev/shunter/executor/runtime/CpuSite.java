package dev.shunter.executor.runtime;

import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.scheduler.queue.CpuQueue;
import dev.shunter.scheduler.queue.UserShares;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The node's CPU as a site. After its first time slice, a query needs a slot for each further one.
 * Thread-safe.
 *
 * <p>A thread may be queued while it holds a lock, so the slot of a thread that blocks is revoked.
 */
public final class CpuSite {
  private final int slotCount;
  private final TaskOptions taskOptions;
  private final CpuQueue queue;
  private final Map<Thread, CpuQueue.Slice> slots = new ConcurrentHashMap<>();
  private final AtomicBoolean isRevocationScheduled = new AtomicBoolean();

  public CpuSite(int slotCount, UserShares shares, TaskOptions taskOptions) {
    this.taskOptions = taskOptions;
    this.slotCount = slotCount;
    queue = new CpuQueue(slotCount, shares, System::nanoTime);
  }

  TaskOptions getTaskOptions() {
    return taskOptions;
  }

  int getSlotCount() {
    return slotCount;
  }

  /** Gives this thread a new slot in its turn, unless {@code grant} is completed with false. */
  void renewSlot(
      String user, long queryStartNanos, long usedNanos, CompletableFuture<Boolean> grant) {
    CpuQueue.Slice slot =
        queue.requestSlice(
            user, queryStartNanos, usedNanos, slots.remove(Thread.currentThread()), grant);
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
    CpuQueue.Slice slot = slots.remove(thread);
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
    queue.grantWaiters();
    isRevocationScheduled.set(false);
    if (queue.getQueuedCount() > 0) {
      scheduleRevocation();
    }
  }
}
