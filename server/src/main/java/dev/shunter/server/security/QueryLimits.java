package dev.shunter.server.security;

import dev.shunter.server.security.UsersFile.RoleEntry;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * The limits of a user, which no setting raises. Zero means no limit.
 *
 * @param concurrentQueryCount applies on each planner
 */
public record QueryLimits(Duration statementTimeout, int concurrentQueryCount) {
  /** Takes, for each limit, the highest value that one of {@code roles} sets. */
  static QueryLimits combineRoles(List<RoleEntry> roles) {
    return new QueryLimits(
        roles.stream()
            .map(RoleEntry::statementTimeout)
            .filter(Objects::nonNull)
            .max(Comparator.naturalOrder())
            .orElse(Duration.ZERO),
        roles.stream()
            .map(RoleEntry::concurrentQueries)
            .filter(Objects::nonNull)
            .max(Comparator.naturalOrder())
            .orElse(0));
  }

  /** Returns the timeout that applies under a session's {@code statement_timeout}. */
  public Duration limitTimeout(Duration requested) {
    boolean isAllowed =
        statementTimeout.isZero()
            || (!requested.isZero() && requested.compareTo(statementTimeout) < 0);
    return isAllowed ? requested : statementTimeout;
  }
}
