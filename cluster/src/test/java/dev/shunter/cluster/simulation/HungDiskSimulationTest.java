package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.state.Command.Publish;
import dev.shunter.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HungDiskSimulationTest {
  private final Simulation simulation = RemovalTest.startThreeNodes();

  /** HIST500, OPS549 */
  @Test
  void refusesAtOnceIfTheMajorityNeedsAHungDisk() {
    SimulatedNode leader = simulation.findLeader();
    List<SimulatedNode> followers = new ArrayList<>(simulation.nodes.values());
    followers.remove(leader);
    SimulatedNode hung = followers.getFirst();
    hung.isDiskHung = true;
    runForSeconds(6);
    assertThat(hung.replica.getStatus().state()).isEqualTo(State.SLOW);
    assertThat(leader.replica.getStatus().state()).isEqualTo(State.READY);

    followers.getLast().crash();
    simulation.startNode(followers.getLast());
    runForSeconds(5);

    for (SimulatedNode node : simulation.nodes.values()) {
      assertThat(node.replica.getStatus().refusal()).contains("the disk of " + hung.name);
    }
    hung.isDiskHung = false;
    simulation.runUntilTrue("recovery", simulation::isEveryMemberServing);
  }

  /** OPS547 */
  @Test
  void replacesAnIdleLeaderWhoseDiskHangs() {
    SimulatedNode leader = simulation.findLeader();

    leader.isDiskHung = true;

    simulation.runUntilTrue("another leader", () -> !simulation.findLeader().equals(leader));
  }

  /** HIST1002. The other two members cannot elect a leader, since one of them cannot vote. */
  @Test
  void keepsAStalledLeaderWhileTheDiskOfAFollowerHangs() {
    SimulatedNode leader = simulation.findLeader();
    List<SimulatedNode> followers = new ArrayList<>(simulation.nodes.values());
    followers.remove(leader);
    followers.getFirst().isDiskHung = true;
    runForSeconds(6);

    leader.isAppendHung = Publish.class::isInstance;

    for (int second = 0; second < 20; second++) {
      simulation.history.runStatement(leader);
      runForSeconds(1);
      assertThat(leader.raft.admission.canCampaign()).as("in second %d", second).isTrue();
    }
    followers.getFirst().isDiskHung = false;
    simulation.runUntilTrue(
        "another leader", () -> followers.stream().anyMatch(node -> node.raft.isLeader()));
  }

  /**
   * The healthy follower passes its pre-vote with the hung one, but can win no election. On slow
   * links, the leader's re-election delays training beyond 30 s.
   */
  @Test
  @KnownBug(id = "HIST1002", symptom = "the term of the leader")
  void keepsALeaderThatYieldsJustAsTheDiskOfAFollowerHangs() {
    simulation.answersPreVotesOnHungDisks = true;
    SimulatedNode leader = simulation.findLeader();
    long term = leader.disk.term;
    leader.isAppendHung = Publish.class::isInstance;
    for (int second = 0; second < 5; second++) {
      simulation.history.runStatement(leader);
      runForSeconds(1);
    }
    simulation.runUntilTrue("the leader yields", () -> !leader.raft.admission.canCampaign());

    simulation.nodes.values().stream()
            .filter(node -> !node.equals(leader))
            .findFirst()
            .orElseThrow()
            .isDiskHung =
        true;
    leader.isAppendHung = _ -> false;

    runForSeconds(20);
    assertThat(simulation.history.isEveryRecordTrained(List.of(leader))).isTrue();
    assertThat(leader.disk.term).as("the term of the leader").isEqualTo(term);
  }

  private void runForSeconds(int seconds) {
    simulation.scheduler.runUntil(simulation.scheduler.getNowNanos() + seconds * SECOND);
  }
}
