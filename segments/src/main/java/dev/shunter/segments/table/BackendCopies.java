package dev.shunter.segments.table;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.PartRights;
import dev.shunter.core.type.TypeKind;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** This planner's copies of one backend's tables, and the barriers that prove them. Thread-safe. */
public final class BackendCopies {
  /**
   * Counts since the start of the process, and the present size.
   *
   * @param hitCount the fragments that segments served
   * @param missCount the fragments on copyable tables that sent a statement
   * @param repeatCount the runs that were discarded because their reads could not be validated
   */
  public record Statistics(
      long hitCount, long missCount, long repeatCount, long barrierCount, long byteCount) {}

  private static final long RIGHTS_TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();

  private final BackendAccess backend;
  private final Barriers barriers;

  /** The store keeps a strong reference to each copy that has segments or demand. */
  private final Cache<Table, TableCopy> copies =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  private final LongAdder hitCount = new LongAdder();
  private final LongAdder missCount = new LongAdder();
  private final LongAdder repeatCount = new LongAdder();
  private volatile long byteLimit;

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

  /** Returns the copy of {@code table}, which may be empty, or null if it cannot be copied. */
  public @Nullable TableCopy findCopy(Table table) {
    if (!(findSource() instanceof CopySource source
        && source.findTracking(table) instanceof ChangeTracking tracking
        && hasSearchableKey(tracking))) {
      return null;
    }
    // A barrier of a whole table notices new columns, so both variants share one copy.
    Table key = table.withColumnVerification(false);
    TableCopy copy = copies.get(key, _ -> TableCopy.create(key, tracking, backend, barriers));
    if (copy.getTracking().equals(tracking)) {
      return copy;
    }
    copies.asMap().remove(key, copy);
    copy.resetCopy();
    return null;
  }

  /**
   * Runs {@link PartRights#canReadParts} outside all barriers, since it can take as long as a scan.
   * Checks of similar sizes share a flow.
   */
  public CompletableFuture<Boolean> startRightsCheck(
      PartRights source, Set<?> parts, CancellationToken cancellation) {
    long startNanos = System.nanoTime();
    CompletableFuture<Boolean> check =
        CompletableFuture.supplyAsync(
            () ->
                backend.runBarrier(
                    Integer.highestOneBit(parts.size()),
                    startNanos + BarrierQueue.TIMEOUT_NANOS,
                    () ->
                        source.canReadParts(
                            parts, startNanos, startNanos + RIGHTS_TIMEOUT_NANOS, cancellation)),
            Thread::startVirtualThread);
    backend.failOnOutage(check);
    return check;
  }

  public List<TableCopy> listCopies() {
    return List.copyOf(copies.asMap().values());
  }

  public void discardCopies() {
    listCopies().forEach(TableCopy::resetCopy);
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
    return new Statistics(
        hitCount.sum(),
        missCount.sum(),
        repeatCount.sum(),
        barriers.getRoundCount(),
        listCopies().stream().mapToLong(TableCopy::getByteCount).sum());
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
