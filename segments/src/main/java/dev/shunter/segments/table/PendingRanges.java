package dev.shunter.segments.table;

import dev.shunter.core.connector.CopySource.KeyRange;
import dev.shunter.segments.chunk.Constraint;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Describes the rows that an update can change as a list of regions. On each column that the list
 * names, such a row is NULL or lies in one of that column's regions.
 */
public final class PendingRanges {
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
