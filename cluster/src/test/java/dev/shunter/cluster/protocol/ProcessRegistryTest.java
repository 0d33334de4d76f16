package dev.shunter.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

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
}
