package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.MILLISECOND;
import static dev.shunter.cluster.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.state.Command.SetMembers;
import dev.shunter.cluster.state.View;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The leader of three members fails while it adds a fourth. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AdditionTest {
  private final Simulation simulation = RemovalTest.startThreeNodes();
  private final SimulatedNode leader = simulation.findLeader();
  private final List<SimulatedNode> followers =
      simulation.nodes.values().stream().filter(node -> !node.equals(leader)).toList();

  /** CORE42 */
  @Test
  void electsASuccessorWhileAFollowerNamesTheCrashedLeader() {
    startAdditionUntil(this::isAddedNodeAVoter);
    leader.crash();
    simulation.scheduler.runUntil(simulation.scheduler.getNowNanos() + SECOND);
    followers.getLast().raft.suspendElectionTimer();

    simulation.runUntilTrue("an election", this::isAFollowerElected);
  }

  /** CORE41. The leader resumes replication 8 s after it has yielded. */
  @Test
  void electsASuccessorWhileAFollowerNamesTheLeaderThatHasYielded() {
    SimulatedNode added = startAdditionUntil(this::isAddedNodeAVoter);
    List<SimulatedNode> stalledNodes = List.of(added, followers.getFirst());
    stalledNodes.forEach(node -> node.isRaftStalled = true);
    runStatementsUntil("the leader yields", () -> !leader.raft.admission.canCampaign());
    stalledNodes.forEach(node -> node.isRaftStalled = false);
    followers.getLast().raft.suspendElectionTimer();

    simulation.scheduler.runUntil(simulation.scheduler.getNowNanos() + 7 * SECOND);

    assertThat(isAFollowerElected()).isTrue();
  }

  /** CORE42. The leader cannot read its Raft status. */
  @Test
  void electsASuccessorIfTheDiskOfTheLeaderHangs() {
    startAdditionUntil(this::isAddedNodeAVoter);
    leader.isDiskHung = true;

    runStatementsUntil("an election", this::isAFollowerElected);
  }

  /** CORE43 */
  @Test
  void servesIfTheLeaderCrashesBeforeTheAddedMemberHasRecovered() {
    SimulatedNode added = startAdditionUntil(() -> simulation.listMemberNodes().size() == 4);
    leader.crash();

    simulation.runUntilTrue(
        "service",
        () -> added.isServing() && followers.stream().allMatch(SimulatedNode::isServing));
  }

  /** A leader notices that it is stalled only while observations wait for training. */
  private void runStatementsUntil(String description, BooleanSupplier condition) {
    simulation.runUntilTrue(
        description,
        () -> {
          simulation.history.runStatement(followers.getLast());
          return condition.getAsBoolean();
        });
  }

  private boolean isAFollowerElected() {
    return followers.stream().anyMatch(node -> node.raft.isLeader());
  }

  private boolean isAddedNodeAVoter() {
    return followers.stream()
        .allMatch(node -> node.disk.lastEntry.voterGroups().getFirst().size() == 4);
  }

  /** Returns the added node, at most 10 µs after {@code condition} has become true. */
  private SimulatedNode startAdditionUntil(BooleanSupplier condition) {
    View view = leader.replica.getStatus().view();
    List<Member> members = new ArrayList<>(view.members());
    members.add(simulation.createNode());
    SimulatedNode added = simulation.nodes.get(members.getLast().name());
    added.start(members);
    leader.replica.changeMembers(new SetMembers(view.epoch(), members));
    while (!condition.getAsBoolean()) {
      simulation.scheduler.runUntil(simulation.scheduler.getNowNanos() + MILLISECOND / 100);
    }
    return added;
  }
}
