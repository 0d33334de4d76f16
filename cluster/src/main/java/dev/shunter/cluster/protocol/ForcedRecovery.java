package dev.shunter.cluster.protocol;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.state.RecoveryId;
import dev.shunter.cluster.state.View;
import java.time.Duration;
import java.time.Instant;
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
 * <p>The coordinator applies its whole log, and begins a cluster of a new id with the result, as
 * its only voter. It then tells the other reachable members to discard their Raft state, and makes
 * them voters again. Every other node keeps its state, and is foreign to the new cluster.
 *
 * @param coordinator the reachable member with the longest log
 * @param view the first view of the new cluster
 */
public record ForcedRecovery(String coordinator, View view) {
  /** More versions, epochs and terms than a cluster uses: 15 years at two versions per second. */
  static final long COUNTER_GAP = 1_000_000_000;

  /** The highest {@code aboveVersion}, which leaves room for every later counter. */
  public static final long MAXIMUM_VERSION = 1_000_000_000_000_000_000L;

  private static final Instant FIRST_TIME = Instant.parse("2026-01-01T00:00:00Z");
  private static final Duration COUNTER_UNIT = Duration.ofMinutes(1).dividedBy(COUNTER_GAP);

  /**
   * Returns the first version, epoch and term of a new cluster. {@code time} usually raises it
   * above those of earlier recoveries that no remaining disk records, and decides nothing else.
   */
  public static long computeFirstCounter(long highestKnownCounter, Instant time) {
    long timeCounter = Duration.between(FIRST_TIME, time).dividedBy(COUNTER_UNIT);
    // A counter ahead of the clock would be above that of a restore which follows within minutes.
    return timeCounter > highestKnownCounter ? timeCounter : highestKnownCounter + 2 * COUNTER_GAP;
  }

  /**
   * Plans a recovery whose versions exceed {@code aboveVersion} and all that the members know.
   *
   * @throws IllegalArgumentException if {@code lostNames} are not exactly the missing members, or
   *     the cluster needs no recovery
   */
  public static ForcedRecovery createPlan(
      String localName,
      ReplicaStatus status,
      Set<String> lostNames,
      RecoveryId recoveryId,
      long aboveVersion,
      Instant time) {
    checkRequest(localName, status, lostNames);
    View view = status.view();
    Map<String, RaftStatus> logs = new TreeMap<>();
    status.reachableMembers().forEach((name, member) -> logs.put(name, member.raft()));
    logs.put(localName, status.raft());
    var longest =
        Collections.max(logs.entrySet(), Comparator.comparing(log -> log.getValue().lastEntry()));
    long highestCounter =
        Math.max(longest.getValue().term(), Math.max(view.epoch(), view.version()));

    List<Member> members =
        view.members().stream().filter(member -> logs.containsKey(member.name())).toList();
    long counter = computeFirstCounter(Math.max(highestCounter, aboveVersion), time);
    return new ForcedRecovery(longest.getKey(), view.beginCluster(recoveryId, counter, members));
  }

  private static void checkRequest(String localName, ReplicaStatus status, Set<String> lostNames) {
    // A node learns the view from its peers before it receives any Raft entry.
    boolean areAllLogsEmpty =
        status.raft().isLogEmpty()
            && status.reachableMembers().values().stream()
                .allMatch(member -> member.raft().isLogEmpty());
    if (status.view().foundingId() == 0 || areAllLogsEmpty) {
      throw new IllegalArgumentException(
          "no reachable node has Raft state in use; raft.quarantined in their data directories may hold the only copy. To found an empty cluster, move those data directories aside, and list only these nodes in cluster.members");
    }
    if (!status.view().hasMember(localName)) {
      throw new IllegalArgumentException("node %s is not a member".formatted(localName));
    }
    if (status.isContested()
        || status.foreignHeartbeats().values().stream().anyMatch(Status::hasMajority)) {
      throw new IllegalArgumentException("a cluster with a majority exists: " + status.refusal());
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
    status
        .reachableMembers()
        .forEach(
            (name, member) -> {
              if (!member.readableFormats().hasCatalogProtocol()) {
                throw new IllegalArgumentException(
                    "node %s runs an earlier release; upgrade it first".formatted(name));
              }
            });
  }
}
