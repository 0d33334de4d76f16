package dev.shunter.cluster.protocol;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The part that a node may take in Raft, whose safety assumes that no node forgets.
 *
 * @param hasJoined whether the log holds everything that earlier incarnations acknowledged
 * @param minimumTerm leaders of lower terms are ignored, and the stored term is raised to this one
 * @param minimumVoteTerm an earlier incarnation may have voted in any lower term
 * @param minimumLastEntry candidates with shorter logs, this node included, get no vote
 * @param token random, and replaced whenever this node learns that a peer has restarted
 * @param peerTokens the latest token of each reachable peer; no other peer takes part in Raft
 */
public record RaftAdmission(
    Mode mode,
    boolean hasJoined,
    long minimumTerm,
    long minimumVoteTerm,
    LogPosition minimumLastEntry,
    long token,
    Map<String, Long> peerTokens) {
  public static final RaftAdmission CLOSED =
      new RaftAdmission(Mode.CLOSED, false, 0, 0, LogPosition.NONE, -1, Map.of());

  /** Stands for the token of a peer of release 0.1.0. */
  static final long NO_TOKEN = 0;

  /** In increasing order of participation. */
  public enum Mode {
    CLOSED,
    FOLLOWING,
    VOTING,
    CAMPAIGNING
  }

  public boolean acceptsLeader(String leader, long term) {
    return mode != Mode.CLOSED && term >= minimumTerm && peerTokens.containsKey(leader);
  }

  public boolean acceptsCandidate(long term, LogPosition lastEntry) {
    return canVote()
        && term >= Math.max(minimumTerm, minimumVoteTerm)
        && lastEntry.compareTo(minimumLastEntry) >= 0;
  }

  /**
   * Returns whether this node has learned of no restart since an election began. Otherwise the
   * candidate may hold a vote that the restarted voter has forgotten.
   *
   * @param electionToken this node's token as {@code candidate} knew it before its first request
   */
  public boolean acceptsElection(String candidate, long electionToken) {
    Long candidateToken = peerTokens.get(candidate);
    return candidateToken != null && (electionToken == token || candidateToken == NO_TOKEN);
  }

  /** Returns whether this node may send Raft's requests to {@code peer}. */
  public boolean canLead(String peer) {
    return canCampaign() && peerTokens.containsKey(peer);
  }

  public boolean canCampaign() {
    return mode == Mode.CAMPAIGNING;
  }

  RaftAdmission retainPeerTokens(Predicate<String> isRetained) {
    Map<String, Long> tokens = new HashMap<>(peerTokens);
    tokens.keySet().removeIf(isRetained.negate());
    return new RaftAdmission(
        mode, hasJoined, minimumTerm, minimumVoteTerm, minimumLastEntry, token, tokens);
  }

  RaftAdmission withoutCampaigning() {
    return canCampaign()
        ? new RaftAdmission(
            Mode.VOTING,
            hasJoined,
            minimumTerm,
            minimumVoteTerm,
            minimumLastEntry,
            token,
            peerTokens)
        : this;
  }

  boolean canVote() {
    return mode.compareTo(Mode.VOTING) >= 0;
  }
}
