package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.feed.ReplicationStream;
import dev.shunter.connector.postgresql.feed.Snapshot;
import dev.shunter.connector.postgresql.wire.ReplicationConnection;
import dev.shunter.connector.postgresql.wire.WireSession;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.connector.sql.RowCollector;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Reads the positions of published tables in a session's snapshot, with one statement. */
final class PositionReader {
  /**
   * The subqueries hide the arrays' lengths, for which PostgreSQL would plan each execution anew.
   */
  private static final String QUERY =
      """
      SELECT pg_catalog.pg_current_snapshot()::text, (pg_catalog.pg_current_wal_insert_lsn() - '0/0')::int8,
        pg_catalog.pg_current_wal_flush_lsn() < pg_catalog.pg_current_wal_insert_lsn(),
        ARRAY(SELECT %s FROM (
          SELECT pg_catalog.unnest((SELECT $1)), pg_catalog.unnest((SELECT $2))::oid[], pg_catalog.unnest((SELECT $3))::oid[]
          ) t(name, relations, enums)),
        ARRAY(SELECT slot_name::text FROM pg_catalog.pg_get_replication_slots() WHERE pg_catalog.starts_with(slot_name, '%s')
          AND datoid = (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()))
      """;

  private static final Type TEXT_ARRAY = Type.createArray(Type.TEXT);

  private final PublicationFeed feed;
  private final IntSupplier majorVersion;
  private final Map<Integer, String> queriesByVersion = new ConcurrentHashMap<>();

  PositionReader(PublicationFeed feed, IntSupplier majorVersion) {
    this.feed = feed;
    this.majorVersion = majorVersion;
  }

  /**
   * Omits each table whose entry of {@code signatures}, which is not empty, does not hold.
   *
   * @param proofs has the tables whose signatures are those of this planner's feed
   */
  Map<Table, TableState> readPositions(
      WireSession session,
      Map<Table, PublishedTable.Signature> signatures,
      Map<Table, PublishedTable> proofs) {
    RowCollector rows = new RowCollector();
    try {
      session.runStatement(
          createStatement(signatures.values()),
          new WireSession.RunOptions(false, null, null),
          rows);
    } catch (SqlException failure) {
      if (failure.getState() == SqlState.INSUFFICIENT_PRIVILEGE) {
        // The user may no longer use one of the schemas.
        signatures.keySet().forEach(feed::discardProof);
      }
      throw failure;
    }
    RowCollector.Row row = rows.getRows().getFirst();
    Snapshot snapshot = Snapshot.parseText(row.getString(0), row.getLong(1));
    List<String> slotNames = row.getStrings(4);
    Map<Table, TableState> positions = new HashMap<>();
    Set<ReplicationStream> streams = new HashSet<>();
    Iterator<String> actualValues = row.getStrings(3).iterator();
    signatures.forEach(
        (table, signature) -> {
          PublishedTable proof = proofs.get(table);
          boolean isUnchanged = actualValues.next().equals(signature.value());
          if (!slotNames.contains(signature.history().id())) {
            return;
          }
          if (isUnchanged) {
            positions.put(table, new FeedPosition(signature, snapshot, proof));
          }
          if (proof != null) {
            streams.add(proof.stream());
            if (!isUnchanged) {
              feed.discardProof(table);
            }
          }
        });
    for (ReplicationStream stream : streams) {
      stream.addConcurrentSlots(slotNames);
      if (!stream.getLog().hasReached(snapshot) && row.getBoolean(2)) {
        feed.requestFlush();
      }
    }
    return positions;
  }

  private WireStatement createStatement(Collection<PublishedTable.Signature> signatures) {
    List<@Nullable Object> arguments = new ArrayList<>();
    for (int index : List.of(0, 1, 2)) {
      arguments.add(signatures.stream().map(each -> each.arguments().get(index)).toList());
    }
    return new WireStatement(
        queriesByVersion.computeIfAbsent(
            majorVersion.getAsInt(),
            version ->
                QUERY.formatted(
                    PublishedTable.formatSignature(version),
                    ReplicationConnection.APPLICATION_NAME)),
        List.of(TEXT_ARRAY, TEXT_ARRAY, TEXT_ARRAY),
        arguments,
        List.of(Type.TEXT, Type.BIGINT, Type.BOOLEAN, TEXT_ARRAY, TEXT_ARRAY),
        true);
  }
}
