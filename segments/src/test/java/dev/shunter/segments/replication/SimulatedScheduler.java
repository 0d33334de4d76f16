package dev.shunter.segments.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import dev.shunter.segments.table.TaskScheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/** Runs one task or action at a time, in simulated time and in an order that a seed decides. */
public final class SimulatedScheduler implements TaskScheduler {
  public static final long MILLISECOND = Duration.ofMillis(1).toNanos();

  private record Event(long nanos, long sequence, Runnable action) {}

  public final SplittableRandom random;

  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
  private final Semaphore loopTurn = new Semaphore(0);
  private Semaphore runningTaskTurn;
  private Throwable failure;
  private long nowNanos;
  private long sequence;
  private int taskCount;

  public SimulatedScheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Runs {@code main} as a task, and then all that remains. Throws the first failure of any. */
  public void runUntilIdle(Runnable main) {
    startTask(main);
    CompletableFuture.runAsync(this::runEvents, Thread::startVirtualThread).join();
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
    }
    assertThat(taskCount).as("tasks that wait forever").isZero();
  }

  /** Returns a duration of up to {@code nanos}, and rarely of 30 times that. */
  public long drawNanos(long nanos) {
    return random.nextLong(1 + (random.nextInt(40) == 0 ? 30 * nanos : nanos));
  }

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public Future<?> scheduleAction(Runnable action, long delayNanos) {
    CompletableFuture<Boolean> timer = new CompletableFuture<>();
    events.add(
        new Event(
            nowNanos + delayNanos,
            sequence++,
            () -> {
              if (timer.complete(true)) {
                action.run();
              }
            }));
    return timer;
  }

  @Override
  public void startTask(Runnable task) {
    Semaphore turn = new Semaphore(0);
    taskCount++;
    Thread.startVirtualThread(
        () -> {
          turn.acquireUninterruptibly();
          runCatching(task);
          taskCount--;
          loopTurn.release();
        });
    scheduleTurn(turn);
  }

  /** Returns a future that completes when {@code task} has ended. */
  CompletableFuture<Void> forkTask(Runnable task) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    startTask(
        () -> {
          runCatching(task);
          end.complete(null);
        });
    return end;
  }

  @Override
  public void pauseTask(long nanos) {
    CompletableFuture<Boolean> signal = new CompletableFuture<>();
    var _ = scheduleAction(() -> signal.complete(true), nanos);
    waitForSignal(signal);
  }

  @Override
  public void waitForSignal(CompletableFuture<?> signal) {
    Semaphore turn = Objects.requireNonNull(runningTaskTurn, "an action must not block");
    var _ = signal.thenRun(() -> scheduleTurn(turn));
    loopTurn.release();
    turn.acquireUninterruptibly();
  }

  boolean hasFailed() {
    return failure != null;
  }

  private void scheduleTurn(Semaphore turn) {
    var _ =
        scheduleAction(
            () -> {
              runningTaskTurn = turn;
              turn.release();
              loopTurn.acquireUninterruptibly();
              runningTaskTurn = null;
            },
            drawNanos(MILLISECOND / 20));
  }

  private void runEvents() {
    while (events.poll() instanceof Event event) {
      nowNanos = event.nanos;
      runCatching(event.action);
    }
  }

  private void runCatching(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error exception) {
      failure = failure == null ? exception : failure;
    }
  }
}
