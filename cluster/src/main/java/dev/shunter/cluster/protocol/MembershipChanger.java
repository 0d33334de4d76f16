package dev.shunter.cluster.protocol;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.protocol.Message.FenceResponse;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.Command;
import dev.shunter.cluster.state.Command.Join;
import dev.shunter.cluster.state.Command.SetMembers;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * On the leader, adds or removes one member, and keeps Raft's voters equal to the members.
 *
 * <p>A new member is a voter first, so that it has caught up before statements depend on it. The
 * view changes after a {@link Barrier}: majorities of consecutive views intersect, and the barrier
 * retires all views before them.
 */
final class MembershipChanger {
  private static final int RETRY_TICKS = Ticks.convertMillis(500);
  private static final int TIMEOUT_TICKS = Ticks.convertMillis(20_000);

  private final Peers peers;
  private final Environment environment;
  private @Nullable PendingChange pending;
  private long nextVoterChangeTick;
  private int pendingJoinCount;

  private record PendingChange(SetMembers command, Barrier barrier, long deadlineTick) {}

  MembershipChanger(Peers peers, Environment environment) {
    this.peers = peers;
    this.environment = environment;
  }

  /** Another view or leader cancels the change. */
  void startChange(SetMembers command) {
    pending =
        new PendingChange(
            command, new Barrier(peers, environment), peers.getTickCount() + TIMEOUT_TICKS);
  }

  /**
   * Keeps changes of the members behind each {@link Join}. A removal erases the incarnation that
   * identifies a delayed one, which would displace its successor after an addition.
   */
  void appendProposal(Command command) {
    if (command instanceof Join) {
      pendingJoinCount++;
      environment.appendCommand(command, () -> pendingJoinCount--);
    } else {
      environment.appendCommand(command);
    }
  }

  void handleFenceResponse(String sender, FenceResponse response) {
    if (pending != null) {
      pending.barrier().handleResponse(sender, response);
    }
  }

  void handleTick(BatchSet trained) {
    long tick = peers.getTickCount();
    if (pending != null
        && (!peers.isLeader()
            || pending.command().baseEpoch() != peers.getView().epoch()
            || tick > pending.deadlineTick())) {
      pending = null;
    }
    List<Set<String>> voterGroups = peers.getRaftStatus().voterGroups();
    if (!peers.isLeader() || voterGroups.size() != 1) {
      return;
    }
    Set<String> expectedVoters = new TreeSet<>(peers.getView().getMemberNames());
    if (pending != null) {
      List<String> names = pending.command().members().stream().map(Member::name).toList();
      expectedVoters.addAll(names);
      pending.barrier().handleTick();
      if (pendingJoinCount == 0
          && voterGroups.getFirst().containsAll(names)
          && pending.barrier().isComplete(trained)) {
        environment.appendCommand(pending.command());
      }
    }
    // The voter of an abandoned addition leaves first, since the next one may not know its address.
    if (!expectedVoters.containsAll(voterGroups.getFirst())) {
      expectedVoters.retainAll(voterGroups.getFirst());
    }
    if (!voterGroups.getFirst().equals(expectedVoters) && tick >= nextVoterChangeTick) {
      nextVoterChangeTick = tick + RETRY_TICKS;
      if (expectedVoters.contains(peers.getLocalName())) {
        environment.setVoters(expectedVoters);
      } else {
        // Ratis closes a leader that removes itself, which deadlocks with a pending append.
        transferLeadership();
      }
    }
  }

  /** Does nothing until a member has the whole log, and can campaign. */
  void transferLeadership() {
    List<String> successors =
        peers.getReachableMembers().entrySet().stream()
            .filter(member -> !member.getValue().isDiskStalled())
            .filter(member -> canSucceed(member.getValue().raft()))
            .map(Map.Entry::getKey)
            .toList();
    if (!successors.isEmpty()) {
      environment.transferLeadership(
          successors.get(Math.floorMod(environment.nextRandomLong(), successors.size())));
    }
  }

  private boolean canSucceed(RaftStatus member) {
    return member.matchesAdmission(RaftAdmission::canCampaign)
        && member.lastEntry().equals(peers.getRaftStatus().lastEntry());
  }
}
