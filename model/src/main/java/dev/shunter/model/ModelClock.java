package dev.shunter.model;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures model time, in milliseconds since 1970. It continues from the newest entry of the model
 * at the rate of a monotonic clock, and catches up with a wall clock that is ahead. A jump of a
 * wall clock thus never makes it stand still or go back. Thread-safe.
 */
public final class ModelClock {
  private final LongSupplier nanoClock;
  private final LongSupplier wallClock;
  private long anchorTime = -1;
  private long anchorNanos;

  public ModelClock() {
    this(System::nanoTime, System::currentTimeMillis);
  }

  ModelClock(LongSupplier nanoClock, LongSupplier wallClock) {
    this.wallClock = wallClock;
    this.nanoClock = nanoClock;
  }

  /** Continues from the time of {@code model}, unless the clock already does. */
  public synchronized void observeModel(Model model) {
    if (model.time() != anchorTime) {
      anchorTime = model.time();
      anchorNanos = nanoClock.getAsLong();
    }
  }

  /** Returns a time after that of every entry of {@code model}. */
  public synchronized long getTime(Model model) {
    observeModel(model);
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - anchorNanos);
    return Math.max(wallClock.getAsLong(), anchorTime + 1 + elapsedMillis);
  }
}
