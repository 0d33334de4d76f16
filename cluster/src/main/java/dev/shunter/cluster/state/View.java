package dev.shunter.cluster.state;

import dev.shunter.cluster.Member;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * A committed membership. Every restart of a member and every change of members begins a view.
 *
 * @param clusterId random; 0 until the cluster exists
 * @param version the model version when the view began
 * @param formerMembers the names of the members that were removed
 */
public record View(
    long clusterId,
    long epoch,
    long version,
    List<Member> members,
    Set<String> formerMembers,
    Generation generation) {
  public View {
    formerMembers = Objects.requireNonNullElse(formerMembers, Set.of());
    generation = Objects.requireNonNullElse(generation, Generation.FIRST);
  }

  /** Returns the view of a node that has not heard of a committed one. */
  public static View createInitial(List<Member> members) {
    return new View(0, 0, 0, members, Set.of(), Generation.FIRST);
  }

  View createSuccessor(long nextEpoch, long nextVersion, List<Member> nextMembers) {
    Set<String> removed = new TreeSet<>(formerMembers);
    removed.addAll(getMemberNames());
    nextMembers.forEach(member -> removed.remove(member.name()));
    return new View(clusterId, nextEpoch, nextVersion, nextMembers, removed, generation);
  }

  public boolean isNewerThan(View other) {
    int order = generation.compareTo(other.generation);
    return order == 0 ? epoch > other.epoch : order > 0;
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
