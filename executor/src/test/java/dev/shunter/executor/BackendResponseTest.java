package dev.shunter.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.testing.KnownBug;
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

  /** STR883: the time in the consumer made the rows of a live backend count as old. */
  @Test
  void everyBatchOfAStreamIsAResponse(@TempDir Path directory) {
    assertThat(isAnyResponseBackdated(directory)).isFalse();
  }

  /** The buffered rows of a frozen backend reach the executor like those of a live one. */
  @Test
  @KnownBug(id = "HIST311", symptom = "a buffered batch counts as an earlier response")
  void responseTimeExcludesTheTimeInTheConsumer(@TempDir Path directory) {
    assertThat(isAnyResponseBackdated(directory))
        .as("a buffered batch counts as an earlier response")
        .isTrue();
  }

  private static boolean isAnyResponseBackdated(Path directory) {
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
      return isBackdated.get();
    }
  }
}
