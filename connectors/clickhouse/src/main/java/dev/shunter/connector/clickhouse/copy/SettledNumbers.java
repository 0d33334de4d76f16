package dev.shunter.connector.clickhouse.copy;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.shunter.connector.clickhouse.snapshot.Part;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * For each held part of a table, block numbers that no mutation can apply to it any more. A
 * mutation renames the small parts long before a large one. Their names then no longer show which
 * numbers were inserts, and ClickHouse may have removed their predecessors. Thread-safe.
 */
final class SettledNumbers {
  /** Unlike {@link StoredPart}, it differs after a rename. */
  private record Key(String tableId, Part part) {
    Key(StoredPart stored) {
      this(stored.tableId(), stored.part());
    }
  }

  private Map<Key, RangeSet<Long>> numbersByPart = Map.of();

  /**
   * Adds what {@code listedParts}, which were active together, prove.
   *
   * @return immutable sets
   */
  synchronized Map<StoredPart, RangeSet<Long>> addListing(Collection<StoredPart> listedParts) {
    RangeSet<Long> proven = TreeRangeSet.create();
    RangeSet<Long> unusedNumbers = TreeRangeSet.<Long>create().complement();
    for (StoredPart stored : listedParts) {
      Part part = stored.part();
      unusedNumbers.remove(createRange(part.firstBlock(), part.lastBlock()));
      proven.add(createRange(part.firstBlock(), part.firstBlock()));
      // No merge crosses a mutation that it lacks, so none of these numbers was still pending.
      proven.add(
          createRange(
              Math.clamp(part.mutation() + 1, part.firstBlock(), part.lastBlock()),
              part.lastBlock()));
    }
    Map<RangeSet<Long>, RangeSet<Long>> successors = new HashMap<>();
    Map<StoredPart, RangeSet<Long>> result = new HashMap<>();
    for (StoredPart stored : listedParts) {
      result.put(
          stored,
          successors.computeIfAbsent(
              numbersByPart.getOrDefault(new Key(stored), ImmutableRangeSet.of()),
              // A restarted server assigns the numbers of dropped parts again.
              earlier ->
                  ImmutableRangeSet.copyOf(earlier).difference(unusedNumbers).union(proven)));
    }
    numbersByPart = new HashMap<>();
    result.forEach((stored, numbers) -> numbersByPart.put(new Key(stored), numbers));
    return result;
  }

  static Range<Long> createRange(long first, long last) {
    return Range.closedOpen(first, last + 1);
  }
}
