package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.SECOND;

import dev.shunter.cluster.state.Command.SetMembers;
import dev.shunter.cluster.state.View;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RemovalTest {
  static Simulation startThreeNodes() {
    Simulation simulation =
        LongStream.range(0, 100)
            .mapToObj(seed -> new Simulation(seed, PlantedBug.NONE))
            .filter(candidate -> candidate.nodes.size() == 3)
            .findFirst()
            .orElseThrow();
    simulation.nodes.values().forEach(simulation::startNode);
    simulation.runUntilTrue("the first start", simulation::isEveryMemberServing);
    return simulation;
  }

  /** KC21 */
  @Test
  void recoversIfTheLeaderLosesItsDiskWhileOnlyTheRemovedMemberIsCurrent() {
    Simulation simulation = startThreeNodes();
    SimulatedNode leader = simulation.findLeader();
    List<SimulatedNode> followers = new ArrayList<>(simulation.nodes.values());
    followers.remove(leader);
    SimulatedNode removed = followers.getFirst();
    SimulatedNode lagging = followers.getLast();
    View view = leader.replica.getStatus().view();

    lagging.isRaftStalled = true;
    leader.replica.changeMembers(createRemoval(view, removed));
    loseLeaderDiskDuringChange(simulation, leader, lagging);
  }

  /** KC21 */
  @Test
  void recoversIfTheLeaderLosesItsDiskWhileOnlyTheAddedMemberIsCurrent() {
    Simulation simulation = startThreeNodes();
    SimulatedNode leader = simulation.findLeader();
    List<SimulatedNode> followers = new ArrayList<>(simulation.nodes.values());
    followers.remove(leader);
    View view = leader.replica.getStatus().view();
    leader.replica.changeMembers(createRemoval(view, followers.getFirst()));
    simulation.runUntilTrue(
        "the removal",
        () -> simulation.listMemberNodes().size() == 2 && simulation.faults.isMembershipStable());
    SimulatedNode lagging = followers.getLast();

    lagging.isRaftStalled = true;
    leader.replica.changeMembers(
        new SetMembers(leader.replica.getStatus().view().epoch(), view.members()));
    loseLeaderDiskDuringChange(simulation, leader, lagging);
  }

  private static SetMembers createRemoval(View view, SimulatedNode removed) {
    return new SetMembers(
        view.epoch(),
        view.members().stream().filter(member -> !member.name().equals(removed.name)).toList());
  }

  private static void loseLeaderDiskDuringChange(
      Simulation simulation, SimulatedNode leader, SimulatedNode lagging) {
    simulation.runUntilTrue(
        "the change of voters", () -> leader.disk.lastEntry.voterGroups().size() == 2);
    simulation.scheduler.runUntil(simulation.scheduler.getNowNanos() + SECOND);
    leader.replaceDisk(new SimulatedDisk());
    simulation.scheduler.runUntil(simulation.scheduler.getNowNanos() + SECOND);
    lagging.isRaftStalled = false;
    simulation.startNode(leader);

    simulation.runUntilTrue(
        "recovery",
        () -> {
          simulation.faults.admitWaitingNodes();
          return simulation.isEveryMemberServing();
        });
  }
}
