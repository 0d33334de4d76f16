package dev.shunter.cluster.storage;

import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.RecordBatch;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Group commit: a thread that writes all waiting batches with one sync. A slow disk therefore
 * delays only this node's acknowledgements, and not its heartbeats or its own statements.
 */
public final class BatchWriter implements Closeable {
  private final BatchLog log;
  private final Executor callbackExecutor;
  private final Consumer<Throwable> failureHandler;
  private final Thread thread;
  private List<Write> writes = new ArrayList<>();
  private @Nullable Truncation truncation;
  private final Queue<CompletableFuture<Void>> pendingGroups = new ArrayDeque<>();
  private boolean isClosed;

  private record Write(RecordBatch batch, Runnable onDurable) {}

  private record Work(List<Write> writes, @Nullable Truncation truncation) {}

  private record Truncation(BatchSet trainedByAll, BatchSet trained) {}

  /** Takes ownership of {@code log}. Nothing is written or acknowledged after a failure. */
  public BatchWriter(BatchLog log, Executor callbackExecutor, Consumer<Throwable> failureHandler) {
    this.log = log;
    this.callbackExecutor = callbackExecutor;
    this.failureHandler = failureHandler;
    thread = Thread.ofPlatform().daemon().name("cluster-disk").start(this::runWriter);
  }

  public synchronized void writeBatch(RecordBatch batch, Runnable onDurable) {
    if (writes.isEmpty()) {
      pendingGroups.add(new CompletableFuture<>());
    }
    writes.add(new Write(batch, onDurable));
    notifyAll();
  }

  /** Completes with the next sync, or at once if no batch is pending. */
  public synchronized CompletableFuture<Void> getOldestWrite() {
    return pendingGroups.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : pendingGroups.element();
  }

  private synchronized CompletableFuture<Void> removeOldestWrite() {
    return pendingGroups.remove();
  }

  /** Truncates after the next write. */
  public synchronized void scheduleTruncation(BatchSet trainedByAll, BatchSet trained) {
    truncation = new Truncation(trainedByAll, trained);
  }

  private synchronized @Nullable Work takeWork() throws InterruptedException {
    while (writes.isEmpty() && !isClosed) {
      wait();
    }
    var work = new Work(writes, truncation);
    writes = new ArrayList<>();
    truncation = null;
    return work.writes().isEmpty() ? null : work;
  }

  private void runWriter() {
    try {
      for (Work work; (work = takeWork()) != null; ) {
        List<Write> group = work.writes();
        log.appendBatches(group.stream().map(Write::batch).toList());
        callbackExecutor.execute(() -> group.forEach(write -> write.onDurable().run()));
        removeOldestWrite().complete(null);
        if (work.truncation() != null) {
          log.truncate(work.truncation().trainedByAll(), work.truncation().trained());
        }
      }
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      failureHandler.accept(e);
    }
  }

  @Override
  public void close() throws IOException {
    synchronized (this) {
      isClosed = true;
      notifyAll();
    }
    try (log) {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
