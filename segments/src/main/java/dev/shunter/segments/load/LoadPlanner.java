package dev.shunter.segments.load;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentLoad;
import dev.shunter.segments.table.TableCopy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which segments are held: those that save the most backend time per byte. Each backend has
 * at most one load of ranges and one of a whole table at a time. Does no I/O, and is not
 * thread-safe.
 */
final class LoadPlanner {
  /** The rest of the budget is for the indexes and inserted rows between two calls. */
  private static final double FILL_RATIO = 0.98;

  /**
   * A load leaves this share free, so that the growth of other segments does not evict it at once.
   */
  private static final double HEADROOM_RATIO = 0.03;

  /** A candidate must save this many times what its victims do, so that equals do not alternate. */
  private static final double EVICTION_RATIO = 1.5;

  private static final long NEGLIGIBLE_BENEFIT_NANOS = 1000;
  private static final int MINIMUM_SEGMENT_ROW_COUNT = 2048;

  /** With rows of 16 bytes, a full store has about 8,000 segments. */
  private static final int BUDGET_BYTES_PER_SEGMENT_ROW = 1 << 17;

  private static final int MAXIMUM_BATCH_REGION_COUNT = 32;
  private static final long MAXIMUM_BATCH_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAXIMUM_REJECTION_COUNT = 4;

  /** The time between two loads of a backend. */
  private static final long LOAD_OVERHEAD_NANOS = Duration.ofMillis(100).toNanos();

  /** A load is aborted at this multiple of its estimated size. */
  private static final int SIZE_TOLERANCE = 4;

  private static final long MINIMUM_LOAD_BYTE_LIMIT = 1 << 18;
  private static final int TIMEOUT_RATIO = 5;
  private static final long SHORTEST_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long LONGEST_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

  /** One statement for {@code candidates}, which are regions on the same column of a table. */
  record PlannedLoad(TableDemand table, List<Candidate> candidates, SegmentLoad load) {}

  private record LoadKind(BackendCopies backend, boolean isWholeTable) {
    LoadKind(Candidate candidate) {
      this(candidate.table().getBackend(), candidate.region().isWholeTable());
    }
  }

  private final long byteLimit;
  private final Map<TableCopy, TableDemand> tables = new HashMap<>();
  private final Map<LoadKind, PlannedLoad> runningLoads = new HashMap<>();

  LoadPlanner(long byteLimit) {
    this.byteLimit = (long) (FILL_RATIO * byteLimit);
  }

  boolean isIdle() {
    return tables.isEmpty();
  }

  void recordMiss(BackendCopies backend, Miss miss) {
    int targetRowCount =
        Math.clamp(
            byteLimit / BUDGET_BYTES_PER_SEGMENT_ROW,
            MINIMUM_SEGMENT_ROW_COUNT,
            Chunk.MAXIMUM_ROW_COUNT);
    tables
        .computeIfAbsent(miss.copy(), copy -> new TableDemand(backend, copy, targetRowCount))
        .recordMiss(miss);
  }

  void decayDemand(double factor) {
    tables.values().forEach(table -> table.decayDemand(factor));
    tables
        .values()
        .removeIf(
            table ->
                table.isIdle()
                    && runningLoads.values().stream().noneMatch(load -> load.table.equals(table)));
  }

  /** Evicts what saves nothing or exceeds a limit, and returns what remains. */
  Inventory enforceLimits() {
    Inventory inventory = new Inventory(tables.values());
    inventory.evictItems(
        inventory.findItems(item -> item.benefitNanos() < NEGLIGIBLE_BENEFIT_NANOS));
    for (TableDemand table : tables.values()) {
      inventory.evictItems(
          Objects.requireNonNull(findVictims(inventory, table.getBackend(), 0, 0, Set.of())));
    }
    return inventory;
  }

  /** Returns the loads to start, after evicting what they displace. */
  List<PlannedLoad> planLoads(Inventory inventory) {
    List<Candidate> candidates =
        tables.values().stream()
            .filter(table -> !table.getCopy().isPending())
            .flatMap(table -> table.listCandidates().stream())
            .filter(candidate -> !runningLoads.containsKey(new LoadKind(candidate)))
            .filter(candidate -> candidate.loadNanos() < LONGEST_TIMEOUT_NANOS / 2)
            .filter(
                candidate -> candidate.byteCount() <= getByteLimit(candidate.table().getBackend()))
            .sorted(Comparator.comparingDouble(Candidate::getBenefitPerByte).reversed())
            .toList();
    evictOutweighedTable(inventory, candidates);
    List<PlannedLoad> loads = new ArrayList<>();
    for (List<Candidate> proposed : proposeBatches(candidates)) {
      BackendCopies backend = proposed.getFirst().table().getBackend();
      List<Candidate> batch =
          runningLoads.containsKey(new LoadKind(proposed.getFirst()))
              ? List.of()
              : admitBatch(inventory, backend, proposed);
      if (!batch.isEmpty()) {
        loads.add(createLoad(batch));
        runningLoads.put(new LoadKind(batch.getFirst()), loads.getLast());
      }
    }
    return loads;
  }

  /** Groups the first {@code candidates} of each column, and orders the groups by their return. */
  private static List<List<Candidate>> proposeBatches(List<Candidate> candidates) {
    Map<List<Object>, List<Candidate>> batches = new HashMap<>();
    for (Candidate candidate : candidates) {
      int columnIndex = candidate.region().columnIndex();
      List<Candidate> batch =
          batches.computeIfAbsent(List.of(candidate.table(), columnIndex), _ -> new ArrayList<>());
      if (batch.isEmpty()
          || (batch.size() < MAXIMUM_BATCH_REGION_COUNT
              && candidate.table().allowsBatches(columnIndex)
              && sumLoadNanos(batch) + candidate.loadNanos() < MAXIMUM_BATCH_NANOS
              && batch.stream()
                  .noneMatch(other -> other.region().conflictsWith(candidate.region())))) {
        batch.add(candidate);
      }
    }
    return batches.values().stream()
        .sorted(
            Comparator.comparingDouble(
                batch ->
                    (LOAD_OVERHEAD_NANOS + sumLoadNanos(batch))
                        / batch.stream().mapToDouble(Candidate::benefitNanos).sum()))
        .toList();
  }

  private static long sumLoadNanos(List<Candidate> batch) {
    return batch.stream().mapToLong(Candidate::loadNanos).sum();
  }

  /** Returns the estimated size of the segments that are being loaded. */
  long getLoadingByteCount() {
    return sumRunningLoads(Candidate::byteCount);
  }

  void finishLoad(PlannedLoad planned, long nanos, @Nullable Throwable failure) {
    runningLoads.remove(new LoadKind(planned.candidates.getFirst()));
    if (failure == null) {
      // A load that has waited for a lock must not rule out the next, which alone could correct it.
      planned.table.recordLoad(planned.load.segments(), Math.min(nanos, LONGEST_TIMEOUT_NANOS / 3));
    } else if (failure instanceof SqlException error
        && error.getState() == SqlState.PROGRAM_LIMIT_EXCEEDED) {
      planned.table.recordOversizedLoad(
          planned.candidates,
          2.0
              * planned.load.byteLimit()
              / planned.candidates.stream().mapToLong(Candidate::byteCount).sum());
    } else {
      planned.table.recordFailedLoad(
          planned.candidates.getFirst().region().columnIndex(),
          nanos,
          sumLoadNanos(planned.candidates));
    }
  }

  /**
   * No small candidate outweighs a whole table, but those that would fill its bytes together may.
   */
  private void evictOutweighedTable(Inventory inventory, List<Candidate> sorted) {
    long freeByteCount = Math.max(0, byteLimit - inventory.getByteCount() - getReservedByteCount());
    inventory
        .findItems(
            item ->
                item.segment().getRegion().isWholeTable()
                    && item.byteCount() > HEADROOM_RATIO * byteLimit)
        .stream()
        .min(Comparator.comparingDouble(item -> (double) item.benefitNanos() / item.byteCount()))
        .filter(
            whole ->
                sumBenefit(sorted, freeByteCount + whole.byteCount())
                        - sumBenefit(sorted, freeByteCount)
                    > EVICTION_RATIO * whole.benefitNanos())
        .ifPresent(whole -> inventory.evictItems(List.of(whole)));
  }

  /** Sums the first ranges that fit into {@code byteCount}. */
  private static double sumBenefit(List<Candidate> candidates, long byteCount) {
    double nanos = 0;
    for (Candidate candidate : candidates) {
      if (!candidate.region().isWholeTable() && candidate.addedByteCount() <= byteCount) {
        byteCount -= candidate.addedByteCount();
        nanos += candidate.benefitNanos();
      }
    }
    return nanos;
  }

  /** Makes room for those of {@code candidates} that are worth it. */
  private List<Candidate> admitBatch(
      Inventory inventory, BackendCopies backend, List<Candidate> candidates) {
    List<Candidate> batch = new ArrayList<>();
    int rejectionCount = 0;
    for (Candidate candidate : candidates) {
      if (rejectionCount == MAXIMUM_REJECTION_COUNT) {
        break;
      }

      batch.add(candidate);
      List<Inventory.Item> victims =
          findVictims(
              inventory,
              backend,
              batch.stream().mapToLong(Candidate::addedByteCount).sum(),
              getReservedByteCount(),
              Set.copyOf(candidate.replacedSegments()));
      if (victims != null
          && EVICTION_RATIO * Inventory.sumBenefit(victims)
              <= candidate.benefitNanos()
                  - (double) candidate.loadNanos() / Segment.PAYBACK_RATIO) {
        inventory.evictItems(victims);
      } else {
        batch.removeLast();
        rejectionCount++;
      }
    }
    return batch;
  }

  /** Returns what to evict for {@code addedByteCount} to fit the backend's limit and the budget. */
  private @Nullable List<Inventory.Item> findVictims(
      Inventory inventory,
      BackendCopies backend,
      long addedByteCount,
      long reservedByteCount,
      Set<Segment> keptSegments) {
    List<Inventory.Item> ownVictims =
        inventory.findVictims(
            inventory.getByteCount(backend) + addedByteCount - backend.getByteLimit(),
            item ->
                item.table().getBackend().equals(backend)
                    && !keptSegments.contains(item.segment()));
    if (ownVictims == null) {
      return null;
    }
    Set<Inventory.Item> chosen = Set.copyOf(ownVictims);
    long freedByteCount = ownVictims.stream().mapToLong(Inventory.Item::byteCount).sum();
    List<Inventory.Item> otherVictims =
        inventory.findVictims(
            inventory.getByteCount()
                + addedByteCount
                + reservedByteCount
                - freedByteCount
                - byteLimit,
            item -> !chosen.contains(item) && !keptSegments.contains(item.segment()));
    return otherVictims == null
        ? null
        : Stream.concat(ownVictims.stream(), otherVictims.stream()).toList();
  }

  private PlannedLoad createLoad(List<Candidate> batch) {
    TableDemand table = batch.getFirst().table();
    long byteCount = batch.stream().mapToLong(Candidate::byteCount).sum();
    long loadNanos = sumLoadNanos(batch);
    return new PlannedLoad(
        table,
        batch,
        new SegmentLoad(
            batch.stream().map(table::createSegment).toList(),
            Math.min(
                getByteLimit(table.getBackend()),
                MINIMUM_LOAD_BYTE_LIMIT + SIZE_TOLERANCE * byteCount),
            System.nanoTime()
                + Math.clamp(
                    Math.max(
                        TIMEOUT_RATIO * loadNanos,
                        (long) batch.stream().mapToDouble(Candidate::benefitNanos).sum()),
                    SHORTEST_TIMEOUT_NANOS,
                    LONGEST_TIMEOUT_NANOS)));
  }

  private long getReservedByteCount() {
    return sumRunningLoads(Candidate::addedByteCount) + (long) (HEADROOM_RATIO * byteLimit);
  }

  private long getByteLimit(BackendCopies backend) {
    return Math.min(byteLimit, backend.getByteLimit());
  }

  private long sumRunningLoads(ToLongFunction<Candidate> measure) {
    return runningLoads.values().stream()
        .flatMap(load -> load.candidates.stream())
        .mapToLong(measure)
        .sum();
  }
}
