package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.wire.CheckQueue;
import dev.shunter.connector.postgresql.wire.StatementCheck;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies, while a statement holds its locks, that its tables still have their discovered
 * definitions, and that no DDL changed them after the transaction's snapshot.
 *
 * <p>Reading the catalogs costs more than a look-up, so a connection repeats it only after a
 * table's version changed. PostgreSQL analyzes a prepared statement again after any DDL on a
 * relation that it names, and it evaluates the literal {@code 'now'} during the analysis. That
 * literal is the version (journal/postgresql-definitions.md).
 */
final class DefinitionCheck implements StatementCheck {
  /** The version cannot tell two analyses in one transaction apart, so it is NULL after either. */
  private static final String VERSION = "nullif('now'::timestamptz, pg_catalog.now())";

  /**
   * Returns a row for each locked relation that the snapshot does not see, or sees with a catalog
   * row that a committed transaction has replaced. Statements always use the latest catalog.
   */
  private static final String CHANGED_RELATIONS =
      """
      SELECT FROM pg_catalog.pg_locks l,
        LATERAL (SELECT pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot()) OFFSET 0) s(horizon)
      WHERE l.pid = pg_catalog.pg_backend_pid() AND l.locktype = 'relation' AND l.relation >= 16384
        AND pg_catalog.pg_index_has_property(l.relation, 'clusterable') IS NULL
        AND (NOT EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = l.relation OFFSET 0) OR EXISTS (
          SELECT FROM (
            SELECT xmax FROM pg_catalog.pg_class WHERE oid = l.relation
            UNION ALL SELECT xmax FROM pg_catalog.pg_attribute WHERE attrelid = l.relation AND attnum > 0
            UNION ALL SELECT xmax FROM pg_catalog.pg_inherits WHERE inhparent = l.relation
            UNION ALL SELECT xmax FROM pg_catalog.pg_rewrite WHERE ev_class = l.relation
            UNION ALL SELECT xmax FROM pg_catalog.pg_policy WHERE polrelid = l.relation OFFSET 0) v(writer)
          WHERE CASE WHEN pg_catalog.age(writer) <= pg_catalog.age(horizon::xid) THEN
            pg_catalog.pg_xact_status((horizon::text::int8 + pg_catalog.age(horizon::xid)
              - pg_catalog.age(writer))::text::xid8) = 'committed' END))
      """;

  private static final WireStatement CHANGED_RELATIONS_QUERY =
      WireStatement.createPrepared(CHANGED_RELATIONS);

  /**
   * The statements for one table.
   *
   * @param definition returns whether the definition is unchanged, and whether {@code version}
   *     names all of the table's sources
   * @param changedRelations {@link #CHANGED_RELATIONS}, skipped if the version precedes the
   *     transaction
   */
  private record TableQueries(
      WireStatement version, WireStatement definition, WireStatement changedRelations) {}

  private final String backendName;
  private final List<TableQueries> tables;

  DefinitionCheck(String backendName, List<PostgresTable> handles) {
    this.backendName = backendName;
    tables =
        handles.stream()
            .map(PostgresTable::definition)
            .distinct()
            .map(DefinitionCheck::createQueries)
            .toList();
  }

  @Override
  public void queueChecks(CheckQueue queue) {
    boolean usesVersions = queue.keepsPreparedStatements() && !queue.isSnapshotImported();
    if (!usesVersions && queue.isSnapshotOlderThanLocks()) {
      queue.queueCheck(CHANGED_RELATIONS_QUERY, _ -> throwChanged());
    }
    for (TableQueries table : tables) {
      if (usesVersions) {
        queueVersionedChecks(table, queue);
      } else {
        queue.queueCheck(table.definition(), this::requireUnchanged);
      }
    }
  }

  private void queueVersionedChecks(TableQueries table, CheckQueue queue) {
    Map<String, Object> verifiedVersions = queue.getVerifiedVersions();
    String key = table.definition().text();
    Object verifiedVersion = verifiedVersions.get(key);
    if (verifiedVersion != null && queue.isRepetitionAllowed()) {
      queue.queueCheck(
          table.version(),
          batch -> {
            if (!verifiedVersion.equals(readVersion(batch))) {
              queue.requestRepetition();
            }
          });
      return;
    }
    verifiedVersions.remove(key);
    AtomicReference<@Nullable Object> version = new AtomicReference<>();
    queue.queueCheck(table.version(), batch -> version.set(readVersion(batch)));
    if (queue.isSnapshotOlderThanLocks()) {
      queue.queueCheck(table.changedRelations(), _ -> throwChanged());
    }
    queue.queueCheck(
        table.definition(),
        batch -> {
          requireUnchanged(batch);
          Object currentVersion = version.get();
          if (currentVersion != null && isTrue(batch, 1)) {
            verifiedVersions.put(key, currentVersion);
          }
        });
  }

  private static @Nullable Object readVersion(Batch batch) {
    Object analysisTime = batch.getColumn(0).getValue(0);
    return analysisTime == null
        ? null
        : Arrays.asList(analysisTime, batch.getColumn(1).getValue(0));
  }

  private static boolean isTrue(Batch batch, int columnIndex) {
    return Objects.equals(batch.getColumn(columnIndex).getValue(0), true);
  }

  private void requireUnchanged(Batch batch) {
    if (!isTrue(batch, 0)) {
      throwChanged();
    }
  }

  private void throwChanged() {
    throw new SnapshotChangedException(backendName);
  }

  private static TableQueries createQueries(TableDefinition table) {
    String relation = PostgresValues.quoteString(table.sqlName()) + "::regclass";
    String sources = formatRelationArray(relation, table.sourceOids().stream());
    String dependencies =
        formatRelationArray(
                relation,
                Stream.concat(
                    table.sourceOids().stream(), table.compositeDigests().keySet().stream()))
            + " IS NOT NULL";
    String isCovered =
        table.isSelfContained()
            ? "true"
            : "NOT EXISTS (SELECT FROM %s WHERE reader = ANY (%s::oid[]) AND source <> ALL (%s::oid[]))"
                .formatted(TableDefinition.SOURCE_EDGES, sources, sources);
    StringJoiner isUnchanged = new StringJoiner(" AND ");
    isUnchanged.add(formatRelationTest(relation, table.digest()));
    table
        .compositeDigests()
        .forEach((oid, digest) -> isUnchanged.add(formatRelationTest(formatOid(oid), digest)));
    table
        .enumDigests()
        .forEach(
            (oid, digest) ->
                isUnchanged.add(
                    "(SELECT %s = '%s' FROM (SELECT %s) t(oid))"
                        .formatted(TableDefinition.ENUM_DIGEST, digest, formatOid(oid))));
    return new TableQueries(
        WireStatement.createPrepared(
            "SELECT %s, %s WHERE %s".formatted(VERSION, formatEnumVersion(table), dependencies),
            Type.TIMESTAMPTZ,
            Type.TEXT),
        WireStatement.createPrepared(
            "SELECT " + isUnchanged + ", " + isCovered, Type.BOOLEAN, Type.BOOLEAN),
        WireStatement.createPrepared(
            "%s AND %s IS NULL AND %s".formatted(CHANGED_RELATIONS, VERSION, dependencies)));
  }

  /**
   * A change of an enum's labels invalidates no statement, so their writers are a second version.
   */
  private static String formatEnumVersion(TableDefinition table) {
    return table.enumDigests().isEmpty()
        ? "NULL::text"
        : table.enumDigests().keySet().stream()
            .map(DefinitionCheck::formatOid)
            .collect(
                Collectors.joining(
                    ", ",
                    "ARRAY(SELECT xmin FROM pg_catalog.pg_enum WHERE enumtypid IN (",
                    "))::text"));
  }

  private static String formatRelationTest(String oidExpression, long digest) {
    return "(SELECT %s = '%s' FROM pg_catalog.pg_class c WHERE c.oid = %s)"
        .formatted(TableDefinition.RELATION_DIGEST, digest, oidExpression);
  }

  /** Only a scalar regclass constant makes a statement depend on its relation. */
  private static String formatRelationArray(String firstElement, Stream<Long> oids) {
    return oids.map(oid -> ", '" + oid + "'::regclass")
        .collect(Collectors.joining("", "ARRAY[" + firstElement, "]"));
  }

  private static String formatOid(long oid) {
    return "'" + oid + "'::oid";
  }
}
