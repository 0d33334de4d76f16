package dev.shunter.cluster.protocol;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.state.Generation;
import dev.shunter.cluster.state.View;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * An operator's decision to continue with the reachable members alone.
 *
 * <p>The coordinator applies its whole log, and begins a {@link Generation} with the result, as its
 * only voter. Every node that learns of that generation discards its Raft state, and the
 * coordinator makes the members among them voters again.
 *
 * @param coordinator the reachable member with the longest log
 * @param view the first view of the generation
 */
public record ForcedRecovery(String coordinator, View view) {
  /**
   * Plans a recovery into {@code proposed}, or into a higher generation if that is needed.
   *
   * @throws IllegalArgumentException if {@code lostNames} are not exactly the missing members, or
   *     the cluster needs no recovery
   */
  public static ForcedRecovery createPlan(
      String localName, ReplicaStatus status, Set<String> lostNames, Generation proposed) {
    checkRequest(localName, status, lostNames);
    View view = status.view();
    Map<String, RaftStatus> logs = new TreeMap<>();
    status.reachableMembers().forEach((name, member) -> logs.put(name, member.raft()));
    logs.put(localName, status.raft());
    var longest =
        Collections.max(logs.entrySet(), Comparator.comparing(log -> log.getValue().lastEntry()));
    long highestCounter =
        Math.max(longest.getValue().term(), Math.max(view.epoch(), view.version()));
    // The time orders recoveries that do not know of each other, unless the clock is behind.
    Generation generation =
        proposed.compareTo(view.generation()) > 0 && proposed.getFirstCounter() > highestCounter
            ? proposed
            : new Generation(highestCounter / Generation.COUNTER_RANGE + 2, proposed.id());
    Set<String> formerMembers = new TreeSet<>(view.formerMembers());
    formerMembers.addAll(lostNames);
    List<Member> members =
        view.members().stream().filter(member -> logs.containsKey(member.name())).toList();
    long counter = generation.getFirstCounter();
    return new ForcedRecovery(
        longest.getKey(),
        new View(view.clusterId(), counter, counter, members, formerMembers, generation));
  }

  private static void checkRequest(String localName, ReplicaStatus status, Set<String> lostNames) {
    // A node learns the view from its peers before it receives any Raft entry.
    boolean areAllLogsEmpty =
        status.raft().isLogEmpty()
            && status.reachableMembers().values().stream()
                .allMatch(member -> member.raft().isLogEmpty());
    if (status.view().clusterId() == 0 || areAllLogsEmpty) {
      throw new IllegalArgumentException(
          "no reachable node has Raft state in use; raft.quarantined in their data directories may hold the only copy. To found an empty cluster, move those data directories aside, and list only these nodes in cluster.members");
    }
    if (!status.view().hasMember(localName)) {
      throw new IllegalArgumentException("node %s is not a member".formatted(localName));
    }
    boolean isServing =
        status.refusal() == null
            || status.reachableMembers().values().stream()
                .anyMatch(member -> member.state() == State.READY);
    if (isServing && status.leader() != null) {
      throw new IllegalArgumentException(
          "the cluster has a majority and needs no recovery; use \"cluster remove\" instead");
    }
    if (!lostNames.equals(status.missingNames())) {
      throw new IllegalArgumentException(
          "the command must name exactly the missing members %s, but names %s"
              .formatted(status.missingNames(), new TreeSet<>(lostNames)));
    }
  }
}
