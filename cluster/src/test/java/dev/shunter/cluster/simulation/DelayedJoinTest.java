package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.state.Command.Join;
import dev.shunter.cluster.state.Command.SetMembers;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader appends the join of a crashed process after that of its successor. */
class DelayedJoinTest {
  private final Simulation simulation = RemovalTest.startThreeNodes();
  private final SimulatedNode leader = simulation.findLeader();

  /** CORE113, CORE140 */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheSuccessor(boolean isRemovedAndAdded) {
    SimulatedNode node =
        simulation.listMemberNodes().stream()
            .filter(other -> !other.equals(leader))
            .findFirst()
            .orElseThrow();
    var delayedJoin = new AtomicReference<Join>();
    leader.isAppendHung =
        command -> {
          if (!(command instanceof Join join)) {
            return false;
          }
          delayedJoin.compareAndSet(null, join);
          return join.incarnation() == delayedJoin.get().incarnation();
        };
    restartNode(node);
    simulation.runUntilTrue("the first join", () -> delayedJoin.get() != null);
    restartNode(node);
    simulation.runUntilTrue("the successor's join", node::isServing);
    var successor = node.replica;
    List<Member> members = leader.replica.getStatus().view().members();
    if (isRemovedAndAdded) {
      requestMembers(members.stream().filter(member -> !member.name().equals(node.name)).toList());
      requestMembers(members);
    }

    leader.isAppendHung = _ -> false;
    simulation.scheduler.runUntil(simulation.scheduler.getNowNanos() + 5 * SECOND);

    assertThat(node.replica).isSameAs(successor);
    assertThat(node.isServing()).isTrue();
  }

  private void requestMembers(List<Member> members) {
    leader.replica.changeMembers(
        new SetMembers(leader.replica.getStatus().view().epoch(), members));
    simulation.scheduler.runUntil(simulation.scheduler.getNowNanos() + 5 * SECOND);
  }

  private void restartNode(SimulatedNode node) {
    node.crash();
    simulation.startNode(node);
  }
}
