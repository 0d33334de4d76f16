package dev.shunter.segments.load;

import static java.util.Objects.requireNonNull;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.RangedLoad;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentLoad;
import dev.shunter.segments.table.TableCopy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which segments are held: those that save the most backend time per byte. Each backend has
 * at most one short and one long load of a whole table at a time, and the same of regions. Does no
 * I/O, and is not thread-safe.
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

  private static final int MINIMUM_SEGMENT_ROW_COUNT = 2048;

  /** The file of a smaller segment would stay on the heap. */
  private static final int MINIMUM_DISK_SEGMENT_ROW_COUNT = Chunk.MAXIMUM_ROW_COUNT;

  /** With rows of 16 bytes, a full store has about 8,000 segments. */
  private static final int BUDGET_BYTES_PER_SEGMENT_ROW = 1 << 17;

  private static final int MAXIMUM_BATCH_REGION_COUNT = 32;
  private static final long MAXIMUM_BATCH_NANOS = Duration.ofSeconds(1).toNanos();

  /** Ranges bridge the time until a whole table is loaded only if that takes longer than this. */
  private static final long SHORT_LOAD_NANOS = Duration.ofSeconds(4).toNanos();

  /** A full store always has candidates, so a selection that starts none is seldom repeated. */
  private static final long IDLE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** The time between two loads of a backend. */
  private static final long LOAD_OVERHEAD_NANOS = Duration.ofMillis(100).toNanos();

  /** A load is aborted at this multiple of its estimated size. */
  private static final int SIZE_TOLERANCE = 4;

  private static final long MINIMUM_LOAD_BYTE_LIMIT = 1 << 18;

  /** Only a whole table that follows its changes may be expected to take longer. */
  private static final long LONGEST_LOAD_NANOS = Duration.ofSeconds(30).toNanos();

  /** A load that keeps receiving rows has this multiple of its estimate, and the minimum. */
  private static final int TIMEOUT_RATIO = 10;

  private static final long SHORTEST_TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();

  /** Loads of different kinds run concurrently, so that a long one delays no short one. */
  private record LoadKind(BackendCopies backend, boolean isWholeTable, boolean isLong) {
    LoadKind(Candidate candidate) {
      this(
          candidate.table().getBackend(),
          candidate.region().isWholeTable(),
          candidate.loadNanos() + candidate.scanNanos()
              > (candidate.region().isWholeTable()
                  ? SHORT_LOAD_NANOS
                  : TableDemand.LONG_LOAD_NANOS));
    }
  }

  private final FileStorage storage;
  private final Map<TableCopy, TableDemand> tables = new HashMap<>();
  private final Map<LoadKind, PlannedLoad> runningLoads = new HashMap<>();

  private final UnusedSegments unusedSegments = new UnusedSegments();
  private final SharedBudget budget = new SharedBudget();

  /** The limit of all backends together, wherever they are published. */
  private long totalByteLimit;

  /** The limit of this planner's backends: their share, or what the others leave free. */
  private long byteLimit;

  private boolean isWarmUp = true;
  private long nextSelectionNanos = System.nanoTime();

  LoadPlanner(FileStorage storage) {
    this.storage = storage;
    updateByteLimits();
  }

  boolean isIdle() {
    return tables.isEmpty() && runningLoads.isEmpty() && !budget.hasReceivedClaims();
  }

  SharedBudget getBudget() {
    return budget;
  }

  void recordMiss(BackendCopies backend, Miss miss) {
    getTable(backend, miss.copy()).recordMiss(miss);
  }

  /** Takes over segments that this planner has not loaded, and so knows no demand for. */
  void adoptCopy(BackendCopies backend, TableCopy copy) {
    Table table = copy.getTable();
    getTable(backend, copy)
        .adoptSegments(
            budget.findHeldNanosPerByte(table.backend(), table.getQualifiedName())
                / EVICTION_RATIO);
  }

  /** Forgets the backend's tables, and cancels their loads. */
  void releaseBackend(BackendCopies backend) {
    tables.values().removeIf(table -> table.getBackend().equals(backend));
    runningLoads.values().stream()
        .filter(this::isReleased)
        .forEach(planned -> planned.cancelLoad("the planner no longer publishes the backend"));
  }

  private boolean isReleased(PlannedLoad planned) {
    return !planned.table().equals(tables.get(planned.table().getCopy()));
  }

  private TableDemand getTable(BackendCopies backend, TableCopy copy) {
    int targetRowCount =
        Math.clamp(
            totalByteLimit / BUDGET_BYTES_PER_SEGMENT_ROW,
            storage.getDiskByteLimit() > storage.getMemoryByteLimit()
                ? MINIMUM_DISK_SEGMENT_ROW_COUNT
                : MINIMUM_SEGMENT_ROW_COUNT,
            Chunk.MAXIMUM_ROW_COUNT);
    budget.addOwnBackend(copy.getTable().backend());
    return tables.computeIfAbsent(copy, _ -> new TableDemand(backend, copy, targetRowCount));
  }

  List<TableDemand> listTables() {
    return List.copyOf(tables.values());
  }

  boolean isWarmUp() {
    return isWarmUp;
  }

  /** Multiplies the demand so far by {@code factor}, since that of clients begins. */
  void finishWarmUp(double factor) {
    isWarmUp = false;
    decayDemand(factor);
    tables.values().forEach(TableDemand::restartObservation);
  }

  void decayDemand(double factor) {
    tables.values().forEach(table -> table.decayDemand(factor));
    tables
        .values()
        .removeIf(
            table ->
                table.isIdle()
                    && runningLoads.values().stream()
                        .noneMatch(load -> load.table().equals(table)));
  }

  /** Evicts what saves nothing or exceeds a limit, and returns what remains. */
  Inventory enforceLimits() {
    updateByteLimits();
    tables.values().forEach(TableDemand::dropDamagedSegments);
    Inventory inventory = new Inventory(tables.values());
    inventory.evictItems(unusedSegments.findVictims(inventory));
    for (PlannedLoad planned : runningLoads.values()) {
      if (planned.table().getBackend().getByteLimit() == 0) {
        planned.cancelLoad("the backend's copies are forbidden");
      } else if (planned.load().progress().hasRows() && !planned.victims().isEmpty()) {
        inventory.evictItems(
            inventory.findItems(item -> planned.victims().contains(item.segment())));
      }
    }
    for (TableDemand table : tables.values()) {
      inventory.evictItems(
          requireNonNull(findVictims(inventory, table.getBackend(), 0, 0, Set.of())));
    }
    // The selection assumes that the disk takes what the heap cannot, but small files stay there.
    List<Inventory.Item> heapVictims =
        inventory.findHeapVictims(budget.computeHeapLimit(storage.getMemoryByteLimit()));
    heapVictims.forEach(victim -> victim.table().recordLostSegment(victim.segment()));
    inventory.evictItems(heapVictims);
    return inventory;
  }

  private void updateByteLimits() {
    totalByteLimit = (long) (FILL_RATIO * storage.getByteLimit());
    byteLimit = budget.computeByteLimit(totalByteLimit);
  }

  /** Returns the claim of each backend that has segments or demand, and divides the budget anew. */
  Map<BackendCopies, BudgetClaim> renewClaims(Inventory inventory, long nowNanos) {
    Map<Object, List<Selection.Item>> itemsByBackend =
        listItems(inventory, listCandidates(inventory)).stream()
            .collect(Collectors.groupingBy(item -> item.group().quota().backend()));
    Map<BackendCopies, BudgetClaim> claims = new HashMap<>();
    for (TableDemand table : tables.values()) {
      claims.computeIfAbsent(
          table.getBackend(),
          backend ->
              new BudgetClaim(
                  table.getCopy().getTable().backend(),
                  backend.getByteLimit(),
                  inventory.getByteCount(backend) + getMissingByteCount(backend::equals),
                  inventory.getHeapByteCount(backend),
                  sumTableByteCounts(backend::equals),
                  !isWarmUp,
                  Bids.mergeItems(
                      itemsByBackend.getOrDefault(backend, List.of()),
                      getSelectionByteLimit(),
                      each -> ((TableDemand) each).getCopy().getTable().getQualifiedName())));
    }
    budget.divideBudget(claims.values(), getSelectionByteLimit(), nowNanos);
    return claims;
  }

  private long getSelectionByteLimit() {
    return (long) ((1 - HEADROOM_RATIO) * totalByteLimit);
  }

  private List<Candidate> listCandidates(Inventory inventory) {
    boolean isContended =
        sumTableByteCounts(_ -> true) + budget.getOtherTableByteCount() > totalByteLimit;
    long freeByteCount = totalByteLimit - budget.getOtherByteCount() - inventory.getByteCount();
    for (TableDemand table : tables.values()) {
      BackendCopies backend = table.getBackend();
      table.setSpace(
          new Space(
              getByteLimit(backend),
              table.getCopy().getByteCount()
                  + Math.min(
                      freeByteCount, backend.getByteLimit() - inventory.getByteCount(backend)),
              isContended,
              isWarmUp));
    }
    return tables.values().stream()
        .flatMap(table -> table.listCandidates().stream())
        .filter(LoadPlanner::isShortEnough)
        .toList();
  }

  /** Omits the tables of unknown size. */
  private long sumTableByteCounts(Predicate<BackendCopies> filter) {
    return tables.values().stream()
        .filter(table -> filter.test(table.getBackend()))
        .mapToLong(table -> (long) table.estimateTableByteCount())
        .sum();
  }

  /** Returns the loads to start. */
  List<PlannedLoad> planLoads(Inventory inventory) {
    if (System.nanoTime() - nextSelectionNanos < 0) {
      return List.of();
    }
    List<Candidate> candidates = listCandidates(inventory);
    if (candidates.stream().noneMatch(this::canStart)) {
      return List.of();
    }
    Set<Object> selected = selectItems(inventory, candidates);
    abandonUnselectedLoads(candidates, selected);
    List<Candidate> startable =
        candidates.stream()
            .filter(candidate -> selected.contains(candidate) && canStart(candidate))
            .sorted(Comparator.comparingDouble(Candidate::getBenefitPerByte).reversed())
            .toList();
    List<PlannedLoad> loads = new ArrayList<>();
    for (List<Candidate> proposed : proposeBatches(startable)) {
      if (canStart(proposed.getFirst())
          && isBatchDue(proposed)
          && admitBatch(inventory, proposed, selected) instanceof PlannedLoad planned) {
        loads.add(planned);
        runningLoads.put(new LoadKind(proposed.getFirst()), planned);
      }
    }
    if (loads.isEmpty()) {
      nextSelectionNanos = System.nanoTime() + IDLE_INTERVAL_NANOS;
    }
    return loads;
  }

  private static boolean isShortEnough(Candidate candidate) {
    return candidate.loadNanos() + candidate.scanNanos() < LONGEST_LOAD_NANOS
        || (candidate.region().isWholeTable()
            && candidate.table().getCopy().getTracking() != ChangeTracking.Coarse.VERSION);
  }

  private boolean canStart(Candidate candidate) {
    return candidate.isObserved()
        && !candidate.table().getCopy().isPending()
        && !runningLoads.containsKey(new LoadKind(candidate))
        && runningLoads.values().stream().noneMatch(planned -> planned.conflictsWith(candidate));
  }

  private List<Selection.Item> listItems(Inventory inventory, List<Candidate> candidates) {
    Map<TableDemand, Selection.Group> groups = new HashMap<>();
    for (TableDemand table : tables.values()) {
      var quota = new Selection.Quota(table.getBackend(), table.getBackend().getByteLimit());
      groups.put(table, new Selection.Group(table, quota, table.getMissedNanos()));
    }
    List<Selection.Item> items = new ArrayList<>();
    for (Inventory.Item held : inventory.findItems(_ -> true)) {
      items.add(
          new Selection.Item(
              held.segment(),
              requireNonNull(groups.get(held.table())),
              held.segment().getRegion().isWholeTable(),
              true,
              held.byteCount(),
              EVICTION_RATIO * held.benefitNanos()));
    }
    for (Candidate candidate : candidates) {
      items.add(createItem(candidate, requireNonNull(groups.get(candidate.table()))));
    }
    return items;
  }

  /**
   * Returns the segments and candidates to hold. Candidates that cannot start yet take part, and
   * the bids of other publishers, so that nothing is loaded which they would soon evict.
   */
  private Set<Object> selectItems(Inventory inventory, List<Candidate> candidates) {
    List<Selection.Item> items = listItems(inventory, candidates);
    items.addAll(budget.listOtherItems());
    Set<Object> selected = Selection.selectItems(items, getSelectionByteLimit());
    // A replaced segment serves until its successor is complete.
    Set<TableDemand> bridgedTables = new HashSet<>();
    for (Candidate candidate : candidates) {
      if (selected.contains(candidate)) {
        selected.addAll(candidate.replacedSegments());
        if (candidate.region().isWholeTable() && isLongLoad(candidate)) {
          bridgedTables.add(candidate.table());
        }
      }
    }
    candidates.stream()
        .filter(
            candidate ->
                bridgedTables.contains(candidate.table()) && !new LoadKind(candidate).isLong)
        .forEach(selected::add);
    return selected;
  }

  /** A busy backend takes many times the estimate, and needs the ranges most. */
  private boolean isLongLoad(Candidate candidate) {
    return candidate.loadNanos() > SHORT_LOAD_NANOS
        || (findWholeTableLoad(candidate) instanceof PlannedLoad planned
            && System.nanoTime() - planned.startNanos() > SHORT_LOAD_NANOS);
  }

  /** A long load would otherwise keep its memory from tables that have since become better. */
  private void abandonUnselectedLoads(List<Candidate> candidates, Set<Object> selected) {
    for (Candidate candidate : candidates) {
      if (!selected.contains(candidate)
          && findWholeTableLoad(candidate) instanceof PlannedLoad planned) {
        planned.cancelLoad("the load is no longer selected");
      }
    }
  }

  /** Returns the running load of {@code candidate}, if that is a whole table. */
  private @Nullable PlannedLoad findWholeTableLoad(Candidate candidate) {
    return runningLoads.values().stream()
        .filter(planned -> candidate.region().isWholeTable() && planned.conflictsWith(candidate))
        .findAny()
        .orElse(null);
  }

  private Selection.Item createItem(Candidate candidate, Selection.Group group) {
    double nanos = candidate.gainNanos();
    if (!candidate.region().isWholeTable()) {
      return new Selection.Item(candidate, group, false, false, candidate.addedByteCount(), nanos);
    }
    if (findWholeTableLoad(candidate) != null) {
      nanos = Math.max(nanos, EVICTION_RATIO * candidate.benefitNanos());
    }
    long heldNanos =
        candidate.replacedSegments().stream().mapToLong(Segment::getBenefitNanos).sum();
    return new Selection.Item(
        candidate, group, true, false, candidate.byteCount(), nanos + EVICTION_RATIO * heldNanos);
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
              && sumLoadNanos(batch) + candidate.loadNanos()
                  < MAXIMUM_BATCH_NANOS + candidate.scanNanos()
              && batch.stream()
                  .noneMatch(other -> other.region().conflictsWith(candidate.region())))) {
        batch.add(candidate);
      }
    }
    return batches.values().stream()
        .sorted(
            Comparator.comparingDouble(
                batch ->
                    (LOAD_OVERHEAD_NANOS + batch.getFirst().scanNanos() + sumLoadNanos(batch))
                        / batch.stream().mapToDouble(Candidate::benefitNanos).sum()))
        .toList();
  }

  /**
   * A batch of ranges waits for more of them until its further misses have cost as much as the
   * fixed part of a load. That is bounded, since an overloaded backend may have inflated it.
   */
  private static boolean isBatchDue(List<Candidate> batch) {
    Candidate first = batch.getFirst();
    return first.region().isWholeTable()
        || batch.size() == MAXIMUM_BATCH_REGION_COUNT
        || batch.stream().mapToDouble(Candidate::surplusNanos).sum()
            >= Math.min(
                MAXIMUM_BATCH_NANOS, first.table().getFixedLoadNanos(first.region().columnIndex()));
  }

  private static long sumLoadNanos(List<Candidate> batch) {
    return batch.stream().mapToLong(Candidate::loadNanos).sum();
  }

  /** Returns the estimated size of the segments that are being loaded. */
  long getLoadingByteCount() {
    long byteCount = 0;
    for (PlannedLoad planned : runningLoads.values()) {
      byteCount +=
          planned.rangedLoad() == null
              ? planned.estimateByteCount()
              : planned.getMissingByteCount();
    }
    return byteCount;
  }

  void finishLoad(PlannedLoad planned, long nanos, @Nullable Throwable failure) {
    nextSelectionNanos = System.nanoTime();
    runningLoads.remove(new LoadKind(planned.candidates().getFirst()));
    if (isReleased(planned)) {
      planned.dropSegments();
    } else if (failure == null) {
      // A load that has waited for a lock must not rule out the next, which alone could correct it.
      long nanosLimit =
          Math.max(LONGEST_LOAD_NANOS * 2 / 3, 2 * sumLoadNanos(planned.candidates()));
      planned
          .table()
          .recordLoad(planned.candidates(), planned.load().segments(), Math.min(nanos, nanosLimit));
      Inventory inventory =
          new Inventory(planned.victims().isEmpty() ? List.of() : tables.values());
      inventory.evictItems(inventory.findItems(item -> planned.victims().contains(item.segment())));
    } else if (failure instanceof SqlException error
        && error.getState() == SqlState.PROGRAM_LIMIT_EXCEEDED) {
      planned
          .table()
          .recordOversizedLoad(
              planned.candidates(), 2.0 * planned.load().byteLimit() / planned.estimateByteCount());
    } else {
      planned
          .table()
          .recordFailedLoad(
              planned.candidates().getFirst().region().columnIndex(),
              planned.rangedLoad() == null ? nanos : Math.min(nanos, RangedLoad.TARGET_NANOS),
              planned.estimateNanos());
    }
  }

  /** Returns the load of as many of {@code candidates} as unselected segments make room for. */
  private @Nullable PlannedLoad admitBatch(
      Inventory inventory, List<Candidate> candidates, Set<Object> selected) {
    for (int count = candidates.size(); count > 0; count /= 2) {
      List<Candidate> batch = candidates.subList(0, count);
      if (findVictims(
              inventory,
              batch.getFirst().table().getBackend(),
              batch.stream().mapToLong(Candidate::addedByteCount).sum(),
              getReservedByteCount(),
              selected)
          instanceof List<Inventory.Item> victims) {
        return createLoad(batch, victims);
      }
    }
    return null;
  }

  /** Returns what to evict for {@code addedByteCount} to fit the backend's limit and the budget. */
  private @Nullable List<Inventory.Item> findVictims(
      Inventory inventory,
      BackendCopies backend,
      long addedByteCount,
      long reservedByteCount,
      Set<Object> keptSegments) {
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

  private PlannedLoad createLoad(List<Candidate> batch, List<Inventory.Item> victims) {
    TableDemand table = batch.getFirst().table();
    RangedLoad rangedLoad = table.prepareRangedLoad(batch.getFirst());
    long byteCount = batch.stream().mapToLong(Candidate::byteCount).sum();
    return new PlannedLoad(
        table,
        batch,
        new SegmentLoad(
            batch.stream().map(each -> table.createSegment(each, rangedLoad, storage)).toList(),
            Math.min(
                getByteLimit(table.getBackend()),
                MINIMUM_LOAD_BYTE_LIMIT
                    + SIZE_TOLERANCE * byteCount
                    + (batch.getFirst().scanNanos() > TableDemand.LONG_LOAD_NANOS
                        ? (long) (HEADROOM_RATIO * totalByteLimit)
                        : 0)),
            System.nanoTime()
                + Math.max(SHORTEST_TIMEOUT_NANOS, TIMEOUT_RATIO * sumLoadNanos(batch))),
        rangedLoad,
        table.getTableRowCount(),
        victims.stream().map(Inventory.Item::segment).collect(Collectors.toSet()),
        System.nanoTime());
  }

  private long getReservedByteCount() {
    return getMissingByteCount(_ -> true) + (long) (HEADROOM_RATIO * byteLimit);
  }

  private long getMissingByteCount(Predicate<BackendCopies> filter) {
    return runningLoads.values().stream()
        .filter(planned -> filter.test(planned.table().getBackend()))
        .mapToLong(PlannedLoad::getMissingByteCount)
        .sum();
  }

  private long getByteLimit(BackendCopies backend) {
    return Math.min(totalByteLimit, backend.getByteLimit());
  }
}
