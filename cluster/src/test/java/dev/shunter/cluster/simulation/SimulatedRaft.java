package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.SECOND;

import dev.shunter.cluster.protocol.LogPosition;
import dev.shunter.cluster.protocol.RaftAdmission;
import dev.shunter.cluster.protocol.RaftStatus;
import dev.shunter.cluster.protocol.ReplicationOrder;
import dev.shunter.cluster.state.Command;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * One incarnation's Raft server, in place of Ratis and with its rules: pre-votes, joint consensus,
 * and match indexes that never fall. It trusts its disk, so only the admission keeps it safe.
 */
final class SimulatedRaft {
  private static final long MINIMUM_TIMEOUT_NANOS = 2 * SECOND;
  private static final long MAXIMUM_TIMEOUT_NANOS = 3 * SECOND;

  RaftAdmission admission = RaftAdmission.CLOSED;

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final SimulatedNode node;
  private final SimulatedDisk disk;
  private final Set<String> configuredVoters;
  private final Map<String, Long> matchIndexes = new HashMap<>();
  private final Map<String, Long> replyNanos = new HashMap<>();
  private Set<String> stagedVoters = Set.of();
  private String leader;
  private long leaderContactNanos;
  private long lastAppendNanos;
  private long electionDeadlineNanos;
  private int electionNumber;

  SimulatedRaft(Simulation simulation, SimulatedNode node, Set<String> configuredVoters) {
    this.simulation = simulation;
    this.node = node;
    this.configuredVoters = configuredVoters;
    scheduler = simulation.scheduler;
    disk = node.disk;
  }

  boolean isLeader() {
    return node.name.equals(leader);
  }

  RaftStatus pollStatus() {
    if (!node.isDiskHung) {
      adoptTerm(admission.minimumTerm());
    }
    boolean isReady = !isLeader() || disk.committedEntry.term() == disk.term;
    return new RaftStatus(
        disk.term,
        disk.lastEntry.getPosition(),
        isReady ? leader : null,
        getVoterGroups(),
        admission);
  }

  void handleTick() {
    long nowNanos = scheduler.getNowNanos();
    // Ratis checks its majority only after an election timeout without a new entry.
    if (isLeader()
        && nowNanos - lastAppendNanos > MAXIMUM_TIMEOUT_NANOS
        && !hasMajority(
            name ->
                nowNanos - replyNanos.getOrDefault(name, leaderContactNanos)
                    < MAXIMUM_TIMEOUT_NANOS)) {
      leader = null;
      resetElectionTimer();
    } else if (isLeader() && scheduler.drawEvent(0.2)) {
      sendEntries();
    } else if (!isLeader()
        && nowNanos > electionDeadlineNanos
        && admission.canCampaign()
        && isVoter(node.name)
        && !node.isDiskHung) {
      leader = null;
      requestVotes(true);
    }
  }

  void appendCommand(Command command) {
    if (isLeader()) {
      appendEntry(disk.lastEntry.appendCommand(disk.term, command));
    }
  }

  void setVoters(Set<String> voters) {
    // KC44
    if (!voters.contains(node.name)) {
      throw new InvariantViolation(
          InvariantViolation.Invariant.LIVENESS,
          "%s removes itself, which can hang Ratis",
          node.name);
    }
    stagedVoters = isLeader() ? voters : Set.of();
  }

  void transferLeadership(String successor) {
    if (isLeader()) {
      callPeer(successor, SimulatedRaft::handleStartElection, () -> {});
    }
  }

  /**
   * Lasts until the next leader contact or term. Ratis restarts the timer for each pre-vote that it
   * grants, so it need never expire while another node's pre-votes fail.
   */
  void suspendElectionTimer() {
    if (leader != null) {
      electionDeadlineNanos = Long.MAX_VALUE;
    }
  }

  private boolean handleStartElection() {
    if (admission.canCampaign() && isVoter(node.name) && !isLeader()) {
      leader = null;
      requestVotes(false);
    }
    return true;
  }

  private void requestVotes(boolean isPreVote) {
    if (!isPreVote) {
      disk.term++;
      disk.votedFor = node.name;
    }
    resetElectionTimer();
    int number = electionNumber;
    long term = isPreVote ? Long.MAX_VALUE : disk.term;
    LogPosition lastEntry = disk.lastEntry.getPosition();
    Set<String> voters = new HashSet<>();
    if (countVotes(isPreVote, voters) || !admission.acceptsCandidate(term, lastEntry)) {
      return;
    }
    for (String peer : listPeers()) {
      long token = admission.peerTokens().get(peer);
      callPeer(
          peer,
          isPreVote && simulation.answersPreVotesOnHungDisks,
          voter -> voter.handleVoteRequest(node, term, lastEntry, token),
          () -> {
            if (number == electionNumber) {
              voters.add(peer);
              countVotes(isPreVote, voters);
            }
          });
    }
  }

  /** Returns whether {@code voters} are a majority, and if so takes the election's next step. */
  private boolean countVotes(boolean isPreVote, Set<String> voters) {
    if (!hasMajority(voters::contains)) {
      return false;
    }
    if (isPreVote) {
      requestVotes(false);
      return true;
    }
    simulation.consensus.checkElection(node, voters);
    followLeader(node.name);
    matchIndexes.clear();
    replyNanos.clear();
    stagedVoters = Set.of();
    appendEntry(disk.lastEntry.appendVoters(disk.term, getVoterGroups()));
    return true;
  }

  /** A {@code term} of {@link Long#MAX_VALUE} marks a pre-vote. */
  private boolean handleVoteRequest(
      SimulatedNode candidate, long term, LogPosition lastEntry, long token) {
    boolean isCurrent =
        admission.acceptsElection(candidate.name, token)
            || simulation.bug == PlantedBug.NO_ELECTION_TOKEN;
    if (!isCurrent || !admission.acceptsCandidate(term, lastEntry) || !isVoter(candidate.name)) {
      return false;
    }
    boolean hasLongerLog = disk.lastEntry.getPosition().compareTo(lastEntry) > 0;
    if (term == Long.MAX_VALUE) {
      boolean hasLeader =
          isLeader()
              || (leader != null
                  && scheduler.getNowNanos() - leaderContactNanos < MINIMUM_TIMEOUT_NANOS);
      return !hasLongerLog && !hasLeader;
    }
    adoptTerm(term);
    if (hasLongerLog || term < disk.term || disk.votedFor != null) {
      return false;
    }
    simulation.faults.handlePromise(node, candidate, true);
    disk.votedFor = candidate.name;
    return true;
  }

  private void appendEntry(LogEntry entry) {
    if (!node.isDiskHung) {
      lastAppendNanos = scheduler.getNowNanos();
      disk.lastEntry = entry;
      sendEntries();
      advanceCommit();
    }
  }

  private void sendEntries() {
    long term = disk.term;
    long commitIndex = disk.committedEntry.index();
    for (String peer : listPeers()) {
      LogEntry last =
          scheduler.drawEvent(0.1)
              ? disk.lastEntry.getPrefix(scheduler.random.nextLong(disk.lastEntry.index() + 1))
              : disk.lastEntry;
      while (!canSendEntry(peer, last)) {
        last = last.previous();
      }
      LogEntry sent = last;
      callPeer(
          peer,
          follower -> follower.handleEntries(node, term, sent, commitIndex),
          () -> {
            if (isLeader() && disk.term == term) {
              replyNanos.put(peer, scheduler.getNowNanos());
              matchIndexes.merge(peer, sent.index(), Math::max);
              advanceCommit();
            }
          });
    }
  }

  private boolean canSendEntry(String peer, LogEntry entry) {
    return ReplicationOrder.canSendEntry(
        getVoterGroups(),
        peer,
        name -> name.equals(node.name) || matchIndexes.getOrDefault(name, -1L) >= entry.index());
  }

  private boolean handleEntries(SimulatedNode sender, long term, LogEntry last, long commitIndex) {
    if (!admission.acceptsLeader(sender.name, term) || term < disk.term || node.isRaftStalled) {
      return false;
    }
    adoptTerm(term);
    followLeader(sender.name);
    if (!disk.lastEntry.containsEntry(last)) {
      simulation.faults.handlePromise(node, sender, false);
      disk.lastEntry = last;
    }
    commitEntries(last.getPrefix(commitIndex));
    return true;
  }

  private void advanceCommit() {
    for (LogEntry entry = disk.lastEntry;
        entry.term() == disk.term && entry.index() > disk.committedEntry.index();
        entry = entry.previous()) {
      long index = entry.index();
      Predicate<String> hasAcknowledged = name -> matchIndexes.getOrDefault(name, -1L) >= index;
      if (hasMajority(hasAcknowledged)) {
        simulation.consensus.checkCommit(entry, hasAcknowledged.and(this::isVoter));
        commitEntries(entry);
        sendEntries();
      }
    }
    advanceVoterChange();
  }

  private void advanceVoterChange() {
    if (disk.lastEntry.voterIndex() > disk.committedEntry.index()) {
      return;
    }
    Set<String> voters = getVoterGroups().getFirst();
    if (getVoterGroups().size() > 1) {
      appendEntry(disk.lastEntry.appendVoters(disk.term, List.of(voters)));
    } else if (!stagedVoters.isEmpty()
        && stagedVoters.stream()
            .allMatch(name -> voters.contains(name) || matchIndexes.containsKey(name))) {
      List<Set<String>> groups = List.of(stagedVoters, voters);
      stagedVoters = Set.of();
      appendEntry(disk.lastEntry.appendVoters(disk.term, groups));
    }
  }

  private void commitEntries(LogEntry last) {
    while (disk.committedEntry.index() < last.index()) {
      // Skipping entries is the installation of a snapshot.
      LogEntry entry =
          scheduler.drawEvent(0.05) ? last : last.getPrefix(disk.committedEntry.index() + 1);
      disk.committedEntry = entry;
      node.scheduleTask(0, () -> node.replica.handleAppliedState(entry.state()));
    }
  }

  /** Runs {@code handler} on the peer, and then {@code onSuccess} here if it returned true. */
  private void callPeer(String peer, Predicate<SimulatedRaft> handler, Runnable onSuccess) {
    callPeer(peer, false, handler, onSuccess);
  }

  private void callPeer(
      String peer, boolean ignoresHungDisk, Predicate<SimulatedRaft> handler, Runnable onSuccess) {
    simulation.network.sendCall(
        node,
        peer,
        target -> {
          if ((target.isDiskHung && !ignoresHungDisk)
              || !target.raft.admission.acceptsLeader(node.name, Long.MAX_VALUE)) {
            return;
          }
          boolean isSuccess = handler.test(target.raft);
          long replyTerm = target.disk.term;
          simulation.network.sendCall(
              target,
              node.name,
              caller -> {
                if (!caller.equals(node)) {
                  return;
                }
                if (equals(node.raft) && !node.isDiskHung) {
                  adoptTerm(replyTerm);
                  if (isSuccess) {
                    onSuccess.run();
                  }
                } else if (isSuccess) {
                  replyNanos.put(peer, scheduler.getNowNanos());
                }
              });
        });
  }

  private void adoptTerm(long term) {
    if (term > disk.term) {
      disk.term = term;
      disk.votedFor = null;
      leader = null;
      resetElectionTimer();
    }
  }

  private void followLeader(String name) {
    leader = name;
    leaderContactNanos = scheduler.getNowNanos();
    resetElectionTimer();
  }

  private void resetElectionTimer() {
    electionNumber++;
    long timeoutNanos = scheduler.random.nextLong(MINIMUM_TIMEOUT_NANOS, MAXIMUM_TIMEOUT_NANOS);
    electionDeadlineNanos =
        scheduler.getNowNanos() + (leaderContactNanos == 0 ? timeoutNanos / 4 : timeoutNanos);
  }

  private List<Set<String>> getVoterGroups() {
    return disk.lastEntry.index() < 0 ? List.of(configuredVoters) : disk.lastEntry.voterGroups();
  }

  private boolean isVoter(String name) {
    return getVoterGroups().getFirst().contains(name);
  }

  private Set<String> listPeers() {
    Set<String> peers = new TreeSet<>(stagedVoters);
    getVoterGroups().forEach(peers::addAll);
    peers.removeIf(peer -> !admission.canLead(peer));
    return peers;
  }

  /** Returns whether this node and the peers that meet {@code condition} are a majority. */
  private boolean hasMajority(Predicate<String> condition) {
    return getVoterGroups().stream()
        .allMatch(
            voters ->
                voters.stream().filter(condition.or(node.name::equals)).count()
                    > voters.size() / 2);
  }
}
