package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.replication.ReadTicket;
import dev.shunter.segments.replication.TableKey;
import dev.shunter.segments.table.RangedLoad;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentLoad;
import dev.shunter.segments.table.TableCopy;
import dev.shunter.segments.table.TableVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every connector's {@link CopySource} must achieve on its engine, with the real store. */
abstract class CopyConformance {
  private static final int ROW_COUNT = 40_000;
  private static final int HOT_ID_COUNT = 60;
  private static final int HOT_OWNER_COUNT = 6;
  private static final int COMMIT_COUNT = 60;
  private static final long WHOLE_TABLE_BYTE_LIMIT = 16 << 20;
  private static final long RANGE_BYTE_LIMIT = 150_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String SUMMARY =
      "SELECT count(*), sum(amount), max(note) FROM item WHERE amount >= 0";

  /** A row of the table {@code item}, whose columns have these names and are bigint or text. */
  record Item(long id, Long owner, long amount, String note) {}

  /** An insert if {@code before} is null, a delete if {@code after} is, and else an update. */
  record Write(Item before, Item after) {}

  private record Query(String condition, Predicate<Item> filter) {
    String getText() {
      return "SELECT id, owner, amount, note FROM item WHERE " + condition + " ORDER BY id";
    }

    List<String> evaluateOn(SortedMap<Long, Item> items) {
      return items.values().stream()
          .filter(filter)
          .map(
              item ->
                  Stream.of(item.id, item.owner, item.amount, item.note)
                      .map(value -> Objects.toString(value, Outcome.NULL))
                      .collect(Collectors.joining(Outcome.SEPARATOR)))
          .toList();
    }
  }

  private final RandomGenerator random = new SplittableRandom(1);

  /** The rows that queries select, after each commit that has started. */
  private final List<SortedMap<Long, Item>> history = new CopyOnWriteArrayList<>();

  /** No store refers to a copy that a test has filled itself. */
  private final List<TableCopy> retainedCopies = new ArrayList<>();

  private volatile int acknowledgedCount;
  ConnectorHarness harness;

  /**
   * Replaces the table {@code item}, with the key {@code id} and an index on {@code owner}. Returns
   * a new harness that has discovered it, and whose user may only read.
   */
  abstract ConnectorHarness createTable(List<Item> items) throws Exception;

  /**
   * Commits {@code writes} in order and atomically. An update sets only the columns that differ.
   */
  abstract void commitWrites(List<Write> writes) throws Exception;

  /** If false, each commit has one write, which keeps the row's {@code id}. */
  abstract boolean hasTransactions();

  /** Removes all rows with the engine's bulk operation. */
  abstract void truncateTable() throws Exception;

  /** Makes the harness's statements on the table fail, by a revoked grant if the engine has any. */
  abstract void revokeAccess() throws Exception;

  /** Changes what {@code note} holds or means, by DDL if the engine has any. */
  abstract void changeDefinition() throws Exception;

  /** Ends the feed's connection in the backend, or replaces the table's parts with equal rows. */
  abstract void interruptFeed() throws Exception;

  @BeforeEach
  final void createHarness() throws Exception {
    List<Item> items =
        LongStream.range(0, ROW_COUNT)
            .mapToObj(
                id ->
                    id < HOT_ID_COUNT
                        ? drawItem(id)
                        : new Item(id, HOT_OWNER_COUNT + id / 10, id * id, "note " + id % 7))
            .toList();
    history.add(new TreeMap<>(Maps.uniqueIndex(items.subList(0, HOT_ID_COUNT), Item::id)));
    harness = createTable(items);
    harness.getCopies().setByteLimit(WHOLE_TABLE_BYTE_LIMIT);
  }

  @AfterEach
  final void closeHarness() {
    harness.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {WHOLE_TABLE_BYTE_LIMIT, RANGE_BYTE_LIMIT})
  final void showsOneCurrentStateBesideWriters(long byteLimit) throws Exception {
    harness.getCopies().setByteLimit(byteLimit);
    List<Query> queries =
        List.of(
            new Query("id BETWEEN 0 AND " + (HOT_ID_COUNT - 1), _ -> true),
            new Query(
                "id IN (1, 2, 3, 5, 8)", item -> Set.of(1L, 2L, 3L, 5L, 8L).contains(item.id)),
            new Query(
                "owner BETWEEN 1 AND 3",
                item -> item.owner != null && item.owner >= 1 && item.owner <= 3));
    AtomicBoolean isWriting = new AtomicBoolean(true);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> readers = new ArrayList<>();
      try {
        for (Query query : queries) {
          readers.add(
              threads.submit(
                  () -> {
                    while (isWriting.get()) {
                      checkQuery(query);
                    }
                  }));
        }
        for (int count = 0; count <= COMMIT_COUNT; count++) {
          if (count % 20 == 0) {
            for (Query query : queries) {
              assertThat(harness.readRowsFromCopies(query.getText()))
                  .isEqualTo(query.evaluateOn(history.getLast()));
            }
          }
          commitRandomWrites();
          checkQuery(queries.get(count % queries.size()));
        }
      } finally {
        isWriting.set(false);
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
  }

  @Test
  final void servesTheRegionOfOneText() throws Exception {
    Table table = harness.getTable("item");
    waitUntil(
        "the table can be copied", TIMEOUT, () -> harness.getCopies().findCopy(table) != null);
    TableCopy copy = harness.getCopies().findCopy(table);
    Item old = history.getLast().get(1L);
    Item noted = new Item(old.id, old.owner, old.amount, "Aa");
    Segment segment =
        new Segment(Region.createForValue(findColumn("note"), "Aa"), selectAllColumns(copy));
    commitWrites(List.of(new Write(old, noted)));
    segment.addBenefit(Long.MAX_VALUE / 2);

    copy.loadSegments(createLoad(segment));

    assertThat(segment.getRowCount()).isOne();
    assertThat(harness.readRowsFromCopies("SELECT id FROM item WHERE note = 'Aa'"))
        .containsExactly("1");
    // The two texts have equal hash codes.
    commitWrites(List.of(new Write(noted, new Item(old.id, old.owner, old.amount, "BB"))));
    assertThat(harness.readRowsFromCopies("SELECT id FROM item WHERE note = 'Aa'")).isEmpty();
    assertThat(harness.readRowsWithRetries("SELECT id FROM item WHERE note = 'BB'"))
        .containsExactly("1");
  }

  @Test
  final void comparesItsStatesWithTheSessionsOfAnotherPlanner() throws Exception {
    try (ConnectorHarness peer = harness.createPeer()) {
      assertThat(TableKey.compute(peer.getTable("item")))
          .isEqualTo(TableKey.compute(harness.getTable("item")));
      for (int count = 0; count < 3; count++) {
        // The backend's own transactions can advance a position.
        waitUntil(
            "a session shows the state of a barrier",
            TIMEOUT,
            () -> PeerStates.isShownBySession(peer, PeerStates.sendBarrier(harness, peer)));
        TableState earlier = PeerStates.sendBarrier(harness, peer);
        Item old = history.getLast().get(1L);
        Item changed = new Item(old.id, old.owner, old.amount + 1, old.note);
        commitWrites(List.of(new Write(old, changed)));
        history.getLast().put(1L, changed);
        assertThat(PeerStates.isShownBySession(peer, earlier)).isFalse();
        assertThat(PeerStates.sendBarrier(harness, peer).isShownBy(earlier)).isFalse();
      }
    }
  }

  @Test
  final void adoptsTheCopyOfAnotherPlannerWithoutALoad() throws Exception {
    Query query = new Query("id BETWEEN 0 AND " + (HOT_ID_COUNT - 1), _ -> true);
    try (ConnectorHarness standby = harness.createPeer()) {
      TableCopy copy = followFeed(standby);
      loadWholeTable();
      commitRandomWrites();
      harness.readRowsFromCopies(query.getText());
      TableVersion version =
          PeerStates.sendVersion(findCopy(harness).findVersion(), harness, standby);
      harness.getCopies().setByteLimit(0);
      harness.getCopies().stopFeed();
      commitRandomWrites();

      copy.adoptVersion(version, FileStorage.IN_MEMORY);
      Segment adopted = copy.getSegmentMap().findWholeTable();
      adopted.addBenefit(Long.MAX_VALUE / 2);
      for (int count = 0; count < 5; count++) {
        assertThat(standby.readRowsFromCopies(query.getText()))
            .isEqualTo(query.evaluateOn(history.getLast()));
        commitRandomWrites();
      }
      assertThat(copy.getSegmentMap().findWholeTable()).isSameAs(adopted);
    }
  }

  @Test
  final void adoptsNoOutdatedRowsAcrossAGapOfTheFeed() throws Exception {
    loadWholeTable();
    try (ConnectorHarness standby = harness.createPeer()) {
      TableVersion version =
          PeerStates.sendVersion(findCopy(harness).findVersion(), harness, standby);
      Item old = history.getLast().get(1L);
      commitWrites(List.of(new Write(old, new Item(old.id, old.owner, -1, old.note))));
      TableCopy copy = followFeed(standby);
      try {
        copy.adoptVersion(version, FileStorage.IN_MEMORY);
      } catch (SnapshotChangedException _) {
        assertThat(copy.isEmpty()).isTrue();
      }
      assertThat(standby.readRowsFromCopies("SELECT amount FROM item WHERE id = 1"))
          .containsExactly("-1");
    }
  }

  private void loadWholeTable() {
    TableCopy copy = findCopy(harness);
    Segment segment = new Segment(Region.WHOLE_TABLE, selectAllColumns(copy));
    segment.addBenefit(Long.MAX_VALUE / 2);
    copy.loadSegments(createLoad(segment));
  }

  /** Returns the empty copy of {@code standby}, once it is tracked as the harness's. */
  private TableCopy followFeed(ConnectorHarness standby) throws Exception {
    standby.getCopies().setByteLimit(WHOLE_TABLE_BYTE_LIMIT);
    Class<?> expected = findCopy(harness).getTracking().getClass();
    waitUntil(
        "the standby tracks the table",
        TIMEOUT,
        () -> expected.isInstance(standby.getCopies().findTracking(standby.getTable("item"))));
    standby.getCopies().getBarriers().readStates(Set.of(standby.getTable("item")));
    return findCopy(standby);
  }

  private TableCopy findCopy(ConnectorHarness planner) {
    TableCopy copy = planner.getCopies().findCopy(planner.getTable("item"));
    retainedCopies.add(copy);
    return copy;
  }

  /**
   * Queries that fill a publisher's carrier threads would otherwise delay those of all planners.
   */
  @Test
  final void updatesItsCopyWhileNoVirtualThreadCanRun() throws Exception {
    harness.readRowsFromCopies(SUMMARY);
    Set<CopySource.Scope> scopes = Set.of(new CopySource.Scope(harness.getTable("item"), null));
    int carrierCount = Runtime.getRuntime().availableProcessors();
    CountDownLatch occupation = new CountDownLatch(carrierCount);
    AtomicBoolean isOccupying = new AtomicBoolean(true);
    try {
      for (int count = 0; count < carrierCount; count++) {
        Thread.startVirtualThread(
            () -> {
              occupation.countDown();
              while (isOccupying.get()) {
                Thread.onSpinWait();
              }
            });
      }
      occupation.await();
      for (int count = 1; count <= 3; count++) {
        commitWrites(List.of(new Write(history.getLast().get((long) count), null)));
        int expectedRowCount = ROW_COUNT - count;
        waitUntil(
            "a round lacks the deleted row",
            TIMEOUT,
            () -> {
              ReadTicket ticket = harness.getReplica().requestReadIndex(scopes);
              ticket.getFinalAnswer().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
              return ticket.getRound().pins().values().stream()
                      .flatMap(pin -> pin.version().chunksBySegmentId().values().stream())
                      .mapToLong(ChunkList::getRowCount)
                      .sum()
                  == expectedRowCount;
            });
      }
    } finally {
      isOccupying.set(false);
    }
  }

  @Test
  final void showsATruncatedTable() throws Exception {
    assertThat(harness.readRowsFromCopies(SUMMARY).getFirst())
        .startsWith(ROW_COUNT + Outcome.SEPARATOR);
    truncateTable();
    assertThat(readAfterChange(SUMMARY).rows().getFirst()).startsWith("0" + Outcome.SEPARATOR);
  }

  @Test
  final void failsAfterARevokedGrant() throws Exception {
    harness.readRowsFromCopies(SUMMARY);
    revokeAccess();
    assertThatThrownBy(() -> harness.readRows(SUMMARY)).isInstanceOf(SqlException.class);
  }

  @Test
  final void actsAsWithoutCopiesAfterAChangedDefinition() throws Exception {
    List<String> earlierRows = harness.readRowsFromCopies(SUMMARY);
    changeDefinition();
    Outcome outcome = readAfterChange(SUMMARY);
    harness.getCopies().setByteLimit(0);
    assertThat(outcome).isEqualTo(readAfterChange(SUMMARY));
    assertThat(outcome.rows()).isNotEqualTo(earlierRows);
  }

  @Test
  final void missesNoChangeInAGapOfTheFeed() throws Exception {
    Query query = new Query("id BETWEEN 0 AND " + (HOT_ID_COUNT - 1), _ -> true);
    harness.readRowsFromCopies(query.getText());
    interruptFeed();
    for (int count = 0; count < 5; count++) {
      commitRandomWrites();
      checkQuery(query);
    }
    assertThat(harness.readRowsFromCopies(query.getText()))
        .isEqualTo(query.evaluateOn(history.getLast()));
  }

  /**
   * Loads the table as ranges of {@code columnName} beside writes, and compares the copy with the
   * backend.
   */
  final void checkLoadByRanges(String columnName) throws Exception {
    TableCopy copy = waitForFeed();
    AtomicBoolean isLoading = new AtomicBoolean(true);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> writer =
          threads.submit(
              () -> {
                for (int count = 0; count < COMMIT_COUNT && isLoading.get(); count++) {
                  commitRandomWrites();
                }
                return true;
              });
      try {
        Runnable attempt = createRangedLoad(copy, columnName);
        while (copy.getSegmentMap().findWholeTable() == null) {
          try {
            attempt.run();
          } catch (SnapshotChangedException _) {
            // As in the store, the next attempt resumes the load.
          }
        }
      } finally {
        isLoading.set(false);
      }
      writer.get();
    }
    commitRandomWrites();

    String totals = "SELECT count(*), count(owner), sum(amount), max(note) FROM item";
    assertThat(copy.getSegmentMap().findWholeTable().getChunks().getFiles()).hasSizeGreaterThan(2);
    List<String> copiedRows = harness.readRowsFromCopies(totals);
    harness.getCopies().setByteLimit(0);
    assertThat(copiedRows).isEqualTo(harness.readRowsWithRetries(totals));
  }

  final TableCopy waitForFeed() throws Exception {
    Table table = harness.getTable("item");
    waitUntil(
        "the feed tracks the table",
        TIMEOUT,
        () -> harness.getCopies().findTracking(table) instanceof ChangeTracking.Rows);
    return harness.getCopies().findCopy(table);
  }

  /** Returns one attempt to load the whole table. */
  final Runnable createRangedLoad(TableCopy copy, String columnName) {
    BitSet columns = selectAllColumns(copy);
    RangedLoad load = new RangedLoad(copy, findColumn(columnName), columns, 500);
    return () -> load.loadTable(createLoad(new Segment(Region.WHOLE_TABLE, columns)), ROW_COUNT);
  }

  private int findColumn(String name) {
    return Iterables.indexOf(harness.getTable("item").columns(), each -> each.name().equals(name));
  }

  private static BitSet selectAllColumns(TableCopy copy) {
    BitSet columns = new BitSet();
    columns.set(0, copy.getKeyedTable().columns().size());
    return columns;
  }

  private static SegmentLoad createLoad(Segment segment) {
    return new SegmentLoad(List.of(segment), Long.MAX_VALUE, System.nanoTime() + TIMEOUT.toNanos());
  }

  /** Repeats a query that lost its snapshot, after a discovery, as the server does. */
  private Outcome readAfterChange(String query) {
    try {
      try {
        return new Outcome(harness.readRows(query), null);
      } catch (SnapshotChangedException _) {
        return new Outcome(harness.discoverTables().readRows(query), null);
      }
    } catch (SqlException error) {
      return new Outcome(List.of(), error.getState().getCode());
    }
  }

  private void checkQuery(Query query) {
    int firstIndex = acknowledgedCount;
    List<String> rows = harness.readRowsWithRetries(query.getText());
    assertThat(history.stream().skip(firstIndex).map(query::evaluateOn))
        .as(query.condition)
        .contains(rows);
  }

  private void commitRandomWrites() throws Exception {
    SortedMap<Long, Item> items = new TreeMap<>(history.getLast());
    List<Write> writes = new ArrayList<>();
    for (int count = hasTransactions() ? random.nextInt(1, 6) : 1; count > 0; count--) {
      Write write = drawWrite(items);
      writes.add(write);
      if (write.before != null) {
        items.remove(write.before.id);
      }
      if (write.after != null) {
        items.put(write.after.id, write.after);
      }
    }
    history.add(items);
    commitWrites(writes);
    acknowledgedCount = history.size() - 1;
  }

  private Write drawWrite(Map<Long, Item> items) {
    Item drawn = drawItem(random.nextInt(HOT_ID_COUNT));
    Item old = items.get(drawn.id);
    long otherId = random.nextInt(HOT_ID_COUNT);
    if (old == null) {
      return new Write(null, drawn);
    }
    if (hasTransactions() && !items.containsKey(otherId)) {
      return new Write(old, new Item(otherId, old.owner, old.amount, old.note));
    }
    return new Write(
        old,
        switch (random.nextInt(4)) {
          case 0 -> null;
          case 1 -> new Item(old.id, old.owner, old.amount + 1, drawn.note);
          default -> new Item(old.id, drawn.owner, old.amount + 1, old.note);
        });
  }

  /** Some rows get an owner outside the held ranges, or none. */
  private Item drawItem(long id) {
    int owner = random.nextInt(-2, HOT_OWNER_COUNT);
    return new Item(
        id,
        owner == -2 ? null : Long.valueOf(owner == -1 ? 1_000_000 : owner),
        random.nextInt(1000),
        random.nextInt(5) == 0 ? null : "é " + random.nextInt(100));
  }
}
