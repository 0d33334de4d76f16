package dev.shunter.cluster.protocol;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * During a change of voters, a node that is being added or removed receives each entry after a
 * majority of the group without it. Ratis cannot elect that node, so it must never hold the only
 * copy of the latest log. No commit needs it earlier, since each needs a majority of every group.
 */
public final class ReplicationOrder {
  private ReplicationOrder() {}

  /**
   * @param hasEntry tests whether a node, the leader included, has stored the entry
   */
  public static boolean canSendEntry(
      List<Set<String>> voterGroups, String peer, Predicate<String> hasEntry) {
    return voterGroups.size() < 2
        || voterGroups.stream()
            .filter(voters -> !voters.contains(peer))
            .allMatch(voters -> voters.stream().filter(hasEntry).count() > voters.size() / 2);
  }
}
