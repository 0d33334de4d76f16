package dev.shunter.connector.neo4j;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.connector.RepeatTimeBudget;
import java.util.ArrayList;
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
    assertThat(queue.enqueue("owner", List.of(), 20)).isTrue();
    Thread longer = startWaiter("longer", 30, false);
    startWaiter("shorter", 10, false);
    startWaiter("aborted", 1, true).join();

    queue.enqueue("owner", List.of(), 20);
    queue.waitForOwnership(() -> true);
    startedDurations.add(20L);
    queue.release();
    longer.join();

    assertThat(startedDurations).containsExactly(10L, 20L, 30L);
  }

  /** Each query waits twice: in its own statement, and with its hedge in a shared one. */
  @Test
  void countsEachWaitingQueryOnce() throws InterruptedException {
    queue.enqueue("owner", List.of(), 0);
    List<Thread> waiters = new ArrayList<>();
    for (int index = 0; index < 64; index++) {
      RepeatTimeBudget query = new RepeatTimeBudget();
      for (RepeatTimeBudget budget :
          List.of(query, RepeatTimeBudget.createShared(List.of(query)))) {
        assertThat(queue.isFullFor(budget.getQueryKey())).as("query %d", index).isFalse();
        waiters.add(startWaiter(budget.getQueryKey(), 1, false));
      }
    }
    assertThat(queue.isFullFor(new RepeatTimeBudget().getQueryKey())).isTrue();

    queue.release();
    for (Thread waiter : waiters) {
      waiter.join();
    }
    assertThat(startedDurations).hasSize(128);
  }

  /** Returns once the new thread waits in the queue. */
  private Thread startWaiter(Object queryKey, long durationNanos, boolean isAborted) {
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
                queue.enqueue(queryKey, List.of(), durationNanos);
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
