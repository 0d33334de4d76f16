package dev.shunter.connector.clickhouse.pruning;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.clickhouse.dialect.KeyRange;
import dev.shunter.connector.clickhouse.snapshot.ChangeToken;
import dev.shunter.connector.clickhouse.snapshot.Part;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For runs of rows of a table's parts, the bounds of one column and of the leading sort key. A
 * column that grows with the sort key, such as an id with a date, has each value in few zones.
 * Immutable.
 */
final class ZoneMap {
  /** Reading this many values costs ClickHouse about as much as the verification of a map. */
  static final long MINIMUM_SKIPPED_ROW_COUNT = 300_000;

  /** ClickHouse's analysis time grows with the number of ranges. */
  private static final int MAXIMUM_RANGE_COUNT = 16;

  private static final int TARGET_ZONE_COUNT = 4096;
  private static final int MINIMUM_ZONE_ROW_COUNT = 1024;
  private static final Comparator<Zone> KEY_ORDER = Comparator.comparingLong(Zone::minimumKey);

  static final ZoneMap EMPTY =
      new ZoneMap(new ChangeToken("", List.of()), Map.of(), Long.MAX_VALUE);

  /**
   * The inclusive bounds of those rows of a run whose values are in one bucket. An outlier is thus
   * a zone of its own, and does not widen the bounds of its run.
   */
  record Zone(
      long minimumKey, long maximumKey, long minimumValue, long maximumValue, long rowCount) {}

  private final ChangeToken token;
  private final Map<Part, List<Zone>> zonesByPart;
  private final List<Zone> zones;

  private final long bucketWidth;

  private ZoneMap(ChangeToken token, Map<Part, List<Zone>> zonesByPart, long bucketWidth) {
    this.bucketWidth = bucketWidth;
    this.token = token;
    this.zonesByPart = zonesByPart;
    zones = zonesByPart.values().stream().flatMap(List::stream).sorted(KEY_ORDER).toList();
  }

  static ZoneMap createEmpty(long bucketWidth) {
    return new ZoneMap(EMPTY.token, Map.of(), bucketWidth);
  }

  long getBucketWidth() {
    return bucketWidth;
  }

  static long getZoneRowCount(ChangeToken token) {
    return Math.max(MINIMUM_ZONE_ROW_COUNT, Part.countRows(token.parts()) / TARGET_ZONE_COUNT);
  }

  ChangeToken getToken() {
    return token;
  }

  /** Lists the parts of {@code laterToken} that have rows which this map does not describe. */
  List<Part> listUnmappedParts(ChangeToken laterToken) {
    return laterToken.parts().stream().filter(part -> !isMapped(laterToken, part)).toList();
  }

  /**
   * Returns the map of those parts of {@code laterToken} whose every row is in this map or in
   * {@code newZonesByPart}. A row policy can hide rows, and reveal them later.
   */
  ZoneMap extendTo(ChangeToken laterToken, Map<String, List<Zone>> newZonesByPart) {
    Map<Part, List<Zone>> laterZones = new HashMap<>();
    for (Part part : laterToken.parts()) {
      List<Zone> partZones =
          isMapped(laterToken, part)
              ? requireNonNull(zonesByPart.get(part))
              : newZonesByPart.getOrDefault(part.name(), List.of());
      if (partZones.stream().mapToLong(Zone::rowCount).sum() == part.rowCount()) {
        laterZones.put(part, partZones);
      }
    }
    List<Part> parts = laterToken.parts().stream().filter(laterZones::containsKey).toList();
    return new ZoneMap(new ChangeToken(laterToken.revision(), parts), laterZones, bucketWidth);
  }

  /**
   * Returns ranges of the sort key that cover every row with a value in one of {@code valueRanges},
   * which are disjoint and ascending. Returns null if the ranges would skip too few rows.
   */
  @Nullable List<KeyRange> findKeyRanges(List<KeyRange> valueRanges) {
    List<KeyRange> ranges = new ArrayList<>();
    long skippedRowCount = 0;
    for (Zone zone : zones) {
      boolean overlapsLastRange =
          !ranges.isEmpty() && zone.minimumKey <= ranges.getLast().maximumKey();
      if (!containsAny(zone, valueRanges)) {
        skippedRowCount += overlapsLastRange ? 0 : zone.rowCount;
      } else if (overlapsLastRange) {
        KeyRange last = ranges.removeLast();
        ranges.add(new KeyRange(last.minimumKey(), Math.max(last.maximumKey(), zone.maximumKey)));
      } else {
        ranges.add(new KeyRange(zone.minimumKey, zone.maximumKey));
      }
    }
    if (skippedRowCount < MINIMUM_SKIPPED_ROW_COUNT) {
      return null;
    }
    // Under a condition that is always false, a statement would not check its parts.
    return ranges.isEmpty()
        ? List.of(new KeyRange(zones.getFirst().minimumKey, zones.getFirst().minimumKey))
        : closeSmallestGaps(ranges);
  }

  private boolean isMapped(ChangeToken laterToken, Part part) {
    return token.revision().equals(laterToken.revision()) && zonesByPart.containsKey(part);
  }

  private static boolean containsAny(Zone zone, List<KeyRange> valueRanges) {
    int low = 0;
    int high = valueRanges.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (valueRanges.get(middle).maximumKey() < zone.minimumValue) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < valueRanges.size()
        && valueRanges.get(low).minimumKey() <= zone.maximumValue
        && zone.minimumValue <= zone.maximumValue;
  }

  private static List<KeyRange> closeSmallestGaps(List<KeyRange> ranges) {
    if (ranges.size() <= MAXIMUM_RANGE_COUNT) {
      return ranges;
    }
    List<Integer> starts =
        IntStream.range(1, ranges.size())
            .boxed()
            .sorted(
                Comparator.comparingDouble(
                    index ->
                        (double) ranges.get(index - 1).maximumKey()
                            - ranges.get(index).minimumKey()))
            .limit(MAXIMUM_RANGE_COUNT - 1)
            .sorted()
            .toList();
    List<KeyRange> merged = new ArrayList<>();
    long minimumKey = ranges.getFirst().minimumKey();
    for (int start : starts) {
      merged.add(new KeyRange(minimumKey, ranges.get(start - 1).maximumKey()));
      minimumKey = ranges.get(start).minimumKey();
    }
    merged.add(new KeyRange(minimumKey, ranges.getLast().maximumKey()));
    return merged;
  }
}
