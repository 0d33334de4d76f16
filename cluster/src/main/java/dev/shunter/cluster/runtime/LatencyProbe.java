package dev.shunter.cluster.runtime;

import dev.shunter.cluster.NoQuorumException;
import java.time.Duration;

/**
 * Runs an empty statement four times per second, on a virtual thread as clients' statements are.
 * Its latency shows the node's CPU queue and network, whatever queries its clients send.
 */
public final class LatencyProbe implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(250);

  private final Thread thread;
  private volatile long dueNanos = System.nanoTime();
  private volatile long lastLatencyNanos;

  public LatencyProbe(Runnable statement) {
    thread =
        Thread.ofVirtual()
            .name("cluster-latency-probe")
            .unstarted(() -> repeatStatement(statement));
  }

  public void start() {
    thread.start();
  }

  /** Returns the last statement's latency, or the current one's if that is already higher. */
  public long getLatencyNanos() {
    return Math.max(lastLatencyNanos, System.nanoTime() - dueNanos);
  }

  private void repeatStatement(Runnable statement) {
    while (true) {
      dueNanos = System.nanoTime() + INTERVAL.toNanos();
      try {
        Thread.sleep(INTERVAL);
        statement.run();
        lastLatencyNanos = System.nanoTime() - dueNanos;
      } catch (NoQuorumException _) {
        lastLatencyNanos = 0;
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
