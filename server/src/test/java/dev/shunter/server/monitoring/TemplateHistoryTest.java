package dev.shunter.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.engine.report.QueryRecord;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class TemplateHistoryTest {
  private final TemplateHistory history =
      new TemplateHistory(createQuery("a", "p", "predicted", 1));

  @Test
  void keepsEarlyRunsDistinctInABoundedCurve() {
    for (int run = 1; run <= 1_000_000; run++) {
      history.addRun(createQuery("a", "p", "best_known", run == 1 ? 500 : 1), 0);
    }
    TemplateHistory.Summary summary = history.summarize();
    assertThat(summary.curve()).hasSizeLessThanOrEqualTo(64);
    assertThat(summary.curve().getFirst().totalMs()).isEqualTo(500);
    assertThat(summary.totalMs()).isEqualTo(1_000_499);
  }

  @Test
  void countsOnlyLastingPlanChangesWithinAClass() {
    history.addRun(createQuery("hot", "pull", "predicted", 1), 0);
    history.addRun(createQuery("cold", "bind", "predicted", 1), 0);
    history.addRun(createQuery("hot", "bind", "trial", 1), 0);
    history.addRun(createQuery("hot", "push", "best_known", 1), 0);
    assertThat(history.summarize().changes())
        .containsExactly(new TemplateHistory.PlanChange(Instant.EPOCH, 4, "hot", "pull", "push"));
  }

  /** WEB1. */
  @Test
  void countsAPlanChangeAtTheDriftOfATable() {
    history.addRun(createQuery("cold", "bind", "best_known", 1), 1);
    history.addRun(createQuery("hot", "pull", "best_known", 1), 1);
    history.addRun(createQuery("cold2", "bind", "predicted", 1), 2);
    history.addRun(createQuery("hot2", "push", "predicted", 1), 2);
    history.addRun(createQuery("rare", "pull", "predicted", 1), 2);
    assertThat(history.summarize().changes())
        .containsExactly(new TemplateHistory.PlanChange(Instant.EPOCH, 4, "hot2", "pull", "push"));
  }

  private static QueryRecord createQuery(
      String classId, String plan, String reason, double elapsedMs) {
    return new QueryRecord(
        1,
        Instant.EPOCH,
        "ana",
        "text",
        "observation",
        "template",
        classId,
        plan,
        plan,
        "learned",
        reason,
        1,
        false,
        elapsedMs,
        0,
        0,
        0,
        0,
        null,
        0,
        0,
        0,
        0,
        null,
        "planner1",
        plan,
        0,
        0,
        0,
        null,
        true,
        "ana");
  }
}
