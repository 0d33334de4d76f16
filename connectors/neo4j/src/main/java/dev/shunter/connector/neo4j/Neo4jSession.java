package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.cypher.RowList;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.NativeFragment;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.RowEstimates;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.BatchSink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** The statements of one attempt. A subclass makes them see one committed state. */
abstract sealed class Neo4jSession implements StateSession
    permits BookmarkSession, ChangeLogSession {
  /** After a cancellation, nothing else ends the verification. */
  private static final long VERIFICATION_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** Counts from the count store, each of which is an upper bound of a table's rows. */
  record StoreCount(String text) implements PreparedFragment {
    @Override
    public String getNativeText() {
      return text;
    }
  }

  final Neo4jBackend backend;
  final SessionOptions options;
  final StatementRunner runner;

  /** The tables that {@link #readStates} reports. */
  final List<Table> copiedTables;

  private final Semaphore connectionPermits;

  Neo4jSession(Neo4jBackend backend, SessionOptions options, List<Table> copiedTables) {
    this.backend = backend;
    this.options = options;
    this.copiedTables = copiedTables;
    runner = new StatementRunner(backend, options.deadlineNanos());
    connectionPermits = new Semaphore(options.connectionCount());
  }

  /** Delivers no row if it throws {@link RowList.OverflowException}. */
  abstract void readFragment(
      Neo4jFragment fragment, FragmentArguments arguments, boolean prefersRowList, BatchSink sink);

  abstract void verifyReads(StatementRunner verifier, SessionOptions verifierOptions);

  @Override
  public final void executeFragment(
      PreparedFragment prepared, FragmentArguments arguments, BatchSink sink) {
    if (prepared instanceof StoreCount(String text)) {
      List<Long> counts = new ArrayList<>();
      runner.runStatement(
          text, Map.of(), null, false, (row, _) -> counts.add((Long) row.getFirst()));
      sink.accept(RowEstimates.createBatch(Collections.min(counts)));
      return;
    }
    if (prepared instanceof NativeFragment nativeFragment) {
      NativeStatements.runQuery(runner, nativeFragment, arguments, sink);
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
    } catch (UnsupportedPushdownException exception) {
      throw new PushdownRejectedException(
          backend.getName(), String.valueOf(exception.getMessage()));
    } finally {
      connectionPermits.release();
    }
    history.recordResult(fragment, rowCount.get(), byteCount.get());
  }

  @Override
  public final void verifySnapshot() {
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
          ? SnapshotChangedException.createNonRetryable(
              backend.getName(), "the rows that caused an error could not be verified in time")
          : exception;
    }
  }

  @Override
  public final void cancel() {
    runner.cancel();
  }

  @Override
  public final void close() {
    cancel();
  }
}
