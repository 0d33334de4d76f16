package dev.shunter.cluster.runtime;

import dev.shunter.cluster.protocol.Ticks;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for a condition on the state of a replica. */
public final class Polling {
  private Polling() {}

  /** Waits for a replica's status, which changes once per tick at most. */
  public static void waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    waitUntil(condition, timeout, Ticks.INTERVAL);
  }

  /** Returns when {@code condition} holds or the timeout has passed. */
  static void waitUntil(BooleanSupplier condition, Duration timeout, Duration pollInterval)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()
        && Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) < 0) {
      Thread.sleep(pollInterval);
    }
  }
}
