package dev.shunter.connector.clickhouse.copy;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.clickhouse.copy.PartLayout.Chunk;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The columns of chunks that save the most statements per byte. A load costs a statement too, so
 * demand is also counted for absent columns, and decides before the load whether they would stay.
 * Thread-safe.
 */
final class ChunkCache {
  /** One fragment may need this fraction of the memory. */
  private static final int FRAGMENT_SHARE_DIVISOR = 4;

  /** A column displaces only those with this many times less demand, which prevents thrashing. */
  private static final double DISPLACEMENT_RATIO = 2;

  /** Demand is halved after this many reads of chunks, which also bounds the absent entries. */
  private static final int AGING_READ_COUNT = 1 << 17;

  private static final class Entry {
    final Map<Integer, CachedColumn> columns = new HashMap<>();

    /** An estimate until the first load. */
    long rowCount;

    boolean isRejected;

    Entry(Chunk chunk) {
      rowCount = chunk.part().getMeanChunkRowCount();
    }
  }

  private static final class CachedColumn {
    /** The sum, over the fragments that read the column, of one divided by their bytes. */
    double demand;

    @Nullable Vector values;
    long byteCount;
  }

  private final Map<Chunk, Entry> entries = new HashMap<>();
  private final List<CachedColumn> loadedColumns = new ArrayList<>();
  private long byteLimit;
  private long byteCount;
  private int readCount;

  /** A lower bound of the demand of all loaded columns. */
  private double lowestDemand;

  synchronized void setByteLimit(long newByteLimit) {
    byteLimit = newByteLimit;
    evictColumns();
  }

  synchronized long getByteLimit() {
    return byteLimit;
  }

  private long getFragmentByteLimit() {
    return byteLimit / FRAGMENT_SHARE_DIVISOR;
  }

  synchronized long getByteCount() {
    return byteCount;
  }

  /** Counts one fragment that needs {@code reads}. */
  synchronized void recordDemand(List<ChunkRead> reads) {
    long fragmentByteCount = estimateByteCount(reads);
    if (fragmentByteCount > getFragmentByteLimit()) {
      return;
    }
    for (ChunkRead read : reads) {
      listColumns(read).forEach(column -> column.demand += 1.0 / fragmentByteCount);
    }
    readCount += reads.size();
    if (readCount >= AGING_READ_COUNT) {
      readCount = 0;
      lowestDemand /= 2;
      entries
          .values()
          .forEach(entry -> entry.columns.values().forEach(column -> column.demand /= 2));
      entries.values().forEach(entry -> entry.columns.values().removeIf(this::isNegligible));
      entries.values().removeIf(entry -> entry.columns.isEmpty());
    }
  }

  /** Gives the chunks of new parts the demand of the others, which are useless without them. */
  synchronized void inheritDemand(List<ChunkRead> reads) {
    double demand =
        reads.stream()
            .flatMap(read -> listColumns(read).stream())
            .mapToDouble(column -> column.demand)
            .filter(value -> value > 0)
            .min()
            .orElse(0);
    reads.stream()
        .filter(read -> read.chunk().part().isNew())
        .flatMap(read -> listColumns(read).stream())
        .forEach(column -> column.demand = Math.max(column.demand, demand));
  }

  /** Tests whether all columns of {@code reads} are loaded, or have the demand to be. */
  synchronized boolean admitsReads(List<ChunkRead> reads) {
    long fragmentByteCount = estimateByteCount(reads);
    if (fragmentByteCount > getFragmentByteLimit()) {
      return false;
    }
    long excessByteCount = byteCount - byteLimit;
    double demand = Double.POSITIVE_INFINITY;
    for (ChunkRead read : reads) {
      if (getEntry(read.chunk()).isRejected) {
        return false;
      }
      for (CachedColumn column : listColumns(read)) {
        if (column.values == null) {
          excessByteCount += column.byteCount;
          demand = Math.min(demand, column.demand);
        }
      }
    }
    double displaceableDemand = demand / DISPLACEMENT_RATIO;
    return displaceableDemand * fragmentByteCount > 1
        && canFreeBytes(excessByteCount, displaceableDemand);
  }

  /** Returns null unless all columns of {@code read} are loaded. */
  synchronized @Nullable Batch findRows(ChunkRead read) {
    Entry entry = entries.get(read.chunk());
    List<Vector> vectors = new ArrayList<>(read.columnIndexes().size());
    for (int index : read.columnIndexes()) {
      if (entry == null
          || !(entry.columns.get(index) instanceof CachedColumn column && column.values != null)) {
        return null;
      }
      vectors.add(column.values);
    }
    return new Batch(vectors, (int) requireNonNull(entry).rowCount);
  }

  /** Returns the columns that a load must read again, since rows can come in another order. */
  synchronized List<Integer> listLoadedColumns(Chunk chunk) {
    return getEntry(chunk).columns.entrySet().stream()
        .filter(column -> column.getValue().values != null)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Stores {@code rows}. {@code read} includes {@link #listLoadedColumns}. */
  synchronized void putRows(ChunkRead read, Batch rows) {
    getEntry(read.chunk()).rowCount = rows.rowCount();
    List<CachedColumn> columns = listColumns(read);
    for (int index = 0; index < columns.size(); index++) {
      CachedColumn column = columns.get(index);
      if (column.values == null) {
        loadedColumns.add(column);
      } else {
        byteCount -= column.byteCount;
      }
      column.values = rows.getColumn(index);
      column.byteCount = column.values.estimateByteCount();
      byteCount += column.byteCount;
      lowestDemand = Math.min(lowestDemand, column.demand);
    }
    evictColumns();
  }

  /** Admits no read of {@code chunk}, which is too large or has a value that cannot be decoded. */
  synchronized void rejectChunk(Chunk chunk) {
    getEntry(chunk).isRejected = true;
  }

  synchronized void removeParts(Predicate<PartLayout> isRemoved) {
    entries.forEach(
        (chunk, entry) -> {
          if (isRemoved.test(chunk.part())) {
            entry.columns.values().forEach(this::unloadColumn);
          }
        });
    entries.keySet().removeIf(chunk -> isRemoved.test(chunk.part()));
    loadedColumns.removeIf(column -> column.values == null);
  }

  /**
   * Tests whether {@code column} is absent, and has less demand than the largest fragment gives.
   */
  private boolean isNegligible(CachedColumn column) {
    return column.values == null
        && column.demand < Math.max(lowestDemand / 2, 1.0 / getFragmentByteLimit());
  }

  private boolean canFreeBytes(long neededByteCount, double maximumDemand) {
    if (neededByteCount <= 0 || maximumDemand <= lowestDemand) {
      return neededByteCount <= 0;
    }
    long freeableByteCount = 0;
    lowestDemand = maximumDemand;
    for (CachedColumn column : loadedColumns) {
      freeableByteCount += column.demand < maximumDemand ? column.byteCount : 0;
      lowestDemand = Math.min(lowestDemand, column.demand);
    }
    return freeableByteCount >= neededByteCount;
  }

  private void evictColumns() {
    if (byteCount > byteLimit) {
      loadedColumns.sort(Comparator.comparingDouble(column -> -column.demand));
      while (byteCount > byteLimit) {
        unloadColumn(loadedColumns.removeLast());
      }
    }
  }

  private void unloadColumn(CachedColumn column) {
    byteCount -= column.values == null ? 0 : column.byteCount;
    column.values = null;
  }

  private Entry getEntry(Chunk chunk) {
    return entries.computeIfAbsent(chunk, Entry::new);
  }

  private List<CachedColumn> listColumns(ChunkRead read) {
    Entry entry = getEntry(read.chunk());
    List<CachedColumn> columns = new ArrayList<>(read.columnIndexes().size());
    for (int index : read.columnIndexes()) {
      CachedColumn column = entry.columns.computeIfAbsent(index, _ -> new CachedColumn());
      if (column.values == null && column.byteCount == 0) {
        column.byteCount = entry.rowCount * Long.BYTES;
      }
      columns.add(column);
    }
    return columns;
  }

  private static long estimateByteCount(List<ChunkRead> reads) {
    long valueCount = 1;
    for (ChunkRead read : reads) {
      valueCount += read.chunk().part().getMeanChunkRowCount() * read.columnIndexes().size();
    }
    return valueCount * Long.BYTES;
  }
}
