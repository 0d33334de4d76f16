package dev.shunter.segments.replication;

import dev.shunter.core.catalog.Table;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.KeyRanges;
import dev.shunter.segments.load.Reservoir;
import dev.shunter.segments.table.SegmentHeader;
import dev.shunter.segments.table.SegmentHits;
import dev.shunter.segments.table.TaskScheduler;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Sums a replica's hits, samples its misses, and sends both periodically. So the publisher's work
 * follows the number of replicas and tables, and not the rate of queries. Thread-safe.
 */
public final class DemandBuffer {
  static final int MAXIMUM_MISS_COUNT = 64;
  static final int MAXIMUM_RANGE_COUNT = 512;

  private static final class TableUse {
    final Reservoir<ReplicaMessage.MissedScan> misses = new Reservoir<>(MAXIMUM_MISS_COUNT);
    final Map<Long, SegmentHits> hitsBySegmentId = new HashMap<>();
    boolean isBarrierAvoided;
  }

  private final TaskScheduler scheduler;
  private final long intervalNanos;
  private final Consumer<ReplicaMessage> channel;
  private Map<Table, TableUse> uses = new LinkedHashMap<>();

  DemandBuffer(TaskScheduler scheduler, long intervalNanos, Consumer<ReplicaMessage> channel) {
    this.scheduler = scheduler;
    this.intervalNanos = intervalNanos;
    this.channel = channel;
  }

  /** Credits the segments of {@code read} with the backend time that it has saved. */
  public synchronized void recordHit(ReadRecord read, long savedNanos) {
    TableUse use = getUse(read.getTable());
    // A scan without keys needs no segment.
    int segmentCount = Math.max(1, read.getSegments().size());
    SegmentHits hits = new SegmentHits(savedNanos / segmentCount, 1.0 / segmentCount);
    for (SegmentHeader segment : read.getSegments()) {
      use.hitsBySegmentId.merge(segment.id(), hits, SegmentHits::addHits);
    }
  }

  public synchronized void recordMiss(Table table, ReplicaMessage.MissedScan miss) {
    getUse(table).misses.addElement(miss);
  }

  public synchronized void recordAvoidedBarrier(Table table) {
    getUse(table).isBarrierAvoided = true;
  }

  private TableUse getUse(Table table) {
    if (uses.isEmpty()) {
      var _ = scheduler.scheduleAction(this::sendDemand, intervalNanos);
    }
    return uses.computeIfAbsent(table, _ -> new TableUse());
  }

  private void sendDemand() {
    takeUses()
        .forEach(
            (table, use) ->
                channel.accept(
                    new ReplicaMessage.Demand(
                        table,
                        use.misses.mapSample(DemandBuffer::condenseMiss),
                        use.hitsBySegmentId,
                        use.isBarrierAvoided)));
  }

  private static ReplicaMessage.MissedScan condenseMiss(
      ReplicaMessage.MissedScan miss, double weight) {
    return new ReplicaMessage.MissedScan(
        miss.constraints().stream().map(DemandBuffer::condenseConstraint).toList(),
        miss.columns(),
        (long) (weight * miss.savedNanos()),
        miss.statementNanos(),
        miss.tableRowCount(),
        weight * miss.weight());
  }

  /** Returns a constraint of bounded size that selects at least the same rows. */
  private static Constraint condenseConstraint(Constraint constraint) {
    KeyRanges keys = constraint.keys();
    if (keys.getRangeCount() > MAXIMUM_RANGE_COUNT) {
      return new Constraint(constraint.columnIndex(), closeSmallestGaps(keys));
    }
    return constraint.values() == null
        ? constraint
        : new Constraint(constraint.columnIndex(), keys, constraint.listValues());
  }

  private static KeyRanges closeSmallestGaps(KeyRanges keys) {
    double[] gaps = new double[keys.getRangeCount() - 1];
    Arrays.setAll(gaps, index -> (double) keys.getLow(index + 1) - keys.getHigh(index));
    double[] sortedGaps = gaps.clone();
    Arrays.sort(sortedGaps);
    double closedGap = sortedGaps[gaps.length - MAXIMUM_RANGE_COUNT];
    int[] ends =
        IntStream.rangeClosed(0, gaps.length)
            .filter(index -> index == gaps.length || gaps[index] > closedGap)
            .toArray();
    return KeyRanges.createFromRanges(
        IntStream.range(0, ends.length)
            .mapToLong(index -> keys.getLow(index == 0 ? 0 : ends[index - 1] + 1))
            .toArray(),
        Arrays.stream(ends).mapToLong(keys::getHigh).toArray());
  }

  private synchronized Map<Table, TableUse> takeUses() {
    Map<Table, TableUse> taken = uses;
    uses = new LinkedHashMap<>();
    return taken;
  }
}
