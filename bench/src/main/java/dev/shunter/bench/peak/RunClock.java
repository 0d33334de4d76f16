package dev.shunter.bench.peak;

import dev.shunter.bench.workload.WorkloadClock;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The clock of one run, which is 0 until the run starts. */
final class RunClock implements WorkloadClock {
  private volatile WorkloadClock current = STOPPED;

  /** Without {@code writes}, the clocks of the write streams stay at 0. */
  void startRun(@Nullable WriteLoad writes) {
    long startNanos = System.nanoTime();
    WorkloadClock streams = writes == null ? STOPPED : writes::getCommittedSeconds;
    current =
        name ->
            name.equals(RUN)
                ? TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos)
                : streams.getSeconds(name);
  }

  @Override
  public long getSeconds(String name) {
    return current.getSeconds(name);
  }
}
