package dev.shunter.cluster.protocol;

import java.util.Set;
import java.util.TreeSet;

/** Tells clients and operators what a recovering node waits for. */
final class RecoveryMessages {
  private RecoveryMessages() {}

  static String describeWait(Peers peers, Set<String> missingNames) {
    var witnesses = new Witnesses(peers, _ -> true);
    String name = peers.getLocalName();
    String missing = String.join(", ", missingNames);
    if (!missingNames.isEmpty()) {
      return peers.isUnfounded()
          ? "node %s has an empty data directory, and waits for %s to join or found the cluster"
              .formatted(name, missing)
          : "node %s is recovering, and waits for %s; see \"shunter cluster force-recover\" if they are lost"
              .formatted(name, missing);
    }
    Set<String> formerMembers = new TreeSet<>(witnesses.findAwaitedFormerMembers());
    formerMembers.removeAll(peers.getHeartbeats().keySet());
    if (!formerMembers.isEmpty() && !witnesses.isSufficient()) {
      return "node %s is recovering, and waits for %s; if they were removed and not added again, delete them from cluster.members and restart it"
          .formatted(name, String.join(", ", formerMembers));
    }
    if (peers.isUnfounded() && !witnesses.findDisagreeingNames().isEmpty()) {
      return "node %s cannot found the cluster, because cluster.members differs on %s"
          .formatted(name, String.join(", ", witnesses.findDisagreeingNames()));
    }
    if (!peers.isUnfounded()
        && (peers.findLeader() == null || !witnesses.isSufficient())
        && witnesses.findMissingNames().isEmpty()
        && witnesses.findElectableLog().isEmpty()) {
      String cause =
          witnesses.isSufficient()
              ? "only a node that was being added or removed has the latest log"
              : String.join(", ", witnesses.findEmptyNames()) + " have lost their data";
      return "node %s cannot recover, because %s; see \"shunter cluster force-recover\""
          .formatted(name, cause);
    }
    return "node %s is recovering, and catches up with the other members".formatted(name);
  }

  static String describeNonMember(Peers peers, boolean isMerged) {
    String name = peers.getLocalName();
    String removal =
        isMerged
            ? "; it was removed, and the cluster has all its observations"
            : "; it was removed, and has yet to hand over its observations";
    return "node %s is not a member of the cluster%s"
        .formatted(name, peers.getView().formerMembers().contains(name) ? removal : "");
  }
}
