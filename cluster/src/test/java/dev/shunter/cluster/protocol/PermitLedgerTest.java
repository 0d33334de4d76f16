package dev.shunter.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.ExplorationBudget;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PermitLedgerTest {
  private static final long MILLISECOND = 1_000_000;
  private static final Set<String> BACKENDS = Set.of("sales");
  private static final ExplorationBudget BUDGET =
      new ExplorationBudget(0.05, 60, 0.05, Map.of("sales", 8), Duration.ofSeconds(5), 4);

  private long nextPermitId;

  /** Runs an experiment that ends at once, and returns whether it was granted. */
  private boolean runExperiment(
      PermitLedger ledger, long millis, long timeoutMillis, long busyMillis) {
    long permitId = nextPermitId++;
    boolean isGranted =
        ledger.reservePermit(
            permitId, BACKENDS, timeoutMillis * MILLISECOND, false, millis * MILLISECOND);
    ledger.releasePermit(
        permitId, Map.of("sales", Duration.ofMillis(busyMillis)), millis * MILLISECOND);
    return isGranted;
  }

  @Test
  void grantsTheQueryShareOfShortExperiments() {
    var ledger = new PermitLedger(BUDGET, true, 0);
    int grantedCount = 0;
    for (long millis = 0; millis < 10_000; millis += 5) {
      ledger.countStatements(6, millis * MILLISECOND);
      grantedCount += runExperiment(ledger, millis, 100, 3) ? 1 : 0;
    }
    assertThat(grantedCount).isBetween(655, 60 + 600);
  }

  @Test
  void grantsAProbeAfterExperimentsExhaustTheQueryShare() {
    var ledger = new PermitLedger(BUDGET, true, 0);
    for (int count = 0; count < BUDGET.queryBurst(); count++) {
      runExperiment(ledger, 0, 100, 0);
    }
    assertThat(runExperiment(ledger, 0, 100, 0)).isFalse();
    assertThat(ledger.reservePermit(-1, BACKENDS, MILLISECOND, true, 0)).isTrue();
  }

  @Test
  void grantsALongExperimentWhileShortOnesExhaustTheBucket() {
    var ledger = new PermitLedger(BUDGET, true, 0);
    int longCount = 0;
    for (long millis = 0; millis < 120_000; millis += 10) {
      ledger.countStatements(100, millis * MILLISECOND);
      if (millis > 30_000 && millis % 1010 == 0) {
        longCount += runExperiment(ledger, millis, 4000, 2000) ? 1 : 0;
      }
      runExperiment(ledger, millis, 50, 30);
    }
    assertThat(longCount).isPositive();
    assertThat(ledger.getStatus(false, 0).backends().getFirst().spentTime())
        .isBetween(Duration.ofSeconds(48), Duration.ofSeconds(48).plus(BUDGET.getBusyBurst()));
  }

  @Test
  void chargesTheWholeTimeoutOfAnUnreleasedPermit() {
    var ledger = new PermitLedger(BUDGET, true, 0);
    assertThat(ledger.reservePermit(1, BACKENDS, 2000 * MILLISECOND, false, 0)).isTrue();
    ledger.expirePermits(3000 * MILLISECOND);
    ledger.releasePermit(1, Map.of(), 3001 * MILLISECOND);
    var backend = ledger.getStatus(false, 3001 * MILLISECOND).backends().getFirst();
    assertThat(backend.spentTime()).isEqualTo(Duration.ofSeconds(2));
    assertThat(backend.runningCount()).isZero();
  }

  @Test
  void longPermitNeedsItsWholeTimeoutButShortOnesDoNotWaitForIt() {
    var budget =
        new ExplorationBudget(0.05, 60, 0.05, Map.of("sales", 20), Duration.ofMinutes(5), 4);
    var ledger = new PermitLedger(budget, false, 0);
    ledger.countStatements(1000, 0);
    assertThat(runExperiment(ledger, 11_000, 50, 0)).isTrue();
    assertThat(runExperiment(ledger, 299_000, 300_000, 0)).isFalse();
    assertThat(runExperiment(ledger, 301_000, 300_000, 0)).isTrue();
  }

  @Test
  void startsEmptyAfterAChangeOfLeader() {
    var ledger = new PermitLedger(BUDGET, false, 0);
    ledger.countStatements(1000, 0);
    assertThat(runExperiment(ledger, 12_000, 50, 1)).isFalse();
    assertThat(runExperiment(ledger, 13_000, 50, 1)).isTrue();
  }
}
