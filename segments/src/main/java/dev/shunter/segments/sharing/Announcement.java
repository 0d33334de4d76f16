package dev.shunter.segments.sharing;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One planner's roles, which it sends to all others. May be lost, repeated or reordered.
 *
 * @param number rises within one {@code incarnation}
 * @param rolesByGroup by {@link BackendCatalog#getGroup}; omits backends whose copies it forbids
 */
public record Announcement(
    String planner,
    long incarnation,
    long number,
    @Nullable String zone,
    Map<String, Role> rolesByGroup) {

  public enum State {
    PUBLISHING,
    /** Publishes until a successor does. */
    RESIGNING,
    FOLLOWING,
    /** Knows no publisher, or has lost it. */
    UNSERVED
  }

  /**
   * @param term that of the publisher; each successor takes a higher one
   * @param isCandidate whether the planner could publish
   */
  public record Role(State state, long term, boolean isCandidate) {
    boolean isPublisher() {
      return state == State.PUBLISHING || state == State.RESIGNING;
    }
  }
}
