package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.type.Type;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs queries with random placements beside a writer. Each answer or error must be that of a state
 * which existed while the query ran, as an executor without copies finds it.
 */
final class RandomizedCopyTest {
  private static final int ROW_COUNT = 12_000;
  private static final int HOT_ID_COUNT = 40;
  private static final int COMMIT_COUNT = 150;
  private static final int HITS_PER_COMMIT = 8;
  private static final List<String> QUERIES =
      List.of(
          "SELECT * FROM a WHERE id = %d",
          "SELECT id, label FROM b WHERE link IN (%d, 3, NULL) AND label <> 'v1'",
          "SELECT id FROM a WHERE id < 40 AND link > %d AND label IN ('v1', 'v2')",
          "SELECT id, link FROM a WHERE day >= TIMESTAMP '2020-01-02 01:00' AND day < DATE '2020-01-03' + %d %% 9",
          "SELECT * FROM a JOIN b ON b.id = a.link WHERE a.id BETWEEN %1$d AND %1$d + 20",
          "SELECT a.id, b.id FROM a LEFT JOIN b ON b.link = a.id AND b.label = 'v0' WHERE a.link = %d",
          "SELECT a.id, b.id FROM (SELECT * FROM a WHERE id < 9) a FULL JOIN (SELECT * FROM b WHERE link = %d) b ON a.link = b.id",
          "SELECT id FROM a WHERE id IN (1, 2, 4, %d) AND NOT EXISTS (SELECT FROM b WHERE b.link = a.id)",
          "SELECT id, link NOT IN (SELECT link FROM b WHERE id < 9) FROM a WHERE id IN (1, 2, 4, %d)",
          "SELECT a.id, n FROM a JOIN (SELECT link, count(*) n FROM b GROUP BY 1) b USING (link) WHERE id IN (5, %d)",
          "SELECT a.id, b.id FROM a JOIN (SELECT * FROM b WHERE id < 40 ORDER BY link, id LIMIT 20) b USING (link) WHERE a.id = %d",
          "SELECT a.id, n FROM a JOIN (SELECT id, rank() OVER (ORDER BY link) n FROM b WHERE id < 40) b ON b.id = a.link WHERE a.id = %d",
          "SELECT a.id, b.* FROM a LEFT JOIN LATERAL (SELECT * FROM b WHERE b.link = a.link AND b.day <= a.day ORDER BY id LIMIT 1) b ON true WHERE a.id IN (6, 7, %d)",
          "SELECT x.id, y.id, b.id FROM a x JOIN a y ON x.label = y.label LEFT JOIN b ON b.id = y.link WHERE x.id = %d AND y.id < 12",
          "SELECT 1 / (link %% 3) FROM a WHERE id = %d",
          "SELECT link FROM a WHERE id < 40 UNION ALL SELECT link FROM b WHERE id IN (1, 2, 3, 4, 5, %d)");

  private final List<VersionedConnector.State> states = new CopyOnWriteArrayList<>();
  private final RandomGenerator random = new SplittableRandom(1);
  private final AtomicBoolean hasChangedAnswer = new AtomicBoolean();

  @ParameterizedTest
  @CsvSource({
    "ROWS, 16000000",
    "ROWS, 120000",
    "PARTS, 16000000",
    "PARTS, 120000",
    "VERSION, 16000000"
  })
  @Timeout(300)
  void showsOneCurrentState(VersionedConnector.Tracking tracking, long byteLimit) throws Exception {
    states.add(
        new VersionedConnector.State(
            Maps.toMap(VersionedConnector.TABLES, _ -> drawTable()), Map.of()));
    AtomicBoolean isWriting = new AtomicBoolean(true);
    try (ConnectorHarness harness =
            createHarness(
                tracking,
                () -> states.size() - 1,
                _ -> ThreadLocalRandom.current().nextInt(3) == 0);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      harness.getCopies().setByteLimit(byteLimit);
      List<Future<?>> readers = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        readers.add(threads.submit(() -> checkQueries(harness, isWriting)));
      }
      try {
        // Each commit drops the copies of a table that has only a version.
        int commitCount = tracking == VersionedConnector.Tracking.VERSION ? 5 : COMMIT_COUNT;
        while (states.size() <= commitCount && readers.stream().noneMatch(Future::isDone)) {
          if (harness.getCopies().getStatistics().hitCount() * commitCount
              > (long) states.size() * HITS_PER_COMMIT * COMMIT_COUNT) {
            commitRandomChanges();
          }
          Thread.sleep(1);
        }
      } finally {
        isWriting.set(false);
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
      assertThat(hasChangedAnswer).as("a commit has changed an answer of copies").isTrue();
    }
  }

  /** COPY1. An update left the old row in the copy, since two such keys were never equal. */
  @Test
  void copiesNoTableWhoseRowKeyIsAnArray() {
    Table table =
        new Table(
            VersionedConnector.NAME,
            "s",
            "t",
            List.of(new TableColumn("id", Type.createArray(Type.BYTEA), false)),
            List.of(0),
            List.of(),
            null);
    try (ConnectorHarness harness =
        createHarness(VersionedConnector.Tracking.ROWS, () -> 0, _ -> false)) {
      harness.getCopies().setByteLimit(1 << 20);
      assertThat(harness.getCopies().findCopy(VersionedConnector.TABLES.getFirst())).isNotNull();
      assertThat(harness.getCopies().findCopy(table)).isNull();
    }
  }

  private void checkQueries(ConnectorHarness harness, AtomicBoolean isWriting) {
    RandomGenerator draws = ThreadLocalRandom.current();
    AtomicInteger referenceIndex = new AtomicInteger();
    try (ConnectorHarness reference =
        createHarness(VersionedConnector.Tracking.ROWS, referenceIndex::get, _ -> false)) {
      while (isWriting.get()) {
        String query =
            QUERIES
                .get(draws.nextInt(QUERIES.size()))
                .formatted(draws.nextInt(draws.nextInt(8) == 0 ? ROW_COUNT : HOT_ID_COUNT));
        referenceIndex.set(states.size() - 1);
        Outcome outcome = sortRows(harness.runPushed(query, ZoneOffset.UTC).outcome());
        boolean hasReadCopies =
            outcome.errorCode() == null && ConnectorHarness.hasLastRunReadCopies();
        int stateCount = states.size();
        List<Outcome> expected = new ArrayList<>();
        do {
          expected.add(sortRows(reference.runUnpushed(query, ZoneOffset.UTC)));
        } while (!expected.contains(outcome) && referenceIndex.incrementAndGet() < stateCount);
        assertThat(expected).as(query).contains(outcome);
        assertThat(outcome.errorCode()).as(query).isIn(null, "22012");
        referenceIndex.set(0);
        if (hasReadCopies
            && !hasChangedAnswer.get()
            && !outcome.equals(sortRows(reference.runUnpushed(query, ZoneOffset.UTC)))) {
          hasChangedAnswer.set(true);
        }
      }
    }
  }

  private static Outcome sortRows(Outcome outcome) {
    return new Outcome(outcome.rows().stream().sorted().toList(), outcome.errorCode());
  }

  private ConnectorHarness createHarness(
      VersionedConnector.Tracking tracking,
      IntSupplier stateChooser,
      Predicate<PlanNode> isPushed) {
    return new ConnectorHarness(
            VersionedConnector.NAME,
            new VersionedConnector(states, tracking, stateChooser, isPushed))
        .discoverTables();
  }

  private void commitRandomChanges() {
    Map<Table, SortedMap<Long, List<Object>>> tables = new HashMap<>();
    Map<Table, List<RowChange>> changes = new HashMap<>();
    for (Table table : VersionedConnector.TABLES) {
      SortedMap<Long, List<Object>> rows = new TreeMap<>(states.getLast().rows().get(table));
      tables.put(table, rows);
      changes.put(
          table, Stream.generate(() -> changeRandomRow(rows)).limit(random.nextInt(8)).toList());
    }
    states.add(new VersionedConnector.State(tables, changes));
  }

  /** Reports some updates without their unchanged columns, and rarely without the new value. */
  private RowChange changeRandomRow(Map<Long, List<Object>> rows) {
    long id = random.nextInt(random.nextInt(50) == 0 ? ROW_COUNT : HOT_ID_COUNT);
    List<Object> drawn =
        drawRow(id, random.nextInt(10) == 0 ? ROW_COUNT - 1 : random.nextInt(HOT_ID_COUNT));
    List<Object> old = rows.putIfAbsent(id, drawn);
    if (old == null) {
      return new RowChange(null, drawn);
    }
    int columnIndex = random.nextInt(drawn.size());
    if (columnIndex == 0) {
      rows.remove(id);
      return new RowChange(List.of(id), null);
    }
    List<Object> updated = new ArrayList<>(old);
    updated.set(columnIndex, drawn.get(columnIndex));
    rows.put(id, updated);
    List<Object> partial =
        new ArrayList<>(Collections.nCopies(old.size(), RowChange.Marker.UNCHANGED));
    partial.set(0, id);
    partial.set(
        columnIndex, random.nextInt(100) == 0 ? RowChange.Marker.UNKNOWN : drawn.get(columnIndex));
    return new RowChange(List.of(id), random.nextBoolean() ? updated : partial);
  }

  private SortedMap<Long, List<Object>> drawTable() {
    SortedMap<Long, List<Object>> rows = new TreeMap<>();
    for (long id = 0; id < ROW_COUNT; id++) {
      rows.put(id, drawRow(id, id < HOT_ID_COUNT ? random.nextInt(HOT_ID_COUNT) : id));
    }
    return rows;
  }

  private List<Object> drawRow(long id, long link) {
    List<Object> row =
        Arrays.asList(
            id, link, LocalDate.of(2020, 1, 1).toEpochDay() + link / 8, "v" + random.nextInt(3));
    if (random.nextInt(5) == 0) {
      row.set(random.nextInt(1, row.size()), null);
    }
    return row;
  }
}
