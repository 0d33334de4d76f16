package dev.shunter.scheduler.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** All times are simulated. */
class UpkeepRuleTest {
  private static final SlotRequest UPKEEP = SlotRequest.createUpkeep(1);
  private static final SlotRequest STATEMENT = new SlotRequest("ana", 2, 0, false);

  private final SimulatedTimer timer = new SimulatedTimer();

  @Test
  void keepsAConnectionFromStatementsThatNeverEnd() {
    SiteQueue queue = timer.createQueue(QueueLimits.createUnshared(8));
    queue.release(queue.tryAcquire(UPKEEP));

    assertThat(acquireAll(queue, STATEMENT)).hasSize(7);
    timer.advanceTime(SlotRequest.LONG_NANOS);
    assertThat(queue.tryAcquire(UPKEEP)).isNotNull();
  }

  @Test
  void keepsNoConnectionOnceUpkeepHasCeased() {
    SiteQueue queue = timer.createQueue(QueueLimits.createUnshared(8));
    queue.release(queue.tryAcquire(UPKEEP));
    timer.advanceTime(2 * SlotRequest.LONG_NANOS);

    assertThat(acquireAll(queue, STATEMENT)).hasSize(8);
  }

  @Test
  void leavesAConnectionForTheOwnersOfHeldSlots() {
    for (int connectionCount = 2; connectionCount <= 12; connectionCount++) {
      SiteQueue queue = timer.createQueue(QueueLimits.createUnshared(connectionCount));
      queue.release(queue.tryAcquire(UPKEEP));
      acquireAll(queue, STATEMENT.toHeld());

      assertThat(queue.tryAcquire(STATEMENT)).as("of %d", connectionCount).isNotNull();
    }
  }

  @Test
  void ignoresTheConcurrencyOnlyWithinItsReserve() {
    SiteQueue queue = timer.createQueue(new QueueLimits(8, 2 * StartRule.LONG_WEIGHT, true));
    assertThat(acquireAll(queue, makeLong(STATEMENT))).hasSize(2);
    assertThat(acquireAll(queue, makeLong(UPKEEP))).hasSize(2);
  }

  @Test
  void passesEarlierWaitersOfAUserWithoutASlot() {
    SiteQueue queue = timer.createQueue(QueueLimits.createUnshared(2));
    List<Slot> slots = acquireAll(queue, STATEMENT);
    CompletableFuture<Boolean> statementGrant = new CompletableFuture<>();
    CompletableFuture<Boolean> upkeepGrant = new CompletableFuture<>();
    queue.enqueue(new SlotRequest("ben", 3, 0, false), statementGrant);
    queue.enqueue(UPKEEP, upkeepGrant);

    queue.release(slots.getFirst());

    assertThat(upkeepGrant).isDone();
    assertThat(statementGrant).isNotDone();
  }

  private static SlotRequest makeLong(SlotRequest request) {
    return new SlotRequest(request.user(), request.flowKey(), SlotRequest.LONG_NANOS, false);
  }

  /** Each request has its own flow, since a flow's second unmeasured one counts as long. */
  private static List<Slot> acquireAll(SiteQueue queue, SlotRequest request) {
    return LongStream.range(100, 200)
        .mapToObj(
            flowKey ->
                new SlotRequest(request.user(), flowKey, request.estimateNanos(), request.isHeld()))
        .map(queue::tryAcquire)
        .takeWhile(Objects::nonNull)
        .toList();
  }
}
