package dev.shunter.scheduler.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Planners lease one backend of 8 cores with the default limits. All times are simulated. */
class SharedBackendTest {
  private static final int CORE_COUNT = 8;
  private static final int CONNECTION_LIMIT = 64;
  private static final int CONCURRENCY = Math.ceilDiv(4 * CORE_COUNT, 3);
  private static final int LEASE_TICK_MILLIS = 25;
  private static final int TILE_FLOW = 100;
  private static final int REPORT_FLOW = 200;

  private static final class Statement {
    SiteQueue queue;
    Slot slot;
    int arrivalMillis;
    double waitMillis = Double.POSITIVE_INFINITY;
    double remainingWorkMillis;
    int remainingTransferMillis;
  }

  private final SimulatedTimer timer = new SimulatedTimer();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<SiteQueue> queues = new ArrayList<>();
  private final List<LeaseProtocol> members = new ArrayList<>();
  private final List<Statement> statements = new ArrayList<>();
  private final List<Statement> unfinished = new ArrayList<>();
  private int nowMillis;

  /** The tile takes 120 ms, of which 60 in the backend. In all, 55% of the cores are needed. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 12, 48})
  void tileDoesNotWaitBesideIdleCores(int plannerCount) {
    startPlanners(plannerCount);
    runSeconds(
        20,
        () -> {
          if (random.nextInt(5) == 0) {
            addStatement(drawQueue(), createRequest(random.nextInt(10), 6), 4, 2);
          }
          if (random.nextInt(1000) < 60) {
            addStatement(drawQueue(), createRequest(TILE_FLOW, 120), 60, 60);
          }
        });
    assertThat(computeP99WaitMillis(request -> request.flowKey() == TILE_FLOW))
        .isLessThan(plannerCount <= 12 ? 100 : 250);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 12, 48})
  void longStatementsOfOnePlannerGetHalfOfTheCores(int plannerCount) {
    startPlanners(plannerCount);
    for (int index = 0; index < 20; index++) {
      addStatement(queues.getLast(), createRequest(REPORT_FLOW + index, 60_000), 60_000, 0);
    }
    runSeconds(3, () -> addStatement(drawQueue(), createRequest(random.nextInt(10), 3), 1, 2));
    assertThat(unfinished)
        .filteredOn(statement -> statement.slot.request.flowKey() >= REPORT_FLOW)
        .filteredOn(statement -> statement.slot.grant.isDone())
        .hasSize(CORE_COUNT / 2);
  }

  /** Each scan takes 7 s alone, and they arrive at three times the backend's capacity. */
  @Test
  void scansThatOverloadTheBackendFinish() {
    startPlanners(12);
    runSeconds(
        60,
        () -> {
          if (nowMillis % 300 == 0) {
            addStatement(drawQueue(), createRequest(random.nextInt(5), 7000), 7000, 0);
          }
        });
    assertThat(queues.stream().mapToInt(SiteQueue::getActiveCount).sum()).isEqualTo(12);
    assertThat(statements.size() - unfinished.size()).isGreaterThan(55);
  }

  /** Only the last planner loads copies and reads barriers, while all overload the backend. */
  @ParameterizedTest
  @ValueSource(ints = {3, 12, 48})
  void publisherKeepsItsUpkeepUnderOverload(int plannerCount) {
    startPlanners(plannerCount);
    SiteQueue publisher = queues.getLast();
    for (int index = 0; index < 5; index++) {
      addStatement(publisher, SlotRequest.createUpkeep(REPORT_FLOW + index), 0, 60_000);
    }
    runSeconds(
        6,
        () -> {
          addStatement(drawQueue(), createRequest(random.nextInt(10), 20), 20, 2);
          if (nowMillis % 10 == 0) {
            addStatement(publisher, SlotRequest.createUpkeep(TILE_FLOW), 1, 4);
          }
        });
    assertThat(computeP99WaitMillis(request -> request.flowKey() == TILE_FLOW))
        .as("wait of the barriers")
        .isLessThan(200);
    assertThat(unfinished)
        .filteredOn(statement -> statement.slot.request.flowKey() >= REPORT_FLOW)
        .as("loads")
        .allMatch(load -> load.waitMillis < 1000);
  }

  private static SlotRequest createRequest(int flowKey, long estimateMillis) {
    return new SlotRequest("pool", flowKey, estimateMillis * 1_000_000, false);
  }

  private SiteQueue drawQueue() {
    return queues.get(random.nextInt(queues.size()));
  }

  private void startPlanners(int plannerCount) {
    for (int index = 0; index < plannerCount; index++) {
      queues.add(timer.createQueue(QueueLimits.createUnshared(1)));
      members.add(new LeaseProtocol("member" + index, index));
    }
    runSeconds(1, () -> {});
  }

  private void addStatement(
      SiteQueue queue, SlotRequest request, double workMillis, int transferMillis) {
    Statement statement = new Statement();
    statement.queue = queue;
    statement.arrivalMillis = nowMillis;
    statement.remainingWorkMillis = workMillis;
    statement.remainingTransferMillis = transferMillis;
    statement.slot = queue.enqueue(request, new CompletableFuture<>());
    statements.add(statement);
    unfinished.add(statement);
  }

  private void runSeconds(int seconds, Runnable arrivals) {
    for (int step = 0; step < 1000 * seconds; step++) {
      arrivals.run();
      if (nowMillis % LEASE_TICK_MILLIS == 0) {
        IntStream.range(0, members.size()).forEach(this::runLeaseTick);
      }
      int computingCount = 0;
      for (Statement statement : unfinished) {
        if (statement.slot.grant.isDone() && Double.isInfinite(statement.waitMillis)) {
          statement.waitMillis = nowMillis - statement.arrivalMillis;
          statement.queue.startStatement(statement.slot);
        }
        if (Double.isFinite(statement.waitMillis) && statement.remainingWorkMillis > 0) {
          computingCount++;
        }
      }
      nowMillis++;
      timer.advanceTime(1_000_000);
      double progressMillis = Math.min(1, (double) CORE_COUNT / computingCount);
      unfinished.removeIf(statement -> tryFinish(statement, progressMillis));
    }
  }

  private void runLeaseTick(int index) {
    List<Integer> peers =
        IntStream.range(0, members.size()).filter(peer -> peer != index).boxed().toList();
    var site = new LeaseProtocol.Site("site", queues.get(index), CONNECTION_LIMIT, CONCURRENCY);
    List<String> names = peers.stream().map(peer -> "member" + peer).toList();
    if (members.get(index).runTick(List.of(site), names, members.size(), nowMillis % 1000 == 0)
        instanceof LeaseProtocol.Message message) {
      peers.forEach(peer -> members.get(peer).receiveMessage(message));
    }
  }

  private static boolean tryFinish(Statement statement, double progressMillis) {
    if (Double.isInfinite(statement.waitMillis)) {
      return false;
    }
    if (statement.remainingWorkMillis > 0) {
      statement.remainingWorkMillis -= progressMillis;
      return false;
    }
    if (--statement.remainingTransferMillis > 0) {
      return false;
    }
    statement.queue.finishStatement(statement.slot, true);
    statement.queue.release(statement.slot);
    return true;
  }

  /** Leaves out the first two seconds of load, and the last one. */
  private double computeP99WaitMillis(Predicate<SlotRequest> filter) {
    double[] waits =
        statements.stream()
            .filter(statement -> filter.test(statement.slot.request))
            .filter(statement -> statement.arrivalMillis > 3000)
            .filter(statement -> statement.arrivalMillis < nowMillis - 1000)
            .mapToDouble(
                statement -> Math.min(statement.waitMillis, nowMillis - statement.arrivalMillis))
            .sorted()
            .toArray();
    return waits[(int) (0.99 * waits.length)];
  }
}
