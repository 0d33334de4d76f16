package dev.shunter.connector.sql.compensation;

import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;

/**
 * Converts between instants and local times. The statement carries the zone's offsets, so the
 * result does not depend on the engine's time zone database.
 */
record ZoneTranslator(CompensatingDialect dialect, ZoneId zone) {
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
            : dialect.formatOffset(microseconds, OffsetTable.getTable(zone, isFromLocal));
    return dialect
        .getCalendar()
        .createTimestamp("(" + microseconds + (isFromLocal ? " - " : " + ") + offset + ")", type);
  }
}
