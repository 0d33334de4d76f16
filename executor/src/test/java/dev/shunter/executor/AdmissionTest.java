package dev.shunter.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.scheduler.queue.QueryAdmission;
import dev.shunter.scheduler.queue.SiteQueue;
import dev.shunter.scheduler.queue.Slot;
import dev.shunter.scheduler.queue.SlotRequest;
import dev.shunter.segments.read.ReadIndexes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AdmissionTest {
  private static final FragmentControl HEAVY =
      new FragmentControl(
          FragmentControl.NO_CAP, FragmentControl.NO_CAP, 1, SlotRequest.LONG_NANOS);

  /** HIST40: 53000 must precede all work, so a query that is run again waits instead. */
  @Test
  void refusesNoRetryOfAnAdmittedQuery(@TempDir Path directory) {
    try (var node = new TestNode(directory, TestNode.AMPLE_MEMORY)) {
      PlanNode plan = new PlanBuilder().createNumbers("a", 1);
      ExecutionRequest admitted = createRequest(node, Duration.ZERO);
      node.runAndClose(node.executor.createExecution(admitted), plan, HEAVY);

      SiteQueue queue = node.getBackend("a").getQueue();
      Slot running = occupyOnlyConnection(node);
      queue.setQueuedLimit(1);
      Slot waiter = queue.enqueue(running.getRequest(), new CompletableFuture<>());
      assertThatThrownBy(
              () ->
                  node.runAndClose(
                      node.executor.createExecution(createRequest(node, Duration.ZERO)),
                      plan,
                      HEAVY))
          .hasFieldOrPropertyWithValue("state", SqlState.INSUFFICIENT_RESOURCES);

      var retry =
          CompletableFuture.supplyAsync(
              () -> node.runAndClose(node.executor.createExecution(admitted), plan, HEAVY),
              Thread::startVirtualThread);
      TestNode.waitUntil(() -> retry.isDone() || queue.getQueuedCount() > 1);
      queue.release(waiter);
      queue.release(running);
      assertThat(retry.join()).hasSize(1);
    }
  }

  @Test
  void queueTimeoutRefusesOnlyAQueryThatHasNotStarted(@TempDir Path directory) {
    try (var node = new TestNode(directory, TestNode.AMPLE_MEMORY)) {
      PlanNode plan = new PlanBuilder().createNumbers("a", 1);
      ExecutionRequest started = createRequest(node, Duration.ofMillis(1));
      node.runAndClose(node.executor.createExecution(started), plan, HEAVY);
      Slot running = occupyOnlyConnection(node);
      var retry =
          CompletableFuture.supplyAsync(
              () -> node.runAndClose(node.executor.createExecution(started), plan, HEAVY),
              Thread::startVirtualThread);
      TestNode.waitUntil(() -> retry.isDone() || node.getBackend("a").getQueuedCount() == 1);
      Execution execution =
          node.executor.createExecution(createRequest(node, Duration.ofMillis(200)));
      assertThatThrownBy(() -> node.runAndClose(execution, plan, HEAVY))
          .hasFieldOrPropertyWithValue("state", SqlState.INSUFFICIENT_RESOURCES)
          .hasMessageContainingAll("\"a\"", "queue_timeout");
      node.getBackend("a").getQueue().release(running);
      assertThat(retry.join()).hasSize(1);
    }
  }

  /** STR305: the query has its connection, while another one waits for longer than the timeout. */
  @Test
  void queueTimeoutIgnoresTheWaitsOfOtherQueries(@TempDir Path directory) {
    try (var node = new TestNode(directory, TestNode.AMPLE_MEMORY)) {
      node.getBackend("a").setConnectionLimit(1);
      SiteQueue queue = node.getBackend("a").getQueue();
      node.getConnector("a").openListener =
          () -> {
            Slot waiter =
                queue.enqueue(new SlotRequest("", 0, 0, false), new CompletableFuture<>());
            // The timer runs its actions in the order of their times.
            var expiry = new CompletableFuture<Boolean>();
            var _ =
                Timeouts.scheduleAction(
                    () -> expiry.complete(true), Duration.ofMillis(201).toNanos());
            expiry.completeOnTimeout(false, 10, TimeUnit.SECONDS).join();
            queue.release(waiter);
          };
      Execution execution =
          node.executor.createExecution(createRequest(node, Duration.ofMillis(200)));
      assertThat(node.runAndClose(execution, new PlanBuilder().createNumbers("a", 1), HEAVY))
          .hasSize(1);
    }
  }

  private static ExecutionRequest createRequest(TestNode node, Duration queueTimeout) {
    return new ExecutionRequest(
        TestNode.CONTEXT,
        node::getBackend,
        System.nanoTime() + TestNode.LONG_TIMEOUT.toNanos(),
        new CancellationToken(),
        Long.MAX_VALUE,
        false,
        Map.of(),
        "",
        null,
        new QueryAdmission(queueTimeout.toNanos()),
        new ReadIndexes(),
        new QueryTimes());
  }

  private static Slot occupyOnlyConnection(TestNode node) {
    node.getBackend("a").setConnectionLimit(1);
    return node.getBackend("a").getQueue().tryAcquire(new SlotRequest("", 0, 0, false));
  }
}
