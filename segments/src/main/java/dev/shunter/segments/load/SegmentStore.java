package dev.shunter.segments.load;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.error.SqlException;
import dev.shunter.segments.file.CopyLimits;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.CopyRefresh;
import java.time.Duration;
import java.util.List;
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
  private static final long MAINTENANCE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long LOGGED_LOAD_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long REFRESH_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();
  private static final double HALF_LIFE_NANOS = Duration.ofMinutes(1).toNanos();
  private static final double DISCOUNT_FACTOR = 0.005;
  private static final int MAXIMUM_QUEUED_MISS_COUNT = 4096;

  private final FileStorage storage;
  private final Compactor compactor = new Compactor();
  private final LongConsumer memoryAccount;
  private final LoadPlanner planner;

  /** Calls of {@link #planner}, which only the background thread may make. */
  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();

  private final AtomicBoolean isRunning = new AtomicBoolean();
  private long maintenanceNanos = System.nanoTime();
  private long refreshNanos = System.nanoTime();
  private Thread refresher = Thread.ofVirtual().unstarted(() -> {});

  /** Creates a store on the heap. */
  public SegmentStore(long byteLimit, LongConsumer memoryAccount) {
    this(new FileStorage(CopyLimits.createInMemory(byteLimit)), memoryAccount);
  }

  /** {@code memoryAccount} periodically receives the heap that is held or being loaded. */
  public SegmentStore(FileStorage storage, LongConsumer memoryAccount) {
    this.storage = storage;
    this.memoryAccount = memoryAccount;
    planner = new LoadPlanner(storage);
  }

  public long getByteLimit() {
    return storage.getByteLimit();
  }

  public void recordMiss(BackendCopies backend, Miss miss) {
    if (events.size() < MAXIMUM_QUEUED_MISS_COUNT) {
      events.add(() -> planner.recordMiss(backend, miss));
    }
    if (!isRunning.get() && isRunning.compareAndSet(false, true)) {
      Thread.ofPlatform().daemon().name("segment-store").start(this::runUntilIdle);
    }
  }

  /** Lets the demand from now on displace whatever earlier queries have caused to be held. */
  public void discountDemand() {
    events.add(() -> planner.decayDemand(DISCOUNT_FACTOR));
    events.add(planner::restartObservation);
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
      } while (!planner.isIdle() || storage.hasDeletedFiles());
    } finally {
      isRunning.set(false);
    }
  }

  private void startLoads() {
    Inventory inventory = planner.enforceLimits();
    for (PlannedLoad load : planner.planLoads(inventory)) {
      // On a virtual thread, each batch of rows would queue behind all runnable queries.
      Thread.ofPlatform().daemon().name("segment-load").start(() -> runLoad(load));
    }
    storage.setIndexByteBudget(storage.getByteLimit() - inventory.getByteCount());
    memoryAccount.accept(
        inventory.getHeapByteCount()
            + Math.clamp(
                planner.getLoadingByteCount() - storage.getFreeDiskByteCount(),
                0,
                storage.getMemoryByteLimit()));
    maintainFiles(inventory);
  }

  private void maintainFiles(Inventory inventory) {
    if (System.nanoTime() - maintenanceNanos > MAINTENANCE_INTERVAL_NANOS) {
      maintenanceNanos = System.nanoTime();
      storage.updateDiskLimit();
      compactor.startCompaction(inventory.findItems(Compactor::needsCompaction));
    }
    if (System.nanoTime() - refreshNanos > REFRESH_INTERVAL_NANOS && !refresher.isAlive()) {
      refreshNanos = System.nanoTime();
      List<TableDemand> tables = planner.listTables();
      refresher =
          Thread.startVirtualThread(
              () ->
                  tables.forEach(
                      each -> CopyRefresh.refreshCopy(each.getBackend(), each.getCopy())));
    }
  }

  private void runLoad(PlannedLoad planned) {
    long startNanos = System.nanoTime();
    try {
      planned.loadSegments();
      reportLoad(planned, System.nanoTime() - startNanos, null);
    } catch (RuntimeException | Error failure) {
      reportLoad(planned, System.nanoTime() - startNanos, failure);
    }
  }

  private void reportLoad(PlannedLoad planned, long nanos, @Nullable Throwable failure) {
    events.add(() -> planner.finishLoad(planned, nanos, failure));
    boolean isDefect = failure != null && !(failure instanceof SqlException);
    LOGGER
        .atLevel(isDefect ? Level.WARN : nanos > LOGGED_LOAD_NANOS ? Level.INFO : Level.DEBUG)
        .setCause(isDefect ? failure : null)
        .log(
            "The load of {} segments of {}, the first for {}, {} after {} ms",
            planned.candidates().size(),
            planned.table().getCopy().getTable(),
            planned.candidates().getFirst().region(),
            failure instanceof SqlException error
                ? "failed with " + error.getState()
                : isDefect ? "failed" : "ended",
            TimeUnit.NANOSECONDS.toMillis(nanos));
  }
}
