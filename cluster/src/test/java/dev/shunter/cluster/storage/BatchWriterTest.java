package dev.shunter.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.RecordBatch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchWriterTest {
  /** HIST721. The probe of the disk awaits this future, and so must not measure two syncs. */
  @Test
  void reportsProgressBeforeAQueuedGroupIsWritten(@TempDir Path directory) throws Exception {
    var startedSyncs = new Semaphore(0);
    var allowedSyncs = new Semaphore(0);
    Executor slowSync =
        _ -> {
          startedSyncs.release();
          allowedSyncs.acquireUninterruptibly();
        };
    try (var writer = new BatchWriter(new BatchLog(directory, Runnable::run), slowSync, _ -> {})) {
      try {
        assertThat(writer.getOldestWrite()).isDone();
        writer.writeBatch(createBatch(0), () -> {});
        startedSyncs.acquire();
        writer.writeBatch(createBatch(1), () -> {});
        CompletableFuture<Void> progress = writer.getOldestWrite();
        assertThat(progress).isNotDone();

        allowedSyncs.release();

        assertThat(progress).succeedsWithin(Duration.ofSeconds(60));
        assertThat(writer.getOldestWrite()).isNotDone();
      } finally {
        allowedSyncs.release(2);
      }
    }
  }

  private static RecordBatch createBatch(long sequence) {
    return new RecordBatch(new BatchId(7, sequence), 1, List.of(new byte[1]));
  }
}
