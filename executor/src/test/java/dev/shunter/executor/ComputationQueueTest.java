package dev.shunter.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.ParallelTasks;
import dev.shunter.core.concurrent.WorkMeter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A connector's threads take CPU slots for their computations. */
final class ComputationQueueTest {
  private final AtomicInteger runningCount = new AtomicInteger();
  private final AtomicInteger peakCount = new AtomicInteger();

  @Test
  void limitsTheComputationsOfBlockingThreads(@TempDir Path directory) {
    var executor = new QueryExecutor(new ExecutorOptions(1 << 26, 1 << 26, directory, 1 << 26, 1));
    executor.runMetered(
        "analyst",
        new CancellationToken(),
        System.nanoTime() + Duration.ofMinutes(5).toNanos(),
        () -> {
          // The first slice of a statement needs no slot.
          WorkMeter.getCurrent().runBlocking(this::runComputation);
          WorkMeter.getCurrent()
              .runBlocking(() -> ParallelTasks.runTasks(32, 8, () -> {}, _ -> runComputation()));
          return true;
        });
    assertThat(peakCount.get()).isBetween(1, 2);
  }

  private void runComputation() {
    WorkMeter.getCurrent()
        .runComputation(
            () -> {
              peakCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
              long endNanos = System.nanoTime() + Duration.ofMillis(5).toNanos();
              while (System.nanoTime() - endNanos < 0) {
                Thread.onSpinWait();
              }
              return runningCount.decrementAndGet();
            });
  }
}
