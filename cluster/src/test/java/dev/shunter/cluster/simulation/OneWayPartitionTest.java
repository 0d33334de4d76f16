package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OneWayPartitionTest {
  /** KC41. The node keeps receiving heartbeats. */
  @Test
  void refusesWithinFiveSecondsIfNoMemberReceivesItsMessages() {
    Simulation simulation = RemovalTest.startThreeNodes();
    SimulatedNode muted = simulation.findLeader();
    for (SimulatedNode other : simulation.nodes.values()) {
      if (!other.equals(muted)) {
        simulation.network.cutLink(muted.address, other.address);
      }
    }

    simulation.scheduler.runUntil(simulation.scheduler.getNowNanos() + 5 * SECOND);

    assertThat(muted.replica.getStatus().refusal()).contains("reaches 1 of 3 members");
    simulation.network.healLinks();
    simulation.runUntilTrue("recovery", simulation::isEveryMemberServing);
  }
}
