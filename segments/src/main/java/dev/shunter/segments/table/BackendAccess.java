package dev.shunter.segments.table;

import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.CopySource;
import java.util.Objects;
import java.util.function.Supplier;

/** How the store reaches a backend. Thread-safe. */
public interface BackendAccess {
  Connector getConnector();

  /**
   * Runs {@code action} in one of the backend's slots.
   *
   * @param expectedNanos the action's size in the backend's queue
   * @throws dev.shunter.core.error.SqlException if there is no slot by {@code deadlineNanos}
   */
  <T> T runInSlot(long expectedNanos, long deadlineNanos, Supplier<T> action);

  default CopySource getCopySource() {
    return Objects.requireNonNull(getConnector().findCopySource());
  }
}
