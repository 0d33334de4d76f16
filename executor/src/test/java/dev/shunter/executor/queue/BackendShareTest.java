package dev.shunter.executor.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.executor.queue.LeaseAllocation.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Members with the default limit of 64 connections, whose reports arrive before the next update.
 */
class BackendShareTest {
  private static final int CONNECTION_LIMIT = 64;

  private final List<SiteQueue> queues = new ArrayList<>();
  private final List<BackendShare> shares = new ArrayList<>();
  private final List<Report> reports = new ArrayList<>();
  private long nowNanos;

  private void startMembers(int memberCount) {
    for (int index = 0; index < memberCount; index++) {
      queues.add(new SiteQueue("site", SlotLimits.createUnshared(1), () -> nowNanos));
      shares.add(new BackendShare("member" + index, queues.getLast()));
      reports.add(BackendShare.assumeReport("member" + index, memberCount, CONNECTION_LIMIT));
    }
    exchangeReports();
  }

  private void exchangeReports() {
    for (int step = 0; step < 3 * shares.size(); step++) {
      int index = step % shares.size();
      nowNanos += 1_000_000;
      List<Report> peerReports = new ArrayList<>(reports);
      peerReports.remove(index);
      reports.set(
          index,
          shares.get(index).updateLimits(peerReports, shares.size(), CONNECTION_LIMIT, true));
      assertThat(
              queues.stream()
                  .mapToInt(
                      queue -> Math.max(queue.getActiveCount(), queue.getLimits().slotCount()))
                  .sum())
          .isLessThanOrEqualTo(CONNECTION_LIMIT);
      assertThat(queues.stream().mapToInt(queue -> queue.getLongDemand().claimedCount()).sum())
          .isLessThanOrEqualTo(8);
    }
  }

  private static Slot enqueue(SiteQueue queue, boolean isLong) {
    return queue.enqueue(new SlotRequest("user", 0, isLong, false), new CompletableFuture<>());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9, 48})
  void connectionsFollowTheDemand(int memberCount) {
    startMembers(memberCount);
    for (SiteQueue queue : List.of(queues.getLast(), queues.getFirst())) {
      List<Slot> slots = Stream.generate(() -> enqueue(queue, false)).limit(100).toList();
      exchangeReports();
      assertThat(queue.getActiveCount())
          .isEqualTo(CONNECTION_LIMIT - (memberCount - 1) * (memberCount == 48 ? 1 : 2));
      slots.forEach(queue::release);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9, 48})
  void everyMemberGetsALongSlot(int memberCount) {
    startMembers(memberCount);
    List<Slot> first = Stream.generate(() -> enqueue(queues.getFirst(), true)).limit(20).toList();
    exchangeReports();
    assertThat(queues.getFirst().getActiveCount()).isEqualTo(7);
    List<Slot> slots = queues.stream().map(queue -> enqueue(queue, true)).toList();
    exchangeReports();
    first.forEach(queues.getFirst()::release);
    for (int round = 0; round < memberCount / 4 + 1; round++) {
      exchangeReports();
      for (int index = 0; index < memberCount; index++) {
        if (slots.get(index).grant.isDone()) {
          queues.get(index).release(slots.get(index));
        }
      }
    }
    assertThat(slots).allMatch(slot -> slot.grant.isDone());
  }
}
