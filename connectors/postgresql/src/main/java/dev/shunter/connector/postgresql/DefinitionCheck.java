package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.wire.CheckQueue;
import dev.shunter.connector.postgresql.wire.StatementCheck;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
 *
 * <p>A {@linkplain TableDefinition#isWide wide} table's version names only its partitioned tables.
 * Each statement checks the relations that it has locked, so the cost does not grow with the
 * others.
 */
final class DefinitionCheck implements StatementCheck {
  /** The version cannot tell two analyses in one transaction apart, so it is NULL after either. */
  private static final String VERSION = "nullif('now'::timestamptz, pg_catalog.now())";

  /** A FROM item for {@link #WRITER_STATUS}. */
  private static final String HORIZON =
      "(SELECT pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot()) OFFSET 0) s(horizon)";

  /** The status of the 32-bit transaction ID {@code writer}; NULL if it precedes the snapshot. */
  private static final String WRITER_STATUS =
      """
      CASE WHEN pg_catalog.age(writer) <= pg_catalog.age(horizon::xid) THEN pg_catalog.pg_xact_status(
        (horizon::text::int8 + pg_catalog.age(horizon::xid) - pg_catalog.age(writer))::text::xid8) END""";

  /**
   * Returns a row for each locked relation that the snapshot does not see, or sees with a catalog
   * row that a committed transaction has replaced, or sees detached from a locked parent.
   * Statements always use the latest catalog. Takes the condition under which the children of
   * {@code l.relation} may have changed. For a leaf, a search for children could scan all rows.
   */
  private static final String CHANGED_RELATIONS =
      """
      SELECT FROM pg_catalog.pg_locks l, %s
      WHERE l.pid = pg_catalog.pg_backend_pid() AND l.locktype = 'relation' AND l.relation >= 16384
        AND pg_catalog.pg_index_has_property(l.relation, 'clusterable') IS NULL
        AND (NOT EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = l.relation OFFSET 0) OR EXISTS (
          SELECT FROM pg_catalog.pg_inherits WHERE inhrelid = l.relation AND CASE WHEN inhdetachpending
            THEN inhparent IN (SELECT relation FROM pg_catalog.pg_locks WHERE pid = l.pid) END OFFSET 0) OR EXISTS (
          SELECT FROM (
            SELECT xmax FROM pg_catalog.pg_class WHERE oid = l.relation
            UNION ALL SELECT xmax FROM pg_catalog.pg_attribute WHERE attrelid = l.relation AND attnum > 0
            UNION ALL SELECT xmax FROM pg_catalog.pg_inherits WHERE inhparent = l.relation AND %%s
              AND (SELECT relhassubclass FROM pg_catalog.pg_class WHERE oid = l.relation)
            UNION ALL SELECT xmax FROM pg_catalog.pg_rewrite WHERE ev_class = l.relation
            UNION ALL SELECT xmax FROM pg_catalog.pg_policy WHERE polrelid = l.relation OFFSET 0) v(writer)
          WHERE %s = 'committed'))
      """
          .formatted(HORIZON, WRITER_STATUS);

  /**
   * Waits for the transactions that attached a source of relation $1, and that have committed but
   * still hold their locks. They send their invalidations between those two moments, and their lock
   * on the parent blocks no reader, so a statement could miss a partition that its snapshot sees. A
   * standby does not show whose locks it replays, but replays all three steps as one record, so
   * there the query waits for the end of the current record, if there may be one.
   */
  private static final String AWAIT_ATTACHMENTS =
      """
      SELECT CASE WHEN NOT pg_catalog.pg_is_in_recovery() THEN pg_catalog.pg_relation_size(l.relation) ELSE (
        WITH RECURSIVE polls(replayed) AS (
          SELECT pg_catalog.pg_last_wal_replay_lsn() UNION ALL SELECT replayed FROM polls WHERE CASE
            WHEN replayed = pg_catalog.pg_last_wal_receive_lsn()
              AND EXISTS (SELECT FROM pg_catalog.pg_stat_wal_receiver) THEN false
            WHEN replayed = pg_catalog.pg_last_wal_replay_lsn() AND pg_catalog.pg_is_in_recovery()
              THEN pg_catalog.pg_get_wal_replay_pause_state() <> 'paused' AND pg_catalog.pg_sleep(0.01) IS NOT NULL END)
        SELECT pg_catalog.count(*) FROM polls) END
      FROM pg_catalog.pg_locks l, %1$s
      WHERE CASE WHEN l.mode = 'AccessExclusiveLock' AND l.granted
          AND EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE inhrelid = l.relation OFFSET 0)
        THEN NOT EXISTS (
          SELECT FROM (SELECT transactionid FROM pg_catalog.pg_locks
                       WHERE virtualtransaction = l.virtualtransaction) v(writer)
          WHERE %2$s = 'in progress')
        AND l.relation IN (
          WITH RECURSIVE r(oid) AS (SELECT $1::regclass::oid UNION SELECT source FROM r JOIN %3$s ON reader = r.oid)
          TABLE r) END
      """
          .formatted(HORIZON, WRITER_STATUS, TableDefinition.SOURCE_EDGES);

  /** Returns a row if {@link #AWAIT_ATTACHMENTS}, which costs three times as much, might wait. */
  private static final WireStatement EXCLUSIVE_LOCK_QUERY =
      WireStatement.createPrepared(
          """
          SELECT FROM pg_catalog.pg_locks l WHERE CASE WHEN l.mode = 'AccessExclusiveLock' AND l.granted
            THEN EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE inhrelid = l.relation OFFSET 0) END
          """);

  private static final WireStatement CHANGED_RELATIONS_QUERY =
      WireStatement.createPrepared(CHANGED_RELATIONS.formatted("true"));

  /**
   * The statements for one table.
   *
   * @param definition returns whether the definition is unchanged, and whether {@code version}
   *     names all of the sources that it must
   * @param changedRelations {@link #CHANGED_RELATIONS}, skipped if the version precedes the
   *     transaction and names all sources. A wide table skips only the lists of partitions, since
   *     attaching, detaching or dropping one invalidates its parent.
   * @param awaitAttachments null for a table without sources
   * @param isWide whether a verified version replaces only {@code definition}
   */
  private record TableQueries(
      WireStatement version,
      WireStatement definition,
      WireStatement changedRelations,
      @Nullable WireStatement awaitAttachments,
      boolean isWide) {}

  private final String backendName;
  private final List<TableQueries> tables;
  private final @Nullable WireStatement differingSettings;

  /** Also verifies that {@code settingNames} have the reference's values on the connection. */
  DefinitionCheck(String backendName, List<PostgresTable> handles, Set<String> settingNames) {
    differingSettings =
        settingNames.isEmpty()
            ? null
            : WireStatement.createPrepared(
                DatabaseProfile.formatDifferingSettingsQuery(settingNames), Type.TEXT);
    this.backendName = backendName;
    tables =
        handles.stream()
            .map(PostgresTable::definition)
            .distinct()
            .map(DefinitionCheck::createQueries)
            .toList();
  }

  @Override
  public void queueEarlyChecks(CheckQueue queue) {
    for (TableQueries table : tables) {
      if (table.awaitAttachments() instanceof WireStatement statement
          && findVerifiedVersion(table, queue) == null) {
        queue.queueCheck(statement, _ -> {});
      } else if (table.isWide()) {
        queue.queueCheck(EXCLUSIVE_LOCK_QUERY, _ -> queue.requestRepetition());
      }
    }
  }

  @Override
  public void queueChecks(CheckQueue queue) {
    boolean usesVersions = usesVersions(queue);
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
    if (differingSettings != null) {
      queue.queueCheck(
          differingSettings,
          batch -> {
            throw new PushdownRejectedException(
                backendName, "the setting " + batch.getColumn(0).getValue(0) + " has changed");
          });
    }
  }

  private static boolean usesVersions(CheckQueue queue) {
    return queue.keepsPreparedStatements() && !queue.isSnapshotImported();
  }

  /** Returns null unless comparing the version can replace the check of the definition. */
  private static @Nullable Object findVerifiedVersion(TableQueries table, CheckQueue queue) {
    return usesVersions(queue) && queue.isRepetitionAllowed()
        ? queue.getVerifiedVersions().get(table.definition().text())
        : null;
  }

  private void queueVersionedChecks(TableQueries table, CheckQueue queue) {
    if (findVerifiedVersion(table, queue) instanceof Object verifiedVersion) {
      queue.queueCheck(
          table.version(),
          batch -> {
            if (!verifiedVersion.equals(readVersion(batch))) {
              queue.requestRepetition();
            }
          });
      if (table.isWide()) {
        queueLockCheck(table, queue);
      }
      return;
    }
    Map<String, Object> verifiedVersions = queue.getVerifiedVersions();
    String key = table.definition().text();
    verifiedVersions.remove(key);
    AtomicReference<@Nullable Object> version = new AtomicReference<>();
    queue.queueCheck(table.version(), batch -> version.set(readVersion(batch)));
    queueLockCheck(table, queue);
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

  private void queueLockCheck(TableQueries table, CheckQueue queue) {
    if (queue.isSnapshotOlderThanLocks()) {
      queue.queueCheck(table.changedRelations(), _ -> throwChanged());
    }
  }

  private static @Nullable Object readVersion(Batch batch) {
    Object analysisTime = batch.getColumn(0).getValue(0);
    return analysisTime == null
        ? null
        : Arrays.asList(
            analysisTime, batch.getColumn(1).getValue(0), batch.getColumn(2).getValue(0));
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
    boolean namesSources = !table.isSelfContained() && !table.isWide();
    String isCovered =
        namesSources
            ? """
              NOT EXISTS (SELECT FROM %1$s WHERE reader = ANY (%2$s::oid[]) AND source <> ALL (%2$s::oid[]))
              AND NOT EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE inhparent = ANY (%2$s::oid[]) AND inhdetachpending)
              """
                .formatted(TableDefinition.SOURCE_EDGES, sources)
            : "true";
    // A snapshot can see an attached partition before the invalidation arrives.
    String inheritanceVersion =
        namesSources
            ? "pg_catalog.hashtextextended(ARRAY(SELECT xmin FROM pg_catalog.pg_inherits WHERE inhparent = ANY (%s::oid[]))::text, 0)"
                .formatted(sources)
            : "NULL::int8";
    String changedRelations =
        table.isWide()
            ? CHANGED_RELATIONS.formatted(
                "(%s IS NULL OR l.relation <> ALL ('{%s}'::oid[]))"
                    .formatted(
                        VERSION,
                        table.sourceOids().stream()
                            .map(String::valueOf)
                            .collect(Collectors.joining(","))))
            : "%s AND (%s IS NULL OR NOT (%s))"
                .formatted(CHANGED_RELATIONS_QUERY.text(), VERSION, isCovered);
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
            "SELECT %s, %s, %s WHERE %s"
                .formatted(VERSION, formatEnumVersion(table), inheritanceVersion, dependencies),
            Type.TIMESTAMPTZ,
            Type.TEXT,
            Type.BIGINT),
        WireStatement.createPrepared(
            "SELECT " + isUnchanged + ", " + isCovered, Type.BOOLEAN, Type.BOOLEAN),
        WireStatement.createPrepared(changedRelations + " AND " + dependencies),
        table.isSelfContained()
            ? null
            : new WireStatement(
                AWAIT_ATTACHMENTS,
                List.of(Type.TEXT),
                List.of(table.sqlName()),
                List.of(Type.BIGINT),
                true),
        table.isWide());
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
