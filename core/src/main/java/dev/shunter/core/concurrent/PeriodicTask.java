package dev.shunter.core.concurrent;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats an action on its own platform thread, also after the action has failed. */
public final class PeriodicTask implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTask.class);

  private final String name;
  private final ScheduledExecutorService scheduler;

  public PeriodicTask(String name) {
    this.name = name;
    scheduler =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name(name).daemon().factory());
  }

  /** Runs {@code action} with a pause of {@code interval} before each run. */
  public void start(Duration interval, Runnable action) {
    long nanos = interval.toNanos();
    scheduler.scheduleWithFixedDelay(() -> runAction(action), nanos, nanos, TimeUnit.NANOSECONDS);
  }

  private void runAction(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error exception) {
      LOGGER.error("Task {} failed", name, exception);
    }
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
  }
}
