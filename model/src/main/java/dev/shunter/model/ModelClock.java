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
    return anchorTime + 1 + TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - anchorNanos);
  }
}
