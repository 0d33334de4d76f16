package dev.shunter.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.state.ClusterId;
import dev.shunter.cluster.state.RecoveryId;
import dev.shunter.cluster.state.View;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessRegistryTest {
  /** CORE16 */
  @Test
  void earlierProcessThatNeverJoinedLeavesItsSuccessorServing() {
    ProcessRegistry earlier = new ProcessRegistry("node", 1, 1000);
    ProcessRegistry successor = new ProcessRegistry("node", 2, 2000);
    earlier.getUptimeNanos(0);
    successor.raiseEpoch(5);
    successor.markClaimUsed();
    successor.recordJoin(6);

    earlier.mergeClaims(Map.of("node", successor.getLocalClaim()));
    earlier.recordRival(successor.getLocalClaim(), 1000, 2000);
    earlier.handleTick();
    assertThat(earlier.findRefusal()).contains("suspended");
    successor.mergeClaims(Map.of("node", earlier.getLocalClaim()));

    assertThat(successor.findRefusal()).isNull();
  }

  /** CORE114 */
  @ParameterizedTest
  @CsvSource({
    "7, false, true",
    "7, true, true",
    "0, false, true",
    "0, true, false",
    "8, true, false"
  })
  void restoresOnlyTheClaimsOfItsCluster(long foundingId, boolean isLogEmpty, boolean isRestored) {
    ProcessRegistry registry = new ProcessRegistry("node", 1, 1000);
    registry.loadClaims(
        new StoredClaims(
            new ClusterId(7, RecoveryId.NONE), Map.of("peer", new ProcessClaim(5, 2000, 2, 6))));

    registry.recordCluster(new ClusterId(foundingId, RecoveryId.NONE), isLogEmpty);

    assertThat(registry.isSuperseded("peer", new ProcessClaim(4, 1000, 3, 5)))
        .isEqualTo(isRestored);
  }

  @Test
  void outbidsItsPredecessorInTheClusterToWhichItIsMoved() {
    ProcessRegistry moved = new ProcessRegistry("node", 2, 2000);
    moved.markClaimUsed();
    moved.recordJoin(1);
    moved.assignCluster(
        View.createInitial(new ClusterId(1, RecoveryId.createFromRandom(1)), List.of()));

    moved.mergeClaims(Map.of("node", new ProcessClaim(5, 1000, 1, 6)));
    moved.handleTick();

    assertThat(moved.findRefusal()).isNull();
  }

  /** CORE114 */
  @Test
  void stopsForASuccessorWhoseFirstClaimItHasOutbid() {
    ProcessRegistry original = new ProcessRegistry("node", 1, 1000);
    original.markClaimUsed();
    original.recordJoin(1);
    for (int tick = 0; tick < Ticks.convertMillis(6000); tick++) {
      original.mergeClaims(Map.of("node", new ProcessClaim(0, 2000, 2, 0)));
      original.handleTick();
    }
    assertThat(original.findRefusal()).isNull();
    assertThat(original.isLogOutdated()).isTrue();

    original.mergeClaims(Map.of("node", new ProcessClaim(3, 2000, 2, 6)));

    assertThat(original.findRefusal()).contains("has stopped serving");
  }

  /** CORE30 */
  @Test
  void earlierProcessTakesOverOnlyWhileItHearsPeersThatMissItsSuccessor() {
    ProcessRegistry earlier = new ProcessRegistry("node", 1, 1000);
    Map<String, ProcessClaim> report = Map.of("node", new ProcessClaim(5, 2000, 2, 6));
    earlier.getUptimeNanos(0);
    earlier.mergeClaims(report);
    earlier.recordRival(report.get("node"), 1000, 2000);
    for (int tick = 0; tick < Ticks.convertMillis(60_000); tick++) {
      assertThat(earlier.handleTick()).as("raised its claim while cut off").isFalse();
    }

    int waitedTicks = 0;
    do {
      if (waitedTicks++ % Ticks.convertMillis(250) == 0) {
        earlier.mergeClaims(report);
      }
    } while (!earlier.handleTick() && waitedTicks < Ticks.convertMillis(60_000));
    assertThat(waitedTicks).isBetween(Ticks.convertMillis(5000), Ticks.convertMillis(5500));
    assertThat(earlier.findRefusal()).isNull();
  }
}
