package dev.shunter.segments.load;

import com.google.common.math.LongMath;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.KeyRanges;
import dev.shunter.segments.chunk.SearchKeys;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Divides the keys that a scan missed into the regions that could be loaded for them. */
final class MissingRegions {
  /** A wider range is one region. */
  private static final int MAXIMUM_BUCKET_COUNT = 512;

  private static final int MAXIMUM_REGION_COUNT = 2048;

  private static final int MAXIMUM_READ_AHEAD_BUCKET_COUNT = 16;

  /** Bounds the memory of the recorded demand. */
  private static final int MAXIMUM_TEXT_LENGTH = 128;

  private MissingRegions() {}

  /**
   * Returns regions that, with the segments that have {@code columns}, cover {@code constraint}; or
   * none if there are no practical ones.
   *
   * @param shift the binary logarithm of a bucket's width
   */
  static List<Region> findRegions(
      SegmentMap segments, Constraint constraint, Type type, BitSet columns, int shift) {
    if (!SearchKeys.isOrdered(type)) {
      return findValueRegions(segments, constraint, type, columns);
    }
    List<Region> regions = new ArrayList<>();
    KeyRanges keys = constraint.keys();
    int columnIndex = constraint.columnIndex();
    long mask = (1L << shift) - 1;
    long nextKey = Long.MIN_VALUE;
    for (int index = 0; index < keys.getRangeCount(); index = keys.findFirstRange(nextKey)) {
      long key = Math.max(nextKey, keys.getLow(index));
      Segment next = segments.findNextSegment(columnIndex, key);
      Region region;
      if (next != null && next.getRegion().low() <= key) {
        region = next.getRegion();
        if (!next.hasColumns(columns)) {
          regions.add(region);
        }
      } else {
        long gapEnd = next == null ? Long.MAX_VALUE : next.getRegion().low() - 1;
        long lastKey = Math.min(gapEnd, keys.getHigh(index));
        boolean isWide = (lastKey - key) >>> shift >>> 1 >= MAXIMUM_BUCKET_COUNT / 2;
        region =
            new Region(
                columnIndex,
                Math.max(segments.findGapStart(columnIndex, key), key & ~mask),
                Math.min(gapEnd, (isWide ? lastKey : key) | mask));
        if (next == null && Types.isInteger(type)) {
          region = addReadAhead(segments, region, shift);
        }
        regions.add(region);
      }
      if (regions.size() > MAXIMUM_REGION_COUNT
          || (region.low() != Long.MIN_VALUE && !isValidBound(region.low(), type))
          || (region.high() != Long.MAX_VALUE && !isValidBound(region.high(), type))) {
        return List.of();
      }
      if (region.high() == Long.MAX_VALUE) {
        break;
      }
      nextKey = region.high() + 1;
    }
    return regions;
  }

  /**
   * Widens a region that continues the highest segment to twice that one's width. Otherwise a table
   * whose keys ascend would miss with each bucket of new rows.
   */
  private static Region addReadAhead(SegmentMap segments, Region region, int shift) {
    if (region.low() == Long.MIN_VALUE
        || !(segments.findNextSegment(region.columnIndex(), region.low() - 1)
            instanceof Segment highest)) {
      return region;
    }
    long highestWidth = LongMath.saturatedSubtract(region.low(), highest.getRegion().low());
    long width = 2 * Math.min(highestWidth, (MAXIMUM_READ_AHEAD_BUCKET_COUNT / 2L) << shift);
    return new Region(
        region.columnIndex(),
        region.low(),
        Math.max(region.high(), LongMath.saturatedAdd(region.low(), width - 1)));
  }

  private static List<Region> findValueRegions(
      SegmentMap segments, Constraint constraint, Type type, BitSet columns) {
    if (type.kind() == TypeKind.BYTEA
        || constraint.values() == null
        || constraint.values().size() > MAXIMUM_REGION_COUNT) {
      return List.of();
    }
    List<Region> regions = new ArrayList<>();
    for (Object value : constraint.listValues()) {
      if (value instanceof String text && text.length() > MAXIMUM_TEXT_LENGTH) {
        return List.of();
      }
      if (!segments.coversValue(constraint.columnIndex(), value, columns)) {
        regions.add(Region.createForValue(constraint.columnIndex(), value));
      }
    }
    return regions;
  }

  private static boolean isValidBound(long bound, Type type) {
    return bound == Region.clampBound(bound, type);
  }
}
