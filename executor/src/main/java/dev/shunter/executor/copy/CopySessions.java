package dev.shunter.executor.copy;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.BackgroundMeter;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.UnloadedDuration;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.vector.Batch;
import dev.shunter.executor.batch.Batches;
import dev.shunter.scheduler.queue.SiteQueue;
import dev.shunter.scheduler.queue.Slot;
import dev.shunter.scheduler.queue.SlotRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the statements that load and validate copies, which belong to no query. Thread-safe. */
final class CopySessions {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopySessions.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final SlotRequest SLOT_REQUEST =
      new SlotRequest("", 0, Duration.ofMillis(10).toNanos(), false);

  private final Connector connector;
  private final SiteQueue queue;

  CopySessions(Connector connector, SiteQueue queue) {
    this.connector = connector;
    this.queue = queue;
  }

  /** Tests whether a session gets a slot even if the executions that wait for it hold slots. */
  boolean canBeAwaited() {
    return queue.hasReserve();
  }

  /**
   * Runs {@code action} in a slot and a session. A failure concerns no query, since each can run
   * its own statements.
   *
   * @param duration receives the duration of a successful action
   * @return the cost in nanoseconds, without queueing unless the action failed
   */
  long runSession(
      boolean isMultiStatement, UnloadedDuration duration, Consumer<BackendSession> action) {
    Slot slot = Objects.requireNonNull(queue.acquire(SLOT_REQUEST, new CompletableFuture<>()));
    long startNanos = System.nanoTime();
    SessionOptions options =
        new SessionOptions(
            isMultiStatement, 1, startNanos + TIMEOUT.toNanos(), queue.getSpareConnections(slot));
    try (BackendSession session = connector.openSession(options)) {
      Future<?> timeout = Timeouts.scheduleAction(session::cancel, TIMEOUT.toNanos());
      queue.startStatement(slot);
      try {
        BackgroundMeter.runTask(() -> action.accept(session));
      } finally {
        timeout.cancel(false);
        queue.finishStatement(slot, false);
      }
      duration.addSample(System.nanoTime() - startNanos);
      return duration.getNanos();
    } catch (SqlException exception) {
      LOGGER.debug("Could not load or validate a table copy", exception);
      return System.nanoTime() - startNanos;
    } finally {
      queue.release(slot);
    }
  }

  /** Reads all rows, or throws 54000 if they are too many or exceed {@code byteLimit}. */
  Batch readTable(
      BackendSession session, Table table, List<Integer> columnIndexes, long byteLimit) {
    Scan scan = Plans.createScan(table, columnIndexes);
    List<Batch> batches = new ArrayList<>();
    AtomicLong rowCount = new AtomicLong();
    AtomicLong byteCount = new AtomicLong();
    session.executeFragment(
        Objects.requireNonNull(connector.prepareFragment(scan)),
        FragmentArguments.NONE,
        batch -> {
          if (rowCount.addAndGet(batch.rowCount()) > BackendSession.MAXIMUM_VERSIONED_ROW_COUNT
              || byteCount.addAndGet(TableCopy.estimateByteCount(batch)) > byteLimit) {
            throw new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED, "table " + table + " is too large for a copy");
          }
          batches.add(batch);
        });
    return batches.isEmpty()
        ? Batches.createEmpty(scan.columns().stream().map(Column::type).toList())
        : Batches.concatenate(batches);
  }
}
