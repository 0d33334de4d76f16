package dev.shunter.cluster.state;

/**
 * Identifies one Raft log. Ids have no order: only an operator moves a node to another cluster.
 *
 * @param foundingId random, and kept by forced recoveries and restores; 0 while a node knows of no
 *     cluster
 */
public record ClusterId(long foundingId, RecoveryId recoveryId) {
  public static final ClusterId NONE = new ClusterId(0, RecoveryId.NONE);

  public boolean isFounded() {
    return foundingId != 0;
  }

  /** Returns whether both clusters may descend from one founding. */
  public boolean isRelatedTo(ClusterId other) {
    return !isFounded() || !other.isFounded() || foundingId == other.foundingId;
  }

  /** The members of a founding exchange Raft entries before all of them know its id. */
  public boolean isForeignTo(ClusterId other) {
    return !isRelatedTo(other) || !recoveryId.equals(other.recoveryId);
  }
}
