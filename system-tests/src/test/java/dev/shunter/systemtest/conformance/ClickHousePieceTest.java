package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.chunk.VisibleRows;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentLoad;
import dev.shunter.segments.table.TableCopy;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** COPY660: after a mutation, a copy is exact, and only the changed pieces were loaded again. */
final class ClickHousePieceTest extends ClickHouseFixture {
  private static final int PIECE_ROW_COUNT = 32_768;
  private static final int BYTE_LIMIT = 64 << 20;
  private static final int ROW_COUNT = 100_000;

  private static final String QUERY = "SELECT * FROM t WHERE k IN (40000, 40001)";

  @Test
  void reloadsOnePieceAfterAChangeOfEachType() throws Exception {
    createTable(
        """
        v Nullable(Decimal(9, 2)), f Float64, r Float32, l LowCardinality(Nullable(String)), \
        x FixedString(3), d Date32, t DateTime64(3), u UUID, i IPv6, b Bool, w Int256, \
        e Enum8('a' = 1, 'b' = 2)\
        """,
        ROW_COUNT);
    checkMutations(
        PIECE_ROW_COUNT,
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
        PIECE_ROW_COUNT,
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
        PIECE_ROW_COUNT,
        "s = repeat('a', 64)",
        "s = repeat('a', 63) || 'b'",
        "s = repeat('a', 64) || 'b'",
        "s = repeat('a', 64) || 'c'",
        "s = repeat('a', 320) || 'c'");
  }

  @Test
  void noticesALightweightDelete() throws Exception {
    createTable("v Int32", ROW_COUNT);
    checkMutations(PIECE_ROW_COUNT - 2, "_row_exists = 0");
  }

  /** Each statement covers 7 pieces of rows with 8 strings. */
  @Test
  void dividesAPartWithSeveralStatements() throws Exception {
    createTable(
        "a String, b String, c String, d String, e String, f String, g String, h String", 500_000);
    checkMutations(PIECE_ROW_COUNT, "h = 'a'");
  }

  @Test
  void reloadsAWholePartWithAnArray() throws Exception {
    createTable("a Array(Int32)", ROW_COUNT);
    checkMutations(ROW_COUNT - 1, "a = [1]");
  }

  @Test
  void reloadsAWholePartWhoseColumnHidesTheOffset() throws Exception {
    createTable("v Int32, _part_offset Int32", ROW_COUNT);
    checkMutations(ROW_COUNT - 1, "v = 1");
  }

  @Test
  void dividesAPartOnlyIfThatCostsLessThanLoadingTheHeldRows() throws Exception {
    createTable("v Int32", ROW_COUNT);
    try (ConnectorHarness harness = createHarness(Map.of())) {
      assertThat(countPieces(harness, 1_000)).isEqualTo(1);
      assertThat(countPieces(harness, ROW_COUNT / 2)).isEqualTo(4);
    }
  }

  private static int countPieces(ConnectorHarness harness, long heldRowCount) {
    CopySource source = harness.getConnector().findCopySource();
    CopySource.Scope scope = new CopySource.Scope(harness.getTable("t"), null);
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(5).toNanos();
    var state = (TableState.Parts) source.readBarrier(Set.of(scope), deadlineNanos).get(scope);
    return source
        .divideParts(scope.table(), state.parts(), heldRowCount, deadlineNanos)
        .values()
        .stream()
        .mapToInt(Set::size)
        .sum();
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
    try (ConnectorHarness copied = createHarness(Map.of());
        ConnectorHarness uncopied = createHarness(Map.of())) {
      TableCopy copy = loadWholeTable(copied);
      for (String assignment : assignments) {
        Set<VisibleRows> earlierChunks = listChunks(copy);
        executeStatement(
            "ALTER TABLE @.t UPDATE %s WHERE k IN (40000, 40001) SETTINGS mutations_sync = 1"
                .formatted(assignment));
        for (String query : List.of(QUERY, "SELECT count(*), sum(k) FROM t")) {
          assertThat(copied.readRowsFromCopies(query))
              .as(assignment)
              .containsExactlyInAnyOrderElementsOf(uncopied.readRows(query));
        }
        assertThat(
                Sets.difference(listChunks(copy), earlierChunks).stream()
                    .mapToInt(VisibleRows::getRowCount)
                    .sum())
            .as("rows loaded after " + assignment)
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
            List.of(new Segment(Region.WHOLE_TABLE, columns)),
            BYTE_LIMIT,
            System.nanoTime() + Duration.ofMinutes(5).toNanos()));
    return copy;
  }

  private static Set<VisibleRows> listChunks(TableCopy copy) {
    return Set.copyOf(copy.findVersion().readRows(List.of(), new BitSet()).listChunks());
  }
}
