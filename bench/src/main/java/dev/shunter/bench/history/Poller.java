package dev.shunter.bench.history;

import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Repeats an action in the background. The action also runs once more on close. */
public final class Poller implements AutoCloseable {
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final Runnable poll;

  public Poller(String purpose, Duration interval, Tasks.Action action) {
    poll =
        () -> {
          try {
            Tasks.runStep(purpose, action);
          } catch (SandboxException e) {
            System.out.println("warning: " + e.getMessage());
          }
        };
    executor.scheduleWithFixedDelay(poll, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Runs the action on the calling thread. */
  public void pollNow() {
    poll.run();
  }

  @Override
  public void close() {
    executor.close();
    poll.run();
  }
}
