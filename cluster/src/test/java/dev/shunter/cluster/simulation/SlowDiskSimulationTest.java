package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.MILLISECOND;
import static dev.shunter.cluster.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.state.Command.Publish;
import dev.shunter.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** OPS831: a leader yields only if another one could publish sooner. */
class SlowDiskSimulationTest {
  private final Simulation simulation = RemovalTest.startThreeNodes();
  private final SimulatedNode leader = simulation.findLeader();

  @ParameterizedTest
  @ValueSource(ints = {1500, 2500, 3500})
  void keepsItsLeaderAndTrainsIfEveryDiskIsSlow(int syncMillis) {
    long term = leader.disk.term;
    simulation.nodes.values().forEach(node -> node.syncDelayNanos = syncMillis * MILLISECOND);
    // Only the leader has clients, so only its empty statements wait for syncs.
    leader.statementLatencyNanos = leader.syncDelayNanos;

    runStatements(60);

    simulation.runUntilTrue(
        "training", () -> simulation.history.isEveryRecordTrained(simulation.listMemberNodes()));
    assertThat(simulation.history.getCommittedCount()).isPositive();
    assertThat(simulation.findLeader().disk.term).isEqualTo(term);
  }

  @Test
  void replacesAStalledLeaderBesideOneSlowDisk() {
    leader.isAppendHung = Publish.class::isInstance;
    leader.syncDelayNanos = 3 * SECOND;

    runStatements(15);

    assertThat(simulation.findLeader()).isNotSameAs(leader);
  }

  /** A simulated vote needs no sync, so this takes slower syncs than the 3 s of real processes. */
  @Test
  @KnownBug(id = "OPS831", symptom = "the seconds until the records are trained")
  void trainsWithinThirtySecondsIfTheLeaderFailsWhileEveryDiskIsSlow() {
    simulation.nodes.values().forEach(node -> node.syncDelayNanos = 6 * SECOND);
    runStatements(60);

    leader.crash();

    List<SimulatedNode> survivors =
        simulation.nodes.values().stream().filter(SimulatedNode::isUp).toList();
    int elapsedSeconds = 0;
    while (!simulation.history.isEveryRecordTrained(survivors)) {
      assertThat(++elapsedSeconds).as("training has stopped").isLessThan(60);
      simulation.scheduler.runUntil(simulation.scheduler.getNowNanos() + SECOND);
    }
    assertThat(elapsedSeconds)
        .as("the seconds until the records are trained")
        .isLessThanOrEqualTo(30);
  }

  private void runStatements(int seconds) {
    long endNanos = simulation.scheduler.getNowNanos() + seconds * SECOND;
    simulation.scheduler.repeatTask(
        SECOND / 2, endNanos, () -> simulation.history.runStatement(leader));
    simulation.scheduler.runUntil(endNanos);
  }
}
