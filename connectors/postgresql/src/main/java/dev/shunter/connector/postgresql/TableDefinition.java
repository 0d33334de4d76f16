package dev.shunter.connector.postgresql;

import java.util.Map;
import java.util.Set;

/**
 * The catalog state that a discovered table's types, key and nullability were derived from.
 *
 * @param sqlName the quoted, qualified name
 * @param digest the value of {@link #RELATION_DIGEST}
 * @param compositeDigests that of each composite type of a column, by its OID in {@code pg_class}
 * @param enumDigests the value of {@link #ENUM_DIGEST} for each enum type of a column, by its OID
 * @param isSelfContained whether a scan reads no other relation and evaluates no expression
 * @param sourceOids the relations behind its partitions, children, view definition and policies. If
 *     {@code isWide}, only the partitioned tables with many partitions among them and itself.
 * @param isWide whether it has too many sources for a statement to name
 * @param fillsLockTable whether it has over {@link #MAXIMUM_LOCKED_SOURCE_COUNT} sources
 * @param isStored whether a scan evaluates no view definition or policy, and reads no foreign table
 * @param hasSystemColumns whether the user may read {@code ctid} and {@code xmin}, which a grant on
 *     some columns does not allow
 */
record TableDefinition(
    String sqlName,
    long digest,
    Map<Long, Long> compositeDigests,
    Map<Long, Long> enumDigests,
    boolean isSelfContained,
    Set<Long> sourceOids,
    boolean isWide,
    boolean fillsLockTable,
    boolean isStored,
    boolean hasSystemColumns) {

  /** Above this number of sources, checking the locked ones costs less than naming them all. */
  static final int MAXIMUM_NAMED_SOURCE_COUNT = 32;

  /**
   * A scan without a condition locks every partition and its indexes. By default, all sessions of a
   * server together have room for about 6,400 locks.
   */
  static final int MAXIMUM_LOCKED_SOURCE_COUNT = 2000;

  /**
   * An expression over the {@code pg_class} row {@code c}. It includes what {@link DatabaseProfile}
   * derives from, which a restore or a failover can change under equal tables.
   */
  static final String RELATION_DIGEST =
      """
      pg_catalog.hashtextextended(ROW(c.relkind, c.relrowsecurity, c.relkind = 'r' AND c.relhassubclass,
        ARRAY(SELECT ROW(attnum, attname, atttypid, atttypmod, attcollation, attnotnull, attgenerated)
              FROM pg_catalog.pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum),
        ARRAY(SELECT ROW(indkey, indnkeyatts) FROM pg_catalog.pg_index
              WHERE indrelid = c.oid AND indisprimary AND indisvalid),
        EXISTS (SELECT FROM pg_catalog.pg_constraint
                WHERE conrelid = c.oid AND contype = 'n' AND NOT convalidated OFFSET 0),
        (SELECT ROW(encoding, datcollate, datctype, j -> 'datlocprovider', j -> 'datlocale', j -> 'daticulocale',
                    pg_catalog.current_setting('server_version_num')::int4 / 10000)
         FROM pg_catalog.pg_database d, pg_catalog.to_jsonb(d) j
         WHERE datname = pg_catalog.current_database()))::text, %s::integer)
      """
          .formatted(DatabaseProfile.LATE_SYSTEM_SCHEMA);

  /** An expression over the {@code pg_type} row {@code t}. */
  static final String ENUM_DIGEST =
      """
      pg_catalog.hashtextextended(ARRAY(
        SELECT enumlabel FROM pg_catalog.pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)::text, 0)
      """;

  /**
   * A FROM item with a row for each relation {@code source} that a scan of {@code reader} reads.
   */
  static final String SOURCE_EDGES =
      """
      (SELECT inhparent, inhrelid FROM pg_catalog.pg_inherits
       UNION ALL
       SELECT o.reader, d.refobjid
       FROM (SELECT ev_class, tableoid, oid FROM pg_catalog.pg_rewrite
             UNION ALL SELECT polrelid, tableoid, oid FROM pg_catalog.pg_policy) o(reader, class, id)
       JOIN pg_catalog.pg_depend d ON d.classid = o.class AND d.objid = o.id
       WHERE d.refclassid = 'pg_catalog.pg_class'::regclass AND d.refobjid <> o.reader) e(reader, source)
      """;

  /** A generic plan of a scan would lock every partition. */
  boolean hasManyPartitions() {
    return isWide && !sourceOids.isEmpty();
  }
}
