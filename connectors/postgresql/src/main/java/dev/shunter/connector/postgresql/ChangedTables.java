package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.wire.WireBackend;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares discovered definitions with the current catalogs, and locks none of their tables. */
final class ChangedTables {
  /**
   * The subqueries hide the arrays' lengths, for which PostgreSQL would plan each execution anew.
   */
  private static final String DIGEST_QUERY =
      """
      SELECT 'table', key, (%1$s)::text FROM pg_catalog.unnest((SELECT $1)) key
        JOIN pg_catalog.pg_class c ON c.oid = pg_catalog.to_regclass(key)
      UNION ALL SELECT 'composite', key, (%1$s)::text FROM pg_catalog.unnest((SELECT $2)) key
        JOIN pg_catalog.pg_class c ON c.oid = key::oid
      UNION ALL SELECT 'enum', key, (%2$s)::text FROM pg_catalog.unnest((SELECT $3)) key,
        LATERAL (SELECT key::oid) t(oid)
      """
          .formatted(TableDefinition.RELATION_DIGEST, TableDefinition.ENUM_DIGEST);

  /** A row of {@link #DIGEST_QUERY}, whose {@code key} is a table's name or a type's OID. */
  private record Digest(String kind, String key, String value) {}

  private ChangedTables() {}

  static Set<Table> findChangedTables(WireBackend backend, Set<Table> tables) {
    List<Digest> expected = tables.stream().flatMap(table -> listDigests(table).stream()).toList();
    WireStatement query =
        new WireStatement(
            DIGEST_QUERY,
            Collections.nCopies(3, Type.createArray(Type.TEXT)),
            Stream.of("table", "composite", "enum")
                .<@Nullable Object>map(kind -> listKeys(expected, kind))
                .toList(),
            Collections.nCopies(3, Type.TEXT),
            true);
    Set<Digest> current =
        backend.queryPreparedRows(query).stream()
            .map(row -> new Digest(row.getString(0), row.getString(1), row.getString(2)))
            .collect(Collectors.toSet());
    return tables.stream()
        .filter(table -> !current.containsAll(listDigests(table)))
        .collect(Collectors.toSet());
  }

  private static List<String> listKeys(List<Digest> digests, String kind) {
    return digests.stream()
        .filter(each -> each.kind().equals(kind))
        .map(Digest::key)
        .distinct()
        .toList();
  }

  private static List<Digest> listDigests(Table table) {
    TableDefinition definition = PostgresTable.getHandle(table).definition();
    List<Digest> digests = new ArrayList<>();
    digests.add(new Digest("table", definition.sqlName(), Long.toString(definition.digest())));
    definition
        .compositeDigests()
        .forEach(
            (oid, value) -> digests.add(new Digest("composite", oid.toString(), value.toString())));
    definition
        .enumDigests()
        .forEach((oid, value) -> digests.add(new Digest("enum", oid.toString(), value.toString())));
    return digests;
  }
}
