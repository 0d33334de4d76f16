package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.FeedReplica.TIMEOUT;
import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.segments.load.SegmentStore;
import dev.shunter.segments.read.CopyReads;
import dev.shunter.segments.read.FragmentRead;
import dev.shunter.segments.read.FragmentScans;
import dev.shunter.segments.read.PlannedFragment;
import dev.shunter.segments.read.QueryReads;
import dev.shunter.segments.read.ScanRead;
import dev.shunter.segments.replication.LocalChannel;
import dev.shunter.segments.replication.Replica;
import dev.shunter.segments.table.DropCause;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentLoad;
import dev.shunter.segments.table.TableCopy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Interleaves commits, loads and overlapping queries of a real backend's copies, in an order that a
 * seed decides. The reads of each proven query must all equal one state that the backend had while
 * the query ran: that of its session, if it has also sent statements. Finds HIST300, HIST301
 * (COPY300) and HIST302.
 *
 * <p>The backend needs the empty tables {@link #TABLE_NAMES}, with the bigint columns {@link
 * #COLUMN_NAMES}. The first column is the key.
 */
final class CopyModelCheck {
  static final List<String> TABLE_NAMES = List.of("parcels", "pallets");
  static final List<String> COLUMN_NAMES = List.of("id", "status", "lane", "weight");
  static final List<Map<String, String>> COLUMN_DECLARATIONS =
      COLUMN_NAMES.stream().map(name -> Map.of("name", name, "type", "bigint")).toList();

  private static final int STATUS_INDEX = 1;
  private static final int LANE_INDEX = 2;
  private static final int WEIGHT_INDEX = 3;
  private static final int VALUE_COUNT = 3;
  private static final List<Integer> COMMIT_COUNTS = List.of(0, 1, 1, 1, 1, 1, 1, 2);
  private static final int WRITES_PER_ROW = 16;
  private static final int ROUND_COUNT = 300;
  private static final long BYTE_LIMIT = 16 << 20;

  /** The change of one row. {@code oldRow} is null for an insert, {@code newRow} for a delete. */
  record Write(String tableName, long id, List<Long> oldRow, List<Long> newRow) {
    /** Returns the values of {@code newRow} that differ from {@code oldRow}, by column name. */
    Map<String, Object> getChangedValues() {
      Map<String, Object> values = new HashMap<>();
      for (int index = 0; index < newRow.size(); index++) {
        if (oldRow == null || !oldRow.get(index).equals(newRow.get(index))) {
          values.put(COLUMN_NAMES.get(index), newRow.get(index));
        }
      }
      return values;
    }
  }

  interface Writer {
    /** Commits {@code writes}, each of another table, as one transaction. */
    void commitWrites(List<Write> writes) throws Exception;
  }

  /** Reads the first {@code columnCount} columns of the rows that have {@code value}. */
  private record Lookup(String tableName, int columnCount, int filterIndex, long value) {
    List<List<Long>> selectRows(Map<String, Map<Long, List<Long>>> state) {
      return sortRows(
          state.get(tableName).values().stream()
              .filter(row -> row.get(filterIndex) == value)
              .map(row -> row.subList(0, columnCount))
              .toList());
    }
  }

  private final ConnectorHarness harness;
  private final Writer writer;
  private final long seed;
  private final SplittableRandom random;
  private final Replica replica;
  private final Map<String, TableCopy> copies = new HashMap<>();
  private final List<Query> queries = new ArrayList<>();

  /** The rows by table and id, after each commit. */
  private final List<Map<String, Map<Long, List<Long>>>> states = new ArrayList<>();

  private int provenCount;
  private int mixedProvenCount;

  CopyModelCheck(ConnectorHarness harness, Writer writer, long seed) {
    this.harness = harness;
    this.writer = writer;
    this.seed = seed;
    random = new SplittableRandom(seed);
    replica =
        LocalChannel.connectReplica(harness.getCopies(), new SegmentStore(BYTE_LIMIT, _ -> {}));
  }

  void runSteps() throws Exception {
    states.add(Map.of(TABLE_NAMES.getFirst(), Map.of(), TABLE_NAMES.getLast(), Map.of()));
    harness.getCopies().setByteLimit(BYTE_LIMIT);
    for (String name : TABLE_NAMES) {
      waitUntil(
          "the feed tracks " + name,
          TIMEOUT,
          () -> {
            copies.put(name, harness.getCopies().findCopy(harness.getTable(name)));
            return copies.get(name) != null
                && copies.get(name).getTracking() instanceof ChangeTracking.Rows;
          });
    }
    try {
      for (int round = 0; round < ROUND_COUNT; round++) {
        runRound();
      }
    } finally {
      queries.forEach(Query::closeSession);
    }
    assertThat(provenCount).as("proven queries of copies").isPositive();
    assertThat(mixedProvenCount).as("those with statements").isPositive();
  }

  /** Starts a few queries between commits, mostly of one table, and ends them in any order. */
  private void runRound() throws Exception {
    for (String name : TABLE_NAMES) {
      if (random.nextInt(30) == 0 || copies.get(name).isEmpty()) {
        loadSegments(copies.get(name));
      }
    }
    String tableName = drawTableName();
    for (int count = random.nextInt(2, 4); count > 0; count--) {
      for (int commitCount = COMMIT_COUNTS.get(random.nextInt(COMMIT_COUNTS.size()));
          commitCount > 0;
          commitCount--) {
        commitRandomWrites();
      }
      queries.add(new Query(tableName));
      runQuerySteps(queries.getLast(), random.nextInt(5) == 0 ? 1 : 2);
    }
    // Some queries stay open for further rounds.
    for (int openCount = random.nextInt(4) == 0 ? 1 : 0; queries.size() > openCount; ) {
      runQuerySteps(queries.get(random.nextInt(queries.size())), 1);
    }
  }

  private void runQuerySteps(Query query, int stepCount) throws InterruptedException {
    for (int step = 0; step < stepCount && queries.contains(query); step++) {
      if (!query.runStep()) {
        query.closeSession();
        queries.remove(query);
      }
      waitUntil(
          "no copy is pending",
          TIMEOUT,
          () -> copies.values().stream().noneMatch(TableCopy::isPending));
    }
  }

  private void loadSegments(TableCopy copy) {
    BitSet columns = new BitSet();
    findColumnIndexes(copy.getTable(), drawColumnCount()).forEach(columns::set);
    copy.getKeyColumnIndexes().forEach(columns::set);
    List<Segment> segments = List.of(new Segment(Region.WHOLE_TABLE, columns));
    if (random.nextBoolean()) {
      List<Integer> indexes = findColumnIndexes(copy.getTable(), COLUMN_NAMES.size());
      segments =
          Stream.of(STATUS_INDEX, LANE_INDEX)
              .map(index -> new Region(indexes.get(index), random.nextInt(2), 1))
              .map(region -> new Segment(region, columns))
              .toList();
      if (copy.getSegmentMap().findWholeTable() instanceof Segment whole) {
        copy.dropSegments(List.of(whole), DropCause.EVICTION);
      }
    }
    try {
      copy.loadSegments(new SegmentLoad(segments, BYTE_LIMIT, computeDeadlineNanos()));
    } catch (SnapshotChangedException _) {
      // As in the store, a later step repeats the load.
    }
  }

  /** Row 0 of a table is short-lived. The values of both rows cycle through those of filters. */
  private void commitRandomWrites() throws Exception {
    Map<String, Map<Long, List<Long>>> state = new HashMap<>();
    List<Write> writes = new ArrayList<>();
    for (String name : TABLE_NAMES) {
      Map<Long, List<Long>> rows = new HashMap<>(states.getLast().get(name));
      state.put(name, rows);
      long id = getWrittenId(name);
      List<Long> oldRow = rows.get(id);
      List<Long> newRow = null;
      if (oldRow == null) {
        newRow = List.of(id, drawValue(), drawValue(), (long) states.size());
      } else if (id > 0 || random.nextInt(8) == 0) {
        int index =
            random.nextInt(4) > 0 ? STATUS_INDEX : random.nextInt(LANE_INDEX, COLUMN_NAMES.size());
        newRow = new ArrayList<>(oldRow);
        newRow.set(
            index, index == WEIGHT_INDEX ? states.size() : (oldRow.get(index) + 1) % VALUE_COUNT);
      }
      rows.remove(id);
      if (newRow != null) {
        rows.put(id, newRow);
      }
      writes.add(new Write(name, id, oldRow, newRow));
    }
    writer.commitWrites(writes);
    states.add(state);
  }

  /** Mostly selects a row that exists now. */
  private Lookup drawLookup(String tableName) {
    int filterIndex = random.nextBoolean() ? STATUS_INDEX : random.nextInt(WEIGHT_INDEX);
    List<Long> row = states.getLast().get(tableName).get(getWrittenId(tableName));
    long value = row == null || random.nextInt(5) == 0 ? drawValue() : row.get(filterIndex);
    return new Lookup(tableName, drawColumnCount(), filterIndex, value);
  }

  /** A row is written many times in succession, so that its changes often cancel out. */
  private long getWrittenId(String tableName) {
    return ((long) states.size() / WRITES_PER_ROW + TABLE_NAMES.indexOf(tableName)) % 2;
  }

  private String drawTableName() {
    return TABLE_NAMES.get(random.nextInt(TABLE_NAMES.size()));
  }

  private long drawValue() {
    return random.nextInt(VALUE_COUNT);
  }

  private int drawColumnCount() {
    return random.nextInt(4) == 0 ? WEIGHT_INDEX : COLUMN_NAMES.size();
  }

  private PlanNode createFragment(Lookup lookup) {
    Table table = harness.getTable(lookup.tableName);
    PlanNode.Scan scan = Plans.createScan(table, findColumnIndexes(table, lookup.columnCount));
    return new PlanNode.Filter(
        scan,
        new Expression.Comparison(
            ComparisonOperator.EQUAL,
            new Expression.ColumnReference(scan.columns().get(lookup.filterIndex)),
            new Expression.Literal(lookup.value, Type.BIGINT)));
  }

  private static List<Integer> findColumnIndexes(Table table, int columnCount) {
    List<String> names = table.columns().stream().map(TableColumn::name).toList();
    return COLUMN_NAMES.stream().limit(columnCount).map(names::indexOf).toList();
  }

  private static List<List<Long>> sortRows(List<List<Long>> rows) {
    return rows.stream().sorted(Comparator.comparing(List::getFirst)).toList();
  }

  private static long computeDeadlineNanos() {
    return System.nanoTime() + TIMEOUT.toNanos();
  }

  /** Uses {@link CopyReads} as the executor does, with one call in each step. */
  private final class Query {
    private final int firstStateIndex = states.size() - 1;
    private final List<Lookup> lookups = new ArrayList<>();
    private final List<FragmentScans> fragments = new ArrayList<>();
    private final List<List<List<Long>>> results = new ArrayList<>();
    private final QueryReads queryReads = new QueryReads(_ -> 2);
    private final CopyReads reads;
    private BackendSession session;
    private int sessionStateIndex;

    Query(String firstTableName) {
      for (int count = random.nextInt(4) == 0 ? random.nextInt(1, 4) : 2; count > 0; count--) {
        lookups.add(drawLookup(lookups.isEmpty() ? firstTableName : drawTableName()));
        fragments.add(new FragmentScans(createFragment(lookups.getLast())));
      }
      reads =
          queryReads.addBackend(
              harness.getTable(firstTableName).backend(),
              harness.getCopies(),
              replica,
              fragments.stream().map(scans -> new PlannedFragment(scans, true)).toList(),
              true);
    }

    /** Returns false once the query has ended. */
    boolean runStep() {
      try {
        if (results.size() < lookups.size()) {
          runLookup(results.size());
          return true;
        }
        if (reads.hasReads()) {
          validateReads();
        }
      } catch (SnapshotChangedException _) {
        // The executor would repeat the query.
      }
      return false;
    }

    void closeSession() {
      queryReads.close();
      if (session != null) {
        session.close();
      }
    }

    private void runLookup(int index) {
      List<List<Long>> rows = new ArrayList<>();
      BatchSink sink =
          batch -> {
            for (int row : IntStream.range(0, batch.rowCount()).toArray()) {
              rows.add(batch.columns().stream().map(each -> (Long) each.getValue(row)).toList());
            }
          };
      var context = FragmentArguments.NONE.context();
      if ((index == 0 || random.nextBoolean())
          && queryReads.readFragment(
                  fragments.get(index), context, List.of(), TIMEOUT.toNanos(), Runnable::run)
              instanceof FragmentRead read
          && read.isHit()) {
        ScanRead scan = read.getScanRead(0);
        for (int chunkIndex = 0; chunkIndex < scan.getChunkCount(); chunkIndex++) {
          scan.produceRows(chunkIndex, context, sink);
        }
      } else {
        getSession()
            .executeFragment(
                harness.getConnector().prepareFragment(createFragment(lookups.get(index))),
                FragmentArguments.NONE,
                sink);
      }
      results.add(sortRows(rows));
    }

    private BackendSession getSession() {
      if (session == null) {
        sessionStateIndex = states.size() - 1;
        SessionOptions options = new SessionOptions(true, 1, computeDeadlineNanos());
        session =
            reads.openSession(options) instanceof StateSession opened
                ? opened
                : harness.getConnector().openSession(options);
      }
      return session;
    }

    private void validateReads() {
      if (session != null) {
        reads.setSessionStates(((StateSession) session).readStates());
      }
      if (reads.validateReads(new CancellationToken(), computeDeadlineNanos())) {
        provenCount++;
        mixedProvenCount += session == null ? 0 : 1;
        assertThat(
                session == null
                    ? states.subList(firstStateIndex, states.size())
                    : List.of(states.get(sessionStateIndex)))
            .map(state -> lookups.stream().map(lookup -> lookup.selectRows(state)).toList())
            .as("seed %d: %s, from state %d on", seed, lookups, firstStateIndex)
            .contains(results);
      }
    }
  }
}
