package dev.shunter.executor;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.Connector;
import dev.shunter.scheduler.queue.SlotRequest;
import dev.shunter.segments.table.BackendAccess;
import java.util.function.Supplier;

/** Runs the barriers and loads of a backend's copies in its queue, on behalf of no user. */
record CopyAccess(Backend backend) implements BackendAccess {
  @Override
  public Connector getConnector() {
    return backend.getConnector();
  }

  @Override
  public <T> T runInSlot(long expectedNanos, long deadlineNanos, Supplier<T> action) {
    SlotRequest request =
        new SlotRequest("", Long.highestOneBit(expectedNanos), expectedNanos, false);
    return backend.runInSlot(
        request,
        deadlineNanos,
        new CancellationToken(),
        _ -> {
          backend.requireAvailable();
          T result = action.get();
          backend.recordResponse(System.nanoTime());
          return result;
        });
  }
}
