package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.protocol.ReplicaStatus;
import dev.shunter.cluster.state.Command.SetMembers;
import dev.shunter.cluster.state.View;
import dev.shunter.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** STR640: only a lasting loss of the majority ends running queries. */
class MajorityGapTest {
  private final Simulation simulation = RemovalTest.startThreeNodes();
  private final SimulatedNode leader = simulation.findLeader();
  private final List<SimulatedNode> followers =
      simulation.nodes.values().stream().filter(node -> !node.equals(leader)).toList();

  @Test
  void confirmsNoLossAfterAShortDisconnect() {
    for (SimulatedNode follower : followers) {
      simulation.network.delayLink(follower.address, leader.address, 500 * MILLISECOND);
      leader.replica.handleDisconnect(follower.name);
    }

    assertUnconfirmedGap(simulation, leader);
  }

  @Test
  void confirmsNoLossWhileASecondMemberIsAdded() {
    assertUnconfirmedGapOfAnAddition(0);
  }

  /** The second member counts for the majority before it has recovered. */
  @Test
  @KnownBug(id = "STR640", symptom = "the loss is confirmed")
  void confirmsNoLossWhileASecondMemberRecoversSlowly() {
    assertUnconfirmedGapOfAnAddition(5000);
  }

  private static void assertUnconfirmedGapOfAnAddition(int stallMillis) {
    var single = new Simulation(1, PlantedBug.NONE, 1);
    SimulatedNode founder = single.nodes.values().iterator().next();
    single.startNode(founder);
    single.runUntilTrue("the first start", single::isEveryMemberServing);
    View view = founder.replica.getStatus().view();
    List<Member> members = new ArrayList<>(view.members());
    members.add(single.createNode());
    SimulatedNode added = single.nodes.get(members.getLast().name());
    added.start(members);

    founder.replica.changeMembers(new SetMembers(view.epoch(), members));
    if (stallMillis > 0) {
      single.runUntilTrue(
          "the addition", () -> founder.replica.getStatus().view().hasMember(added.name));
      single.network.delayLink(founder.address, added.address, stallMillis * MILLISECOND);
    }

    assertUnconfirmedGap(single, founder);
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "restart", "pause", "one-way partition", "hung disk"})
  void confirmsALastingLossWithinFiveSeconds(String fault) {
    followers.getLast().crash();
    SimulatedNode follower = followers.getFirst();
    switch (fault) {
      case "pause" -> follower.pause();
      case "one-way partition" -> simulation.network.cutLink(leader.address, follower.address);
      case "hung disk" -> follower.isDiskHung = true;
      default -> {
        follower.crash();
        leader.replica.handleDisconnect(follower.name);
        if (fault.equals("restart")) {
          simulation.startNode(follower);
        }
      }
    }

    simulation.scheduler.runUntil(simulation.scheduler.getNowNanos() + 5000 * MILLISECOND);

    assertThat(leader.replica.getStatus().isMajorityLossConfirmed()).isTrue();
  }

  private static void assertUnconfirmedGap(Simulation cluster, SimulatedNode node) {
    List<ReplicaStatus> statuses = new ArrayList<>();
    for (int step = 0; step < 1000; step++) {
      cluster.scheduler.runUntil(cluster.scheduler.getNowNanos() + 10 * MILLISECOND);
      statuses.add(node.replica.getStatus());
    }
    assertThat(statuses)
        .extracting(ReplicaStatus::state)
        .contains(State.NO_QUORUM)
        .endsWith(State.READY);
    assertThat(statuses)
        .extracting(ReplicaStatus::isMajorityLossConfirmed)
        .as("the loss is confirmed")
        .containsOnly(false);
  }
}
