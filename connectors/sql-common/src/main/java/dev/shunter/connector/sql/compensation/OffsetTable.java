package dev.shunter.connector.sql.compensation;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The periods in which a time zone has one offset.
 *
 * @param bounds the start of each period and the end of the last, in microseconds since 1970
 * @param offsetSeconds each period's offset east of UTC
 */
public record OffsetTable(List<Long> bounds, List<Integer> offsetSeconds) {
  private static final Instant END =
      LocalDate.of(2301, 1, 1).atStartOfDay().toInstant(ZoneOffset.UTC);

  private record Conversion(ZoneId zone, boolean isFromLocal) {}

  /** Bounded by the number of named zones. */
  private static final Map<Conversion, OffsetTable> TABLES = new ConcurrentHashMap<>();

  /** Returns the periods of a named zone, whose bounds are local times if {@code isFromLocal}. */
  public static OffsetTable getTable(ZoneId zone, boolean isFromLocal) {
    return TABLES.computeIfAbsent(new Conversion(zone, isFromLocal), OffsetTable::createTable);
  }

  /** PostgreSQL applies a new offset from the first local time that exists under it. */
  private static OffsetTable createTable(Conversion conversion) {
    ZoneRules rules = conversion.zone.getRules();
    List<Long> starts = new ArrayList<>(List.of(-Long.MAX_VALUE));
    List<Integer> offsets =
        new ArrayList<>(List.of(rules.getOffset(Instant.MIN).getTotalSeconds()));
    ZoneOffsetTransition transition = rules.nextTransition(Instant.MIN);
    for (;
        transition != null && transition.getInstant().isBefore(END);
        transition = rules.nextTransition(transition.getInstant())) {
      offsets.add(transition.getOffsetAfter().getTotalSeconds());
      starts.add(
          TimeUnit.SECONDS.toMicros(
              transition.toEpochSecond() + (conversion.isFromLocal ? offsets.getLast() : 0)));
    }
    starts.add(
        transition == null ? Long.MAX_VALUE : TimeUnit.SECONDS.toMicros(END.getEpochSecond()));
    return new OffsetTable(List.copyOf(starts), List.copyOf(offsets));
  }
}
