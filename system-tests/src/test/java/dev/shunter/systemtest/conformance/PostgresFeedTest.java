package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.FeedReplica.TIMEOUT;
import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.core.error.SqlException;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows and the transactions that a publication's feed reports. */
class PostgresFeedTest extends PostgresFeedFixture {
  @ParameterizedTest
  @ValueSource(strings = {"DEFAULT", "FULL"})
  void reportsEveryValue(String replicaIdentity) throws Exception {
    executeStatement(
        """
        CREATE EXTENSION citext; CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE DOMAIN price AS numeric(8,2);
        CREATE TABLE wide (dropped int, key text, part numeric, body text, a smallint, b real, c float8, d bool,
          e char(4), f varchar(4), g citext, h mood, i price, j date, k timestamp, l timestamptz, m interval, n uuid,
          o bytea, p jsonb, q int[], r mood[], s time, t inet, u json, v name, PRIMARY KEY (part, key));
        ALTER TABLE wide DROP dropped, REPLICA IDENTITY %s,
          ALTER key SET STORAGE EXTERNAL, ALTER body SET STORAGE EXTERNAL;
        ALTER PUBLICATION shunter ADD TABLE wide
        """
            .formatted(replicaIdentity));
    FeedReplica wide = new FeedReplica(harness.discoverTables(), "wide");
    for (String change :
        List.of(
            """
            INSERT INTO wide VALUES (repeat('k', 2500), 1.0, repeat('ü', 9000), 1, 'NaN', -0.5, true, 'a', 'a ', 'Ab',
              'glad', 2.5, 'infinity', '2024-02-29 01:02:03.456789', now(), '1 mon 2 s', gen_random_uuid(), '\\x00ff',
              '{"b": 1.0, "a": []}', '{1,NULL}', '{sad}', '24:00', '10.0.0.1/8', '{ "a" : 1 }', 'n')
            """,
            "INSERT INTO wide (key, part) VALUES ('', 0), ('', 1)",
            "UPDATE wide SET a = 7",
            "UPDATE wide SET part = part * 1.0",
            "UPDATE wide SET part = part + 10, g = NULL",
            "BEGIN; UPDATE wide SET a = 1; SAVEPOINT s; DELETE FROM wide; ROLLBACK TO s; UPDATE wide SET c = 2; COMMIT",
            "BEGIN; DELETE FROM wide; ROLLBACK",
            "BEGIN; UPDATE wide SET a = 3; PREPARE TRANSACTION 'p'",
            "COMMIT PREPARED 'p'",
            "VACUUM (FREEZE, ANALYZE) wide",
            "DELETE FROM wide")) {
      executeStatement(change);
      assertThat(wide.compareWithLoad()).as(change).isZero();
    }
  }

  @Test
  void reportsUnpublishedAndUnreadableValuesAsUnknown() throws Exception {
    boolean hasColumnLists =
        queryLong("SELECT current_setting('server_version_num')::int") >= 150000;
    executeStatement(
        """
        CREATE TABLE partial (id int PRIMARY KEY, list int[], hidden int, twice int GENERATED ALWAYS AS (hidden * 2) STORED);
        ALTER PUBLICATION shunter ADD TABLE partial %s
        """
            .formatted(hasColumnLists ? "(id, list)" : ""));
    FeedReplica partial = new FeedReplica(harness.discoverTables(), "partial");
    for (String change :
        List.of("INSERT INTO partial VALUES (1, '{1}', 1)", "UPDATE partial SET hidden = 2")) {
      executeStatement(change);
      assertThat(partial.compareWithLoad()).isEqualTo(hasColumnLists ? 2 : 1);
    }
    executeStatement("UPDATE partial SET list = '{{1}}'");
    assertThat(partial.advanceToBarrier().iterator().next().get(1))
        .isEqualTo(RowChange.Marker.UNKNOWN);
  }

  @Test
  void showsWholeTransactionsAndEveryAcknowledgedWrite() throws Exception {
    executeStatement("CREATE TABLE unpublished (n int); CREATE SEQUENCE ids START 100");
    AtomicInteger commitCount = new AtomicInteger();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> writers = new ArrayList<>();
      for (int id : List.of(1, 2, 4, 7)) {
        writers.add(threads.submit(() -> writeTransfers(id, commitCount)));
      }
      while (!writers.stream().allMatch(Future::isDone)) {
        int minimumRowCount = 10 + commitCount.get();
        Collection<List<Object>> rows = replica.advanceToBarrier();
        assertThat(rows.size()).isGreaterThanOrEqualTo(minimumRowCount);
        assertThat(rows.stream().mapToLong(row -> Long.parseLong((String) row.get(1))).sum())
            .isZero();
        assertThat(replica.compareWithLoad()).isZero();
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
    }
  }

  /** HIST300. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void provesCopiesOnlyAtACommittedState(long seed) throws Exception {
    executeStatement(
        """
        CREATE TABLE parcels (id bigint PRIMARY KEY, status bigint, lane bigint, weight bigint);
        CREATE TABLE pallets (LIKE parcels INCLUDING ALL);
        ALTER PUBLICATION shunter ADD TABLE parcels, pallets
        """);
    new CopyModelCheck(
            harness.discoverTables(),
            writes ->
                executeStatement(
                    writes.stream().map(PostgresFeedTest::formatWrite).collect(joining("; "))),
            seed)
        .runSteps();
  }

  /** The commit record of a transaction that waits for a standby precedes its visibility. */
  @Test
  void withholdsADeliveredTransactionUntilItIsVisible() throws Exception {
    executeStatement("ALTER SYSTEM SET synchronous_standby_names = absent");
    executeStatement("SELECT pg_reload_conf(); SET synchronous_commit = local");
    executeStatement("CHECKPOINT");
    String waiters = " FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    try (Connection other = openConnection();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> commit =
          threads.submit(
              () -> Tasks.runStep("update", () -> Sql.executeStatement(other, "DELETE FROM item")));
      try {
        waitUntil("the commit waits", TIMEOUT, () -> queryLong("SELECT count(*)" + waiters) == 1);
        executeStatement("INSERT INTO item VALUES (11)");
        assertThat(replica.advanceToBarrier()).hasSize(11);
      } finally {
        executeStatement("SELECT pg_cancel_backend(pid)" + waiters);
      }
      commit.get();
      assertThat(replica.advanceToBarrier()).hasSize(1);
    }
  }

  @Test
  void resetsAfterChangesThatTheStreamOmits() throws Exception {
    for (String script :
        List.of(
            "TRUNCATE item; INSERT INTO item VALUES (1, 0)",
            "ALTER TABLE item ALTER n TYPE bigint USING n + 1",
            "ALTER TABLE item ADD added int DEFAULT 1",
            "ALTER TABLE item RENAME note TO remark; %s; ALTER TABLE item RENAME remark TO note",
            "ALTER TABLE item REPLICA IDENTITY FULL; %s; ALTER TABLE item REPLICA IDENTITY DEFAULT",
            "ALTER PUBLICATION shunter DROP TABLE item; %s; ALTER PUBLICATION shunter ADD TABLE item",
            "ALTER PUBLICATION shunter SET (publish = 'insert'); %s; ALTER PUBLICATION shunter SET (publish = 'insert, update, delete')",
            "ALTER TABLE item RENAME TO old; CREATE TABLE item (LIKE old INCLUDING ALL); ALTER PUBLICATION shunter ADD TABLE item",
            "DROP PUBLICATION shunter; %s; CREATE PUBLICATION shunter FOR ALL TABLES",
            "ALTER TABLE item SET UNLOGGED; %s; ALTER TABLE item SET LOGGED")) {
      executeStatement("DELETE FROM item WHERE id = -1");
      for (String statement : script.formatted(UPDATE).split(";", -1)) {
        executeStatement(statement);
      }
      assertThat(replica.readChanges(TIMEOUT)).as(script).isEqualTo(TableChanges.Gap.RESET);
      assertThatFeedResumes();
    }
  }

  @Test
  void missesNoUpdateOnceThePublicationOmitsUpdates() throws Exception {
    String query = "SELECT max(n) FROM item";
    assertThat(harness.readRowsFromCopies(query)).containsExactly("0");
    executeStatement("ALTER PUBLICATION shunter SET (publish = 'insert')");
    for (int value = 1; value <= 300; value++) {
      executeStatement("UPDATE item SET n = " + value);
      assertThat(harness.readRows(query)).containsExactly(Integer.toString(value));
      assertThat(source.findTracking(harness.getTable("item")) instanceof ChangeTracking.Rows)
          .isFalse();
    }
  }

  /** The row is larger than a planner with this heap may buffer. */
  @Test
  void resetsOnlyTheTableOfAVeryLargeRow() throws Exception {
    executeStatement(
        "CREATE TABLE blob (id int PRIMARY KEY, body text); ALTER PUBLICATION shunter ADD TABLE blob");
    FeedReplica blob = new FeedReplica(harness.discoverTables(), "blob");
    replica = new FeedReplica(harness, "item");
    long byteCount = Math.min(Runtime.getRuntime().maxMemory() / 20, 900 << 20);
    executeStatement(
        "BEGIN; INSERT INTO blob VALUES (1, repeat('x', %d)); %s; COMMIT"
            .formatted(byteCount, UPDATE));
    blob.assertReset();
    assertThat(replica.readChanges(TIMEOUT)).isInstanceOf(TableChanges.Rows.class);
    executeStatement(UPDATE);
    assertThat(replica.compareWithLoad()).isZero();
  }

  @Test
  void resetsAfterATransactionThatWroteBeforeItsTableWasPublished() throws Exception {
    executeStatement("CREATE TABLE late (id int PRIMARY KEY)");
    try (Connection other = openConnection()) {
      Sql.executeStatement(other, "BEGIN; INSERT INTO late VALUES (1)");
      executeStatement("ALTER PUBLICATION shunter ADD TABLE late");
      FeedReplica late = new FeedReplica(harness.discoverTables(), "late");
      Sql.executeStatement(other, "INSERT INTO late VALUES (2); COMMIT");
      late.assertReset();
    }
  }

  @Test
  void followsPartitions() throws Exception {
    executeStatement(
        """
        CREATE TABLE whole (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF whole FOR VALUES FROM (0) TO (10);
        CREATE TABLE high (note text, id int NOT NULL);
        ALTER TABLE whole ATTACH PARTITION high FOR VALUES FROM (10) TO (20);
        CREATE TABLE top (id int NOT NULL, note text); INSERT INTO top VALUES (25);
        ALTER PUBLICATION shunter ADD TABLE whole, low, high, top
        """);
    FeedReplica whole = new FeedReplica(harness.discoverTables(), "whole");
    FeedReplica high = new FeedReplica(harness, "high");
    executeStatement(
        "INSERT INTO whole VALUES (1, 'a'), (2, 'b'), (11, 'c'); UPDATE whole SET id = 12 WHERE id = 2");
    assertThat(whole.compareWithLoad() + high.compareWithLoad()).isZero();
    for (String action :
        List.of("ATTACH PARTITION top FOR VALUES FROM (20) TO (30)", "DETACH PARTITION high")) {
      whole = new FeedReplica(harness, "whole");
      executeStatement("ALTER TABLE whole " + action);
      whole.assertReset();
    }
    high.assertReset();
  }

  /** COPY303. The stream sends an old key only if the partition's own primary key changes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "PRIMARY KEY (id), UNIQUE (id, due)",
        "PRIMARY KEY (id) INCLUDE (due), UNIQUE (id, due)",
        "UNIQUE (id, due)"
      })
  void tracksNoRowsOfATableWhosePartitionHasAnotherKey(String keys) throws Exception {
    executeStatement(
        """
        CREATE TABLE leaf (id int NOT NULL, due int NOT NULL, %s);
        CREATE TABLE root (LIKE leaf) PARTITION BY RANGE (due);
        ALTER TABLE root ATTACH PARTITION leaf DEFAULT; ALTER TABLE root ADD PRIMARY KEY (id, due);
        ALTER PUBLICATION shunter ADD TABLE root, leaf
        """
            .formatted(keys));
    assertThatFeedOmitsTable("root");
  }

  /** COPY302. A row filter that is added to the partition and dropped again leaves no trace. */
  @ParameterizedTest
  @ValueSource(strings = {"root", "leaf"})
  void tracksNoRowsOfAPartitionThatOnlyItsParentPublishes(String tableName) throws Exception {
    executeStatement(
        """
        CREATE TABLE root (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF root DEFAULT;
        ALTER PUBLICATION shunter ADD TABLE root
        """);
    assertThatFeedOmitsTable(tableName);
  }

  /** COPY304 and COPY306. */
  @Test
  void decodesAndChargesOnlyTheHeldColumns() throws Exception {
    executeStatement("UPDATE item SET n = 5, note = repeat('x', 1000) WHERE id = 1");
    replica.assertThatColumnIsDecodedOnlyIfHeld("note");
  }

  @Test
  void tracksNoRowsOfARelationThatIsNotFullyPublished() throws Exception {
    executeStatement(
        """
        CREATE TABLE unpublished (id int PRIMARY KEY);
        CREATE UNLOGGED TABLE unlogged (id int PRIMARY KEY);
        CREATE TABLE keyless (id int);
        CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE);
        CREATE TABLE anonymous (id int PRIMARY KEY); ALTER TABLE anonymous REPLICA IDENTITY NOTHING;
        CREATE TABLE filtered (id int PRIMARY KEY);
        CREATE MATERIALIZED VIEW materialized AS TABLE item;
        CREATE VIEW recent AS SELECT id, now() FROM item;
        CREATE TABLE secured (id int PRIMARY KEY); ALTER TABLE secured ENABLE ROW LEVEL SECURITY;
        CREATE TABLE restricted (id int PRIMARY KEY, secret text);
        REVOKE SELECT ON restricted FROM readers; GRANT SELECT (id) ON restricted TO reader;
        CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child () INHERITS (parent);
        CREATE TABLE root (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF root DEFAULT;
        CREATE TABLE opaque (id int PRIMARY KEY, name regclass);
        CREATE TABLE sentinel (id int PRIMARY KEY);
        ALTER PUBLICATION shunter ADD TABLE keyless, deferred, anonymous, secured, restricted, parent, root, opaque, sentinel;
        ALTER PUBLICATION shunter SET (publish_via_partition_root);
        DO $$ BEGIN IF current_setting('server_version_num')::int >= 150000 THEN
          EXECUTE 'ALTER PUBLICATION shunter ADD TABLE filtered WHERE (id > 0)'; END IF; END $$
        """);
    harness.discoverTables();
    List<String> versioned =
        List.of(
            "unpublished",
            "unlogged",
            "keyless",
            "deferred",
            "anonymous",
            "filtered",
            "materialized",
            "leaf");
    List<String> uncopied = List.of("recent", "secured", "restricted", "parent", "root", "opaque");
    Function<String, ChangeTracking> findTracking =
        name -> source.findTracking(harness.getTable(name));
    var _ = Stream.concat(versioned.stream(), uncopied.stream()).map(findTracking).toList();
    // Tables are proved in the order of their first use.
    assertThat(new FeedReplica(harness, "sentinel").compareWithLoad()).isZero();
    assertThat(versioned).map(findTracking).containsOnly(ChangeTracking.Coarse.VERSION);
    assertThat(uncopied).map(findTracking).containsOnlyNulls();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE SELECT ON item FROM readers",
        "REVOKE readers FROM reader",
        "ALTER TABLE item ENABLE ROW LEVEL SECURITY",
        "ALTER SCHEMA app RENAME TO moved",
        "DROP TABLE item"
      })
  void omitsATableThatTheUserMayNoLongerRead(String change) throws Exception {
    assertThat(replica.compareWithLoad()).isZero();
    executeStatement(change);
    assertThat(replica.readBarrier()).isNull();
    assertThatThrownBy(replica::readBarrier).isInstanceOf(SqlException.class);
  }

  @Test
  void failsABarrierWithoutUsageOfTheSchema() throws Exception {
    executeStatement("REVOKE USAGE ON SCHEMA app FROM reader");
    assertThatThrownBy(replica::readBarrier).hasMessageContaining("permission denied");
  }

  private void assertThatFeedOmitsTable(String name) throws Exception {
    executeStatement(
        "CREATE TABLE sentinel (id int PRIMARY KEY); ALTER PUBLICATION shunter ADD TABLE sentinel");
    var _ = source.findTracking(harness.discoverTables().getTable(name));
    // Tables are proved in the order of their first use.
    assertThat(new FeedReplica(harness, "sentinel").compareWithLoad()).isZero();
    assertThat(source.findTracking(harness.getTable(name)) instanceof ChangeTracking.Rows)
        .as("the feed tracks %s", name)
        .isFalse();
  }

  private static String formatWrite(CopyModelCheck.Write write) {
    if (write.newRow() == null) {
      return "DELETE FROM %s WHERE id = %d".formatted(write.tableName(), write.id());
    }
    String values = write.newRow().stream().map(String::valueOf).collect(joining(", "));
    return "INSERT INTO %1$s VALUES (%2$s) ON CONFLICT (id) DO UPDATE SET (id, status, lane, weight) = (%2$s)"
        .formatted(write.tableName(), values);
  }

  /** Each transaction moves 1 from the row {@code id} to the next one, and adds a row. */
  private boolean writeTransfers(int id, AtomicInteger commitCount) throws SQLException {
    try (Connection writer = openConnection()) {
      for (int index = 0; index < 1000; index++) {
        Sql.executeStatement(
            writer,
            """
            BEGIN; SET LOCAL synchronous_commit = %1$s; UPDATE item SET n = n - 1 WHERE id = %2$d;
            SAVEPOINT s; UPDATE item SET n = n + 1 WHERE id = %2$d + 1;
            INSERT INTO item VALUES (nextval('ids'), 0); COMMIT
            """
                .formatted(index % 2 == 0, id));
        commitCount.incrementAndGet();
        if (index % 5 == 0) {
          Sql.executeStatement(writer, "INSERT INTO unpublished VALUES (1)");
        }
      }
    }
    return true;
  }
}
