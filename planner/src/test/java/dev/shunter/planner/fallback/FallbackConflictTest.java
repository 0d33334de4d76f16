package dev.shunter.planner.fallback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.error.SqlState;
import dev.shunter.planner.Decision;
import dev.shunter.planner.Planner;
import dev.shunter.planner.PlannerFixture;
import dev.shunter.planner.RunResult;
import dev.shunter.planner.fallback.PlanSequence.Progress;
import dev.shunter.planner.fallback.PlanSequence.Step;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.Policy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** KC3: the queries that wait with a fallback learn that it cannot read one snapshot. */
class FallbackConflictTest {
  private static final long STALL_NANOS = Duration.ofMinutes(10).toNanos();

  private final StatementTimeouts timeouts = new StatementTimeouts();
  private final Decision decision = choosePlan();
  private long nowNanos;

  private final PlanSequence failing = createSequence();
  private final PlanSequence waiting = createSequence();

  @Test
  void endsTheWaitingFallbacksAfterAConflict() {
    failOneFallback(SqlState.SERIALIZATION_FAILURE);

    assertThat(waiting.hasNextStep()).as("the end of the waiting fallback").isTrue();
    assertThat(startNextStep(waiting).plan()).isEqualTo(decision.plan());
  }

  @Test
  void keepsTheWaitingFallbacksAfterADataError() {
    failOneFallback(SqlState.DIVISION_BY_ZERO);

    assertThat(waiting.hasNextStep()).isFalse();
  }

  /** The fallback is predicted to take twice the incumbent's time, and has never run. */
  @Test
  void startsWithAnUnmeasuredFallbackOnlyAfterASecondTimeout() {
    nowNanos += STALL_NANOS;
    failing.checkTimeout(createProgress(decision.plan(), STALL_NANOS));
    PhysicalPlan fallback = startNextStep(failing).plan();
    double expectedNanos = Math.max(fallback.getLatencyNanos(), fallback.getCostNanos()) / 2;
    var later =
        new Decision(
            decision.subject(),
            decision.plan(),
            decision.reason(),
            expectedNanos,
            decision.queryClass(),
            null);
    assertThat(
            new PlanSequence(later, true, 0, 0, timeouts, () -> nowNanos)
                .getFirstStep()
                .isFallback())
        .isFalse();

    waiting.checkTimeout(createProgress(decision.plan(), STALL_NANOS));

    assertThat(
            new PlanSequence(later, true, 0, 0, timeouts, () -> nowNanos)
                .getFirstStep()
                .isFallback())
        .isTrue();
  }

  private void failOneFallback(SqlState state) {
    nowNanos += STALL_NANOS;
    for (PlanSequence sequence : List.of(failing, waiting)) {
      sequence.checkTimeout(createProgress(decision.plan(), STALL_NANOS));
      assertThat(startNextStep(sequence).isFallback()).isTrue();
    }
    nowNanos++;
    assertThat(failing.tryRecoverFromFailure(state)).isTrue();
    waiting.checkTimeout(createProgress(waiting.getStep().plan(), 0));
  }

  private PlanSequence createSequence() {
    return new PlanSequence(decision, true, 0, 0, timeouts, () -> nowNanos);
  }

  private static Step startNextStep(PlanSequence sequence) {
    return sequence.startNextStep(
        new RunResult(RunResult.Status.CUT_OFF, sequence.getStep().plan(), 1, 1, 0));
  }

  private static Progress createProgress(PhysicalPlan plan, long executionNanos) {
    return new Progress(
        plan, executionNanos, plan.getStatements(), plan.getStatements().getFirst());
  }

  private static Decision choosePlan() {
    PlannerFixture fixture = new PlannerFixture();
    fixture.addTable("cols", "trips", 10_000_000, 100);
    return fixture.choosePlan(
        new Planner(_ -> fixture, Runnable::run),
        fixture.getModel(),
        "SELECT kind, sum(amount) FROM cols.trips WHERE parent = 5 GROUP BY 1",
        Policy.LEARNED,
        0);
  }
}
