package dev.shunter.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.executor.ExecutionStatistics;
import dev.shunter.executor.FragmentStatistics;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeoutMonitorTest {
  /** REV2: a run of 1,000 ns, which has waited 100 for a slot and lost 800 inside the planner. */
  @ParameterizedTest
  @CsvSource({
    // The running statement's age, whether it is complete, whether the run is a fallback, result.
    "900, false, false, 100",
    "0, true, false, 100",
    "0, false, false, 0",
    "900, false, true, 900",
    "0, true, true, 900"
  })
  void delaysInsideThePlannerDoNotCountTowardsATimeout(
      long runningNanos, boolean isComplete, boolean isFallback, long expectedNanos) {
    var fragment =
        new FragmentStatistics(
            0,
            0,
            1,
            List.of(),
            0,
            0,
            0,
            0,
            0,
            100,
            isComplete,
            false,
            !isComplete,
            runningNanos,
            0,
            0);
    var statistics = new ExecutionStatistics(List.of(fragment), _ -> null, 0, 800, 0, 0);
    assertThat(TimeoutMonitor.computeExecutionNanos(statistics, 1000, isFallback))
        .isEqualTo(expectedNanos);
  }
}
