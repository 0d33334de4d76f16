package dev.shunter.sandbox.standin;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.pgwire.ResultColumn;
import dev.shunter.pgwire.StatementResult;
import dev.shunter.sandbox.profile.Accounting;
import dev.shunter.sandbox.profile.Profile;
import dev.shunter.sandbox.profile.StandinRuntime;
import dev.shunter.sandbox.profile.StatementRecord.Outcome;
import dev.shunter.sandbox.profile.WorkUnit;
import dev.shunter.sandbox.standin.StatementClassifier.Classification;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a query. A worker streams the rows at the profile's transfer rate, and holds its
 * slot and the end of the result until the operators' modelled time has passed too.
 */
final class QueryRun implements BatchSource {
  private static final Duration INTERRUPT_INTERVAL = Duration.ofMillis(20);
  private static final ExecutorService CATALOG_WORKERS = Executors.newCachedThreadPool();
  private static final ScheduledThreadPoolExecutor TIMER = new ScheduledThreadPoolExecutor(1);
  private static final SqlException ABANDONED =
      new SqlException(SqlState.QUERY_CANCELED, "the result was abandoned");
  private static final SqlException TIMED_OUT =
      new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  private final DuckDBConnection connection;
  private final StandinDatabase database;
  private final StandinRuntime runtime;
  private final PreparedStatement statement;
  private final Classification classification;
  private final long parameterValueCount;
  private final ResultChannel channel = new ResultChannel();
  private final Runnable task = this::runOnWorker;
  private Accounting.@Nullable Entry entry;
  private @Nullable Future<?> timeout;
  private volatile List<ResultColumn> columns = List.of();
  private long rowCount;
  private long startNanos;
  private double costMicros;

  QueryRun(
      StandinDatabase database,
      StandinRuntime runtime,
      DuckDBConnection connection,
      PreparedStatement statement,
      Classification classification,
      long parameterValueCount) {
    this.database = database;
    this.runtime = runtime;
    this.connection = connection;
    this.statement = statement;
    this.classification = classification;
    this.parameterValueCount = parameterValueCount;
  }

  /** Queues the query, and returns when its first rows or its end are available. */
  StatementResult start(long timeoutMillis, CancellationToken cancellation) {
    if (timeoutMillis > 0) {
      timeout = TIMER.schedule(() -> abort(TIMED_OUT), timeoutMillis, TimeUnit.MILLISECONDS);
    }
    if (classification.readsData()) {
      entry = runtime.getAccounting().addStatement(classification.text(), timeoutMillis);
      runtime.getWorkers().execute(task);
    } else {
      CATALOG_WORKERS.execute(task);
    }
    cancellation.addListener(this::abort);
    channel.waitForRows();
    return new StatementResult.Rows(columns, this);
  }

  /** Returns the rows produced so far; the result can be read only once. */
  @Override
  public long getRowCount() {
    return rowCount;
  }

  @Override
  public Iterator<Batch> readBatches() {
    return channel;
  }

  /** Ends the query, and waits until its worker has released the connection. */
  @Override
  public void close() {
    abort(ABANDONED);
    channel.waitUntilFinished();
  }

  private void abort(SqlException reason) {
    if (channel.fail(reason)) {
      if (runtime.getWorkers().remove(task)) {
        finish();
      } else {
        TIMER.execute(this::interruptUntilFinished);
      }
    }
  }

  /** Repeats, because DuckDB forgets an interrupt that arrives before a statement starts. */
  private void interruptUntilFinished() {
    channel.runUnlessFinished(
        () -> {
          DuckDbInterrupter.interruptConnection(connection);
          TIMER.schedule(
              this::interruptUntilFinished, INTERRUPT_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        });
  }

  private void runOnWorker() {
    startNanos = System.nanoTime();
    if (entry != null) {
      entry.markStarted();
    }
    try {
      executeQuery(runtime.getProfile());
    } catch (SQLException exception) {
      channel.fail(DuckDbErrors.translateError(exception));
    } catch (SqlException exception) {
      channel.fail(exception);
    } catch (Throwable exception) {
      channel.fail(new SqlException(SqlState.INTERNAL_ERROR, exception.toString(), exception));
    } finally {
      finish();
    }
  }

  private void executeQuery(Profile profile) throws SQLException, IOException {
    costMicros =
        profile.computeMicros(WorkUnit.STATEMENT, 1)
            + profile.computeMicros(WorkUnit.TRANSFERRED_VALUE, parameterValueCount);
    try (ResultSet rows = statement.executeQuery()) {
      columns = ResultConverter.describeColumns(rows.getMetaData());
      ResultConverter.readRows(
          rows,
          columns,
          batch -> {
            costMicros +=
                profile.computeMicros(
                    WorkUnit.TRANSFERRED_VALUE, (double) batch.rowCount() * columns.size());
            if (batch.isFull()) {
              waitForModelledTime();
            }
            channel.add(batch);
            rowCount += batch.rowCount();
          });
    }
    if (classification.readsData()) {

      costMicros +=
          new CostCalculator(database, connection, profile)
              .computeMicros(OperatorProfiler.readOperatorTree(connection));
      waitForModelledTime();
    }
  }

  private void waitForModelledTime() {
    if (classification.readsData()) {
      channel.sleepUnlessFailed((long) (costMicros * 1000) - (System.nanoTime() - startNanos));
    }
  }

  private void finish() {
    if (timeout != null) {
      timeout.cancel(false);
    }
    if (entry != null) {
      entry.markFinished(classifyOutcome(channel.getFailure()), costMicros, rowCount);
    }
    channel.markFinished();
  }

  private static Outcome classifyOutcome(@Nullable SqlException failure) {
    if (failure == null) {
      return Outcome.COMPLETED;
    }
    if (failure.equals(TIMED_OUT)) {
      return Outcome.TIMED_OUT;
    }
    return failure.getState() == SqlState.QUERY_CANCELED ? Outcome.CANCELLED : Outcome.FAILED;
  }
}
