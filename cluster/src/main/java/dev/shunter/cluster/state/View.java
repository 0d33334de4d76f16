package dev.shunter.cluster.state;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.shunter.cluster.Member;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * A committed membership. Every restart of a member and every change of members begins a view.
 *
 * @param foundingId see {@link ClusterId}
 * @param version the model version when the view began
 * @param formerMembers the names of the members that were removed
 * @param rivalNames the nodes that were found to serve a related cluster; no member accepts
 *     statements until an operator has chosen between the clusters
 */
public record View(
    @JsonProperty("clusterId") long foundingId,
    long epoch,
    long version,
    List<Member> members,
    Set<String> formerMembers,
    @JsonProperty("generation") RecoveryId recoveryId,
    Set<String> rivalNames) {
  public View {
    formerMembers = Objects.requireNonNullElse(formerMembers, Set.of());
    recoveryId = Objects.requireNonNullElse(recoveryId, RecoveryId.NONE);
    rivalNames = Objects.requireNonNullElse(rivalNames, Set.of());
  }

  /** Returns the view of a node that has not heard of a committed one. */
  public static View createInitial(ClusterId clusterId, List<Member> members) {
    return new View(
        clusterId.foundingId(), 0, 0, members, Set.of(), clusterId.recoveryId(), Set.of());
  }

  View createSuccessor(long nextEpoch, long nextVersion, List<Member> nextMembers) {
    return new View(
        foundingId,
        nextEpoch,
        nextVersion,
        nextMembers,
        listRemovedNames(nextMembers),
        recoveryId,
        rivalNames);
  }

  /** Returns the first view of a new cluster, whose epoch and version are {@code counter}. */
  public View beginCluster(RecoveryId newRecoveryId, long counter, List<Member> firstMembers) {
    return new View(
        foundingId,
        counter,
        counter,
        firstMembers,
        listRemovedNames(firstMembers),
        newRecoveryId,
        Set.of());
  }

  View withRivalNames(Set<String> names) {
    return new View(foundingId, epoch, version, members, formerMembers, recoveryId, names);
  }

  private Set<String> listRemovedNames(List<Member> nextMembers) {
    Set<String> removed = new TreeSet<>(formerMembers);
    removed.addAll(getMemberNames());
    nextMembers.forEach(member -> removed.remove(member.name()));
    return removed;
  }

  public ClusterId getClusterId() {
    return new ClusterId(foundingId, recoveryId);
  }

  /** Both views must be of one cluster. */
  public boolean isNewerThan(View other) {
    return epoch > other.epoch;
  }

  public int getMajority() {
    return members.size() / 2 + 1;
  }

  public List<String> getMemberNames() {
    return members.stream().map(Member::name).toList();
  }

  public boolean hasMember(String name) {
    for (Member member : members) {
      if (member.name().equals(name)) {
        return true;
      }
    }
    return false;
  }
}
