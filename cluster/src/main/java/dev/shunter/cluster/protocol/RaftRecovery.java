package dev.shunter.cluster.protocol;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.protocol.RaftAdmission.Mode;
import dev.shunter.cluster.state.Command.Join;
import dev.shunter.cluster.state.Command.JoinBase;
import dev.shunter.cluster.state.ControlState;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Readmits a restarted node to Raft without trusting its disk, which may be old or empty.
 *
 * <p>The node learns the highest term from sufficient {@link Witnesses}, and follows leaders from
 * that term on. It votes once its own {@link Join} is applied, and with it everything that it may
 * have forgotten. If there is no leader, it makes the witnesses leave that term, after which their
 * longest log holds every entry that the term can commit, and votes for no shorter log.
 *
 * <p>Requests and answers are the admissions in the nodes' heartbeats.
 */
final class RaftRecovery {
  /** Exceeds the interval at which the members of an existing cluster dial an absent one. */
  private static final int FOUNDING_DELAY_TICKS = Ticks.convertMillis(1200);

  /** How long the first candidate runs alone, because simultaneous ones split the vote. */
  private static final int FIRST_CANDIDATE_TICKS = Ticks.convertMillis(3000);

  /** A stalled node then campaigns again, since it may have the only log that can win. */
  private static final int SUCCESSION_TIMEOUT_TICKS = Ticks.convertMillis(8000);

  /**
   * How long a stalled leader that nobody has replaced replicates its log before it yields again.
   */
  private static final int RESUMPTION_TICKS = Ticks.convertMillis(2000);

  private static final int JOIN_RETRY_TICKS = Ticks.convertMillis(1000);
  private static final int HASH_KEY_SIZE = 32;

  private final Peers peers;
  private final Environment environment;
  private final List<Member> configuredMembers;
  private final Map<String, Long> peerTokens = new HashMap<>();
  private Mode mode = Mode.CLOSED;
  private boolean hasJoined;
  private long minimumTerm;
  private long minimumVoteTerm;
  private LogPosition minimumLastEntry = LogPosition.NONE;
  private int votingTicks;
  private int leaderlessTicks;
  private int stalledLeaderTicks;
  private long nextJoinTick;

  RaftRecovery(Peers peers, Environment environment, List<Member> configuredMembers) {
    this.configuredMembers = configuredMembers;
    this.peers = peers;
    this.environment = environment;
  }

  boolean hasJoined() {
    return hasJoined;
  }

  boolean canCampaign() {
    return mode == Mode.CAMPAIGNING;
  }

  /** Returns whether this node has no Raft entry, and accepts none. */
  boolean isLogUnused() {
    return mode == Mode.CLOSED && peers.getRaftStatus().isLogEmpty();
  }

  void handleAppliedState(ControlState state) {
    if (!hasJoined
        && Objects.equals(state.incarnations().get(peers.getLocalName()), peers.getIncarnation())) {
      hasJoined = true;
      environment.getProcessRegistry().recordJoin(state.view().epoch());
    }
  }

  /**
   * Returns why this incarnation must end, because another process has taken its place, or null.
   */
  @Nullable String findRestartReason() {
    if (hasJoined && peers.isOutdatedMember(peers.getLocalName())) {
      return "another incarnation of %s has joined".formatted(peers.getLocalName());
    }
    return mode == Mode.CLOSED ? null : environment.getProcessRegistry().findRefusal();
  }

  /** A node that {@code isStalled} leaves leadership to the others, if they can elect a leader. */
  void handleTick(boolean isStalled) {

    if (hasJoined) {
      minimumLastEntry = LogPosition.NONE;
      leaderlessTicks = isStalled && peers.findLeader() == null ? leaderlessTicks + 1 : 0;
      // Ratis keeps a leader that appends, and the others may need its log to elect a successor.
      stalledLeaderTicks =
          isStalled && peers.isLeader()
              ? (stalledLeaderTicks + 1) % (SUCCESSION_TIMEOUT_TICKS + RESUMPTION_TICKS)
              : 0;
      boolean shouldYield =
          isStalled
              && Math.max(leaderlessTicks, stalledLeaderTicks) < SUCCESSION_TIMEOUT_TICKS
              && canPeersElect();
      mode = shouldYield || !isMajorityReachable() ? Mode.VOTING : Mode.CAMPAIGNING;
    } else {
      if (mode == Mode.CLOSED) {
        recoverTerm();
      }
      if (mode != Mode.CLOSED) {
        recoverVote();
        proposeJoin();
      }
    }
    readPeerAdmissions();
    environment.setRaftAdmission(
        new RaftAdmission(
            mode,
            hasJoined,
            minimumTerm,
            minimumVoteTerm,
            minimumLastEntry,
            peers.getToken(),
            Map.copyOf(peerTokens)));
  }

  /**
   * Echoing a token promises to ignore the predecessors of its process, and admits that process to
   * Raft. So this node takes new tokens only while its claims are durable.
   */
  private void readPeerAdmissions() {
    peerTokens.keySet().retainAll(peers.getHeartbeats().keySet());
    peers
        .getHeartbeats()
        .forEach(
            (name, status) -> {
              RaftAdmission admission = status.raft().admission();
              if (peers.areClaimsDurable()) {
                peerTokens.put(
                    name, admission == null ? RaftAdmission.NO_TOKEN : admission.token());
              }
              minimumTerm = Math.max(minimumTerm, admission == null ? 0 : admission.minimumTerm());
            });
  }

  /**
   * Ratis's own check runs only while nothing is appended, and its followers refuse to vote until
   * then. A peer counts only if it also hears this node.
   */
  private boolean isMajorityReachable() {
    Predicate<String> isReachable =
        name ->
            name.equals(peers.getLocalName())
                || (peers.getHeartbeats().get(name) instanceof Status status
                    && status.canHear(peers.getLocalName()));
    return peers.getRaftStatus().voterGroups().stream()
        .allMatch(voters -> voters.stream().filter(isReachable).count() > voters.size() / 2);
  }

  /** A peer whose disk is stalled can neither store a vote nor append. */
  private boolean canPeersElect() {
    List<Status> voters =
        peers.getReachableMembers().values().stream()
            .filter(status -> status.isRecovered() && !status.isDiskStalled())
            .toList();
    return voters.size() >= peers.getView().getMajority()
        && voters.stream()
            .anyMatch(status -> status.raft().matchesAdmission(RaftAdmission::canCampaign));
  }

  private void recoverTerm() {
    boolean hasPeerPort = configuredMembers.getFirst().port() != 0;
    if (hasPeerPort && peers.isUnfounded() && peers.getTickCount() < FOUNDING_DELAY_TICKS) {
      return;
    }
    var witnesses = new Witnesses(peers, _ -> true);
    ProcessRegistry registry = environment.getProcessRegistry();
    // A process that has taken part before may have a successor, of which sufficient witnesses
    // know.
    boolean canRaiseClaim = !registry.isClaimUsed() || witnesses.isSufficient();
    if (registry.findRefusal() != null || (canRaiseClaim && peers.raiseClaimEpoch())) {
      return;
    }
    if (witnesses.canAdmitProcess() && !witnesses.needsOperator() && peers.areClaimsDurable()) {
      registry.markClaimUsed();
      registry.markAdmitted();
      mode = Mode.FOLLOWING;
      minimumTerm = Math.max(minimumTerm, witnesses.getHighestTerm());
      minimumVoteTerm = witnesses.getHighestTerm() + 1;
    }
  }

  private void recoverVote() {
    if (isLeaderKnown() || !new Witnesses(peers, _ -> true).isVoter(peers.getLocalName())) {
      return;
    }
    minimumTerm = Math.max(minimumTerm, minimumVoteTerm);
    Predicate<RaftAdmission> isFenced = admission -> admission.minimumTerm() >= minimumVoteTerm;
    var witnesses = new Witnesses(peers, isFenced);
    Optional<LogPosition> electableLog = witnesses.findElectableLog();
    if (peers.getRaftStatus().matchesAdmission(isFenced) && electableLog.isPresent()) {
      minimumLastEntry = electableLog.get();
      mode = mode == Mode.FOLLOWING ? Mode.VOTING : mode;
    }
    // An old log that lists one voter would elect it without a request that anyone could refuse.
    if (mode == Mode.VOTING
        && (++votingTicks > FIRST_CANDIDATE_TICKS || isFirstCandidate(witnesses))
        && peers.getRaftStatus().lastEntry().compareTo(minimumLastEntry) >= 0) {
      mode = Mode.CAMPAIGNING;
    }
  }

  /** A peer that has not joined runs no election, and so keeps naming a leader that has failed. */
  private boolean isLeaderKnown() {
    Status leaderStatus =
        peers.findLeader() instanceof String leader ? peers.getHeartbeats().get(leader) : null;
    return peers.isLeader()
        || (leaderStatus != null
            && leaderStatus.raft().matchesAdmission(RaftAdmission::canCampaign))
        || peers.getReachableMembers().values().stream().anyMatch(this::isFollowingActiveLeader);
  }

  /**
   * A follower names its leader until its election timer expires, and Ratis restarts that timer for
   * each pre-vote that it grants. So the name can outlast a leader that has failed or yielded.
   */
  private boolean isFollowingActiveLeader(Status follower) {
    String leader = follower.raft().leader();
    if (leader == null || leader.equals(peers.getLocalName()) || !follower.canHear(leader)) {
      return false;
    }
    Status leaderStatus = peers.getHeartbeats().get(leader);
    return follower.hasJoined()
        && follower.raft().matchesAdmission(RaftAdmission::canCampaign)
        && (leaderStatus == null
            || leaderStatus.raft().matchesAdmission(RaftAdmission::canCampaign));
  }

  private boolean isFirstCandidate(Witnesses witnesses) {
    return witnesses.getLogs().entrySet().stream()
        .filter(log -> witnesses.isVoter(log.getKey()))
        .allMatch(
            log ->
                log.getValue().matchesAdmission(RaftAdmission::canVote)
                    && !isPrecedingCandidate(log.getKey(), log.getValue()));
  }

  private boolean isPrecedingCandidate(String name, RaftStatus log) {
    int order = log.lastEntry().compareTo(peers.getRaftStatus().lastEntry());
    return order == 0 ? name.compareTo(peers.getLocalName()) < 0 : order > 0;
  }

  /** A member joins only as a voter, so that Raft's majorities include those who serve. */
  private void proposeJoin() {
    String name = peers.getLocalName();
    String leader = peers.findLeader();
    if (leader == null || peers.getTickCount() < nextJoinTick || !peers.getView().hasMember(name)) {
      return;
    }
    Status leaderStatus = peers.getHeartbeats().get(leader);
    if (leaderStatus == null
        || leaderStatus.raft().voterGroups().stream().allMatch(voters -> voters.contains(name))) {
      nextJoinTick = peers.getTickCount() + JOIN_RETRY_TICKS;
      peers.proposeCommand(
          new Join(
              name,
              peers.getIncarnation(),
              true,
              0,
              configuredMembers,
              createHashKey(),
              peers.findCommonFormats(),
              new JoinBase(
                  peers.getView().epoch(), peers.getViewIncarnations().getOrDefault(name, 0L))));
    }
  }

  private byte[] createHashKey() {
    ByteBuffer hashKey = ByteBuffer.allocate(HASH_KEY_SIZE);
    while (hashKey.hasRemaining()) {
      hashKey.putLong(environment.nextRandomLong());
    }
    return hashKey.array();
  }
}
