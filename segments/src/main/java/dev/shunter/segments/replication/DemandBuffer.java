package dev.shunter.segments.replication;

import dev.shunter.core.catalog.Table;
import dev.shunter.segments.table.SegmentHeader;
import dev.shunter.segments.table.TaskScheduler;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Collects a replica's hits and misses, and sends them periodically. Thread-safe. */
public final class DemandBuffer {
  private static final int MAXIMUM_MISS_COUNT = 2048;

  private static final class TableUse {
    final List<ReplicaMessage.MissedScan> misses = new ArrayList<>();
    final Long2LongOpenHashMap savedNanosBySegmentId = new Long2LongOpenHashMap();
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
    for (SegmentHeader segment : read.getSegments()) {
      use.savedNanosBySegmentId.addTo(segment.id(), savedNanos / read.getSegments().size());
    }
  }

  public synchronized void recordMiss(Table table, ReplicaMessage.MissedScan miss) {
    TableUse use = getUse(table);
    if (use.misses.size() < MAXIMUM_MISS_COUNT) {
      use.misses.add(miss);
    }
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
                        table, use.misses, use.savedNanosBySegmentId, use.isBarrierAvoided)));
  }

  private synchronized Map<Table, TableUse> takeUses() {
    Map<Table, TableUse> taken = uses;
    uses = new LinkedHashMap<>();
    return taken;
  }
}
