package dev.shunter.cluster.protocol;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.protocol.RaftAdmission.Mode;
import dev.shunter.cluster.state.Command.Join;
import dev.shunter.cluster.state.ControlState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Readmits a restarted node to Raft without trusting its disk, which may be old or empty.
 *
 * <p>If a majority of the members has recovered without this node, it follows their leader and
 * votes only once its own {@link Join} is applied, and with it everything that it may have
 * forgotten. Otherwise a majority was down. The node then votes, unverified, for the longest
 * reachable log. If a member is absent, it does so in a term that the clock puts above every
 * earlier one.
 */
final class RaftRecovery {
  /** How long a majority waits for the other members, one of which may have the longest log. */
  static final int GRACE_TICKS = Ticks.convertMillis(3000);

  private static final int JOIN_RETRY_TICKS = Ticks.convertMillis(1000);

  /** An election takes longer, so terms stay below the clock divided by this. */
  private static final long MILLIS_PER_TERM = 10;

  private static final int HASH_KEY_SIZE = 32;

  private final Peers peers;
  private final Environment environment;
  private final List<Member> configuredMembers;
  private final long clockTerm;
  private RaftAdmission admission = RaftAdmission.CLOSED;
  private boolean isVerified = true;
  private boolean hasJoined;
  private int bareMajorityTicks;
  private int unverifiedTicks;
  private long nextJoinTick;

  RaftRecovery(Peers peers, Environment environment, List<Member> configuredMembers) {
    this.configuredMembers = configuredMembers;
    this.peers = peers;
    this.environment = environment;
    this.clockTerm = environment.getWallMillis() / MILLIS_PER_TERM;
  }

  boolean hasJoined() {
    return hasJoined;
  }

  void handleAppliedState(ControlState state) {
    if (!hasJoined
        && Objects.equals(state.incarnations().get(peers.getLocalName()), peers.getIncarnation())) {
      hasJoined = true;
      setAdmission(Mode.CAMPAIGNING, 0, LogPosition.NONE);
    }
  }

  void handleTick() {
    if (hasJoined) {
      return;
    }
    updateAdmission(peers.getReachableMembers().values());
    if (admission.mode() != Mode.CLOSED
        && peers.findLeader() != null
        && peers.getView().hasMember(peers.getLocalName())
        && peers.getTickCount() >= nextJoinTick) {
      nextJoinTick = peers.getTickCount() + JOIN_RETRY_TICKS;
      peers.proposeCommand(createJoin());
    }
  }

  private void updateAdmission(Collection<Status> reachable) {
    List<RaftStatus> logs = new ArrayList<>(reachable.stream().map(Status::raft).toList());
    logs.add(peers.getRaftStatus());
    long highestTerm = logs.stream().mapToLong(RaftStatus::term).max().orElseThrow();
    LogPosition longestLog =
        logs.stream().map(RaftStatus::lastEntry).max(Comparator.naturalOrder()).orElseThrow();
    int memberCount = peers.getView().members().size();
    int majority = peers.getView().getMajority();

    if (!isVerified) {
      // One candidate goes first, because simultaneous ones split the vote.
      boolean mayCampaign = ++unverifiedTicks > GRACE_TICKS || !hasPrecedingCandidate(longestLog);
      setAdmission(
          mayCampaign ? Mode.CAMPAIGNING : Mode.VOTING, admission.minimumTerm(), longestLog);
    } else if (memberCount == 1 && peers.getView().hasMember(peers.getLocalName())) {
      setAdmission(Mode.CAMPAIGNING, 0, LogPosition.NONE);
    } else if (peers.countRecoveredPeers() >= majority) {
      bareMajorityTicks = 0;
      if (admission.mode() == Mode.CLOSED) {
        long term = reachable.stream().mapToLong(status -> status.raft().term()).max().orElse(0);
        setAdmission(Mode.FOLLOWING, term, LogPosition.NONE);
      }
    } else if (peers.getView().hasMember(peers.getLocalName())) {
      // Empty disks alone are no evidence of a new cluster: an absent member may hold its state.
      boolean canResume = logs.size() >= majority && !longestLog.equals(LogPosition.NONE);
      bareMajorityTicks = canResume ? bareMajorityTicks + 1 : 0;
      if (logs.size() == memberCount || bareMajorityTicks > GRACE_TICKS) {
        isVerified = false;
        long term = logs.size() == memberCount ? highestTerm : Math.max(clockTerm, highestTerm);
        setAdmission(Mode.VOTING, term, longestLog);
      }
    }
  }

  private boolean hasPrecedingCandidate(LogPosition longestLog) {
    return peers.getReachableMembers().entrySet().stream()
        .anyMatch(
            member ->
                member.getKey().compareTo(peers.getLocalName()) < 0
                    && member.getValue().raft().lastEntry().equals(longestLog));
  }

  private void setAdmission(Mode mode, long minimumTerm, LogPosition minimumLastEntry) {
    admission = new RaftAdmission(mode, minimumTerm, minimumLastEntry);
    environment.setRaftAdmission(admission);
  }

  private Join createJoin() {
    ByteBuffer hashKey = ByteBuffer.allocate(HASH_KEY_SIZE);
    while (hashKey.hasRemaining()) {
      hashKey.putLong(environment.nextRandomLong());
    }
    return new Join(
        peers.getLocalName(),
        peers.getIncarnation(),
        isVerified,
        environment.getWallMillis(),
        configuredMembers,
        hashKey.array(),
        peers.findCommonFormats());
  }
}
