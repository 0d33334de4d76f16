package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.wire.WireSession;
import dev.shunter.connector.postgresql.wire.WireSession.RunOptions;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;

/** Runs statements concurrently into one sink. The first failure stops all and is rethrown. */
final class ParallelScan {
  private final WireSession session;
  private final RunOptions options;
  private final BatchSink sink;
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();

  ParallelScan(WireSession session, RunOptions options, BatchSink sink) {
    this.session = session;
    this.options = options;
    this.sink = sink;
  }

  void runStatements(List<WireStatement> statements) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      WorkMeter meter = WorkMeter.getCurrent();
      statements.forEach(
          statement -> threads.execute(() -> meter.runForked(() -> runStatement(statement))));
    }
    throwFirstFailure();
  }

  private void runStatement(WireStatement statement) {
    try {
      session.runStatement(statement, options, this::deliverBatch);
    } catch (RuntimeException | Error failure) {
      firstFailure.compareAndSet(null, failure);
    }
  }

  private synchronized void deliverBatch(Batch batch) {
    throwFirstFailure();
    try {
      sink.accept(batch);
    } catch (RuntimeException failure) {
      firstFailure.compareAndSet(null, failure);
      throw failure;
    }
  }

  private void throwFirstFailure() {
    switch (firstFailure.get()) {
      case RuntimeException exception -> throw exception;
      case Error error -> throw error;
      case null, default -> {}
    }
  }
}
