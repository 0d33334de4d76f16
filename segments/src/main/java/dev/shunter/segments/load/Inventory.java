package dev.shunter.segments.load;

import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.Segment;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The held segments at one moment, from which victims of eviction are chosen. Not thread-safe. */
final class Inventory {
  /** A segment with its size and benefit at that moment. */
  record Item(
      TableDemand table, Segment segment, long byteCount, long heapByteCount, long benefitNanos) {}

  private final List<Item> items = new ArrayList<>();
  private final Object2LongOpenHashMap<BackendCopies> backendByteCounts =
      new Object2LongOpenHashMap<>();
  private long byteCount;
  private long heapByteCount;
  private boolean isSorted;

  Inventory(Collection<TableDemand> tables) {
    for (TableDemand table : tables) {
      for (Segment segment : table.getCopy().getSegmentMap().getSegments()) {
        items.add(
            new Item(
                table,
                segment,
                segment.getByteCount(),
                segment.getHeapByteCount(),
                segment.getBenefitNanos()));
        addByteCount(items.getLast(), 1);
      }
    }
  }

  long getByteCount() {
    return byteCount;
  }

  long getHeapByteCount() {
    return heapByteCount;
  }

  long getByteCount(BackendCopies backend) {
    return backendByteCounts.getLong(backend);
  }

  long getHeapByteCount(BackendCopies backend) {
    return items.stream()
        .filter(item -> item.table.getBackend().equals(backend))
        .mapToLong(Item::heapByteCount)
        .sum();
  }

  List<Item> findItems(Predicate<Item> filter) {
    return items.stream().filter(filter).toList();
  }

  /** Returns eligible segments of little benefit that free {@code neededByteCount}, if any do. */
  @Nullable List<Item> findVictims(long neededByteCount, Predicate<Item> isEligible) {
    if (neededByteCount <= 0) {
      return List.of();
    }
    if (!isSorted) {
      items.sort(Comparator.comparingDouble(item -> (double) item.benefitNanos / item.byteCount));
      isSorted = true;
    }
    List<Item> victims = new ArrayList<>();
    long remainingByteCount = neededByteCount;
    long benefitNanos = 0;
    Item bestLast = null;
    int bestCount = 0;
    long bestNanos = Long.MAX_VALUE;
    // A whole table would free far more than is needed, so the search goes on without it.
    for (int index = 0; index < items.size() && benefitNanos < bestNanos; index++) {
      Item item = items.get(index);
      if (!isEligible.test(item)) {
        continue;
      }
      if (item.byteCount < remainingByteCount) {
        victims.add(item);
        remainingByteCount -= item.byteCount;
        benefitNanos += item.benefitNanos;
      } else if (benefitNanos + item.benefitNanos < bestNanos) {
        bestNanos = benefitNanos + item.benefitNanos;
        bestLast = item;
        bestCount = victims.size();
      }
    }
    return bestLast == null
        ? null
        : Stream.concat(victims.stream().limit(bestCount), Stream.of(bestLast)).toList();
  }

  /** Returns the segments of least benefit per byte of heap, without which the rest fit it. */
  List<Item> findHeapVictims(long heapByteLimit) {
    List<Item> victims = new ArrayList<>();
    long remainingByteCount = heapByteCount - heapByteLimit;
    if (remainingByteCount > 0) {
      List<Item> sorted = new ArrayList<>(items);
      sorted.sort(
          Comparator.comparingDouble(item -> (double) item.benefitNanos / item.heapByteCount));
      while (remainingByteCount > 0) {
        victims.add(sorted.get(victims.size()));
        remainingByteCount -= victims.getLast().heapByteCount;
      }
    }
    return victims;
  }

  void evictItems(List<Item> victims) {
    if (!victims.isEmpty()) {
      items.removeAll(Set.copyOf(victims));
      victims.forEach(victim -> addByteCount(victim, -1));
      victims.stream()
          .collect(
              Collectors.groupingBy(
                  Item::table, Collectors.mapping(Item::segment, Collectors.toList())))
          .forEach(TableDemand::evictSegments);
    }
  }

  private void addByteCount(Item item, int sign) {
    byteCount += sign * item.byteCount;
    heapByteCount += sign * item.heapByteCount;
    backendByteCounts.addTo(item.table.getBackend(), sign * item.byteCount);
  }
}
