package dev.shunter.connector.sql.compensation;

import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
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
 * Converts between instants and local times. The statement carries the zone's offsets, so the
 * result does not depend on the engine's time zone database.
 */
record ZoneTranslator(CompensatingDialect dialect, ZoneId zone) {
  private static final Instant END =
      LocalDate.of(2301, 1, 1).atStartOfDay().toInstant(ZoneOffset.UTC);

  private record Conversion(ZoneId zone, boolean isFromLocal) {}

  /** Bounded by the number of named zones. */
  private static final Map<Conversion, OffsetTable> TABLES = new ConcurrentHashMap<>();

  SqlExpression convertToLocal(SqlExpression instant) {
    return convertValue(instant, Type.TIMESTAMP);
  }

  SqlExpression convertToInstant(SqlExpression local) {
    return convertValue(local, Type.TIMESTAMPTZ);
  }

  private SqlExpression convertValue(SqlExpression value, Type type) {
    if (zone.normalized().equals(ZoneOffset.UTC)) {
      return value.withType(type);
    }
    boolean isFromLocal = type.kind() == TypeKind.TIMESTAMPTZ;
    String microseconds = dialect.getCalendar().formatEpochMicroseconds(value);
    String offset =
        zone.normalized() instanceof ZoneOffset fixed
            ? "(" + TimeUnit.SECONDS.toMicros(fixed.getTotalSeconds()) + ")"
            : dialect.formatOffset(
                microseconds,
                TABLES.computeIfAbsent(
                    new Conversion(zone, isFromLocal), ZoneTranslator::createTable));
    return dialect
        .getCalendar()
        .createTimestamp("(" + microseconds + (isFromLocal ? " - " : " + ") + offset + ")", type);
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
