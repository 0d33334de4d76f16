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
}
