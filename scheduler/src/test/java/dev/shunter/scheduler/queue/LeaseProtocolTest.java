package dev.shunter.scheduler.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members that share a backend with the default limit of 64 connections. */
class LeaseProtocolTest {
  private static final int CONNECTION_LIMIT = 64;

  private final List<SiteQueue> queues = new ArrayList<>();
  private final List<LeaseProtocol> members = new ArrayList<>();
  private final List<Runnable> deliveries = new ArrayList<>();
  private long nextFlowKey;
  private long estimateNanos;
  private int concurrency = CONNECTION_LIMIT;

  private void startMembers(int memberCount) {
    for (int index = 0; index < memberCount; index++) {
      queues.add(new SimulatedTimer().createQueue(QueueLimits.createUnshared(1)));
      members.add(new LeaseProtocol("member" + index, index));
    }
    exchangeReports();
  }

  private void runTick(int index) {
    List<Integer> peers =
        IntStream.range(0, members.size()).filter(peer -> peer != index).boxed().toList();
    LeaseProtocol.Message message =
        members
            .get(index)
            .runTick(
                List.of(
                    new LeaseProtocol.Site(
                        "site", queues.get(index), CONNECTION_LIMIT, concurrency)),
                peers.stream().map(peer -> "member" + peer).toList(),
                members.size(),
                true);
    peers.forEach(peer -> deliveries.add(() -> members.get(peer).receiveMessage(message)));
    assertThat(
            queues.stream()
                .mapToInt(
                    queue -> Math.max(queue.getActiveCount(), queue.getLimits().connectionCount()))
                .sum())
        .isLessThanOrEqualTo(CONNECTION_LIMIT);
  }

  /** In each round all members decide before any of them hears of another's decision. */
  private void exchangeReports() {
    for (int round = 0; round < 10; round++) {
      IntStream.range(0, members.size()).forEach(this::runTick);
      deliveries.forEach(Runnable::run);
      deliveries.clear();
    }
  }

  private Slot enqueue(SiteQueue queue) {
    return queue.enqueue(
        new SlotRequest("user", nextFlowKey++, estimateNanos, false), new CompletableFuture<>());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9, 48})
  void limitHoldsWhileMessagesAreLostAndReordered(int memberCount) {
    startMembers(memberCount);
    Random random = new Random(memberCount);
    Map<SiteQueue, List<Slot>> slots = new HashMap<>();
    for (int step = 0; step < 5000; step++) {
      int index = random.nextInt(memberCount);
      SiteQueue queue = queues.get(index);
      if (random.nextInt(5) == 0) {
        slots.getOrDefault(queue, List.of()).forEach(queue::release);
        int demand = random.nextInt(memberCount) == 0 ? CONNECTION_LIMIT : 0;
        slots.put(queue, Stream.generate(() -> enqueue(queue)).limit(demand).toList());
      }
      runTick(index);
      Collections.shuffle(deliveries, random);
      while (deliveries.size() > 3 * memberCount) {
        Runnable delivery = deliveries.removeLast();
        if (random.nextInt(10) > 0) {
          delivery.run();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9, 48})
  void connectionsFollowTheDemand(int memberCount) {
    startMembers(memberCount);
    for (SiteQueue queue : List.of(queues.getLast(), queues.getFirst())) {
      List<Slot> slots = Stream.generate(() -> enqueue(queue)).limit(100).toList();
      exchangeReports();
      assertThat(queue.getActiveCount())
          .isEqualTo(CONNECTION_LIMIT - (memberCount - 1) * (memberCount == 48 ? 1 : 2));
      slots.forEach(queue::release);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9, 48})
  void concurrencyFollowsTheDemand(int memberCount) {
    concurrency = 9;
    estimateNanos = SlotRequest.LONG_NANOS;
    startMembers(memberCount);
    List<Slot> slots = Stream.generate(() -> enqueue(queues.getFirst())).limit(20).toList();
    exchangeReports();
    assertThat(queues.getFirst().getLimits().concurrency()).isEqualTo(concurrency);
    assertThat(queues.getFirst().getActiveCount())
        .isEqualTo(Math.ceilDiv(concurrency, StartRule.LONG_WEIGHT));
    queues.forEach(queue -> slots.forEach(_ -> enqueue(queue)));
    exchangeReports();
    assertThat(queues)
        .allMatch(
            queue -> queue.getLimits().concurrency() == Math.ceilDiv(concurrency, memberCount));
  }
}
