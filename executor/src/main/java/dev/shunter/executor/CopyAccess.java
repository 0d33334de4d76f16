package dev.shunter.executor;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.SpareConnections;
import dev.shunter.scheduler.queue.SlotRequest;
import dev.shunter.segments.table.BackendAccess;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs the barriers and loads of a backend's copies in its queue, as upkeep. */
record CopyAccess(Backend backend) implements BackendAccess {
  /** A statement of a load keeps about half a core busy in the backend, and half in the planner. */
  private static final int MAXIMUM_LOAD_CONCURRENCY =
      Math.min(8, Runtime.getRuntime().availableProcessors());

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
    return runWideBarrier(flowKey, deadlineNanos, _ -> action.get());
  }

  /** A flow of its own keeps a load from waiting behind the statements that it will replace. */
  @Override
  public <T> T runLoad(long deadlineNanos, Supplier<T> action) {
    return runBarrier(deadlineNanos, deadlineNanos, action);
  }

  /** Leaves half of the connections to queries and barriers. */
  @Override
  public int getLoadConcurrency() {
    return Math.clamp(
        backend.getQueue().getLimits().connectionCount() / 2, 1, MAXIMUM_LOAD_CONCURRENCY);
  }

  @Override
  public <T> T runWideBarrier(
      long flowKey, long deadlineNanos, Function<SpareConnections, T> action) {
    return backend.runInSlot(
        SlotRequest.createUpkeep(flowKey),
        deadlineNanos,
        new CancellationToken(),
        slot -> {
          backend.requireAvailable();
          T result = action.apply(backend.getQueue().getSpareConnections(slot));
          backend.recordResponse(System.nanoTime());
          return result;
        });
  }
}
