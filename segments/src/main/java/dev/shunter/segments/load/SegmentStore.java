package dev.shunter.segments.load;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.error.SqlException;
import dev.shunter.segments.table.BackendCopies;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * A planner's one budget for the copies of all backends. Queries only report misses; one background
 * thread, which ends when nothing is held or in demand, loads and evicts. Thread-safe.
 */
public final class SegmentStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentStore.class);
  private static final long PLANNING_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long DECAY_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
  private static final double HALF_LIFE_NANOS = Duration.ofMinutes(1).toNanos();
  private static final double DISCOUNT_FACTOR = 0.005;
  private static final int MAXIMUM_QUEUED_MISS_COUNT = 4096;

  private final long byteLimit;
  private final LongConsumer memoryAccount;
  private final LoadPlanner planner;

  /** Calls of {@link #planner}, which only the background thread may make. */
  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();

  private final AtomicBoolean isRunning = new AtomicBoolean();

  /** {@code memoryAccount} periodically receives the bytes that are held or being loaded. */
  public SegmentStore(long byteLimit, LongConsumer memoryAccount) {
    this.byteLimit = byteLimit;
    this.memoryAccount = memoryAccount;
    planner = new LoadPlanner(byteLimit);
  }

  public long getByteLimit() {
    return byteLimit;
  }

  public void recordMiss(BackendCopies backend, Miss miss) {
    if (events.size() < MAXIMUM_QUEUED_MISS_COUNT) {
      events.add(() -> planner.recordMiss(backend, miss));
    }
    if (!isRunning.get() && isRunning.compareAndSet(false, true)) {
      Thread.ofVirtual().name("segment-store").start(this::runUntilIdle);
    }
  }

  /** Lets the demand from now on displace whatever earlier queries have caused to be held. */
  public void discountDemand() {
    events.add(() -> planner.decayDemand(DISCOUNT_FACTOR));
  }

  private void runUntilIdle() {
    long decayNanos = System.nanoTime();
    try {
      do {
        Uninterruptibles.sleepUninterruptibly(PLANNING_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
        for (int count = events.size(); count > 0; count--) {
          events.remove().run();
        }
        long elapsedNanos = System.nanoTime() - decayNanos;
        if (elapsedNanos > DECAY_INTERVAL_NANOS) {
          decayNanos += elapsedNanos;
          planner.decayDemand(Math.pow(0.5, elapsedNanos / HALF_LIFE_NANOS));
        }
        startLoads();
      } while (!planner.isIdle());
    } finally {
      isRunning.set(false);
    }
  }

  private void startLoads() {
    Inventory inventory = planner.enforceLimits();
    for (LoadPlanner.PlannedLoad load : planner.planLoads(inventory)) {
      Thread.ofVirtual().name("segment-load").start(() -> runLoad(load));
    }
    memoryAccount.accept(inventory.getByteCount() + planner.getLoadingByteCount());
  }

  private void runLoad(LoadPlanner.PlannedLoad planned) {
    long startNanos = System.nanoTime();
    try {
      planned.table().getCopy().loadSegments(planned.load());
      reportLoad(planned, System.nanoTime() - startNanos, null);
    } catch (RuntimeException | Error failure) {
      reportLoad(planned, System.nanoTime() - startNanos, failure);
    }
  }

  private void reportLoad(
      LoadPlanner.PlannedLoad planned, long nanos, @Nullable Throwable failure) {
    events.add(() -> planner.finishLoad(planned, nanos, failure));
    LOGGER
        .atLevel(failure == null || failure instanceof SqlException ? Level.DEBUG : Level.WARN)
        .setCause(failure)
        .log(
            "The load of {} segments of {}, the first for {}, {} after {} ms",
            planned.candidates().size(),
            planned.table().getCopy().getTable(),
            planned.candidates().getFirst().region(),
            failure == null ? "ended" : "failed",
            TimeUnit.NANOSECONDS.toMillis(nanos));
  }
}
