package dev.shunter.segments.table;

import com.google.common.collect.Sets;
import dev.shunter.core.connector.CopySource.KeyRange;
import dev.shunter.core.connector.PartRewrites;
import dev.shunter.segments.chunk.Constraint;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Describes the rows that an update can change as a list of regions. On each column that the list
 * names, such a row is NULL or lies in one of that column's regions.
 */
public final class PendingRanges {
  /** Each round sends them to each replica. */
  private static final int MAXIMUM_REWRITTEN_RANGE_COUNT = 64;

  private PendingRanges() {}

  /** {@code rangesOfParts} has, for each changed part, at most one range per column. */
  static List<Region> combineParts(List<List<KeyRange>> rangesOfParts) {
    Map<Integer, Long> partCountsByColumn =
        rangesOfParts.stream()
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(KeyRange::columnIndex, Collectors.counting()));
    List<Region> regions =
        rangesOfParts.stream()
            .flatMap(List::stream)
            .filter(
                range ->
                    partCountsByColumn.getOrDefault(range.columnIndex(), 0L)
                        == rangesOfParts.size())
            .map(range -> new Region(range.columnIndex(), range.low(), range.high()))
            .distinct()
            .toList();
    return regions.isEmpty() && !rangesOfParts.isEmpty() ? List.of(Region.WHOLE_TABLE) : regions;
  }

  /**
   * Returns null unless {@code rewrites} turn {@code heldParts} into {@code newParts} by changing
   * few ranges of one column.
   */
  static @Nullable List<Region> findRewrittenRanges(
      PartRewrites rewrites, Set<?> heldParts, Set<?> newParts) {
    Set<Object> sources = new HashSet<>();
    rewrites.sourcesByPart().values().forEach(sources::addAll);
    List<KeyRange> ranges = rewrites.changedRanges();
    return Sets.difference(heldParts, newParts).equals(sources)
            && Sets.difference(newParts, heldParts).equals(rewrites.sourcesByPart().keySet())
            && ranges.size() <= MAXIMUM_REWRITTEN_RANGE_COUNT
            && ranges.stream().map(KeyRange::columnIndex).distinct().count() <= 1
        ? ranges.stream()
            .map(each -> new Region(each.columnIndex(), each.low(), each.high()))
            .toList()
        : null;
  }

  /** Tests whether a row within {@code constraints} can be one of those that change. */
  public static boolean mayOverlap(List<Region> regions, List<Constraint> constraints) {
    return !regions.isEmpty()
        && constraints.stream().noneMatch(constraint -> isDisjoint(regions, constraint));
  }

  private static boolean isDisjoint(List<Region> regions, Constraint constraint) {
    List<Region> columnRegions =
        regions.stream().filter(each -> each.columnIndex() == constraint.columnIndex()).toList();
    return !columnRegions.isEmpty()
        && columnRegions.stream()
            .noneMatch(region -> constraint.keys().overlapsRange(region.low(), region.high()));
  }
}
