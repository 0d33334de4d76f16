package dev.shunter.cluster.state;

/**
 * Identifies the forced recovery or the restore that created a cluster.
 *
 * @param number positive in the ids of releases up to 38670cd3, whose nodes discard their Raft
 *     state when they hear of a higher one
 */
public record RecoveryId(long number, long id) {
  public static final RecoveryId NONE = new RecoveryId(0, 0);

  public static RecoveryId createFromRandom(long randomValue) {
    return new RecoveryId(-1, randomValue);
  }
}
