package dev.shunter.core.concurrent;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Counts how often an action could have noticed a cancellation. */
public final class CountingMeter extends WorkMeter {
  private int checkCount;

  private CountingMeter() {}

  public static int countChecks(Supplier<@Nullable Object> action) {
    CountingMeter meter = new CountingMeter();
    meter.runAsCurrent(action);
    return meter.checkCount;
  }

  @Override
  public void checkLimits() {
    checkCount++;
  }
}
