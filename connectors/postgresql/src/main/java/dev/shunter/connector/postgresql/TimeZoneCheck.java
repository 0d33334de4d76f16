package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.wire.CheckQueue;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.connector.sql.compensation.OffsetTable;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.datetime.DateTimes;
import dev.shunter.core.datetime.TimeZones;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a fragment that uses a time zone whose rules in the backend differ from Shunter's. A
 * server process reads a zone's rules once, so each connection compares them once.
 */
final class TimeZoneCheck {
  /**
   * A zone that a statement uses.
   *
   * @param name the argument that names the zone; null for the TimeZone setting
   */
  record ZoneUse(ZoneId zone, @Nullable String name) {
    /** Returns null for a fixed offset, and for a name that only the backend can evaluate. */
    static @Nullable ZoneUse findByName(String name) {
      try {
        ZoneId zone = TimeZones.resolveName(name, ZoneOffset.UTC, DateTimes.INFINITY);
        return zone instanceof ZoneOffset ? null : new ZoneUse(zone, name);
      } catch (SqlException _) {
        return null;
      }
    }
  }

  /**
   * Tests whether the backend has Shunter's offsets around each of Shunter's transitions, and on
   * every third day from 1900 to 2100. No period of the time zone database is shorter than that.
   */
  private static final String QUERY =
      """
      SELECT pg_catalog.bool_and(
        pg_catalog.date_part('epoch', CASE WHEN $3 IS NULL THEN instant::timestamp ELSE pg_catalog.timezone($3, instant) END)
          = epoch_second + ($2)[pg_catalog.width_bucket(epoch_second * 1000000, $1)])
      FROM (SELECT pg_catalog.generate_series(-2208988800, 4102444800, 259200)
            UNION ALL SELECT bound / 1000000 - shift
            FROM pg_catalog.unnest(($1)[2:pg_catalog.cardinality($1) - 1]) bound, (VALUES (0), (1)) v(shift)) s(epoch_second),
           pg_catalog.to_timestamp(epoch_second) instant
      """;

  private final String backendName;

  /** Lets later executions skip the backend. Affects speed only. */
  private final Set<ZoneId> differingZones = ConcurrentHashMap.newKeySet();

  TimeZoneCheck(String backendName) {
    this.backendName = backendName;
  }

  /**
   * Throws {@link PushdownRejectedException} if one of {@code uses} has failed the check before.
   */
  void rejectKnownDifferences(List<ZoneUse> uses) {
    for (ZoneUse use : uses) {
      if (differingZones.contains(use.zone())) {
        throw createRejection(use);
      }
    }
  }

  void queueChecks(List<ZoneUse> uses, CheckQueue queue) {
    Map<String, Object> verified = queue.getVerifiedVersions();
    for (ZoneUse use : uses) {
      String key = use.toString();
      if (verified.get(key) == null) {
        queue.queueCheck(
            createQuery(use),
            batch -> {
              if (!Objects.equals(batch.getColumn(0).getValue(0), true)) {
                differingZones.add(use.zone());
                throw createRejection(use);
              }
              verified.put(key, true);
            });
      }
    }
  }

  private static WireStatement createQuery(ZoneUse use) {
    OffsetTable table = OffsetTable.getTable(use.zone(), false);
    Type arrayType = Type.createArray(Type.BIGINT);
    return new WireStatement(
        QUERY,
        List.of(arrayType, arrayType, Type.TEXT),
        Arrays.asList(
            table.bounds(), table.offsetSeconds().stream().map(Long::valueOf).toList(), use.name()),
        List.of(Type.BOOLEAN),
        true);
  }

  private PushdownRejectedException createRejection(ZoneUse use) {
    return new PushdownRejectedException(
        backendName, "it has other rules for time zone \"" + use.zone() + "\"");
  }
}
