package dev.shunter.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.testing.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProcessRegistryTest {
  @Test
  @KnownBug(id = "CORE16", symptom = "another process has started")
  void earlierProcessThatNeverJoinedLeavesItsSuccessorServing() {
    ProcessRegistry earlier = new ProcessRegistry("node", 1, 1000);
    ProcessRegistry successor = new ProcessRegistry("node", 2, 2000);
    successor.raiseEpoch(5);
    successor.markClaimUsed();
    successor.recordJoin(6);

    earlier.mergeClaims(Map.of("node", successor.getLocalClaim()));
    earlier.handleTick();
    earlier.raiseEpoch(6);
    successor.mergeClaims(Map.of("node", earlier.getLocalClaim()));

    assertThat(successor.findRefusal()).isNull();
  }
}
