package dev.shunter.segments.table;

import dev.shunter.core.concurrent.BackgroundMeter;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.BatchSink;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A statement on behalf of a table's copy.
 *
 * @param stallTimeoutNanos how long it may wait for a slot, and for each batch
 * @param deadlineNanos the {@link System#nanoTime} at which it fails in any case
 */
record LoadStatement(
    TableCopy copy,
    PlanNode fragment,
    long stallTimeoutNanos,
    long deadlineNanos,
    CancellationToken cancellation) {

  PreparedFragment prepareFragment() {
    PreparedFragment prepared = copy.backend.getConnector().prepareFragment(fragment);
    if (prepared == null) {
      throw new PushdownRejectedException(copy.getTable().backend(), "the statement of a load");
    }
    return prepared;
  }

  long computeSlotDeadlineNanos() {
    long nowNanos = System.nanoTime();
    return nowNanos + Math.min(stallTimeoutNanos, deadlineNanos - nowNanos);
  }

  /** Runs the statement in a slot, and returns what {@code finisher} reads from its session. */
  <S extends BackendSession, T> T runStatement(
      Function<SessionOptions, S> opener, BatchSink sink, Function<S, T> finisher) {
    return runStatement(prepareFragment(), opener, sink, finisher);
  }

  /** Runs {@code prepared} in place of the fragment. */
  <S extends BackendSession, T> T runStatement(
      PreparedFragment prepared,
      Function<SessionOptions, S> opener,
      BatchSink sink,
      Function<S, T> finisher) {
    return copy.backend.runLoad(
        computeSlotDeadlineNanos(),
        () -> {
          try (S session = opener.apply(new SessionOptions(false, 1, deadlineNanos));
              StallTimer timer =
                  new StallTimer(session::cancel, stallTimeoutNanos, deadlineNanos)) {
            BatchSink timedSink =
                batch -> {
                  sink.accept(batch);
                  timer.recordProgress();
                };
            Consumer<SqlException> listener = _ -> session.cancel();
            cancellation.addListener(listener);
            try {
              BackgroundMeter.runTask(
                  () -> session.executeFragment(prepared, FragmentArguments.NONE, timedSink));
              return finisher.apply(session);
            } finally {
              cancellation.removeListener(listener);
            }
          }
        });
  }
}
