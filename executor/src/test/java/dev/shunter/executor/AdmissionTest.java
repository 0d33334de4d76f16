package dev.shunter.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.executor.queue.ClientLoad;
import dev.shunter.executor.queue.SiteQueue;
import dev.shunter.executor.queue.Slot;
import dev.shunter.executor.queue.SlotLimits;
import dev.shunter.executor.queue.SlotRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AdmissionTest {
  private static final FragmentControl HEAVY =
      new FragmentControl(FragmentControl.NO_CAP, FragmentControl.NO_CAP, 1, true);
  private static final int WAITER_COUNT = 32;

  /** HIST40: 53000 must precede all work, so a query that is run again waits instead. */
  @Test
  void refusesNoRetryOfAnAdmittedQuery(@TempDir Path directory) {
    try (var node = new TestNode(directory, TestNode.AMPLE_MEMORY)) {
      PlanNode plan = new PlanBuilder().createNumbers("a", 1);
      ExecutionRequest admitted = createRequest(node);
      node.runAndClose(node.executor.createExecution(admitted), plan, HEAVY);

      SiteQueue queue = node.getBackend("a").getQueue();
      List<Slot> waiters = overloadLongLane(queue);
      assertThatThrownBy(
              () ->
                  node.runAndClose(node.executor.createExecution(createRequest(node)), plan, HEAVY))
          .hasFieldOrPropertyWithValue("state", SqlState.INSUFFICIENT_RESOURCES);

      var retry =
          CompletableFuture.supplyAsync(
              () -> node.runAndClose(node.executor.createExecution(admitted), plan, HEAVY),
              Thread::startVirtualThread);
      TestNode.waitUntil(() -> retry.isDone() || queue.getQueuedCount() > WAITER_COUNT);
      waiters.forEach(queue::release);
      queue.setLimits(SlotLimits.createUnshared(8));
      assertThat(retry.join()).hasSize(1);
    }
  }

  private static ExecutionRequest createRequest(TestNode node) {
    return new ExecutionRequest(
        TestNode.CONTEXT,
        node::getBackend,
        System.nanoTime() + TestNode.LONG_TIMEOUT.toNanos(),
        new CancellationToken(),
        Long.MAX_VALUE,
        false);
  }

  private static List<Slot> overloadLongLane(SiteQueue queue) {
    var clients = new ClientLoad();
    // These queries end the recovery, in which a backlog is tolerated for a minute.
    for (int index = 0; index < 5000; index++) {
      clients.getPool("").startQuery();
      clients.getPool("").finishQuery();
    }
    queue.setClientLoad(clients);
    queue.setLimits(new SlotLimits(8, 0, 8, true));
    var request = new SlotRequest("", 0, true, false);
    List<Slot> waiters =
        Stream.generate(() -> queue.enqueue(request, new CompletableFuture<>()))
            .limit(WAITER_COUNT)
            .toList();
    TestNode.waitUntil(() -> catchThrowable(() -> queue.admitQuery(request)) != null);
    return waiters;
  }
}
