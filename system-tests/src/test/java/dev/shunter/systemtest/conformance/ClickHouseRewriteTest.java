package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.shunter.connector.clickhouse.copy.StoredPart;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.chunk.VisibleRows;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentLoad;
import dev.shunter.segments.table.TableCopy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** COPY660: after a mutation, a copy is exact, and only the changed rows were loaded again. */
final class ClickHouseRewriteTest extends ClickHouseFixture {
  private static final int BYTE_LIMIT = 64 << 20;
  private static final int ROW_COUNT = 100_000;

  private static final String QUERY =
      "SELECT * FROM t WHERE k < 50 OR k IN (40000, 40001, 50000, 99998)";

  @Test
  void reloadsTwoRowsAfterAChangeOfEachType() throws Exception {
    createTable(
        """
        v Nullable(Decimal(9, 2)), f Float64, r Float32, l LowCardinality(Nullable(String)), \
        x FixedString(3), d Date32, t DateTime64(3), u UUID, i IPv6, b Bool, w Int256, \
        e Enum8('a' = 1, 'b' = 2)\
        """,
        ROW_COUNT);
    checkMutations(
        2,
        "v = 0",
        "v = NULL",
        "f = -f",
        "r = 1.5",
        "l = ''",
        "l = 'a'",
        "x = toFixedString('ab', 3)",
        "d = '2020-01-01'",
        "t = t + toIntervalMillisecond(1)",
        "u = '00000000-0000-0000-0000-000000000001'",
        "i = '::1'",
        "b = true",
        "w = bitShiftLeft(toInt256(1), 200)",
        "e = 'b'");
  }

  @Test
  void noticesBytesThatMoveBetweenColumnsOrRows() throws Exception {
    createTable("s String, z String, a Int32, b Int32", ROW_COUNT);
    checkMutations(
        2,
        "s = 'ab', z = ''",
        "s = 'a', z = 'b'",
        "s = '', z = 'ab'",
        "a = 1, b = 0",
        "a = 0, b = 1",
        "a = k % 2",
        "a = 1 - a",
        // COPY10: these have the same cityHash64.
        "s = 'the original row'",
        "s = '25FP9RIimD2fmady'");
  }

  @Test
  void noticesAChangeAtTheEndOfALongString() throws Exception {
    createTable("s String", ROW_COUNT);
    checkMutations(
        2,
        "s = repeat('a', 64)",
        "s = repeat('a', 63) || 'b'",
        "s = repeat('a', 64) || 'b'",
        "s = repeat('a', 64) || 'c'",
        "s = repeat('a', 320) || 'c'");
  }

  @Test
  void noticesALightweightDelete() throws Exception {
    createTable("v Int32", ROW_COUNT);
    checkMutations(0, "_row_exists = 0");
    checkChanges(
        ROW_COUNT - 1,
        "ALTER TABLE @.t UPDATE _row_exists = 1 WHERE k IN (7, 40000, 40001) SETTINGS mutations_sync = 1");
  }

  @Test
  void reloadsTwoRowsOfALargePart() throws Exception {
    createTable(
        "a String, b String, c String, d String, e String, f String, g String, h String", 500_000);
    checkMutations(2, "h = 'a'");
  }

  @Test
  void reloadsTwoRowsWithAnArray() throws Exception {
    createTable("a Array(Int32)", ROW_COUNT);
    checkMutations(2, "a = [1]");
  }

  @Test
  void reloadsTwoRowsBesideAColumnThatHidesTheOffset() throws Exception {
    createTable("v Int32, _part_offset Int32", ROW_COUNT);
    checkMutations(2, "v = 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      value = {
        "UPDATE v = 1 WHERE k = 5 # 1",
        "UPDATE v = 1 WHERE k BETWEEN 5 AND 7 AND v % 2 = 0 # 3",
        "UPDATE v = 1 WHERE 99997 < k OR k IN [-1, 9] # 4",
        "UPDATE v = 1 WHERE d = '1999-01-02' AND k >= 0 # 10",
        "UPDATE v = 1 WHERE d IN (toDate('1999-01-02'), '1999-01-04') # 20",
        "UPDATE d = '2000-01-01', s = 'x, WHERE k = 1' IN PARTITION tuple() WHERE k = 5 # 1",
        "UPDATE v = 1 WHERE k = 5, UPDATE v = 2 WHERE k = 50000 # 2",
        "DELETE WHERE k <= 10 # 0",
        "DELETE WHERE k IN (7, 8) AND k % 2 = 0 # 1",
        "APPLY DELETED MASK # 0",
        "UPDATE v = 1 WHERE k = 5 OR v = 0 # 99999",
        "UPDATE v = 1 WHERE NOT (k = 5) # 99999",
        "UPDATE v = 1 WHERE k + 1 = 5 # 99999",
        "UPDATE v = 1 WHERE k < 5.5 # 99999",
        "UPDATE v = 1 WHERE k IN (SELECT 5) # 99999",
        "UPDATE v = 1 WHERE (7 AS x) = 7 AND k = 5 # 99999",
        "UPDATE d = '2000-01-01' WHERE d = '1999-01-02' # 99999",
        "UPDATE v = 1 WHERE d > '1970-01-01' AND v = 0 # 99999"
      })
  void reloadsOnlyTheRowsThatAPredicateBounds(String command, int loadedRowCount) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, d Date, v Int32, s String) ORDER BY k",
        "INSERT INTO @.t SELECT number, toDate('1999-01-01') + intDiv(number, 10), 0, '' FROM numbers(100000)",
        "DELETE FROM @.t WHERE k = 0");
    checkChanges(loadedRowCount, "ALTER TABLE @.t " + command + " SETTINGS mutations_sync = 1");
  }

  @Test
  void loadsNothingAfterAMergeUnlessItRemovesRows() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, v Int32) ORDER BY k",
        "SYSTEM STOP MERGES @.t",
        "INSERT INTO @.t SELECT number, 1 FROM numbers(50000)",
        "INSERT INTO @.t SELECT number, 1 FROM numbers(45000)");
    checkChanges(0, "SYSTEM START MERGES @.t; OPTIMIZE TABLE @.t FINAL");
    checkChanges(50_000, "OPTIMIZE TABLE @.t FINAL DEDUPLICATE");
  }

  /** The first mutation fails on the second partition, after it has changed the first. */
  @Test
  void reloadsAPartThatAKilledMutationHasChanged() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, v Int32) PARTITION BY k >= 50000 ORDER BY k AS SELECT number, 0 FROM numbers(50010)");
    try (ConnectorHarness copied = createHarness(Map.of())) {
      loadWholeTable(copied);
      Set<?> heldParts = readParts(copied);
      executeStatement(
          "ALTER TABLE @.t UPDATE v = 1 + throwIf(k = 50001) WHERE k IN (5, 50001) SETTINGS mutations_sync = 0");
      waitUntil(
          "the first partition has changed",
          Duration.ofMinutes(1),
          () -> executeStatement("SELECT sum(v) FROM @.t").strip().equals("1"));
      executeStatements(
          "KILL MUTATION WHERE database = '@'",
          "ALTER TABLE @.t UPDATE v = 10 WHERE k = 9 SETTINGS mutations_sync = 1");
      assertThat(
              copied
                  .getConnector()
                  .findCopySource()
                  .findRewrites(
                      copied.getTable("t"), heldParts, readParts(copied), computeDeadlineNanos())
                  .sourcesByPart())
          .isEmpty();
      assertThat(copied.readRowsFromCopies("SELECT sum(v) FROM t")).containsExactly("11");
    }
  }

  /**
   * ClickHouse registers a mutation after it has assigned its number, so a later insert can be
   * merged in between. Restoring the mutation's file after the merge gives the same state.
   */
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 50000"})
  void followsAMutationWhoseNumberLiesWithinAMergedPart(boolean isKilled, int loadedRowCount)
      throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, v Int32) ORDER BY k SETTINGS old_parts_lifetime = 480",
        "INSERT INTO @.t SELECT number, 0 FROM numbers(50000)",
        "SYSTEM STOP MERGES @.t",
        "ALTER TABLE @.t DELETE WHERE k = 5 SETTINGS mutations_sync = 0");
    Path mutationFile =
        Path.of(
            executeStatement("SELECT data_paths[1] FROM system.tables WHERE database = '@'")
                .strip(),
            "mutation_2.txt");
    byte[] mutationBytes = Files.readAllBytes(mutationFile);
    executeStatements(
        "KILL MUTATION WHERE database = '@' SYNC",
        "INSERT INTO @.t VALUES (-1, 0)",
        "SYSTEM START MERGES @.t",
        "OPTIMIZE TABLE @.t FINAL");
    try (ConnectorHarness copied = createHarness(Map.of())) {
      TableCopy copy = loadWholeTable(copied);
      Set<Chunk> earlierChunks = listChunks(copy);
      executeStatement("DETACH TABLE @.t SYNC");
      Files.write(mutationFile, mutationBytes);
      executeStatements(
          "ATTACH TABLE @.t",
          "ALTER TABLE @.t UPDATE v = 10 WHERE k = 9 SETTINGS mutations_sync = 1");
      if (isKilled) {
        executeStatement(
            "KILL MUTATION WHERE database = '@' AND mutation_id = 'mutation_2.txt' SYNC");
      }
      assertThat(executeStatement("SELECT _part, count() FROM @.t GROUP BY _part").strip())
          .isEqualTo("all_1_3_1_4\t50000");

      assertThat(copied.readRowsFromCopies("SELECT k + v FROM t WHERE k IN (5, 9)"))
          .containsExactly("19");
      assertThat(countLoadedRows(copy, earlierChunks)).isEqualTo(loadedRowCount);
    }
  }

  /** A barrier can list the mutated small part beside the large one that is still being mutated. */
  @Test
  void keepsALargePartThatIsMutatedAfterTheSmallOnes() throws Exception {
    createDatabase(
        """
        CREATE TABLE @.t (k Int32, v Int32) PARTITION BY k < 0 ORDER BY k
        SETTINGS old_parts_lifetime = 480, cleanup_delay_period = 1, max_cleanup_delay_period = 1, cleanup_delay_period_random_add = 0
        """,
        "INSERT INTO @.t SELECT number, 0 FROM numbers(50000)",
        "SYSTEM STOP MERGES @.t",
        "INSERT INTO @.t VALUES (-1, 0)",
        "INSERT INTO @.t VALUES (-2, 0)",
        "INSERT INTO @.t VALUES (-3, 0)");
    try (ConnectorHarness copied = createHarness(Map.of())) {
      CopySource source = copied.getConnector().findCopySource();
      Table table = copied.getTable("t");
      Set<?> insertedParts = readParts(copied);
      executeStatements(
          "ALTER TABLE @.t MODIFY SETTING old_parts_lifetime = 0",
          "SYSTEM START MERGES @.t",
          "OPTIMIZE TABLE @.t PARTITION 1 FINAL");
      waitUntilPartCount(2);
      executeStatement("ALTER TABLE @.t MODIFY SETTING old_parts_lifetime = 480");
      Predicate<Object> isLarge = part -> ((StoredPart) part).part().rowCount() == 50_000;
      Set<?> oldParts = readParts(copied);
      source.findRewrites(
          table, insertedParts, Sets.difference(oldParts, insertedParts), computeDeadlineNanos());
      executeStatement("ALTER TABLE @.t UPDATE v = 1 WHERE k = 5 SETTINGS mutations_sync = 1");
      Set<?> newParts = readParts(copied);
      Set<?> smallParts = Sets.filter(newParts, isLarge.negate()::test);
      Set<?> largeParts = Sets.filter(newParts, isLarge::test);
      source.findRewrites(table, oldParts, smallParts, computeDeadlineNanos());

      Set<?> heldParts = Sets.union(Sets.filter(oldParts, isLarge::test), smallParts);
      assertThat(
              source
                  .findRewrites(table, heldParts, largeParts, computeDeadlineNanos())
                  .sourcesByPart())
          .hasSize(1);
    }
  }

  /** The new part has the name that a mutation of the held one would have. */
  @Test
  void reloadsAPartWhoseNameRecurs() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, v Int32) ORDER BY k AS SELECT number, 0 FROM numbers(50000)");
    checkChanges(
        50_000,
        "TRUNCATE TABLE @.t; DETACH TABLE @.t SYNC; ATTACH TABLE @.t; INSERT INTO @.t SELECT number, 1 FROM numbers(50000);"
            + "ALTER TABLE @.t UPDATE v = 2 WHERE k = 5 SETTINGS mutations_sync = 1");
  }

  /** A table that is attached again assigns the numbers of its dropped parts anew. */
  @Test
  void reloadsAPartAfterAKilledMutationWithTheNumberOfADroppedPart() throws Exception {
    createDatabase(
        """
        CREATE TABLE @.t (k Int32, v Int32) PARTITION BY k < 0 ORDER BY k
        SETTINGS old_parts_lifetime = 480, cleanup_delay_period = 1, max_cleanup_delay_period = 1, cleanup_delay_period_random_add = 0
        """,
        "INSERT INTO @.t SELECT number, 0 FROM numbers(50000)",
        "INSERT INTO @.t VALUES (-1, 0)");
    try (ConnectorHarness copied = createHarness(Map.of())) {
      Set<?> heldParts = readParts(copied);
      executeStatements(
          "ALTER TABLE @.t MODIFY SETTING old_parts_lifetime = 0",
          "ALTER TABLE @.t DROP PARTITION 1");
      waitUntilPartCount(1);
      executeStatements(
          "ALTER TABLE @.t MODIFY SETTING old_parts_lifetime = 480",
          "DETACH TABLE @.t SYNC",
          "ATTACH TABLE @.t",
          "ALTER TABLE @.t UPDATE v = 1 WHERE 1 SETTINGS mutations_sync = 1",
          "KILL MUTATION WHERE database = '@' SYNC",
          "ALTER TABLE @.t UPDATE v = 2 WHERE k = 5 SETTINGS mutations_sync = 1");
      assertThat(executeStatement("SELECT mutation_id FROM system.mutations WHERE database = '@'"))
          .isEqualToIgnoringWhitespace("mutation_3.txt");

      CopySource source = copied.getConnector().findCopySource();
      Table table = copied.getTable("t");
      assertThat(
              source
                  .findRewrites(table, heldParts, readParts(copied), computeDeadlineNanos())
                  .sourcesByPart())
          .isEmpty();
    }
  }

  @Test
  void reloadsAPartIfTheUserMayNotListMutations() throws Exception {
    createTable("v Int32", ROW_COUNT);
    restartServer(
        ConformanceData.readResource("clickhouse-users.xml")
            .replace(
                "</users>",
                "<reader><password/><profile>default</profile><grants><query>GRANT SELECT ON database*.*, SELECT ON system.parts, SELECT ON system.row_policies</query></grants></reader></users>"));
    try (ConnectorHarness copied = createHarness(Map.of("user", "reader"))) {
      loadWholeTable(copied);
      executeStatement("ALTER TABLE @.t UPDATE v = 3 WHERE k = 9 SETTINGS mutations_sync = 1");
      assertThat(copied.readRowsFromCopies("SELECT sum(v) FROM t")).containsExactly("3");
      assertThat(copied.getConnector().findCopySource().describeFeed())
          .endsWith("GRANT SELECT ON system.mutations TO `reader`");
    }
  }

  private void waitUntilPartCount(int partCount) throws Exception {
    waitUntil(
        "ClickHouse has removed the outdated parts",
        Duration.ofMinutes(2),
        () ->
            executeStatement("SELECT count() FROM system.parts WHERE database = '@'")
                .strip()
                .equals(Integer.toString(partCount)));
  }

  /** The deletion makes the part a mutated one. */
  private void createTable(String columns, int rowCount) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, %s) ORDER BY k SETTINGS min_bytes_for_wide_part = 0"
            .formatted(columns),
        "INSERT INTO @.t (k) SELECT number FROM numbers(%d)".formatted(rowCount),
        "DELETE FROM @.t WHERE k = 0");
  }

  /** Applies each of {@code assignments} to two rows, which must reload {@code loadedRowCount}. */
  private void checkMutations(int loadedRowCount, String... assignments) throws Exception {
    checkChanges(
        loadedRowCount,
        Arrays.stream(assignments)
            .map(
                "ALTER TABLE @.t UPDATE %s WHERE k IN (40000, 40001) SETTINGS mutations_sync = 1"
                    ::formatted)
            .toArray(String[]::new));
  }

  private void checkChanges(int loadedRowCount, String... scripts) throws Exception {
    try (ConnectorHarness copied = createHarness(Map.of());
        ConnectorHarness uncopied = createHarness(Map.of())) {
      TableCopy copy = loadWholeTable(copied);
      for (String script : scripts) {
        Set<Chunk> earlierChunks = listChunks(copy);
        executeStatements(script.split(";", -1));
        for (String query : List.of(QUERY, "SELECT count(*), sum(k) FROM t")) {
          assertThat(copied.readRowsFromCopies(query))
              .as(script)
              .containsExactlyInAnyOrderElementsOf(uncopied.readRows(query));
        }
        assertThat(countLoadedRows(copy, earlierChunks))
            .as("rows loaded after " + script)
            .isEqualTo(loadedRowCount);
      }
    }
  }

  /** No query then misses, so the store neither evicts nor replaces the segment. */
  private static TableCopy loadWholeTable(ConnectorHarness harness) {
    Table table = harness.getTable("t");
    BitSet columns = new BitSet();
    columns.set(0, table.columns().size());
    harness.getCopies().setByteLimit(BYTE_LIMIT);
    TableCopy copy = harness.getCopies().findCopy(table);
    copy.loadSegments(
        new SegmentLoad(
            List.of(new Segment(Region.WHOLE_TABLE, columns)), BYTE_LIMIT, computeDeadlineNanos()));
    return copy;
  }

  private static Set<?> readParts(ConnectorHarness harness) {
    CopySource.Scope scope = new CopySource.Scope(harness.getTable("t"), null);
    TableState state =
        harness
            .getConnector()
            .findCopySource()
            .readBarrier(Set.of(scope), computeDeadlineNanos())
            .get(scope);
    return ((TableState.Parts) state).parts();
  }

  private static long computeDeadlineNanos() {
    return System.nanoTime() + Duration.ofMinutes(5).toNanos();
  }

  private static int countLoadedRows(TableCopy copy, Set<Chunk> earlierChunks) {
    return Sets.difference(listChunks(copy), earlierChunks).stream()
        .mapToInt(Chunk::getRowCount)
        .sum();
  }

  private static Set<Chunk> listChunks(TableCopy copy) {
    return copy.getSegmentMap().findWholeTable().getChunks().stream()
        .map(VisibleRows::chunk)
        .collect(Collectors.toSet());
  }
}
