package dev.shunter.cluster.protocol;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * During a change of voters, a node that is being removed receives each entry after a majority of
 * the remaining ones. Ratis cannot elect that node, so it must never hold the only copy of the
 * latest log. A node that is being added gets no such delay, since an election can need its vote.
 */
public final class ReplicationOrder {
  private ReplicationOrder() {}

  /**
   * @param voterGroups the new voters, and then the old ones during a change
   * @param hasEntry tests whether a node, the leader included, has stored the entry
   */
  public static boolean canSendEntry(
      List<Set<String>> voterGroups, String peer, Predicate<String> hasEntry) {
    if (voterGroups.size() < 2) {
      return true;
    }
    Set<String> newVoters = voterGroups.getFirst();
    return newVoters.contains(peer)
        || newVoters.stream().filter(hasEntry).count() > newVoters.size() / 2;
  }
}
