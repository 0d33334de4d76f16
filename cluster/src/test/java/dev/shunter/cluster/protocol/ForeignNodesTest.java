package dev.shunter.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.state.RecoveryId;
import dev.shunter.cluster.state.View;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ForeignNodesTest {
  private final ForeignNodes foreignNodes = new ForeignNodes();

  private void receiveHeartbeats(State state, int durationMillis) {
    for (int tick = 0; tick <= Ticks.convertMillis(durationMillis); tick++) {
      foreignNodes.advanceTick();
      foreignNodes.recordStatus("other", SlowNodeDetectorTest.createPeer(state, 0));
    }
  }

  @Test
  void ignoresARemovedNodeThatReportsItsMajorityFromBeforeAPause() {
    var view =
        new View(1, 1, 1, List.of(), Set.of("other"), RecoveryId.createFromRandom(1), Set.of());
    receiveHeartbeats(State.READY, 5000);
    assertThat(foreignNodes.listRivalNames(view)).isEmpty();
    receiveHeartbeats(State.NO_QUORUM, 7000);
    assertThat(foreignNodes.listRivalNames(view)).isEmpty();
    receiveHeartbeats(State.READY, 6000);
    assertThat(foreignNodes.listRivalNames(view)).containsExactly("other");
  }

  @Test
  void confirmsNoRivalFromHeartbeatsBeforeTheLatestView() {
    receiveHeartbeats(State.READY, 6000);
    assertThat(foreignNodes.listConfirmedRivalNames()).containsExactly("other");
    foreignNodes.restartConfirmations();
    receiveHeartbeats(State.READY, 250);
    assertThat(foreignNodes.listConfirmedRivalNames()).isEmpty();
  }
}
