package dev.shunter.cluster;

import org.jspecify.annotations.Nullable;

/**
 * What this node knows about one member.
 *
 * @param modelVersion the latest version that the member reported, or -1
 * @param modelChecksum the checksum of the member's model at {@code modelVersion}
 * @param refusal why the member refuses statements or has a stalled or full disk, if reachable
 */
public record MemberStatus(
    Member member,
    State state,
    boolean isLeader,
    long modelVersion,
    long modelChecksum,
    @Nullable String refusal) {

  /** Only READY, SLOW and DRAINING members accept statements. */
  public enum State {
    READY,

    /**
     * Has a stalled disk or is much slower than the other members, and so reports that it is not
     * ready.
     */
    SLOW,
    RECOVERING,
    NO_QUORUM,
    /** Has a majority, but its model or the training is too far behind. */
    LAGGING,
    DRAINING,
    UNREACHABLE;

    public boolean acceptsClients() {
      return this == READY || this == SLOW;
    }
  }
}
