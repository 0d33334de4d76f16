package dev.shunter.executor.queue;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SlotLenderTest {
  @Test
  void lendsAHeldSlotOnlyDuringTheWait() {
    SiteQueue queue = new SiteQueue("site", SlotLimits.createUnshared(2), () -> 0);
    SlotRequest request = new SlotRequest("user", 0, false, true);
    Slot slot = queue.tryAcquire(request);

    new SlotLender(queue, slot)
        .lendOwnConnections(
            () -> assertThat(queue.tryAcquire(request)).isNotNull().satisfies(queue::release));

    assertThat(queue.tryAcquire(request)).isNull();
    queue.release(slot);
    assertThat(queue.getActiveCount()).isZero();
  }
}
