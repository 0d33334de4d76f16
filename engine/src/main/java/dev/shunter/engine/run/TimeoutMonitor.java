package dev.shunter.engine.run;

import dev.shunter.engine.execution.Attempt;
import dev.shunter.executor.ExecutionStatistics;
import dev.shunter.executor.FragmentStatistics;
import dev.shunter.planner.fallback.PlanSequence;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Checks the timeouts of running queries. One scan per tick costs less than one timer per query.
 */
final class TimeoutMonitor implements AutoCloseable {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A check that has thrown, which its thread logs, is repeated after this delay. */
  private static final long FAILURE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int FALLBACK_THREAD_COUNT = 4;

  /** The longest delay of a tick is remembered for one to two of these intervals. */
  private static final long DELAY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Set<Registration> registrations = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService ticker =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("plan-timeouts").daemon().factory());

  /** Platform threads, since a virtual one waits for a carrier behind all queries. */
  private final ExecutorService fallbackChecker =
      Executors.newFixedThreadPool(
          FALLBACK_THREAD_COUNT,
          Thread.ofPlatform().name("fallback-timeouts-", 0).daemon().factory());

  private final ExecutorService primaryChecker = Executors.newVirtualThreadPerTaskExecutor();

  private volatile long tickDelayNanos;
  private long intervalDelayNanos;
  private long intervalStartNanos = System.nanoTime();
  private long lastTickNanos = System.nanoTime();

  /** One query, which is monitored until this is closed. */
  final class Registration implements AutoCloseable {
    private final PlanSequence sequence;
    private final Attempt attempt;
    private final Executor meter;
    private volatile long checkNanos;
    private volatile boolean isChecking;
    private volatile boolean isFallbackRunning;

    private Registration(PlanSequence sequence, Attempt attempt, Executor meter) {
      this.meter = meter;
      this.sequence = sequence;
      this.attempt = attempt;
      isFallbackRunning = sequence.isFallbackRunning();
      checkNanos = System.nanoTime() + sequence.getCheckDelayNanos(measureProgress());
    }

    @Override
    public void close() {
      registrations.remove(this);
    }

    private void checkTimeout() {
      long delayNanos = FAILURE_DELAY_NANOS;
      try {
        PlanSequence.Progress progress = measureProgress();
        sequence.setTimerDelay(tickDelayNanos);
        sequence.checkTimeout(progress);
        isFallbackRunning = sequence.isFallbackRunning();
        // A stop has no effect between two runs of an attempt, so it is repeated at every tick.
        boolean isStopping = sequence.stopIfReplaced(attempt::abandonRun);
        delayNanos = isStopping ? 0 : sequence.getCheckDelayNanos(progress);
      } finally {
        checkNanos = System.nanoTime() + delayNanos;
        isChecking = false;
      }
    }

    private PlanSequence.Progress measureProgress() {
      if (!(attempt.getRunningPlan() instanceof Attempt.RunningPlan running)) {
        return new PlanSequence.Progress(sequence.getStep().plan(), 0, List.of(), null);
      }
      ExecutionStatistics statistics = running.getStatistics();
      FragmentStatistics slowest = null;
      List<Statement> unfinished = new ArrayList<>();
      for (FragmentStatistics fragment : statistics.fragments()) {
        if (!fragment.isComplete()) {
          unfinished.add(running.plan().getStatement(fragment.fragmentId()));
        }
        if (fragment.runningNanos() > 0
            && (slowest == null || sumExecutionNanos(fragment) > sumExecutionNanos(slowest))) {
          slowest = fragment;
        }
      }
      return new PlanSequence.Progress(
          running.plan(),
          computeExecutionNanos(
              statistics,
              System.nanoTime() - running.startNanos(),
              sequence.getStep().isFallback()),
          unfinished,
          slowest == null ? null : running.plan().getStatement(slowest.fragmentId()));
    }
  }

  TimeoutMonitor() {
    var _ =
        ticker.scheduleWithFixedDelay(
            this::startDueChecks, TICK_NANOS, TICK_NANOS, TimeUnit.NANOSECONDS);
  }

  /** {@code meter} runs the checks that may search plans, on the calling thread. */
  Registration registerQuery(PlanSequence sequence, Attempt attempt, Executor meter) {
    var registration = new Registration(sequence, attempt, meter);
    registrations.add(registration);
    return registration;
  }

  /** Returns the longest recent delay of a tick. */
  long getTickDelayNanos() {
    return tickDelayNanos;
  }

  @Override
  public void close() {
    ticker.close();
    primaryChecker.close();
    fallbackChecker.shutdownNow();
  }

  private void startDueChecks() {
    long nowNanos = System.nanoTime();
    recordTick(nowNanos);
    for (Registration registration : registrations) {
      if (!registration.isChecking && nowNanos - registration.checkNanos >= 0) {
        registration.isChecking = true;
        // Only a fallback must end on time, and only the check of a primary run searches plans.
        if (registration.isFallbackRunning) {
          fallbackChecker.execute(registration::checkTimeout);
        } else {
          primaryChecker.execute(() -> registration.meter.execute(registration::checkTimeout));
        }
      }
    }
  }

  private void recordTick(long nowNanos) {
    if (nowNanos - intervalStartNanos > DELAY_INTERVAL_NANOS) {
      intervalStartNanos = nowNanos;
      tickDelayNanos = intervalDelayNanos;
      intervalDelayNanos = 0;
    }
    intervalDelayNanos = Math.max(intervalDelayNanos, nowNanos - lastTickNanos - TICK_NANOS);
    tickDelayNanos = Math.max(tickDelayNanos, intervalDelayNanos);
    lastTickNanos = nowNanos;
  }

  /**
   * Returns a run's time without its waits, which is 0 while it only waits for slots. The delays
   * inside the planner stay part of a fallback's time: its waits raise the lower bound, and the
   * best-known plan need not have had those.
   */
  static long computeExecutionNanos(
      ExecutionStatistics statistics, long elapsedNanos, boolean isFallback) {
    long statementNanos = 0;
    long waitNanos = 0;
    boolean hasRunningStatement = false;
    boolean isComplete = true;
    for (FragmentStatistics fragment : statistics.fragments()) {
      statementNanos += sumExecutionNanos(fragment);
      waitNanos += fragment.slotWaitNanos();
      hasRunningStatement |= fragment.runningNanos() > 0;
      isComplete &= fragment.isComplete();
    }
    long nanos =
        hasRunningStatement
            ? Math.min(elapsedNanos, statementNanos)
            : isComplete ? elapsedNanos - waitNanos : 0;
    return Math.max(0, nanos - (isFallback ? 0 : statistics.delayNanos()));
  }

  private static long sumExecutionNanos(FragmentStatistics fragment) {
    return fragment.backendNanos() + fragment.runningNanos();
  }
}
