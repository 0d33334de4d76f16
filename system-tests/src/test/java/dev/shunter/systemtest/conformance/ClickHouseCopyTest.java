package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of the chunks of MergeTree parts, beside every kind of change. */
final class ClickHouseCopyTest extends ClickHouseFixture {
  private static final String QUERY =
      "SELECT count(*), coalesce(sum(v), 0), max(e::text) FROM t WHERE k BETWEEN -5 AND 2999";
  private static final String DEFINITION =
      " (k Int32, v Nullable(Int64), e Enum8('a' = 1)) PARTITION BY k % 2 = 0 ORDER BY k"
          + " SETTINGS enable_block_number_column = 1, enable_block_offset_column = 1";

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      value = {
        "INSERT INTO @.t VALUES (7, 10, 'a'), (90000, 10, 'a') # 3006|3015|a",
        "INSERT INTO @.t VALUES (7, 10, 'a'); OPTIMIZE TABLE @.t FINAL # 3006|3015|a",
        "ALTER TABLE @.t UPDATE v = NULL WHERE k = 7 SETTINGS mutations_sync = 1 # 3005|3004|a",
        "UPDATE @.t SET v = 2 WHERE k = 7 # 3005|3006|a",
        "DELETE FROM @.t WHERE k < 0 # 3000|3000|a",
        "ALTER TABLE @.t DROP PARTITION 1 # 1503|1503|a",
        "SYSTEM STOP MERGES @.t; ALTER TABLE @.t CLEAR COLUMN v SETTINGS alter_sync = 0 # 3005|0|a",
        "SYSTEM STOP MERGES @.t; ALTER TABLE @.t DROP COLUMN v SETTINGS alter_sync = 0; ALTER TABLE @.t ADD COLUMN v Nullable(Int64) AFTER k SETTINGS alter_sync = 0 # 3005|0|a",
        "TRUNCATE TABLE @.t; DETACH TABLE @.t SYNC; ATTACH TABLE @.t; INSERT INTO @.t SELECT number - 100, 2, 'a' FROM numbers(50000) # 3005|6010|a",
        "EXCHANGE TABLES @.t AND @.twin # 3005|6010|a"
      })
  void showsEveryChangeToTheNextQuery(String change, String expected) throws Exception {
    try (ConnectorHarness own = createCopiedTable()) {
      executeStatements(change.split(";"));
      assertThat(own.readRows(QUERY)).containsExactly(expected);
    }
  }

  @Test
  void noticesAChangeThatRewritesNoPart() throws Exception {
    try (ConnectorHarness own = createCopiedTable()) {
      executeStatement("ALTER TABLE @.t MODIFY COLUMN e Enum8('b' = 1)");
      assertThatThrownBy(() -> own.readRows(QUERY)).hasMessageContaining("has changed");
      assertThat(own.discoverTables().readRowsFromCopies(QUERY)).containsExactly("3005|3005|b");
    }
  }

  @ParameterizedTest
  @CsvSource({"ReplacingMergeTree, 2|12, 2|-3", "SummingMergeTree, 2|13, 1|5"})
  void copiesTheFinalRowsOfATable(String engine, String earlierRow, String laterRow)
      throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, v Int64) ENGINE = " + engine + " ORDER BY k",
        "SYSTEM STOP MERGES @.t",
        "INSERT INTO @.t VALUES (1, 1), (2, 5)",
        "INSERT INTO @.t VALUES (1, 7)");
    String query = "SELECT count(*), sum(v) FROM t";
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.readRowsFromCopies(query)).containsExactly(earlierRow);
      executeStatement("INSERT INTO @.t VALUES (1, -8)");
      assertThat(own.readRows(query)).containsExactly(laterRow);
      assertThat(own.readRowsFromCopies(query)).containsExactly(laterRow);
    }
  }

  /** The hash of a compact part's files omits the order of its columns. */
  @Test
  void distinguishesEqualFilesOfExchangedTables() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (a Int32, b Int32) ORDER BY () AS SELECT 1, 2",
        "CREATE TABLE @.twin (b Int32, a Int32) ORDER BY () AS SELECT 1, 2",
        "ALTER TABLE @.twin MODIFY COLUMN a Int32 FIRST");
    assertThat(
            executeStatement(
                "SELECT uniqExact(name, hash_of_all_files) FROM system.parts WHERE database = '@' AND active"))
        .isEqualToIgnoringWhitespace("1");
    try (ConnectorHarness own = createHarness(Map.of())) {
      assertThat(own.readRowsFromCopies("SELECT a, b FROM t")).containsExactly("1|2");
      CopySource source = own.getConnector().findCopySource();
      CopySource.Scope scope = new CopySource.Scope(own.getTable("t"), null);
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(10).toNanos();
      var state = (TableState.Parts) source.readBarrier(Set.of(scope), deadlineNanos).get(scope);
      executeStatement("EXCHANGE TABLES @.t AND @.twin");
      assertThat(own.readRows("SELECT a, b FROM t")).containsExactly("2|1");
      assertThat(own.readRowsFromCopies("SELECT a, b FROM t")).containsExactly("2|1");
      PlanNode scan = Plans.createScan(scope.table(), List.of(0));
      assertThatThrownBy(() -> source.loadParts(scan, state.parts(), deadlineNanos, (_, _) -> {}))
          .isInstanceOf(SnapshotChangedException.class);
    }
  }

  /** This server reads row policies only at its start. */
  @Test
  void noticesANewRowPolicy() throws Exception {
    try (ConnectorHarness own = createCopiedTable();
        BackendSession session = own.openSession(true, 1)) {
      ConnectorHarness.BoundFragment fragment = own.prepareQuery(QUERY);
      fragment.readRows(session);
      restartServer(
          ConformanceData.readResource("clickhouse-users.xml")
              .replace(
                  "<default><password/>",
                  "<default><password/><databases><%1$s><t><filter>k = 5</filter></t></%1$s></databases>"
                      .formatted(executeStatement("SELECT '@'").strip())));
      assertThat(own.readRows(QUERY)).containsExactly("1|1|a");
      fragment.readRows(session);
      assertThatThrownBy(session::verifySnapshot).hasMessageContaining("has changed");
    }
  }

  /** COPY310. This server reads profiles only at its start. */
  @Test
  void noticesANewTableFilterOfTheProfile() throws Exception {
    String users = ConformanceData.readResource("clickhouse-users.xml");
    try (ConnectorHarness own = createCopiedTable()) {
      CopySource source = own.getConnector().findCopySource();
      CopySource.Scope scope = new CopySource.Scope(own.getTable("t"), null);
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(10).toNanos();
      var state = (TableState.Parts) source.readBarrier(Set.of(scope), deadlineNanos).get(scope);
      restartServer(
          users.replace(
              "<default><async_insert>",
              "<default><additional_table_filters>{'%s.t':'k = 5'}</additional_table_filters><async_insert>"
                  .formatted(getDatabase())));
      assertThat(own.readRows(QUERY)).containsExactly("1|1|a");
      PlanNode scan = Plans.createScan(scope.table(), List.of(0));
      assertThatThrownBy(() -> source.loadParts(scan, state.parts(), deadlineNanos, (_, _) -> {}))
          .isInstanceOf(SnapshotChangedException.class);
    } finally {
      restartServer(users);
    }
  }

  /** COPY10. */
  @Test
  void noticesAMutationToAValueWithTheSameHash() throws Exception {
    String original = "the original row";
    String colliding = "25FP9RIimD2fmady";
    createDatabase(
        "CREATE TABLE @.t (k Int32, s String) ORDER BY k SETTINGS min_bytes_for_wide_part = 0 AS SELECT number, '' FROM numbers(200000)");
    assertThat(
            executeStatement(
                "SELECT cityHash64('%s') = cityHash64('%s')".formatted(original, colliding)))
        .isEqualToIgnoringWhitespace("1");
    try (ConnectorHarness own = createHarness(Map.of())) {
      for (String value : List.of(original, colliding)) {
        executeStatement(
            "ALTER TABLE @.t UPDATE s = '%s' WHERE k = 5 SETTINGS mutations_sync = 1"
                .formatted(value));
        assertThat(own.readRowsFromCopies("SELECT max(s) FROM t")).containsExactly(value);
      }
    }
  }

  /** REL13. This server reads grants only at its start. */
  @ParameterizedTest
  @ValueSource(strings = {"SHOW ON database*.*", "SELECT(k, e) ON @.t"})
  void noticesARevokedGrant(String remainingGrant) throws Exception {
    createCopiedTable().close();
    String users =
        ConformanceData.readResource("clickhouse-users.xml")
            .replace(
                "</users>",
                "<reader><password/><profile>default</profile><grants><query>GRANT SELECT ON system.*</query><query>GRANT SHOW ON database*.*</query><query>GRANT ?</query></grants></reader></users>");
    restartServer(users.replace("GRANT ?", "GRANT SELECT ON database*.*"));
    try (ConnectorHarness own = createHarness(Map.of("user", "reader"))) {
      own.readRowsFromCopies(QUERY);
      restartServer(
          users.replace("GRANT ?", "GRANT " + remainingGrant.replace("@", getDatabase())));
      assertThatThrownBy(() -> own.readRows(QUERY)).hasMessageContaining("ACCESS_DENIED");
    }
  }

  @Test
  void readsOnlyTheNewPartAfterAnInsert() throws Exception {
    createCopiedTable().close();
    try (CuttingProxy proxy = createProxy();
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort()))) {
      // This copies the whole table, so that no miss causes a further load.
      String query = "SELECT count(k), sum(v), max(e::text) FROM t";
      own.readRowsFromCopies(query);
      Set<String> loadedParts = ConcurrentHashMap.newKeySet();
      Pattern load = Pattern.compile("AND _part IN \\('', ?(.*?)\\)");
      proxy.setInterceptor(
          chunk -> {
            load.matcher(chunk).results().forEach(match -> loadedParts.add(match.group(1)));
            return true;
          });
      executeStatements("SYSTEM STOP MERGES @.t", "INSERT INTO @.t VALUES (7, 10, 'a')");
      assertThat(own.readRowsFromCopies(query)).containsExactly("50001|50010|a");
      assertThat(loadedParts).containsExactly("'0_3_3_0'");
    }
  }

  @Test
  void followsMutationsOfAColumnNamedPiece() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, _piece Int32) ORDER BY k AS SELECT number, 0 FROM numbers(200000)");
    try (ConnectorHarness own = createHarness(Map.of())) {
      for (int value = 1; value <= 3; value++) {
        executeStatement(
            "ALTER TABLE @.t UPDATE _piece = %d WHERE k = 5 SETTINGS mutations_sync = 1"
                .formatted(value));
        assertThat(own.readRowsFromCopies("SELECT sum(_piece) FROM t"))
            .containsExactly(Integer.toString(value));
      }
    }
  }

  @Test
  void followsSuccessiveMutationsOfALargePart() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, v Int32) ORDER BY k SETTINGS min_bytes_for_wide_part = 0 AS SELECT number, 1 FROM numbers(200000)");
    String query = "SELECT count(*), sum(v), sum(k) FROM ";
    try (ConnectorHarness own = createHarness(Map.of())) {
      for (String change :
          List.of(
              "ALTER TABLE @.t UPDATE v = 2 WHERE k = 5",
              "ALTER TABLE @.t UPDATE v = 3 WHERE k IN (32767, 32768, 199999)",
              "DELETE FROM @.t WHERE k BETWEEN 60000 AND 100000",
              "ALTER TABLE @.t UPDATE v = 1 WHERE k = 32768",
              "ALTER TABLE @.t DELETE WHERE k = 150000",
              "INSERT INTO @.t SELECT 140000, 9",
              "OPTIMIZE TABLE @.t FINAL")) {
        executeStatement(change + " SETTINGS mutations_sync = 1");
        String expected = executeStatement(query + "@.t").strip().replace('\t', '|');
        assertThat(own.readRowsFromCopies(query + "t")).as(change).containsExactly(expected);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      value = {
        "toInt64(cityHash64(number)) # k # k > -4000000000000000000",
        "toDate32('1960-01-01') + number # k # k BETWEEN '1969-02-03' AND '1975-01-01'",
        "toDateTime64(number / 7 - 600, 9, 'UTC') # k # k < '1970-01-01 00:00:10+00'",
        "toDateTime(number * 999, 'Asia/Tokyo') # k # k::date = '1970-02-02'",
        "toUInt32(number) # k # k IN (0, 1023, 1024, 2047, 2048, 9999, 10000)",
        "toDateTime64((number - 5000) * 86400, 3, 'UTC') # toDate(k) # k > '1958-01-01 00:00+00'",
        "toInt32(number) # k DESC SETTINGS allow_experimental_reverse_key = 1 # k BETWEEN 9 AND 5000",
        "toString(number) # k # k LIKE '12%'",
        "toInt32(number) # () # k < 77"
      })
  void returnsTheRowsOfAStatementForEveryKindOfKey(String key, String order, String filter)
      throws Exception {
    createDatabase(
        "CREATE TABLE @.t ORDER BY %s AS SELECT %s AS k, toInt32(number) AS v FROM numbers(10000)"
            .formatted(order, key));
    String query = "SELECT k, v FROM t WHERE " + filter + " ORDER BY v";
    try (ConnectorHarness own = createHarness(Map.of())) {
      List<String> expected = own.readRows(query);
      assertThat(own.readRowsFromCopies(query)).isNotEmpty().isEqualTo(expected);
    }
  }

  /** Each insert adds two rows that sum to zero. */
  @Test
  void readsOneCurrentStateBesideInsertsAndMerges() throws Exception {
    try (ConnectorHarness own = createCopiedTable();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      AtomicInteger rowCount = new AtomicInteger(3005);
      Future<?> writer =
          threads.submit(
              () -> {
                for (int index = 0; index < 40; index++) {
                  executeStatement("INSERT INTO @.t VALUES (2, 9, 'a'), (2998, -9, 'a')");
                  rowCount.addAndGet(2);
                  own.readRowsFromCopies(QUERY);
                }
                return null;
              });
      Callable<Object> reader =
          () -> {
            do {
              int earlierCount = rowCount.get();
              String[] row = own.readRows(QUERY).getFirst().split("\\|");
              assertThat(Integer.parseInt(row[0]))
                  .isGreaterThanOrEqualTo(earlierCount)
                  .isLessThanOrEqualTo(rowCount.get() + 2);
              assertThat(row[1]).isEqualTo("3005");
            } while (!writer.isDone());
            return writer.get();
          };
      for (Future<?> result : threads.invokeAll(Collections.nCopies(3, reader))) {
        result.get();
      }
    }
  }

  private ConnectorHarness createCopiedTable() throws Exception {
    createDatabase(
        "CREATE TABLE @.t" + DEFINITION + " AS SELECT number - 100, 1, 'a' FROM numbers(50000)",
        "CREATE TABLE @.twin" + DEFINITION + " AS SELECT number - 100, 2, 'a' FROM numbers(50000)");
    ConnectorHarness own = createHarness(Map.of());
    assertThat(own.readRowsFromCopies(QUERY)).containsExactly("3005|3005|a");
    return own;
  }
}
