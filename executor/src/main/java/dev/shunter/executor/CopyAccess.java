package dev.shunter.executor;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.Connector;
import dev.shunter.scheduler.queue.SlotRequest;
import dev.shunter.segments.table.BackendAccess;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs the barriers and loads of a backend's copies in its queue, as upkeep. */
record CopyAccess(Backend backend) implements BackendAccess {
  @Override
  public Connector getConnector() {
    return backend.getConnector();
  }

  @Override
  public void failOnOutage(CompletableFuture<?> task) {
    backend.failOnOutage(task);
  }

  @Override
  public <T> T runBarrier(long flowKey, long deadlineNanos, Supplier<T> action) {
    return runInSlot(flowKey, deadlineNanos, action);
  }

  /** A flow of its own keeps a load from waiting behind the statements that it will replace. */
  @Override
  public <T> T runLoad(long deadlineNanos, Supplier<T> action) {
    return runInSlot(deadlineNanos, deadlineNanos, action);
  }

  private <T> T runInSlot(long flowKey, long deadlineNanos, Supplier<T> action) {
    return backend.runInSlot(
        SlotRequest.createUpkeep(flowKey),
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
