package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.vector.Vector;
import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.chunk.VisibleRows;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentLoad;
import dev.shunter.segments.table.TableCopy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A whole table and ranges follow random inserts, merges and mutations, of which some are killed
 * after they have changed some parts. {@code shunter.rewrites.seed} selects other histories.
 */
final class ClickHouseRandomRewriteTest extends ClickHouseFixture {
  private static final long FIRST_SEED = Long.getLong("shunter.rewrites.seed", 1);
  private static final int ROW_COUNT = 80_000;
  private static final int ROUND_COUNT = 15;
  private static final int BYTE_LIMIT = 64 << 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String ASYNCHRONOUS = " SETTINGS mutations_sync = 0";
  private static final List<String> COLUMN_NAMES = List.of("day", "id", "customer", "amount");

  /** Rows enter and leave these, since mutations assign {@code customer}. */
  private static final List<Region> RANGES = List.of(new Region(2, 0, 19), new Region(2, 50, 69));

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void followsRandomChanges(int variant) throws Exception {
    Random random = new Random(4 * FIRST_SEED + variant);
    createTable(variant % 2 == 0 ? "0" : "1000000000");
    try (ConnectorHarness whole = createHarness(Map.of());
        ConnectorHarness ranges = createHarness(Map.of());
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      TableCopy wholeCopy = loadSegments(whole, List.of(Region.WHOLE_TABLE), 0b1111);
      TableCopy rangeCopy = loadSegments(ranges, RANGES, 0b1111);
      int keptChunkRoundCount = 0;
      for (int round = 0; round < ROUND_COUNT; round++) {
        Set<Chunk> earlierChunks = listLargeChunks(wholeCopy);
        // A reload would repair an earlier error, so most rounds give no reason for one.
        boolean isProvable = round % 3 != 2;
        List<Future<?>> writers = new ArrayList<>();
        // The last two variants refresh the copies while three writers run.
        for (int index = variant < 2 ? 1 : 3; index > 0; index--) {
          Random writerRandom = new Random(random.nextLong());
          writers.add(
              threads.submit(
                  () -> {
                    for (int count = writerRandom.nextInt(3); count >= 0; count--) {
                      applyChange(writerRandom, isProvable);
                    }
                    return null;
                  }));
        }
        while (variant >= 2 && !writers.stream().allMatch(Future::isDone)) {
          tryRefresh(whole, wholeCopy);
          tryRefresh(ranges, rangeCopy);
        }
        for (Future<?> writer : writers) {
          writer.get();
        }
        waitForMutations();
        assertThatCopyIsExact(whole, wholeCopy, 1);
        assertThatCopyIsExact(ranges, rangeCopy, RANGES.size());
        keptChunkRoundCount += listLargeChunks(wholeCopy).containsAll(earlierChunks) ? 1 : 0;
      }
      assertThat(keptChunkRoundCount).as("the rounds without a reload").isPositive();
    }
  }

  @Test
  void replacesASegmentThatLacksTheColumnOfRepeatedMutations() throws Exception {
    createTable("0");
    try (ConnectorHarness harness = createHarness(Map.of())) {
      TableCopy copy = loadSegments(harness, RANGES, 0b1100);
      for (int segmentCount : List.of(RANGES.size(), 0)) {
        executeStatement("ALTER TABLE @.t UPDATE amount = amount + 1 WHERE id = 5");
        waitForMutations();
        assertThatCopyIsExact(harness, copy, segmentCount);
      }
      assertThat(copy.getKeyColumnIndexes()).containsExactlyInAnyOrder(0, 1);
    }
  }

  private void createTable(String minimumWideByteCount) throws Exception {
    createDatabase(
        "CREATE TABLE @.t (day Int32, id Int64, customer Int32, amount Int64) PARTITION BY id % 2 ORDER BY (day, id) SETTINGS min_bytes_for_wide_part = "
            + minimumWideByteCount,
        formatInsert(0, ROW_COUNT));
  }

  private static String formatInsert(int firstId, int rowCount) {
    return "INSERT INTO @.t SELECT intDiv(number, 1000), number, number %% 100, 0 FROM numbers(%d, %d)"
        .formatted(firstId, rowCount);
  }

  private void applyChange(Random random, boolean isProvable) throws Exception {
    int id = random.nextInt(ROW_COUNT);
    String predicate = drawPredicate(random, isProvable);
    String assignment =
        random.nextInt(4) == 0
            ? "customer = (customer + 30) % 100"
            : "amount = amount * 2 % 1000003 + " + random.nextInt(1, 100);
    switch (random.nextInt(isProvable ? 13 : 20)) {
      case 0, 1, 2 -> executeStatement(formatInsert(id, random.nextInt(1, 2000)));
      case 3 ->
          executeStatement(
              "ALTER TABLE @.t DELETE WHERE id % 7 = 0 AND " + predicate + ASYNCHRONOUS);
      case 4 ->
          executeStatement(
              "DELETE FROM @.t WHERE id % 7 = 1 AND "
                  + predicate
                  + " SETTINGS lightweight_deletes_sync = 0");
      case 5 -> executeStatement("OPTIMIZE TABLE @.t");
      case 13 -> executeStatement("OPTIMIZE TABLE @.t DEDUPLICATE");
      case 14, 15, 16, 17 -> {
        killMutation(id - id % 2);
        executeStatement(
            "ALTER TABLE @.t UPDATE amount = amount + 1 WHERE id = " + id + ASYNCHRONOUS);
      }
      default ->
          executeStatement(
              "ALTER TABLE @.t UPDATE %s WHERE %s".formatted(assignment, predicate) + ASYNCHRONOUS);
    }
  }

  private static String drawPredicate(Random random, boolean isProvable) {
    int id = random.nextInt(ROW_COUNT);
    return switch (random.nextInt(isProvable ? 9 : 12)) {
      case 0, 1, 2 -> "id = " + id;
      case 3, 4 -> "id IN (%d, %d, %d)".formatted(id, id + 1, random.nextInt(ROW_COUNT));
      case 5, 6 -> "id > %d AND id < %d AND customer < 60".formatted(id, id + random.nextInt(500));
      case 7 -> "day = %d AND amount = 0".formatted(id / 1000);
      case 8 -> "(day = %d OR id >= %d)".formatted(id / 1000, ROW_COUNT - 5);
      case 9, 10 -> "customer = " + random.nextInt(100);
      default -> "id % 1000 = " + id % 1000;
    };
  }

  /** Starts a mutation that fails on odd ids, and kills it once it has failed. */
  private void killMutation(int evenId) throws Exception {
    String condition = "database = '@' AND command LIKE '%%throwIf%% %d)%%'".formatted(evenId);
    executeStatement(
        "ALTER TABLE @.t UPDATE amount = amount + 1 + throwIf(id %% 2 = 1) WHERE (id <= %d AND id >= %d)"
                .formatted(evenId + 100, evenId)
            + ASYNCHRONOUS);
    waitUntil(
        "the mutation has ended or failed",
        TIMEOUT,
        () ->
            countRows(
                        "system.mutations WHERE NOT is_done AND latest_fail_reason = '' AND "
                            + condition)
                    == 0
                || countRows("system.mutations WHERE database = '@' AND latest_fail_reason != ''")
                    > 0);
    executeStatement("KILL MUTATION WHERE " + condition);
  }

  private void waitForMutations() throws Exception {
    waitUntil(
        "all mutations have ended",
        TIMEOUT,
        () ->
            countRows("system.mutations WHERE database = '@' AND NOT is_done") == 0
                && countRows("system.merges WHERE database = '@' AND is_mutation") == 0);
  }

  private long countRows(String source) throws Exception {
    return Long.parseLong(executeStatement("SELECT count() FROM " + source).strip());
  }

  private void assertThatCopyIsExact(ConnectorHarness harness, TableCopy copy, int segmentCount)
      throws Exception {
    waitUntil("the copy is current", TIMEOUT, () -> tryRefresh(harness, copy));
    assertThat(copy.getSegmentMap().getSegments()).hasSize(segmentCount);
    for (Segment segment : copy.getSegmentMap().getSegments()) {
      Region region = segment.getRegion();
      String query =
          "SELECT %s FROM @.t WHERE customer BETWEEN %d AND %d"
              .formatted(
                  segment.getColumns().stream()
                      .mapToObj(COLUMN_NAMES::get)
                      .collect(Collectors.joining(", ")),
                  region.low(),
                  region.high());
      List<String> expectedRows = executeStatement(query).lines().sorted().toList();
      List<String> rows = listRows(segment);
      assertThat(rows.equals(expectedRows))
          .as(
              "the %d rows of %s equal the %d of ClickHouse",
              rows.size(), region, expectedRows.size())
          .isTrue();
    }
  }

  /** Returns false if the parts were replaced too often meanwhile. */
  private static boolean tryRefresh(ConnectorHarness harness, TableCopy copy) {
    CopySource.Scope scope = new CopySource.Scope(copy.getTable(), null);
    TableState state =
        harness
            .getConnector()
            .findCopySource()
            .readBarrier(Set.of(scope), System.nanoTime() + TIMEOUT.toNanos())
            .get(scope);
    try {
      copy.advanceTo(state);
      return true;
    } catch (SnapshotChangedException _) {
      return false;
    }
  }

  private static List<String> listRows(Segment segment) {
    List<String> rows = new ArrayList<>();
    for (VisibleRows chunk : segment.getChunks()) {
      int[] indexes = chunk.findRows(List.of()).toIntArray();
      List<Vector> columns =
          segment.getColumns().stream()
              .mapToObj(column -> chunk.chunk().gatherColumn(column, indexes, indexes.length))
              .toList();
      IntStream.range(0, indexes.length)
          .mapToObj(
              row ->
                  columns.stream()
                      .map(column -> String.valueOf(column.getValue(row)))
                      .collect(Collectors.joining("\t")))
          .forEach(rows::add);
    }
    return rows.stream().sorted().toList();
  }

  private static Set<Chunk> listLargeChunks(TableCopy copy) {
    return copy.getSegmentMap().findWholeTable().getChunks().stream()
        .map(VisibleRows::chunk)
        .filter(chunk -> chunk.getRowCount() > ROW_COUNT / 10)
        .collect(Collectors.toSet());
  }

  private static TableCopy loadSegments(
      ConnectorHarness harness, List<Region> regions, long columnMask) {
    harness.getCopies().setByteLimit(BYTE_LIMIT);
    TableCopy copy = harness.getCopies().findCopy(harness.getTable("t"));
    copy.loadSegments(
        new SegmentLoad(
            regions.stream()
                .map(region -> new Segment(region, BitSet.valueOf(new long[] {columnMask})))
                .toList(),
            BYTE_LIMIT,
            System.nanoTime() + TIMEOUT.toNanos()));
    return copy;
  }
}
