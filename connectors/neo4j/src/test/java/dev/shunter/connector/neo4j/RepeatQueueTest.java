package dev.shunter.connector.neo4j;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

final class RepeatQueueTest {
  private final RepeatQueue queue = new RepeatQueue();
  private final List<Long> startedDurations = new CopyOnWriteArrayList<>();

  @Test
  void yieldsToShorterRepeatsAndSkipsAnAbortedOne() throws InterruptedException {
    assertThat(queue.enqueue(List.of(), 20)).isTrue();
    Thread longer = startWaiter(30, false);
    startWaiter(10, false);
    startWaiter(1, true).join();

    queue.enqueue(List.of(), 20);
    queue.waitForOwnership(() -> true);
    startedDurations.add(20L);
    queue.release();
    longer.join();

    assertThat(startedDurations).containsExactly(10L, 20L, 30L);
  }

  /** Returns once the new thread waits in the queue. */
  private Thread startWaiter(long durationNanos, boolean isAborted) {
    CompletableFuture<Boolean> arrival = new CompletableFuture<>();
    Runnable abortCheck =
        () -> {
          arrival.complete(true);
          if (isAborted) {
            throw new CancellationException();
          }
        };
    Thread thread =
        Thread.startVirtualThread(
            () -> {
              try {
                queue.enqueue(List.of(), durationNanos);
                queue.waitForOwnership(
                    () -> {
                      abortCheck.run();
                      return true;
                    });
                startedDurations.add(durationNanos);
              } catch (CancellationException _) {
                // The repeat never starts.
              } finally {
                queue.release();
              }
            });
    arrival.join();
    return thread;
  }
}
