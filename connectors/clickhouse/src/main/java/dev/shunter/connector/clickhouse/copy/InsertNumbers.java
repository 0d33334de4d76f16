package dev.shunter.connector.clickhouse.copy;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.shunter.connector.clickhouse.snapshot.Part;
import java.util.Collection;
import java.util.Collections;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The block numbers of a table that listings have shown to be inserts. The name of a merged part
 * shows only its first and last one, and ClickHouse may have removed its inputs. A number between
 * those two can be a mutation, even one that the part still lacks. Thread-safe.
 */
final class InsertNumbers {
  /** Unlike {@link StoredPart}, it differs after a rename. */
  private record Key(String tableId, Part part) {}

  private Set<Key> latestKeys = Set.of();
  private final RangeSet<Long> numbers = TreeRangeSet.create();

  /**
   * Adds what {@code listedParts}, which were active together, prove.
   *
   * @return an immutable set
   */
  synchronized RangeSet<Long> addListing(Collection<StoredPart> listedParts) {
    Set<Key> keys =
        listedParts.stream()
            .map(stored -> new Key(stored.tableId(), stored.part()))
            .collect(Collectors.toSet());
    // The table may have been emptied or replaced since the latest listing.
    if (Collections.disjoint(keys, latestKeys)) {
      numbers.clear();
    }
    latestKeys = keys;
    RangeSet<Long> usedNumbers = TreeRangeSet.create();
    long lowestVersion = Long.MAX_VALUE;
    for (StoredPart stored : listedParts) {
      Part part = stored.part();
      usedNumbers.add(createRange(part.firstBlock(), part.lastBlock()));
      numbers.add(createRange(part.firstBlock(), part.firstBlock()));
      numbers.add(createRange(part.lastBlock(), part.lastBlock()));
      lowestVersion = Math.min(lowestVersion, part.getDataVersion());
    }
    // A restarted server assigns the numbers of dropped parts again.
    numbers.removeAll(usedNumbers.complement());
    numbers.remove(Range.lessThan(lowestVersion));
    return ImmutableRangeSet.copyOf(numbers);
  }

  static Range<Long> createRange(long first, long last) {
    return Range.closedOpen(first, last + 1);
  }
}
