package dev.shunter.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.ExplorationBudget;
import dev.shunter.testing.KnownBug;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BusyBudgetTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int SLOT_COUNT = 64;
  private static final double BUSY_SHARE = 0.05;

  @Test
  @KnownBug(id = "KC18", symptom = "busy time")
  void experimentWithParallelRangesKeepsTheBusyBudget() {
    var budget = new ExplorationBudget(0.05, 200, BUSY_SHARE, Map.of("a", SLOT_COUNT), TIMEOUT, 4);
    PermitLedger ledger = new PermitLedger(budget, true, 0);
    long endNanos = TIMEOUT.toNanos();

    assertThat(ledger.reservePermit(1, Set.of("a"), endNanos, false, 0)).isTrue();
    ledger.releasePermit(1, Map.of("a", TIMEOUT.multipliedBy(8)), endNanos);

    assertThat(ledger.getStatus(false, endNanos).backends().getFirst().spentTime())
        .as("busy time")
        .isLessThanOrEqualTo(
            budget.getBusyBurst().plusNanos((long) (BUSY_SHARE * SLOT_COUNT * endNanos)));
  }
}
