package dev.shunter.segments.table;

import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.SpareConnections;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** How the store reaches a backend. Thread-safe. */
public interface BackendAccess {
  Connector getConnector();

  /** Fails {@code task} with HV00N if the backend is or becomes unavailable before it completes. */
  void failOnOutage(CompletableFuture<?> task);

  /**
   * Runs {@code action} in a slot of the backend, or throws if it gets none by the deadline.
   *
   * @param flowKey equal for the barriers that may wait for each other, and share a duration
   */
  <T> T runBarrier(long flowKey, long deadlineNanos, Supplier<T> action);

  /** As {@link #runBarrier}, for an action that may borrow further connections. */
  default <T> T runWideBarrier(
      long flowKey, long deadlineNanos, Function<SpareConnections, T> action) {
    return runBarrier(flowKey, deadlineNanos, () -> action.apply(SpareConnections.NONE));
  }

  /** As {@link #runBarrier}, for an action of any duration. */
  <T> T runLoad(long deadlineNanos, Supplier<T> action);

  /** Returns how many statements the load of one table may run at present. */
  default int getLoadConcurrency() {
    return 1;
  }

  default TaskScheduler getScheduler() {
    return SystemScheduler.INSTANCE;
  }

  default CopySource getCopySource() {
    return Objects.requireNonNull(getConnector().findCopySource());
  }
}
