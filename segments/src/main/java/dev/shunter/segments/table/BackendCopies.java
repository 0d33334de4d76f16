package dev.shunter.segments.table;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.type.TypeKind;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** This planner's copies of one backend's tables, and the barriers that prove them. Thread-safe. */
public final class BackendCopies {
  /**
   * Counts since the start of the process.
   *
   * @param hitCount the fragments that segments served
   * @param missCount the fragments on copyable tables that sent a statement
   * @param repeatCount the runs that were discarded because their reads showed no single state
   */
  public record Statistics(long hitCount, long missCount, long repeatCount, long barrierCount) {}

  private final BackendAccess backend;
  private final Barriers barriers;

  /** The store keeps a strong reference to each copy that has segments or demand. */
  private final Cache<Table, TableCopy> copies =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  private final LongAdder hitCount = new LongAdder();
  private final LongAdder missCount = new LongAdder();
  private final LongAdder repeatCount = new LongAdder();
  private final LongAdder barrierCount = new LongAdder();
  private final AtomicLong recentSlotWaitNanos = new AtomicLong();
  private volatile long byteLimit;
  private volatile boolean isPublishing = true;
  private volatile VersionListener listener = VersionListener.NONE;

  public BackendCopies(BackendAccess backend) {
    this.backend = backend;
    barriers = new Barriers(backend);
  }

  /** Limits this backend's part of the store. It is initially 0, which allows no copies. */
  public void setByteLimit(long newByteLimit) {
    byteLimit = newByteLimit;
  }

  public long getByteLimit() {
    return byteLimit;
  }

  /** Returns null if the backend's tables are not copied. */
  public @Nullable CopySource findSource() {
    return byteLimit > 0 ? backend.getConnector().findCopySource() : null;
  }

  public Barriers getBarriers() {
    return barriers;
  }

  public BackendAccess getAccess() {
    return backend;
  }

  /** Sets the receiver of all tables' versions, which first gets the latest ones. */
  public void setListener(VersionListener newListener) {
    listener = newListener;
    listCopies().forEach(copy -> copy.setListener(this::forwardVersion));
  }

  /** Sets whether this planner's queries read these copies, or those of another planner. */
  public void setPublishing(boolean newIsPublishing) {
    isPublishing = newIsPublishing;
  }

  /** Tests whether the backend's publisher may copy {@code table}. Starts no feed elsewhere. */
  public boolean mayCopyTable(Table table) {
    return isPublishing
        ? findTracking(table) != null
        : findSource() instanceof CopySource source && source.mayCopyTable(table);
  }

  /** As {@link CopySource#stopFeed}. */
  public void stopFeed() {
    if (backend.getConnector().findCopySource() instanceof CopySource source) {
      source.stopFeed();
    }
  }

  /** Returns null if {@code table} cannot be copied. Starts the backend's feed. */
  public @Nullable ChangeTracking findTracking(Table table) {
    return findSource() instanceof CopySource source
            && source.findTracking(table) instanceof ChangeTracking tracking
            && hasSearchableKey(tracking)
        ? tracking
        : null;
  }

  /** A barrier of a whole table notices new columns, so both variants of it share one copy. */
  public static Table getCopiedTable(Table table) {
    return table.withColumnVerification(false);
  }

  /** Returns the copy of {@code table}, which may be empty, or null if it cannot be copied. */
  public @Nullable TableCopy findCopy(Table table) {
    if (!(findTracking(table) instanceof ChangeTracking tracking)) {
      return null;
    }
    Table key = getCopiedTable(table);
    TableCopy copy = copies.get(key, _ -> createCopy(key, tracking));
    if (copy.getTracking().equals(tracking)) {
      return copy;
    }
    synchronized (copy) {
      copy.resetCopy(DropCause.NEW_TRACKING);
      // A running load must not publish beside the table's next copy.
      copy.setListener(VersionListener.NONE);
    }
    copies.asMap().remove(key, copy);
    return null;
  }

  private TableCopy createCopy(Table table, ChangeTracking tracking) {
    TableCopy copy = TableCopy.create(table, tracking, backend, barriers);
    copy.setListener(this::forwardVersion);
    return copy;
  }

  private void forwardVersion(TableCopy copy, @Nullable TableVersion version, RowImages changes) {
    listener.acceptVersion(copy, version, changes);
  }

  public List<TableCopy> listCopies() {
    return List.copyOf(copies.asMap().values());
  }

  /** Records for how long a query's statement has waited in the backend's queue. */
  public void recordSlotWait(long nanos) {
    recentSlotWaitNanos.updateAndGet(recent -> (7 * recent + nanos) / 8);
  }

  public long getRecentSlotWaitNanos() {
    return recentSlotWaitNanos.get();
  }

  public void recordBarrier() {
    barrierCount.increment();
  }

  public void recordHit() {
    hitCount.increment();
  }

  public void recordMiss() {
    missCount.increment();
  }

  public void recordRepeat() {
    repeatCount.increment();
  }

  public Statistics getStatistics() {
    return new Statistics(hitCount.sum(), missCount.sum(), repeatCount.sum(), barrierCount.sum());
  }

  /** Doubles have no search key, and the elements of an array may lack value equality. */
  private static boolean hasSearchableKey(ChangeTracking tracking) {
    if (tracking instanceof ChangeTracking.Rows(Table table, var keyIndexes)) {
      for (int index : keyIndexes) {
        TypeKind kind = table.columns().get(index).type().kind();
        if (kind == TypeKind.ARRAY
            || kind == TypeKind.RECORD
            || kind.getStorage() == TypeKind.Storage.DOUBLE) {
          return false;
        }
      }
    }
    return true;
  }
}
