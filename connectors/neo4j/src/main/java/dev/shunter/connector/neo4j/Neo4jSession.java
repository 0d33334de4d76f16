package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.SessionSnapshot.ReadKey;
import dev.shunter.connector.neo4j.SnapshotProof.State;
import dev.shunter.connector.neo4j.cypher.CypherGenerator;
import dev.shunter.connector.neo4j.cypher.CypherStatement;
import dev.shunter.connector.neo4j.cypher.RowList;
import dev.shunter.connector.neo4j.schema.GraphTable;
import dev.shunter.connector.neo4j.schema.TableDeclaration;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.ParallelTasks;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.RowEstimates;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SharedCheck;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.BatchSink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The statements of one attempt. Each reads the state of its own time, and {@link #verifySnapshot}
 * proves that one state has all their rows.
 */
final class Neo4jSession implements BackendSession {
  /** After a cancellation, nothing else ends the verification. */
  private static final long VERIFICATION_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** Counts from the count store, each of which is an upper bound of a table's rows. */
  record StoreCount(String text) implements PreparedFragment {
    @Override
    public String getNativeText() {
      return text;
    }
  }

  /** What an earlier attempt of the query has read from one state. */
  private record RetainedState(
      Map<ReadKey, StatementRead> results, @Nullable TableVersions versions) {}

  private final Neo4jBackend backend;
  private final SessionOptions options;
  private final @Nullable RetainedState retainedState;
  private final StatementRunner runner;
  private final Semaphore connectionPermits;
  private final SessionSnapshot snapshot = new SessionSnapshot();

  private @Nullable TableVersions versions;
  private volatile @Nullable String snapshotId;

  Neo4jSession(Neo4jBackend backend, SessionOptions options) {
    this(backend, options, null);
  }

  private Neo4jSession(
      Neo4jBackend backend, SessionOptions options, @Nullable RetainedState retainedState) {
    this.backend = backend;
    this.options = options;
    this.retainedState = retainedState;
    versions = retainedState == null ? null : retainedState.versions;
    runner = new StatementRunner(backend, options.deadlineNanos());
    connectionPermits = new Semaphore(options.connectionCount());
  }

  @Override
  public void executeFragment(
      PreparedFragment prepared, FragmentArguments arguments, BatchSink sink) {
    if (prepared instanceof StoreCount(String text)) {
      List<Long> counts = new ArrayList<>();
      runner.runStatement(
          text, Map.of(), null, false, (row, _) -> counts.add((Long) row.getFirst()));
      sink.accept(RowEstimates.createBatch(Collections.min(counts)));
      return;
    }
    Neo4jFragment fragment = (Neo4jFragment) prepared;
    FragmentHistory history = backend.getFragmentHistory();
    AtomicLong rowCount = new AtomicLong();
    AtomicLong byteCount = new AtomicLong();
    BatchSink measuringSink =
        batch -> {
          runner.throwIfCancelled();
          rowCount.addAndGet(batch.rowCount());
          byteCount.addAndGet(batch.estimateByteCount());
          sink.accept(batch);
        };
    // Cancellation closes the holders' connections, so each waiter gets a permit and then fails.
    connectionPermits.acquireUninterruptibly();
    try {
      runner.throwIfCancelled();
      readFragment(fragment, arguments, history.prefersRowList(fragment), measuringSink);
    } catch (RowList.OverflowException _) {
      history.recordResult(fragment, RowList.MAXIMUM_ROW_COUNT, 0);
      readFragment(fragment, arguments, false, sink);
    } finally {
      connectionPermits.release();
    }
    history.recordResult(fragment, rowCount.get(), byteCount.get());
  }

  @Override
  public @Nullable String findSnapshotId() {
    return snapshotId;
  }

  @Override
  public void verifySnapshot() {
    if (!runner.isCancelled()) {
      verifyReads(runner, options);
      return;
    }
    long deadlineNanos = System.nanoTime() + VERIFICATION_TIMEOUT_NANOS;
    try {
      verifyReads(
          new StatementRunner(backend, deadlineNanos), new SessionOptions(true, 1, deadlineNanos));
    } catch (SqlException exception) {
      throw exception.getState() == SqlState.QUERY_CANCELED
          ? RepeatBudget.createFailure(backend.getName())
          : exception;
    }
  }

  /** The version of a table that declares none is the bookmark, which any commit changes. */
  @Override
  public List<?> readTableVersions(List<Table> tables) {
    verifySnapshot();
    List<TableDeclaration> declarations = tables.stream().map(GraphTable::getDeclaration).toList();
    if (declarations.stream().anyMatch(TableDeclaration::isVersioned)) {
      TableVersions declared = getVersions();
      if (snapshot.matchesState(new State(declared.getBookmark(), declared))) {
        return declarations.stream().map(declared::identifyState).toList();
      }
    }
    String bookmark = snapshotId;
    return Collections.nCopies(tables.size(), bookmark == null ? runner.readBookmark() : bookmark);
  }

  @Override
  public void cancel() {
    runner.cancel();
  }

  @Override
  public void close() {
    cancel();
  }

  private void readFragment(
      Neo4jFragment fragment, FragmentArguments arguments, boolean prefersRowList, BatchSink sink) {
    List<CypherStatement> parts = generateStatements(fragment, arguments, prefersRowList);
    List<StatementRead> reads = parts.stream().map(part -> createRead(fragment, part)).toList();
    RowWriter writer = new RowWriter(backend, parts.getFirst().outputs(), sink);
    try {
      List<StatementRead> newReads =
          reads.stream().filter(read -> read.getProvenBookmarks().isEmpty()).toList();
      if (!newReads.isEmpty() && !tryJoinQueuedScans(fragment, newReads)) {
        runReads(fragment, newReads, record -> writer.writeRow((List<?>) record.getFirst()));
      }
      deliverRows(reads.stream().filter(read -> !read.isDelivered()).toList(), writer);
    } finally {
      reads.stream().filter(StatementRead::isDelivered).forEach(snapshot::addRead);
    }
    writer.finish();
  }

  private StatementRead createRead(Neo4jFragment fragment, CypherStatement statement) {
    StatementRead retained =
        retainedState == null ? null : retainedState.results.get(new ReadKey(statement));
    return retained == null
        ? new StatementRead(
            statement,
            !(fragment.plan() instanceof PlanNode.Scan),
            backend.getSmallScans().isSmallScan(fragment, options.plannedFragments()))
        : retained.copyResult();
  }

  /** Concurrent parts need a shorter interval without commits than the whole statement. */
  private List<CypherStatement> generateStatements(
      Neo4jFragment fragment, FragmentArguments arguments, boolean prefersRowList) {
    try {
      return backend.getBookmarks().hasRecentCommit()
          ? CypherGenerator.generateParts(
              fragment.plan(), arguments, prefersRowList, backend.getTableSizes()::choosePartCount)
          : List.of(CypherGenerator.generateStatement(fragment.plan(), arguments, prefersRowList));
    } catch (UnsupportedPushdownException exception) {
      throw new PushdownRejectedException(
          backend.getName(), String.valueOf(exception.getMessage()));
    }
  }

  /**
   * Spares the server the first run of a small scan while others wait for their repeats. Returns
   * whether {@code reads} have got their results in that queue.
   *
   * @throws PushdownRejectedException if only bare scans could share those results
   */
  private boolean tryJoinQueuedScans(Neo4jFragment fragment, List<StatementRead> reads) {
    StatementRead firstRead = reads.getFirst();
    if (!firstRead.isSmallScan() || !backend.getSmallScans().hasBacklog()) {
      return false;
    }
    FragmentHistory history = backend.getFragmentHistory();
    long durationNanos = history.estimateDurationNanos(fragment);
    if (firstRead.isRejectable()) {
      if (backend.getSmallScans().areFasterThan(durationNanos)) {
        throw SnapshotProof.createRejection(backend.getName());
      }
      return false;
    }
    // A repeat cannot stream its rows, and a row list always fits its buffer.
    if (!firstRead.getStatement().isRowList() || durationNanos == Long.MAX_VALUE) {
      return false;
    }
    reads.forEach(read -> read.setExpectedDuration(durationNanos / reads.size()));
    new SnapshotProof(runner, options).proveReads(reads);
    history.recordDuration(fragment, SnapshotProof.sumDurations(reads));
    return true;
  }

  private void runReads(
      Neo4jFragment fragment, List<StatementRead> reads, Consumer<List<?>> recordConsumer) {
    FragmentHistory history = backend.getFragmentHistory();
    TableVersions startVersions = reads.getFirst().isVersioned() ? getVersions() : null;
    String bookmark =
        startVersions == null
            ? runner.chooseBookmark(history.estimateDurationNanos(fragment))
            : startVersions.getBookmark();
    SnapshotProof proof = new SnapshotProof(runner, options);
    proof.borrowConnections(
        reads.size(),
        1,
        RepeatBudget.isShort(history.estimateDurationNanos(fragment)),
        connectionCount ->
            ParallelTasks.runTasks(
                reads.size(),
                connectionCount,
                () -> {},
                index ->
                    reads
                        .get(index)
                        .runStatement(runner, bookmark, startVersions, recordConsumer)));
    // No other fragment depends on the state of a session's only one, so any state will do.
    if (!options.isMultiStatement() && reads.stream().noneMatch(StatementRead::isDelivered)) {
      proof.proveReads(reads);
    }
    history.recordDuration(fragment, SnapshotProof.sumDurations(reads));
  }

  /** Delivers no row if any of {@code reads} throws {@link RowList.OverflowException}. */
  private void deliverRows(List<StatementRead> reads, RowWriter writer) {
    List<List<?>> results = new ArrayList<>(reads.size());
    for (StatementRead read : reads) {
      List<List<?>> records = read.getResult().findRecords();
      if (records == null) {
        // The result has outgrown its buffer during the repeats.
        throw new SnapshotChangedException(backend.getName());
      }
      results.add(
          read.getStatement().isRowList()
              ? RowList.unpackRows(records.getFirst())
              : records.stream().map(List::getFirst).toList());
    }
    reads.forEach(StatementRead::markDelivered);
    results.forEach(rows -> rows.forEach(row -> writer.writeRow((List<?>) row)));
  }

  private synchronized TableVersions getVersions() {
    if (versions == null) {
      versions = TableVersions.readVersions(runner, null);
    }
    return versions;
  }

  private void verifyReads(StatementRunner verifier, SessionOptions verifierOptions) {
    List<StatementRead> reads = snapshot.getReads();
    if (reads.isEmpty()) {
      return;
    }
    State state = new SnapshotProof(verifier, verifierOptions).proveReads(reads);
    if (!snapshot.matchesState(state)) {
      if (retainedState != null && !RepeatBudget.isShort(SnapshotProof.sumDurations(reads))) {
        throw RepeatBudget.createFailure(backend.getName());
      }
      RetainedState next = new RetainedState(snapshot.collectResults(state), state.versions());
      throw new SnapshotChangedException(
          backend.getName(), nextOptions -> new Neo4jSession(backend, nextOptions, next));
    }
    for (StatementRead read : reads) {
      backend
          .getSchemaCheck()
          .checkStatement(
              verifier,
              read.getStatement(),
              new SharedCheck.Reading(state.bookmark(), read.getProvenNanos()));
    }
    snapshotId = state.bookmark();
  }
}
