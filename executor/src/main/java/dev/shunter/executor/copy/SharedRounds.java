package dev.shunter.executor.copy;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one round of an action at a time, on its own thread, for all who request one. Thread-safe.
 */
final class SharedRounds {
  private final Runnable action;
  private long currentStartNanos;
  private @Nullable CompletableFuture<Boolean> currentRound;
  private @Nullable CompletableFuture<Boolean> nextRound;

  SharedRounds(Runnable action) {
    this.action = action;
  }

  /**
   * Returns the end of a round that starts after {@code earliestNanos}. The caller may complete it.
   */
  synchronized CompletableFuture<Boolean> requestRound(long earliestNanos) {
    if (currentRound == null) {
      return startRound(new CompletableFuture<>()).copy();
    }
    if (currentStartNanos - earliestNanos > 0) {
      return currentRound.copy();
    }
    if (nextRound == null) {
      nextRound = new CompletableFuture<>();
    }
    return nextRound.copy();
  }

  private CompletableFuture<Boolean> startRound(CompletableFuture<Boolean> round) {
    currentRound = round;
    currentStartNanos = System.nanoTime();
    Thread.startVirtualThread(
        () -> {
          try {
            action.run();
          } finally {
            round.complete(true);
            finishRound();
          }
        });
    return round;
  }

  private synchronized void finishRound() {
    currentRound = nextRound == null ? null : startRound(nextRound);
    nextRound = null;
  }
}
