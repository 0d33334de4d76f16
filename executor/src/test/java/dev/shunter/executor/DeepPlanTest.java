package dev.shunter.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.plan.PlanNode;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** STR14: the stack depth of an execution does not depend on the depth of its plan. */
final class DeepPlanTest {
  private static final int STEP_COUNT = 2000;

  @Test
  void runsAPlanThatExceedsOneStack(@TempDir Path directory) throws Exception {
    try (TestNode node = new TestNode(directory, TestNode.AMPLE_MEMORY);
        Execution execution = node.createExecution()) {
      FutureTask<ExecutablePlan> compilation =
          new FutureTask<>(() -> node.executor.compile(createPlan()));
      Thread.ofPlatform().stackSize(256 << 20).start(compilation);
      assertThat(Rows.readAndClose(execution.run(compilation.get(), _ -> FragmentControl.DEFAULT)))
          .containsExactly(List.of(1L), List.of(2L));
    }
  }

  private static PlanNode createPlan() {
    PlanNode plan = new PlanBuilder().createNumbers("sales", 1, 2, 3);
    for (int step = 0; step < STEP_COUNT; step++) {
      plan = PlanBuilder.createLimit(plan, step == STEP_COUNT / 2 ? 2 : 9);
    }
    return plan;
  }
}
