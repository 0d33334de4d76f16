package dev.shunter.segments.sharing;

import dev.shunter.segments.sharing.Announcement.Role;
import dev.shunter.segments.sharing.Announcement.State;
import dev.shunter.segments.sharing.Electorate.Voter;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which planner publishes one backend for this one. A publisher keeps its role until it
 * fails or resigns, so a planner that joins or returns displaces none. No answer depends on
 * agreement: a second publisher only costs the backend's time until they meet. Not thread-safe.
 */
final class Election {
  static final int STANDBY_COUNT = 2;

  /** Each successor leaves the earlier ones this long to announce that they publish. */
  private static final long TURN_NANOS = Duration.ofSeconds(1).toNanos();

  /** Planners notice an outage of the backend or of the majority, and its end, within this time. */
  private static final long SETTLING_NANOS = Duration.ofSeconds(3).toNanos();

  /**
   * This planner's present condition.
   *
   * @param isCandidate whether it serves clients, and reaches the backend
   * @param isServed whether its stream from another publisher works
   * @param mayMove whether it may resign to even out the roles, since that loses no copy
   */
  record Condition(boolean isCandidate, boolean isServed, boolean mayMove) {}

  private final String group;
  private final String localName;
  private final @Nullable String localZone;
  private @Nullable Voter publisher;
  private Role role = new Role(State.UNSERVED, 0, false);
  private List<String> successors = List.of();
  private long candidacyChangeNanos;
  private long successorChangeNanos;
  private long occupiedNanos;

  Election(String group, String localName, @Nullable String localZone, long nowNanos) {
    this.group = group;
    this.localName = localName;
    this.localZone = localZone;
    candidacyChangeNanos = nowNanos;
    occupiedNanos = nowNanos;
  }

  /** Returns the latest publisher, even if it has failed. */
  @Nullable String findPublisher() {
    return publisher == null ? null : publisher.planner();
  }

  Role getRole() {
    return role;
  }

  List<String> listStandbys() {
    return successors.subList(0, Math.min(STANDBY_COUNT, successors.size()));
  }

  void updateRole(long nowNanos, Electorate electorate, Condition condition) {
    if (condition.isCandidate != role.isCandidate()) {
      candidacyChangeNanos = nowNanos;
    }
    boolean isSettled = nowNanos - candidacyChangeNanos >= SETTLING_NANOS;
    boolean isServed = followPublisher(electorate, condition.isServed) || condition.isServed;
    List<String> earlierSuccessors = successors;
    successors = electorate.listSuccessors(group, publisher);
    if (!successors.stream().findFirst().equals(earlierSuccessors.stream().findFirst())) {
      successorChangeNanos = nowNanos;
    }
    State state;
    if (role.isPublisher() && localName.equals(findPublisher())) {
      // A new candidate takes no role until it has settled, so the next one would.
      boolean mayMove = condition.mayMove && nowNanos - successorChangeNanos >= SETTLING_NANOS;
      boolean isResigning =
          condition.isCandidate ? mayMove && hasSurplusRoles(electorate) : isSettled;
      state = isResigning ? State.RESIGNING : State.PUBLISHING;
      occupiedNanos = nowNanos;
    } else {
      state = isServed ? State.FOLLOWING : State.UNSERVED;
      int turn = successors.indexOf(localName);
      if (!condition.isCandidate || turn < 0 || !needsSuccessor(electorate, isServed, isSettled)) {
        occupiedNanos = nowNanos;
      } else if (nowNanos - occupiedNanos >= turn * TURN_NANOS) {
        state = State.PUBLISHING;
        long term = Math.max(role.term(), electorate.getHighestTerm(group)) + 1;
        publisher = new Voter(localName, localZone, new Role(state, term, true));
      }
    }
    role = new Role(state, publisher == null ? 0 : publisher.role().term(), condition.isCandidate);
  }

  /** Returns whether the publisher is a new one. */
  private boolean followPublisher(Electorate electorate, boolean isServed) {
    if (!(electorate.findPublisher(group) instanceof Voter best)) {
      return false;
    }
    boolean isNew = !best.planner().equals(findPublisher());
    if (isNew
        && publisher != null
        && (isServed || role.isPublisher())
        && Electorate.comparePublishers(group).compare(best, publisher) < 0) {
      return false;
    }
    isNew |= publisher != null && best.role().term() > publisher.role().term();
    publisher = best;
    return isNew;
  }

  private boolean needsSuccessor(Electorate electorate, boolean isServed, boolean isSettled) {
    if (publisher == null) {
      // The planner that is ready first would otherwise take all backends.
      return !electorate.isIncomplete
          && (isSettled || electorate.areAllCandidates(group))
          && electorate.isUnserved(group, null);
    }
    return isServed
        ? isSettled && publisher.role().state() == State.RESIGNING
        : electorate.isUnserved(group, publisher);
  }

  private boolean hasSurplusRoles(Electorate electorate) {
    return !successors.isEmpty()
        && electorate.countRoles(localName) > electorate.countRoles(successors.getFirst()) + 1;
  }
}
