package dev.shunter.core.concurrent;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the work and the transient memory of one thread of a statement. Every loop whose length a
 * user or the data decides charges it, and any charge may wait for the CPU or throw the statement's
 * cancellation. Only the executor's subclass does either. Not thread-safe.
 */
public class WorkMeter {
  /** The approximate duration of a step. */
  protected static final int STEP_NANOS = 10;

  private static final int CHECK_INTERVAL_STEPS = 8192;

  /** Shorter loops are covered by the charge of their caller. */
  private static final int MINIMUM_CHARGED_STEP_COUNT = 128;

  private static final int MEMORY_GRANULE_BYTE_COUNT = 128 << 10;

  /** The memory of a thread that works for no single statement, such as a shared backend read. */
  private static final long UNACCOUNTED_BYTE_LIMIT = Runtime.getRuntime().maxMemory() / 8;

  private static final ScopedValue<WorkMeter> CURRENT = ScopedValue.newInstance();

  private long stepCount;
  private long valueByteCount;
  private long temporaryByteCount;
  private long reservedByteCount;

  protected WorkMeter() {}

  /** Returns this thread's meter, or a new one outside a statement. */
  public static WorkMeter getCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : new WorkMeter();
  }

  /** Charges the current meter for a loop over one value, at no cost if the loop is short. */
  public static void chargeLoop(long loopStepCount) {
    if (loopStepCount >= MINIMUM_CHARGED_STEP_COUNT) {
      getCurrent().chargeSteps(loopStepCount);
    }
  }

  /**
   * Declares that the running function needs {@code byteCount} bytes in total. The largest such
   * figure stays reserved until the next {@link #releaseBytes}.
   */
  public static void requireTemporaryBytes(long byteCount) {
    if (byteCount > MEMORY_GRANULE_BYTE_COUNT) {
      WorkMeter meter = getCurrent();
      long addedByteCount = Math.max(0, byteCount - meter.temporaryByteCount);
      meter.chargeSteps(8 + addedByteCount / 16);
      meter.temporaryByteCount += addedByteCount;
      meter.updateReservation();
    }
  }

  public final void chargeSteps(long addedStepCount) {
    stepCount += addedStepCount;
    if (stepCount >= CHECK_INTERVAL_STEPS) {
      recordSteps(stepCount);
      stepCount = 0;
      checkLimits();
    }
  }

  /** Counts values that the thread holds, and raises 53200 if the statement has no memory left. */
  public final void chargeBytes(long byteCount) {
    valueByteCount += byteCount;
    updateReservation();
    chargeSteps(byteCount / 16);
  }

  public final void releaseBytes(long byteCount) {
    valueByteCount -= byteCount;
    temporaryByteCount = 0;
    updateReservation();
  }

  /** Returns the bytes that {@link #chargeBytes} has counted and that are not yet released. */
  public final long getChargedByteCount() {
    return valueByteCount;
  }

  /** Throws if the statement must end, and lets other statements use the CPU. */
  public void checkLimits() {}

  /** Throws if the statement must end. Never waits, so the caller may hold a lock. */
  public void throwIfCancelled() {}

  /** Runs {@code action}, which mostly waits, without occupying the CPU's queue. */
  public void runBlocking(Runnable action) {
    action.run();
  }

  /**
   * Runs {@code action}, which never waits, in the CPU's queue even within {@link #runBlocking}.
   */
  public <T extends @Nullable Object> T runComputation(Supplier<T> action) {
    return action.get();
  }

  /** Lets other threads use this thread's carrier, unless {@link #runComputation} does that. */
  public void yieldCarrier() {
    Thread.yield();
  }

  /** As {@link #runBlocking}, but called on another thread than this meter's. */
  public void runForked(Runnable action) {
    action.run();
  }

  /** Returns the most memory that this thread's statement can reserve on an idle node. */
  public long getByteLimit() {
    return UNACCOUNTED_BYTE_LIMIT;
  }

  /** Receives the steps since the previous call, before each periodic check of the limits. */
  protected void recordSteps(long newStepCount) {}

  /** Sets the memory that is reserved for this thread. */
  protected void reserveMemory(long byteCount) {
    if (byteCount > UNACCOUNTED_BYTE_LIMIT) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "a value needs %d bytes of memory, and the limit is %d"
              .formatted(byteCount, UNACCOUNTED_BYTE_LIMIT));
    }
  }

  protected final <T extends @Nullable Object> T runAsCurrent(Supplier<T> action) {
    return ScopedValue.where(CURRENT, this).call(action::get);
  }

  private void updateReservation() {
    long byteCount = valueByteCount + temporaryByteCount;
    if (Math.abs(byteCount - reservedByteCount) > MEMORY_GRANULE_BYTE_COUNT) {
      reserveMemory(byteCount);
      reservedByteCount = byteCount;
    }
  }
}
