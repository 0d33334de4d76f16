package dev.shunter.model;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures model time: milliseconds that continue from the newest entry of the model at the rate of
 * a monotonic clock. No wall clock affects it, and it stands still while all planners are stopped.
 * Thread-safe.
 */
public final class ModelClock {
  private final LongSupplier nanoClock;
  private long anchorTime = -1;
  private long anchorNanos;

  public ModelClock(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Returns a time after that of every entry of {@code model}. */
  public synchronized long getTime(Model model) {
    long nanos = nanoClock.getAsLong();
    if (model.time() != anchorTime) {
      anchorTime = model.time();
      anchorNanos = nanos;
    }
    return anchorTime + 1 + TimeUnit.NANOSECONDS.toMillis(nanos - anchorNanos);
  }
}
