package dev.shunter.segments.table;

import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.KeyRanges;
import dev.shunter.segments.chunk.SearchKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of segments of one table, whose regions do not conflict. Beside a whole table,
 * it has only ranges with further columns.
 */
public class RegionMap<S extends SegmentShape> {
  private final List<S> segments;
  private final Map<Integer, NavigableMap<Long, S>> rangesByColumn = new HashMap<>();

  private final @Nullable S wholeTable;

  public RegionMap(List<S> segments) {
    this.segments = List.copyOf(segments);
    wholeTable =
        segments.stream().filter(each -> each.getRegion().isWholeTable()).findAny().orElse(null);
    for (S segment : segments) {
      Region region = segment.getRegion();
      if (!region.isWholeTable()) {
        rangesByColumn
            .computeIfAbsent(region.columnIndex(), _ -> new TreeMap<>())
            .put(region.high(), segment);
      }
    }
  }

  public List<S> getSegments() {
    return segments;
  }

  public @Nullable S findWholeTable() {
    return wholeTable;
  }

  /** Returns the first segment on a column that ends at or after {@code key}. */
  public @Nullable S findNextSegment(int columnIndex, long key) {
    NavigableMap<Long, S> ranges = rangesByColumn.get(columnIndex);
    Map.Entry<Long, S> entry = ranges == null ? null : ranges.ceilingEntry(key);
    return entry == null ? null : entry.getValue();
  }

  /** Returns the key after the last segment on a column that ends before {@code key}. */
  public long findGapStart(int columnIndex, long key) {
    NavigableMap<Long, S> ranges = rangesByColumn.get(columnIndex);
    Long end = ranges == null ? null : ranges.lowerKey(key);
    return end == null ? Long.MIN_VALUE : end + 1;
  }

  /** Returns the segments that a new one for {@code region} would replace. */
  public List<S> findConflicting(Region region) {
    NavigableMap<Long, S> ranges = rangesByColumn.get(region.columnIndex());
    if (ranges == null) {
      return region.isWholeTable() ? segments : List.of();
    }
    List<S> conflicting = new ArrayList<>();
    for (S segment : ranges.tailMap(region.low()).values()) {
      if (!segment.getRegion().conflictsWith(region)) {
        break;
      }
      conflicting.add(segment);
    }
    return conflicting;
  }

  /** Returns the columns by whose ranges segments are defined. */
  Set<Integer> getRangeColumns() {
    return rangesByColumn.keySet();
  }

  @Nullable S findSegment(int columnIndex, long key) {
    S segment = findNextSegment(columnIndex, key);
    return segment != null && segment.getRegion().low() <= key ? segment : null;
  }

  /** Returns the segment on a column that must hold a row with {@code value} in it. */
  @Nullable S findHolder(int columnIndex, @Nullable Object value) {
    S segment =
        findSegment(columnIndex, value == null ? Long.MIN_VALUE : SearchKeys.computeKey(value));
    return segment != null && (value != null || segment.getRegion().hasNulls()) ? segment : null;
  }

  /** Tests whether a segment has {@code columns} of the rows in which a column is {@code value}. */
  public boolean coversValue(int columnIndex, Object value, BitSet columns) {
    return findHolder(columnIndex, value) instanceof S segment
        && value.equals(segment.getRegion().value())
        && segment.hasColumns(columns);
  }

  /** Returns disjoint segments that have {@code columns} of all matching rows, if there are any. */
  public @Nullable List<S> findCover(List<Constraint> constraints, BitSet columns) {
    if (wholeTable != null && wholeTable.hasColumns(columns)) {
      return List.of(wholeTable);
    }
    List<S> best = null;
    for (Constraint constraint : constraints) {
      if (findCover(constraint, columns) instanceof List<S> cover
          && (best == null || cover.size() < best.size())) {
        best = cover;
      }
    }
    return best;
  }

  private @Nullable List<S> findCover(Constraint constraint, BitSet columns) {
    List<S> cover = new ArrayList<>(2);
    KeyRanges keys = constraint.keys();
    long nextKey = Long.MIN_VALUE;
    for (int index = 0; index < keys.getRangeCount(); index = keys.findFirstRange(nextKey)) {
      S segment = findSegment(constraint.columnIndex(), Math.max(nextKey, keys.getLow(index)));
      if (segment == null || !segment.hasColumns(columns)) {
        return null;
      }
      cover.add(segment);
      if (segment.getRegion().high() == Long.MAX_VALUE) {
        break;
      }
      nextKey = segment.getRegion().high() + 1;
    }
    return cover.isEmpty()
            || cover.getFirst().getRegion().value() == null
            || (constraint.values() != null
                && constraint.listValues().stream()
                    .allMatch(value -> coversValue(constraint.columnIndex(), value, columns)))
        ? cover
        : null;
  }
}
