package dev.shunter.server.session;

import dev.shunter.core.concurrent.Timeouts;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Measures how long a virtual thread that is woken waits for a carrier. A query's own times book
 * that delay under whatever it had waited for. It costs nothing while nobody reads it. Thread-safe.
 */
final class SchedulingDelay {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();
  private static final int MEAN_SAMPLE_COUNT = 4;

  private final VirtualThreadSchedulerMXBean scheduler =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private final AtomicBoolean isProbing = new AtomicBoolean();
  private volatile long meanNanos;

  /** Returns the mean of the latest probes, and requests the next one. */
  long getNanos() {
    if (!isProbing.get() && isProbing.compareAndSet(false, true)) {
      // A virtual thread would submit the probe to its own carrier, ahead of the sockets' threads.
      var _ = Timeouts.scheduleAction(this::startProbe, PROBE_INTERVAL_NANOS);
    }
    return meanNanos;
  }

  private void startProbe() {
    // Without a queue, other processes cause any delay, and fewer queries would not lower it.
    if (scheduler.getQueuedVirtualThreadCount() < scheduler.getParallelism()) {
      finishProbe(0);
      return;
    }
    long startNanos = System.nanoTime();
    Thread.startVirtualThread(() -> finishProbe(System.nanoTime() - startNanos));
  }

  /** Only one probe runs at a time. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  private void finishProbe(long delayNanos) {
    meanNanos += (delayNanos - meanNanos) / MEAN_SAMPLE_COUNT;
    isProbing.set(false);
  }
}
