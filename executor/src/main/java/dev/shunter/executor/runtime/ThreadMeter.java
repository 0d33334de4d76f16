package dev.shunter.executor.runtime;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.executor.memory.Reservation;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Charges one thread's work to an account, and ends its turn on the CPU after each time slice. */
final class ThreadMeter extends WorkMeter {
  static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** One library call on this many bytes outlasts a slice, so it must start with a slot. */
  private static final long LONG_WORK_BYTE_COUNT = 8 << 20;

  private final WorkAccount account;
  private @Nullable Reservation reservation;
  private boolean isBlocking;
  private boolean hasSlot;

  /** Timing starts at the first check, so that a look-up never reads the clock. */
  private boolean isTiming;

  private long startNanos;

  /** The time in {@link #runComputation} since it last yielded the carrier. */
  private long computedNanos;

  ThreadMeter(WorkAccount account) {
    this.account = account;
  }

  @Override
  public void checkLimits() {
    long nowNanos = System.nanoTime();
    account.checkRunning(nowNanos);
    if (hasSlot) {
      if (nowNanos - startNanos >= SLICE_NANOS) {
        account.addUsedNanos(nowNanos - startNanos);
        startSlice();
      }
    } else if (!isBlocking) {
      long elapsedNanos = isTiming ? nowNanos - startNanos : 0;
      isTiming = true;
      startNanos = nowNanos;
      if (account.needsSlotAfter(elapsedNanos)) {
        startSlice();
      }
    }
  }

  @Override
  public void throwIfCancelled() {
    account.checkRunning(System.nanoTime());
  }

  @Override
  public void runBlocking(Runnable action) {
    boolean wasBlocking = isBlocking;
    endSlice();
    isBlocking = true;
    try {
      action.run();
    } finally {
      isBlocking = wasBlocking;
    }
  }

  @Override
  public <T extends @Nullable Object> T runComputation(Supplier<T> action) {
    if (!isBlocking) {
      return action.get();
    }
    if (computedNanos >= SLICE_NANOS) {
      computedNanos = 0;
      Thread.yield();
    }
    long computationStartNanos = System.nanoTime();
    isBlocking = false;
    try {
      checkLimits();
      T result = action.get();
      checkLimits();
      return result;
    } finally {
      endSlice();
      isBlocking = true;
      computedNanos += System.nanoTime() - computationStartNanos;
    }
  }

  /** The caller may hold a lock, for which all threads of a parallel scan would wait meanwhile. */
  @Override
  public void yieldCarrier() {
    if (computedNanos == 0) {
      Thread.yield();
    }
  }

  @Override
  public void runForked(Runnable action) {
    account.runTask(() -> getCurrent().runBlocking(action));
  }

  @Override
  public long getByteLimit() {
    return account.getResources().getIdleByteLimit();
  }

  @Override
  protected void recordSteps(long newStepCount) {
    account.addWorkNanos(newStepCount * STEP_NANOS);
  }

  @Override
  protected void reserveMemory(long byteCount) {
    if (reservation == null) {
      reservation = account.getResources().createReservation();
    }
    reservation.resize(byteCount, "computed values");
    if (byteCount > LONG_WORK_BYTE_COUNT && !hasSlot && !isBlocking) {
      startSlice();
    }
  }

  <T extends @Nullable Object> T runAction(Supplier<T> action) {
    if (getCurrent() instanceof ThreadMeter outer) {
      outer.endSlice();
    }
    try {
      return runAsCurrent(action);
    } finally {
      endSlice();
      if (reservation != null) {
        reservation.close();
      }
    }
  }

  /** Runs {@code task} once this thread has a slot. */
  void runQueued(Runnable task) {
    runAction(
        () -> {
          startSlice();
          task.run();
          return true;
        });
  }

  private void startSlice() {
    boolean isRenewal = hasSlot;
    hasSlot = true;
    long arrivalNanos = System.nanoTime();
    account.getDelay().addThreads(1, isRenewal ? -1 : 0, arrivalNanos);
    try {
      if (isRenewal) {
        // Virtual threads are not preempted, and a small machine has no spare carrier.
        Thread.yield();
      }
      account.awaitSlot();
    } finally {
      startNanos = System.nanoTime();
      account.getDelay().addThreads(-1, 1, startNanos);
    }
    account.addQueuedNanos(startNanos - arrivalNanos);
  }

  private void endSlice() {
    isTiming = false;
    if (hasSlot) {
      hasSlot = false;
      long nowNanos = System.nanoTime();
      account.addUsedNanos(nowNanos - startNanos);
      account.getDelay().addThreads(0, -1, nowNanos);
      account.getSite().releaseSlot(Thread.currentThread());
    }
  }
}
