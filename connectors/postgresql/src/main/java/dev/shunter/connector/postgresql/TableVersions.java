package dev.shunter.connector.postgresql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.shunter.connector.postgresql.wire.WireSession;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Reads versions of small tables with only the SELECT privilege. A version is a digest of the
 * position and the writing transaction of each visible row; see journal/table-copies.md.
 */
final class TableVersions {
  private static final int MAXIMUM_ROW_COUNT = 100_000;

  /**
   * A rewrite moves rows, a default can define a virtual column, and transaction ids can recur
   * after a restore or a crash, which resets the statistics. They also recur after a wraparound,
   * which changes the sign of an age or the high bits of the snapshot.
   */
  private static final String VERSION =
      """
      (SELECT pg_catalog.concat_ws(' ', pg_catalog.count(*), pg_catalog.encode(pg_catalog.sha256(
           pg_catalog.array_send(pg_catalog.array_agg(address))
           || pg_catalog.array_send(pg_catalog.array_agg(writer))
           || pg_catalog.array_send(pg_catalog.array_agg(pg_catalog.age(writer) > 0))), 'hex'),
         pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot())::text::int8 >> 30,
         pg_catalog.pg_relation_filenode(%2$s::regclass),
         ARRAY(SELECT oid FROM pg_catalog.pg_attrdef WHERE adrelid = %2$s::regclass),
         pg_catalog.date_part('epoch', pg_catalog.pg_postmaster_start_time()),
         pg_catalog.date_part('epoch', pg_catalog.pg_stat_get_bgwriter_stat_reset_time()))
       FROM (SELECT ctid, xmin FROM %1$s LIMIT %3$d) r(address, writer))
      """;

  private record VersionQuery(WireStatement statement, WireSession.RunOptions options) {}

  private final LoadingCache<List<Table>, VersionQuery> queries =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(256)
          .build(TableVersions::createQuery);

  /** The tables that recently had too many rows for a version. */
  private final Cache<TableDefinition, Boolean> largeTables =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(Duration.ofMinutes(10))
          .build();

  boolean hasVersion(Table table) {
    TableDefinition definition = PostgresTable.getHandle(table).definition();
    return definition.isSelfContained() && largeTables.getIfPresent(definition) == null;
  }

  /** Omits each table with too many rows. */
  Map<Table, TableState> readStates(WireSession session, List<Table> tables) {
    List<Table> sorted = tables.stream().sorted(Comparator.comparing(Table::name)).toList();
    Iterator<?> versions = readVersions(session, sorted).iterator();
    Map<Table, TableState> states = new HashMap<>();
    for (Table table : sorted) {
      String version = (String) versions.next();
      if (version.startsWith((MAXIMUM_ROW_COUNT + 1) + " ")) {
        largeTables.put(PostgresTable.getHandle(table).definition(), true);
      } else {
        states.put(table, new TableState.Version(version));
      }
    }
    return states;
  }

  /** The text of an opaque or composite value can change without a change of its row. */
  static boolean isSupported(Table table) {
    PostgresTable handle = PostgresTable.getHandle(table);
    return handle.definition().isSelfContained()
        && handle.definition().hasSystemColumns()
        && PostgresTable.HEAP_KINDS.contains(handle.sqlTable().kind())
        && handle.definition().compositeDigests().isEmpty()
        && table.streamBackendTypes().noneMatch(type -> type.kind() == TypeKind.OPAQUE);
  }

  private List<?> readVersions(WireSession session, List<Table> tables) {
    VersionQuery query = queries.get(tables);
    List<@Nullable Object> versions = new ArrayList<>();
    session.runStatement(
        query.statement,
        query.options,
        batch -> batch.columns().forEach(column -> versions.add(column.getValue(0))));
    return versions;
  }

  private static VersionQuery createQuery(List<Table> tables) {
    List<PostgresTable> handles = tables.stream().map(PostgresTable::getHandle).toList();
    StringJoiner text = new StringJoiner(", ", "SELECT ", "");
    for (PostgresTable handle : handles) {
      String name = handle.definition().sqlName();
      text.add(VERSION.formatted(name, PostgresValues.quoteString(name), MAXIMUM_ROW_COUNT + 1));
    }
    return new VersionQuery(
        WireStatement.createPrepared(
            text.toString(), Collections.nCopies(tables.size(), Type.TEXT).toArray(Type[]::new)),
        new WireSession.RunOptions(
            false, null, new DefinitionCheck(tables.getFirst().backend(), handles, Set.of())));
  }
}
