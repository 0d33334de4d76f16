package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.feed.ReplicationStream;
import dev.shunter.connector.postgresql.wire.WireBackend;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.connector.sql.RowCollector;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.History;
import dev.shunter.core.type.Type;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The proof that a stream reports each change of a table, for as long as the table's signature is
 * {@code signature}.
 *
 * @param relationOids the table, its partitions and its ancestors
 * @param firstXid a transaction with a lower id may have written before the proof held
 */
record PublishedTable(
    ReplicationStream stream, Set<Long> relationOids, long firstXid, Signature signature) {
  /**
   * What any planner must find in a snapshot, so that the proof holds for it.
   *
   * @param history has the name of the stream's slot
   * @param arguments the values of {@link #SIGNATURE}'s three inputs
   */
  record Signature(History history, List<String> arguments, String value) {}

  /**
   * An expression over {@code name}, {@code relations} and {@code enums}. It hashes the writers of
   * the catalog rows that the proof has read, so it also differs after a change that was reverted.
   */
  private static final String SIGNATURE =
      """
      pg_catalog.concat_ws(' ', pg_catalog.to_regclass(name)::oid, pg_catalog.has_table_privilege(relations[1], 'SELECT'),
        (SELECT pg_catalog.sum(pg_catalog.hashtextextended(writer::text, 0)) FROM (
          SELECT xmin FROM pg_catalog.pg_class WHERE oid = ANY (relations)
          UNION ALL SELECT xmin FROM pg_catalog.pg_attribute WHERE attrelid = relations[1] AND attnum > 0
          UNION ALL SELECT xmin FROM pg_catalog.pg_index WHERE indrelid = ANY (relations) AND indisprimary
          UNION ALL SELECT xmin FROM pg_catalog.pg_inherits WHERE inhparent = ANY (relations)
          UNION ALL SELECT xmin FROM pg_catalog.pg_enum WHERE enumtypid = ANY (enums)
          UNION ALL SELECT xmin FROM pg_catalog.pg_publication WHERE pubname = '%s'
          UNION ALL SELECT xmin FROM pg_catalog.pg_publication_rel WHERE prrelid = ANY (relations)
          UNION ALL SELECT xmin FROM %s) w(writer)))
      """;

  private static final int FIRST_VERSION_WITH_PUBLISHED_SCHEMAS = 15;

  /** Each barrier reads catalog rows of all these relations. */
  private static final int MAXIMUM_RELATION_COUNT = 256;

  /**
   * Reads the catalogs by its snapshot, which the view {@code pg_publication_tables} does not. The
   * stream sends a row's old key only if the primary key of its partition changes, so each
   * partition needs the table's key, {@code $3}. A partition that only an ancestor publishes could
   * get a row filter and lose it again, without a trace in the catalogs.
   */
  private static final String PROOF_QUERY =
      """
      WITH RECURSIVE target AS (SELECT pg_catalog.to_regclass($1)::oid),
        descendants(oid) AS (TABLE target UNION SELECT inhrelid FROM pg_catalog.pg_inherits JOIN descendants ON inhparent = oid),
        ancestors(oid) AS (TABLE target UNION SELECT inhparent FROM ancestors a
          JOIN pg_catalog.pg_class c ON c.oid = a.oid AND relispartition JOIN pg_catalog.pg_inherits ON inhrelid = a.oid),
        members AS (
          SELECT c.oid, relkind, relpersistence, relreplident, relispartition AND pubviaroot AS is_sent_as_root,
            c.oid NOT IN (TABLE descendants) OR EXISTS (
              SELECT FROM pg_catalog.pg_index, LATERAL (SELECT ARRAY(SELECT attname::text FROM pg_catalog.pg_attribute
                WHERE attrelid = indrelid AND attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1]))) k(names)
              WHERE indrelid = c.oid AND indisprimary AND indimmediate AND indisvalid AND names @> $3 AND names <@ $3) AS has_key,
            puballtables OR r.oid IS NOT NULL
              OR EXISTS (SELECT FROM %2$s WHERE pnpubid = p.oid AND pnnspid = relnamespace) AS is_published,
            pg_catalog.to_jsonb(r) ->> 'prqual' IS NOT NULL OR pg_catalog.to_jsonb(r) ->> 'prexcept' = 'true' AS is_filtered
          FROM pg_catalog.pg_class c JOIN pg_catalog.pg_publication p ON pubname = '%1$s' AND pubinsert AND pubupdate AND pubdelete
            LEFT JOIN pg_catalog.pg_publication_rel r ON prpubid = p.oid AND prrelid = c.oid
          WHERE c.oid = ANY (ARRAY(TABLE descendants UNION TABLE ancestors)))
      SELECT relations::text, relations::text[], next_xid::text::int8 + pg_catalog.age(next_xid::xid), %3$s
      FROM (
        SELECT $1 AS name, pg_catalog.array_agg(oid ORDER BY oid <> (TABLE target), oid) AS relations, $2::oid[] AS enums,
          pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot()) AS next_xid
        FROM members
        HAVING pg_catalog.count(*) <= %4$d
          AND pg_catalog.bool_and(relkind = 'p' OR relkind = 'r' AND relpersistence = 'p' AND relreplident IN ('d', 'f'))
          AND pg_catalog.bool_and(has_key)
          AND pg_catalog.bool_or(is_filtered OR is_sent_as_root) IS NOT TRUE
          AND pg_catalog.bool_and(is_published OR relkind = 'p')) t
      WHERE pg_catalog.has_table_privilege(relations[1], 'SELECT')
        AND NOT EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE inhparent = ANY (relations) AND inhdetachpending)
      """;

  /**
   * Returns null unless {@code stream}, which has started, reports each change of {@code table}.
   */
  static @Nullable PublishedTable tryProve(
      WireBackend backend, int majorVersion, ReplicationStream stream, Table table) {
    TableDefinition definition = PostgresTable.getHandle(table).definition();
    String enums =
        definition.enumDigests().keySet().stream()
            .map(String::valueOf)
            .collect(Collectors.joining(",", "{", "}"));
    List<String> keyNames =
        table.primaryKey().stream().map(index -> table.columns().get(index).name()).toList();
    List<RowCollector.Row> rows =
        backend.queryPreparedRows(
            new WireStatement(
                PROOF_QUERY.formatted(
                    ReplicationStream.PUBLICATION_NAME,
                    formatPublishedSchemas(majorVersion),
                    formatSignature(majorVersion),
                    MAXIMUM_RELATION_COUNT),
                List.of(Type.TEXT, Type.TEXT, Type.createArray(Type.TEXT)),
                List.of(definition.sqlName(), enums, keyNames),
                List.of(Type.TEXT, Type.createArray(Type.TEXT), Type.BIGINT, Type.TEXT),
                true));
    if (rows.isEmpty() || !ChangedTables.findChangedTables(backend, Set.of(table)).isEmpty()) {
      return null;
    }
    RowCollector.Row row = rows.getFirst();
    Set<Long> oids = row.getStrings(1).stream().map(Long::valueOf).collect(Collectors.toSet());
    stream.trackRelations(oids);
    return new PublishedTable(
        stream,
        oids,
        row.getLong(2),
        new Signature(
            stream.getHistory(),
            List.of(definition.sqlName(), row.getString(0), enums),
            row.getString(3)));
  }

  static String formatSignature(int majorVersion) {
    return SIGNATURE.formatted(
        ReplicationStream.PUBLICATION_NAME, formatPublishedSchemas(majorVersion));
  }

  private static String formatPublishedSchemas(int majorVersion) {
    return majorVersion >= FIRST_VERSION_WITH_PUBLISHED_SCHEMAS
        ? "pg_catalog.pg_publication_namespace"
        : "(SELECT NULL::xid, NULL::oid, NULL::oid WHERE false) n(xmin, pnpubid, pnnspid)";
  }
}
