package dev.shunter.segments.load;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.error.SqlException;
import dev.shunter.segments.file.CopyLimits;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.CopyRefresh;
import dev.shunter.segments.table.TableCopy;
import dev.shunter.segments.table.TableSize;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Selects the copies of the backends that a planner publishes, within the one budget that they
 * share with those of other publishers. Queries only report misses; one background thread, which
 * ends when nothing is held or in demand, loads and evicts. Thread-safe.
 */
public final class SegmentStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentStore.class);
  private static final long PLANNING_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long DECAY_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MAINTENANCE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long CLAIM_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long LOGGED_LOAD_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long REFRESH_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();
  private static final double HALF_LIFE_NANOS = Duration.ofMinutes(1).toNanos();
  private static final double DISCOUNT_FACTOR = 0.005;

  private final FileStorage storage;
  private final Compactor compactor = new Compactor();
  private final LongConsumer memoryAccount;
  private final LoadPlanner planner;

  /** Calls of {@link #planner}, which only the background thread may make. */
  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();

  private final MissQueue misses = new MissQueue();
  private final AtomicBoolean isRunning = new AtomicBoolean();
  private final Map<BackendCopies, Consumer<BudgetClaim>> claimSinks = new HashMap<>();
  private final Set<BackendCopies> stoppedBackends = Collections.newSetFromMap(new WeakHashMap<>());
  private long maintenanceNanos = System.nanoTime();
  private long claimNanos = System.nanoTime();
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

  public FileStorage getStorage() {
    return storage;
  }

  public long getByteLimit() {
    return storage.getByteLimit();
  }

  /**
   * Shares the budget with other publishers, to which {@code claimSink} must send the backend's
   * claims without blocking. Without this call, a backend is selected for this planner alone.
   */
  public void startPublishing(BackendCopies backend, Consumer<BudgetClaim> claimSink) {
    submitEvent(
        () -> {
          stoppedBackends.remove(backend);
          claimSinks.put(backend, claimSink);
        });
  }

  /** Cancels the backend's loads, and ignores its misses from now on. Its segments stay. */
  public void stopPublishing(BackendCopies backend) {
    submitEvent(
        () -> {
          stoppedBackends.add(backend);
          claimSinks.remove(backend);
          planner.releaseBackend(backend);
        });
  }

  /** Takes over the segments of {@code copy}, which another publisher or process has loaded. */
  public void adoptCopy(BackendCopies backend, TableCopy copy) {
    submitEvent(
        () -> {
          if (!stoppedBackends.contains(backend)) {
            planner.adoptCopy(backend, copy);
          }
        });
  }

  /** Takes the claim of another planner's publisher. */
  public void receiveClaim(BudgetClaim claim) {
    submitEvent(
        () -> {
          planner.getBudget().receiveClaim(claim, System.nanoTime());
          // Bids are comparable only if all publishers have discounted their demand.
          if (claim.isDiscounted()) {
            discountOnce();
          }
        });
  }

  public void recordMiss(BackendCopies backend, Miss miss) {
    misses.addMiss(backend, miss);
    startThread();
  }

  private void submitEvent(Runnable event) {
    events.add(event);
    startThread();
  }

  private void startThread() {
    if (!isRunning.get() && isRunning.compareAndSet(false, true)) {
      Thread.ofPlatform().daemon().name("segment-store").start(this::runUntilIdle);
    }
  }

  /** Lets the demand of clients displace what the cluster's warm-up has caused to be held. */
  public void discountDemand() {
    submitEvent(this::discountOnce);
  }

  private void discountOnce() {
    if (planner.isWarmUp()) {
      planner.finishWarmUp(DISCOUNT_FACTOR);
    }
  }

  private void runUntilIdle() {
    long decayNanos = System.nanoTime();
    try {
      do {
        Uninterruptibles.sleepUninterruptibly(PLANNING_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
        for (int count = events.size(); count > 0; count--) {
          events.remove().run();
        }
        misses.drainTo(
            (backend, miss) -> {
              if (!stoppedBackends.contains(backend)) {
                planner.recordMiss(backend, miss);
              }
            });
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
    if (!events.isEmpty()) {
      startThread();
    }
  }

  private void startLoads() {
    Inventory inventory = planner.enforceLimits();
    List<PlannedLoad> loads = planner.planLoads(inventory);
    for (PlannedLoad load : loads) {
      // On a virtual thread, each batch of rows would queue behind all runnable queries.
      Thread.ofPlatform().daemon().name("segment-load").start(() -> runLoad(load));
    }
    for (TableDemand table : planner.listTables()) {
      // The warm-up alone justifies no large load.
      if (table.takeSizeRequest() && !planner.isWarmUp()) {
        Thread.startVirtualThread(() -> measureTable(table));
      }
    }
    sendClaims(inventory, !loads.isEmpty());
    storage.setIndexByteBudget(
        storage.getByteLimit() - inventory.getByteCount() - storage.getReplicatedByteCount());
    memoryAccount.accept(
        inventory.getHeapByteCount()
            + storage.getReplicatedHeapByteCount()
            + Math.clamp(
                planner.getLoadingByteCount() - storage.getFreeDiskByteCount(),
                0,
                storage.getMemoryByteLimit()));
    maintainFiles(inventory);
  }

  /** Other publishers may have to make room for a new load, so that is announced at once. */
  private void sendClaims(Inventory inventory, boolean hasNewLoad) {
    if ((!claimSinks.isEmpty() || planner.getBudget().hasReceivedClaims())
        && (hasNewLoad || System.nanoTime() - claimNanos > CLAIM_INTERVAL_NANOS)) {
      claimNanos = System.nanoTime();
      planner
          .renewClaims(inventory, claimNanos)
          .forEach((backend, claim) -> claimSinks.getOrDefault(backend, _ -> {}).accept(claim));
    }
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

  private void measureTable(TableDemand table) {
    try {
      double rowCount = TableSize.readRowCount(table.getCopy());
      events.add(() -> table.setTableRowCount(rowCount));
    } catch (SqlException failure) {
      LOGGER.debug("Could not read the size of {}", table.getCopy().getTable(), failure);
    }
  }

  private void runLoad(PlannedLoad planned) {
    try {
      planned.loadSegments();
      reportLoad(planned, null);
    } catch (RuntimeException | Error failure) {
      reportLoad(planned, failure);
    }
  }

  private void reportLoad(PlannedLoad planned, @Nullable Throwable failure) {
    long nanos = System.nanoTime() - planned.startNanos();
    events.add(() -> planner.finishLoad(planned, nanos, failure));
    boolean isDefect = failure != null && !(failure instanceof SqlException);
    LOGGER
        .atLevel(isDefect ? Level.WARN : nanos > LOGGED_LOAD_NANOS ? Level.INFO : Level.DEBUG)
        .setCause(isDefect ? failure : null)
        .log(
            "The load of {} segments of {}, the first for {}, {} after {} ms; the estimates were {} ms and {} bytes",
            planned.candidates().size(),
            planned.table().getCopy().getTable(),
            planned.candidates().getFirst().region(),
            failure instanceof SqlException error
                ? "failed with " + error.getState()
                : isDefect ? "failed" : "ended",
            TimeUnit.NANOSECONDS.toMillis(nanos),
            TimeUnit.NANOSECONDS.toMillis(planned.estimateNanos()),
            planned.estimateByteCount());
  }
}
