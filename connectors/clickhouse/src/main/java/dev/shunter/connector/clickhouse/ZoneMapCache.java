package dev.shunter.connector.clickhouse;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteName;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.clickhouse.ZoneMap.Zone;
import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.snapshot.ChangeToken;
import dev.shunter.connector.clickhouse.snapshot.Part;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.TokenReader;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.MaintenanceTask;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The zone maps of the columns that look-ups keep scanning. Thread-safe.
 *
 * <p>A map is built by a maintenance task, after look-ups have scanned its column a number of
 * times, and with no more time than those scans took. It describes the table under one change
 * token: a session that used it confirms that token after its last statement.
 */
final class ZoneMapCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(ZoneMapCache.class);
  private static final int MAXIMUM_MAP_COUNT = 64;
  private static final int TARGET_ZONE_COUNT = 4096;
  private static final int MINIMUM_ZONE_ROW_COUNT = 1024;

  /** Building costs about as much as five scans, so this bounds its overhead near a sixth. */
  private static final int INITIAL_SCAN_THRESHOLD = 32;

  /** A faster scan gains less from a map than the change token costs. */
  private static final long MINIMUM_SCAN_NANOS = Duration.ofMillis(6).toNanos();

  private static final String ZONE_QUERY =
      """
      SELECT min(%2$s), max(%2$s), ifNull(min(%3$s), 0), ifNull(max(%3$s), 0), toInt64(count()) FROM %1$s
      GROUP BY _part, intDiv(_part_offset, (SELECT greatest(%4$d, intDiv(count(), %5$d)) FROM %1$s))
      """;

  /** A map, and the tokens under which it is complete. */
  record ValidMap(ZoneMap map, Source.Tracked source, ChangeToken token) {}

  private record ColumnKey(Table table, int columnIndex) {}

  private static final class Entry {
    volatile @Nullable ValidMap validMap;
    long scanThreshold = INITIAL_SCAN_THRESHOLD;
    long scanCount;
    long scanNanos;
  }

  private final ClickHouseClient client;
  private final TokenReader tokenReader;
  private final AtomicReference<@Nullable MaintenanceTask> pendingBuild = new AtomicReference<>();
  private final Cache<ColumnKey, Entry> entries =
      Caffeine.newBuilder().maximumSize(MAXIMUM_MAP_COUNT).build();

  ZoneMapCache(ClickHouseClient client, TokenReader tokenReader) {
    this.client = client;
    this.tokenReader = tokenReader;
  }

  /** Returns the map of a look-up's column, unless there is none or its table has changed. */
  @Nullable ValidMap findMap(KeyLookup lookup) {
    Entry entry = getEntry(lookup);
    ValidMap validMap = entry.validMap;
    if (validMap != null
        && tokenReader.getLatestTokens(List.of(validMap.source)).values().stream()
            .anyMatch(token -> !token.hasSameRows(validMap.token))) {
      entry.validMap = null;
      return null;
    }
    return validMap;
  }

  @Nullable MaintenanceTask findPendingBuild() {
    return pendingBuild.get();
  }

  /** Counts a statement that ran without a map, and asks to build one when that pays. */
  void recordScan(KeyLookup lookup, long elapsedNanos) {
    if (elapsedNanos < MINIMUM_SCAN_NANOS) {
      return;
    }
    Entry entry = getEntry(lookup);
    synchronized (entry) {
      entry.scanNanos += elapsedNanos;
      if (++entry.scanCount >= entry.scanThreshold
          && entry.validMap == null
          && pendingBuild.get() == null) {
        long timeoutNanos = entry.scanNanos;
        entry.scanCount = 0;
        entry.scanNanos = 0;
        pendingBuild.compareAndSet(
            null,
            deadlineNanos -> {
              long nowNanos = System.nanoTime();
              buildMap(lookup, entry, nowNanos + Math.min(timeoutNanos, deadlineNanos - nowNanos));
            });
      }
    }
  }

  private void buildMap(KeyLookup lookup, Entry entry, long deadlineNanos) {
    Table table = lookup.getTable();
    try {
      QueryRunner runner = QueryRunner.createUnattended(client, deadlineNanos);
      Source.Tracked source = lookup.getSource();
      ChangeToken token =
          requireNonNull(tokenReader.readTokens(List.of(source), runner).get(source));
      List<Row> rows = readZones(lookup, runner);
      // A row policy can hide rows from the map, and reveal them later.
      boolean isComplete =
          rows.stream().mapToLong(row -> row.getLong(4)).sum()
              == token.parts().stream().mapToLong(Part::rowCount).sum();
      if (isComplete
          && requireNonNull(tokenReader.readTokens(List.of(source), runner).get(source))
              .hasSameRows(token)) {
        entry.validMap =
            new ValidMap(
                new ZoneMap(
                    rows.stream()
                        .map(
                            row ->
                                new Zone(
                                    row.getLong(0), row.getLong(1), row.getLong(2), row.getLong(3)))
                        .toList()),
                source,
                token);
      }
    } catch (SqlException exception) {
      LOGGER.info("Could not build a zone map of {}: {}", table, exception.getMessage());
      synchronized (entry) {
        entry.scanThreshold *= 2;
      }
    } finally {
      pendingBuild.set(null);
    }
  }

  private static List<Row> readZones(KeyLookup lookup, QueryRunner runner) {
    Table table = lookup.getTable();
    TableColumn key = table.columns().get(lookup.getKeyIndex());
    String query =
        ZONE_QUERY.formatted(
            ClickHouseTable.getSqlTable(table).sqlName(),
            quoteName(key.name()),
            quoteName(table.columns().get(lookup.columnIndex()).name()),
            MINIMUM_ZONE_ROW_COUNT,
            TARGET_ZONE_COUNT);
    return runner.queryRows(query, key.type(), key.type(), Type.BIGINT, Type.BIGINT, Type.BIGINT);
  }

  private Entry getEntry(KeyLookup lookup) {
    return entries.get(new ColumnKey(lookup.getTable(), lookup.columnIndex()), _ -> new Entry());
  }
}
