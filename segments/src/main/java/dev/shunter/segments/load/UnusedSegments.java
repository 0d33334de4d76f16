package dev.shunter.segments.load;

import dev.shunter.segments.table.Segment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the segments that save nothing. Not thread-safe. */
final class UnusedSegments {
  private static final long NEGLIGIBLE_BENEFIT_NANOS = 1000;

  /** Unused files take nothing from queries, but keep rows that may since have been deleted. */
  private static final long UNUSED_FILE_RETENTION_NANOS = Duration.ofHours(12).toNanos();

  /** When each segment on disk was first found to save nothing. */
  private Map<Segment, Long> unusedSinceNanos = Map.of();

  /** A segment on disk stays through a quiet period, unless its upkeep outweighs a new load. */
  List<Inventory.Item> findVictims(Inventory inventory) {
    long nowNanos = System.nanoTime();
    Map<Segment, Long> unusedSegments = new HashMap<>();
    List<Inventory.Item> useless = new ArrayList<>();
    for (Inventory.Item item :
        inventory.findItems(each -> each.benefitNanos() < NEGLIGIBLE_BENEFIT_NANOS)) {
      long sinceNanos = unusedSinceNanos.getOrDefault(item.segment(), nowNanos);
      if (item.heapByteCount() < item.byteCount() / 2
          && nowNanos - sinceNanos < UNUSED_FILE_RETENTION_NANOS
          && -item.benefitNanos() * Segment.PAYBACK_RATIO
              < item.table().estimateReloadNanos(item.segment())) {
        unusedSegments.put(item.segment(), sinceNanos);
      } else {
        useless.add(item);
      }
    }
    unusedSinceNanos = unusedSegments;
    return useless;
  }
}
