package dev.shunter.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.protocol.Message.ForeignReport;
import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.state.Formats;
import dev.shunter.cluster.state.RecoveryId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SlowNodeDetectorTest {
  private final SlowNodeDetector detector = new SlowNodeDetector();

  static Status createPeer(State state, long latencyMillis) {
    return new Status(
        1,
        1,
        1,
        state,
        0,
        RaftStatus.EMPTY,
        Formats.OLDEST,
        RecoveryId.NONE,
        0,
        latencyMillis * 1_000_000,
        null,
        Map.of(),
        Map.of(),
        false,
        null,
        false,
        false,
        ForeignReport.EMPTY,
        false,
        0);
  }

  private boolean isSlowAfter(long durationMillis, long latencyMillis, Status... peers) {
    for (int tick = 0; tick < Ticks.convertMillis(durationMillis); tick++) {
      detector.handleTick(latencyMillis * 1_000_000, List.of(peers));
    }
    return detector.isSlow();
  }

  @Test
  void reportsLastingSlownessButNoSinglePause() {
    Status fast = createPeer(State.READY, 2);
    assertThat(isSlowAfter(300, 20_000, fast, fast)).isFalse();
    assertThat(isSlowAfter(3000, 300, fast, fast)).isTrue();
    assertThat(isSlowAfter(10_000, 2, fast, fast)).isTrue();
    assertThat(isSlowAfter(12_000, 2, fast, fast)).isFalse();
  }

  @Test
  void staysReadyInABusyCluster() {
    Status busy = createPeer(State.READY, 80);
    assertThat(isSlowAfter(60_000, 250, busy, busy)).isFalse();
  }

  @Test
  void leavesAMajorityReady() {
    Status fast = createPeer(State.READY, 2);
    Status slow = createPeer(State.SLOW, 300);
    assertThat(isSlowAfter(60_000, 300, fast, fast, fast, slow)).isTrue();
    assertThat(isSlowAfter(50, 300, fast, fast, slow, slow)).isFalse();
  }
}
