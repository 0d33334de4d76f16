package dev.shunter.engine.report;

import dev.shunter.engine.execution.Attempt;
import dev.shunter.engine.execution.RunTrace;
import dev.shunter.engine.retry.RetryCause;
import dev.shunter.executor.FragmentStatistics;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The latency of each backend's statements, and the retries that it causes. Thread-safe. */
public final class BackendMetrics {
  private record Timers(Timer statementDuration, Timer queueDuration) {}

  private final MeterRegistry registry;
  private final Map<String, Timers> timersByBackend = new ConcurrentHashMap<>();

  public BackendMetrics(MeterRegistry registry) {
    this.registry = registry;
  }

  /** Starts a timer with the buckets that all latency histograms share. */
  public static Timer.Builder createHistogram(String name, String description) {
    return Timer.builder(name)
        .description(description)
        .serviceLevelObjectives(
            LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2500, 10_000, 60_000)
                .mapToObj(Duration::ofMillis)
                .toArray(Duration[]::new));
  }

  /** Records the retries of an attempt that has ended, and the statements of its last plan. */
  public void recordAttempt(Attempt attempt) {
    RunTrace.Run run = attempt.getTrace().getLastRun();
    for (FragmentStatistics fragment : run.fragments()) {
      if (fragment.statementCount() > 0) {
        Timers timers =
            timersByBackend.computeIfAbsent(
                run.plan().getStatement(fragment.fragmentId()).remote().backend(),
                this::createTimers);
        timers.statementDuration().record(fragment.backendNanos(), TimeUnit.NANOSECONDS);
        timers.queueDuration().record(fragment.slotWaitNanos(), TimeUnit.NANOSECONDS);
      }
    }
    for (RetryCause cause : attempt.getHistory()) {
      if (cause instanceof RetryCause.LostSnapshot lost) {
        countRetry(lost.error().getBackend(), "snapshot");
      } else if (cause instanceof RetryCause.RejectedPushdown rejection) {
        countRetry(rejection.backend(), "rejection");
      }
    }
  }

  private void countRetry(String backend, String cause) {
    registry.counter("shunter.backend.retries", "backend", backend, "cause", cause).increment();
  }

  private Timers createTimers(String backend) {
    return new Timers(
        createHistogram(
                "shunter.backend.statement.duration", "Time of a plan's statement in its backend")
            .tag("backend", backend)
            .register(registry),
        createHistogram(
                "shunter.backend.queue.duration",
                "Time for which a statement waited for a connection")
            .tag("backend", backend)
            .register(registry));
  }
}
