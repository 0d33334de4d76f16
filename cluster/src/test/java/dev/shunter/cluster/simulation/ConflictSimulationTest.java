package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.MILLISECOND;
import static dev.shunter.cluster.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** LIM36: two clusters serve and then meet, which few random runs bring about. */
class ConflictSimulationTest {
  private static final int SEED_COUNT = 50;

  /** The documented 7 s, and the network's longest usual delay. */
  private static final long REFUSAL_LIMIT_NANOS = 8 * SECOND;

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 7})
  void refusesOnBothSidesUntilOneClusterIsKept(int memberCount) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      var simulation = new Simulation(seed, PlantedBug.NONE, memberCount);
      Scheduler scheduler = simulation.scheduler;
      List<SimulatedNode> nodes = new ArrayList<>(simulation.nodes.values());
      nodes.forEach(simulation::startNode);
      simulation.runUntilTrue("the first start", simulation::isEveryMemberServing);
      Collections.shuffle(nodes, scheduler.random);
      List<SimulatedNode> minority =
          nodes.subList(0, 1 + scheduler.random.nextInt((memberCount - 1) / 2));
      simulation.faults.cutOffNodes(minority, true);
      // Outlasts the heartbeats in flight, and the failure timeout after them.
      scheduler.runUntil(scheduler.getNowNanos() + 20 * SECOND);
      simulation.faults.forceRecovery(minority.getFirst());
      simulation.runUntilTrue(
          "two clusters that serve",
          () -> {
            minority.forEach(simulation.faults::moveIfForeign);
            return nodes.stream().allMatch(SimulatedNode::isServing);
          });
      nodes.forEach(simulation.history::runStatement);
      scheduler.runUntil(scheduler.getNowNanos() + 500 * MILLISECOND);

      simulation.network.healLinks();
      scheduler.runUntil(scheduler.getNowNanos() + REFUSAL_LIMIT_NANOS);

      assertThat(nodes)
          .as("seed " + seed)
          .allSatisfy(
              node -> assertThat(node.replica.getStatus().refusal()).contains("cluster keep"));
      simulation.runUntilTrue(
          "the end of the conflict",
          () -> {
            simulation.faults.keepLatestCluster();
            return !simulation.faults.hasForeignNode()
                && simulation.isEveryMemberServing()
                && simulation.history.isEveryRecordTrained(minority);
          });
      simulation.history.checkExactlyOnce();
    }
  }
}
