package dev.shunter.segments.sharing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import dev.shunter.segments.sharing.Announcement.Role;
import dev.shunter.segments.sharing.Announcement.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one planner knows of the roles of all reachable ones, itself included. Immutable. */
final class Electorate {
  /** One planner's role in one group. */
  record Voter(String planner, @Nullable String zone, Role role) {}

  private final Map<String, List<Voter>> votersByGroup = new TreeMap<>();
  private final Multiset<String> publishers = HashMultiset.create();

  private final int plannerCount;

  /** Whether a reachable planner has not announced its roles yet. */
  final boolean isIncomplete;

  Electorate(List<Announcement> announcements, boolean isIncomplete) {
    this.isIncomplete = isIncomplete;
    plannerCount = announcements.size();
    for (Announcement announcement : announcements) {
      announcement
          .rolesByGroup()
          .forEach(
              (group, role) -> {
                votersByGroup
                    .computeIfAbsent(group, _ -> new ArrayList<>())
                    .add(new Voter(announcement.planner(), announcement.zone(), role));
                publishers.add(announcement.planner(), role.isPublisher() ? 1 : 0);
              });
    }
  }

  /** Orders publishers from the one that yields to the one that stays. */
  static Comparator<Voter> comparePublishers(String group) {
    return Comparator.<Voter>comparingLong(voter -> voter.role.term())
        .thenComparingLong(voter -> -computeRank(group, voter));
  }

  /** Returns the one that stays, if several planners publish. */
  @Nullable Voter findPublisher(String group) {
    return listVoters(group).stream()
        .filter(voter -> voter.role.isPublisher())
        .max(comparePublishers(group))
        .orElse(null);
  }

  long getHighestTerm(String group) {
    return listVoters(group).stream().mapToLong(voter -> voter.role.term()).max().orElse(0);
  }

  /** Returns the number of backends that {@code planner} publishes. */
  int countRoles(String planner) {
    return publishers.count(planner);
  }

  boolean areAllCandidates(String group) {
    return listVoters(group).stream().filter(voter -> voter.role.isCandidate()).count()
        == plannerCount;
  }

  /** Tests whether most of the others have lost {@code publisher}, and so not just one link. */
  boolean isUnserved(String group, @Nullable Voter publisher) {
    int margin = 0;
    for (Voter voter : listVoters(group)) {
      if (publisher == null || !voter.planner.equals(publisher.planner)) {
        margin += voter.role.state() == State.UNSERVED ? 1 : -1;
      }
    }
    return margin > 0;
  }

  /**
   * Orders the candidates by their turn to succeed {@code publisher}: those with the fewest roles
   * first, then by rendezvous hashing, but with each zone once before any recurs.
   */
  List<String> listSuccessors(String group, @Nullable Voter publisher) {
    Multiset<String> roles = HashMultiset.create(publishers);
    if (publisher == null) {
      // A new cluster fills all vacancies at once.
      for (String earlier : votersByGroup.keySet()) {
        if (earlier.compareTo(group) < 0 && findPublisher(earlier) == null) {
          sortCandidates(earlier, roles).stream().limit(1).forEach(each -> roles.add(each.planner));
        }
      }
    }
    Set<String> zones = new HashSet<>();
    if (publisher != null && publisher.zone != null) {
      zones.add(publisher.zone);
    }
    List<String> successors = new ArrayList<>();
    List<String> others = new ArrayList<>();
    boolean isPublisherCandidate = false;
    for (Voter candidate : sortCandidates(group, roles)) {
      if (publisher != null && candidate.planner.equals(publisher.planner)) {
        isPublisherCandidate = !candidate.role.isPublisher();
      } else if (candidate.zone == null || zones.add(candidate.zone)) {
        successors.add(candidate.planner);
      } else {
        others.add(candidate.planner);
      }
    }
    successors.addAll(others);
    if (isPublisherCandidate) {
      successors.add(Objects.requireNonNull(publisher).planner);
    }
    return successors;
  }

  private List<Voter> sortCandidates(String group, Multiset<String> roles) {
    return listVoters(group).stream()
        .filter(voter -> voter.role.isCandidate())
        .sorted(
            Comparator.<Voter>comparingInt(voter -> roles.count(voter.planner))
                .thenComparingLong(voter -> computeRank(group, voter)))
        .toList();
  }

  private List<Voter> listVoters(String group) {
    return votersByGroup.getOrDefault(group, List.of());
  }

  private static long computeRank(String group, Voter voter) {
    return Hashing.farmHashFingerprint64().hashString(group + "/" + voter.planner, UTF_8).asLong();
  }
}
