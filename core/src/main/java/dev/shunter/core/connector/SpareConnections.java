package dev.shunter.core.connector;

import java.util.function.IntConsumer;

/** Lends a backend's free connections to a statement that finds more work than was predicted. */
@FunctionalInterface
public interface SpareConnections {
  SpareConnections NONE = (_, action) -> action.accept(0);

  /**
   * Runs {@code action} with the number of further connections that it may use, from 0 to {@code
   * desiredCount}. Never waits for one.
   */
  void borrowConnections(int desiredCount, IntConsumer action);

  /**
   * As {@link #borrowConnections}, but ahead of waiting statements. For short work that would have
   * to be repeated if it ran serially.
   */
  default void borrowWithPriority(int desiredCount, IntConsumer action) {
    borrowConnections(desiredCount, action);
  }

  /**
   * Lets others use the session's connections during {@code wait}. The session gets them back at
   * once, so the wait must end only when another session stops using its own.
   */
  default void lendOwnConnections(Runnable wait) {
    wait.run();
  }
}
