package dev.shunter.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.plan.PlanNode;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackendResponseTest {
  /** HIST307: a statement without a request kept a frozen backend available. */
  @Test
  void completionIsAResponseUnlessTheConnectorReportsResponses(@TempDir Path directory) {
    try (var node = new TestNode(directory, TestNode.AMPLE_MEMORY)) {
      PlanNode plan = new PlanBuilder().createNumbers("a", 1);
      Backend backend = node.getBackend("a");
      long startNanos = System.nanoTime();
      node.runPlan(plan);
      assertThat(backend.getLastResponseNanos() - startNanos).isPositive();

      node.getConnector("a").lastResponseNanos = OptionalLong.of(startNanos);
      node.runPlan(plan);
      assertThat(backend.getLastResponseNanos()).isEqualTo(startNanos);
    }
  }

  /** HIST311: the buffered rows of a frozen backend kept it available while they were consumed. */
  @Test
  void responseTimeExcludesTheTimeInTheConsumer(@TempDir Path directory) {
    try (var node = new TestNode(directory, TestNode.AMPLE_MEMORY)) {
      AtomicBoolean isBackdated = new AtomicBoolean();
      FakeConnector.Fragment bufferedRows =
          (_, _, sink) -> {
            for (int index = 0; index < 1000 && !isBackdated.get(); index++) {
              long deliveryNanos = System.nanoTime();
              sink.accept(Rows.createBatch(new long[1000]));
              isBackdated.set(node.getBackend("a").getLastResponseNanos() - deliveryNanos < 0);
            }
          };
      node.runPlan(new PlanBuilder().createRemote("a", bufferedRows));
      assertThat(isBackdated).isTrue();
    }
  }
}
