package dev.shunter.scheduler.fallback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.testing.KnownBug;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FallbackScheduleTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  @Test
  void randomQueriesEndWithinThreeTimesTheirBestKnownPlan() {
    var random = new SplittableRandom(1);
    int repeatedRetryCount = 0;
    for (int query = 0; query < 200_000; query++) {
      long bestNanos = drawDuration(random);
      double latencyRatio = random.nextBoolean() ? 1 : random.nextDouble(1, 1.5);
      long waitNanos = random.nextBoolean() ? 0 : random.nextLong(bestNanos);
      long startNanos = random.nextLong();
      var schedule =
          new FallbackSchedule(
              FallbackSchedule.computeTimeout(drawDuration(random) / 100.0, random.nextBoolean()),
              latencyRatio,
              startNanos);
      long ageNanos = 0;
      long runNanos = (long) (latencyRatio * bestNanos);
      int retryCount = 0;
      while (true) {
        long executionNanos = schedule.getTimeoutNanos() + drawTimerDelay(random);
        if (waitNanos + executionNanos >= runNanos) {
          break;
        }
        if (schedule.tryStartFallback(
            executionNanos,
            drawDuration(random) / 100.0,
            startNanos + ageNanos + waitNanos + executionNanos)) {
          ageNanos += waitNanos + executionNanos;
          long allowedNanos =
              schedule.getRemainingNanos(0, startNanos + ageNanos) + drawTimerDelay(random);
          runNanos = drawDuration(random);
          if (runNanos <= allowedNanos && random.nextBoolean()) {
            break;
          }
          ageNanos += Math.min(runNanos, allowedNanos);
          schedule.startRetry(startNanos + ageNanos);
          runNanos = bestNanos;
          retryCount++;
        }
      }
      assertThat(schedule.getLowerBoundNanos()).isLessThanOrEqualTo(bestNanos);
      assertThat(schedule.getDiscardedNanos())
          .isEqualTo(ageNanos)
          .isLessThanOrEqualTo(2 * schedule.getLowerBoundNanos());
      assertThat(ageNanos + runNanos).isLessThanOrEqualTo(3 * bestNanos);
      repeatedRetryCount += retryCount > 1 ? 1 : 0;
    }
    assertThat(repeatedRetryCount).isGreaterThan(1_000);
  }

  @Test
  void runContinuesUntilItsFallbackIsHalfAsLong() {
    var schedule = new FallbackSchedule(250 * MILLISECOND_NANOS, 1, 0);
    assertThat(schedule.tryStartFallback(250 * MILLISECOND_NANOS, 200e6, 250 * MILLISECOND_NANOS))
        .isFalse();
    assertThat(schedule.getTimeoutNanos()).isEqualTo(400 * MILLISECOND_NANOS);
    assertThat(schedule.tryStartFallback(400 * MILLISECOND_NANOS, 200e6, 400 * MILLISECOND_NANOS))
        .isTrue();
  }

  /** KC4: on a machine without free CPU, the timer is later than the fixed margin. */
  @ParameterizedTest
  @CsvSource({"0, true", "80, true", "150, false"})
  void lateTimerDiscardsAtMostTwiceTheLowerBound(long delayMillis, boolean startsFallback) {
    long timeoutNanos = 250 * MILLISECOND_NANOS;
    var schedule = new FallbackSchedule(timeoutNanos, 1, 0);
    schedule.setTimerDelay(delayMillis * MILLISECOND_NANOS);
    assertThat(schedule.tryStartFallback(timeoutNanos, 10e6, timeoutNanos))
        .isEqualTo(startsFallback);
    if (startsFallback) {
      long dueNanos = timeoutNanos + schedule.getRemainingNanos(0, timeoutNanos);
      schedule.startRetry(dueNanos + 2 * delayMillis * MILLISECOND_NANOS);
    }
    assertThat(schedule.getDiscardedNanos()).isLessThanOrEqualTo(2 * schedule.getLowerBoundNanos());
  }

  /** KC4: other queries have timed out, so the fallback replaces a run before its own timeout. */
  @ParameterizedTest
  @CsvSource({"0, 0, true", "0, 150, true", "0, 300, false", "200, 80, true", "200, 200, false"})
  void earlyFallbackDiscardsAtMostTwiceTheLowerBound(
      long ageMillis, long delayMillis, boolean startsFallback) {
    long ageNanos = ageMillis * MILLISECOND_NANOS;
    var schedule = new FallbackSchedule(250 * MILLISECOND_NANOS, 1, 0);
    schedule.setTimerDelay(delayMillis * MILLISECOND_NANOS);
    if (schedule.trySkipPrimaryRun(10e6, ageNanos)) {
      long dueNanos = ageNanos + Math.max(0, schedule.getRemainingNanos(0, ageNanos));
      schedule.startRetry(dueNanos + 2 * delayMillis * MILLISECOND_NANOS);
    }
    assertThat(schedule.getDiscardedNanos()).isLessThanOrEqualTo(2 * schedule.getLowerBoundNanos());
    assertThat(schedule.getLowerBoundNanos() > 0).isEqualTo(startsFallback);
  }

  /** The first pause of a process that was responsive until then. */
  @Test
  @KnownBug(id = "KC4", symptom = "the discarded time")
  void unforeseenPauseDiscardsAtMostTwiceTheLowerBound() {
    long timeoutNanos = 250 * MILLISECOND_NANOS;
    var schedule = new FallbackSchedule(timeoutNanos, 1, 0);
    assertThat(schedule.tryStartFallback(timeoutNanos, 10e6, timeoutNanos)).isTrue();
    long dueNanos = timeoutNanos + schedule.getRemainingNanos(0, timeoutNanos);
    schedule.startRetry(dueNanos + 100 * MILLISECOND_NANOS);
    assertThat(schedule.getDiscardedNanos())
        .as("the discarded time")
        .isLessThanOrEqualTo(2 * schedule.getLowerBoundNanos());
  }

  /** Only this execution stalls, so its pinned twin takes the expected time. */
  @Test
  @KnownBug(id = "HIST310", symptom = "the duration of the stalled query")
  void isolatedStallTakesAtMostThreeTimesThePinnedTwin() {
    long twinNanos = 100 * MILLISECOND_NANOS;
    long fallbackNanos = twinNanos;
    var schedule = new FallbackSchedule(FallbackSchedule.computeTimeout(twinNanos, true), 1, 0);
    long dueNanos = schedule.getRemainingNanos(0, 0);
    assertThat(schedule.tryStartFallback(dueNanos, (double) fallbackNanos, dueNanos)).isTrue();
    assertThat(schedule.getDiscardedNanos() + fallbackNanos)
        .as("the duration of the stalled query")
        .isLessThanOrEqualTo(3 * twinNanos);
  }

  @Test
  void timeoutCountsOnlyWithoutALaterCompletionAndExpires() {
    var timeouts = new RecentTimeouts();
    timeouts.recordCompletion(1, 100);
    timeouts.recordTimeout(1, 50, 300);
    assertThat(timeouts.countTimeouts(1, 300)).isZero();
    timeouts.recordTimeout(1, 150, 400);
    timeouts.recordTimeout(1, 160, 410);
    assertThat(timeouts.countTimeouts(1, 500)).isEqualTo(2);
    assertThat(timeouts.countTimeouts(2, 500)).isZero();
    assertThat(timeouts.countTimeouts(1, 3_000 * MILLISECOND_NANOS)).isZero();
    timeouts.recordCompletion(1, 600);
    assertThat(timeouts.countTimeouts(1, 600)).isZero();
  }

  /** Returns 1 ms to 20 minutes. */
  private static long drawDuration(SplittableRandom random) {
    return (long) (MILLISECOND_NANOS * Math.exp(random.nextDouble(14)));
  }

  private static long drawTimerDelay(SplittableRandom random) {
    return random.nextLong(FallbackSchedule.TIMER_MARGIN_NANOS);
  }
}
