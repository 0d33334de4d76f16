package dev.shunter.access;

import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The limits of a user, which no setting raises. Zero means no limit.
 *
 * @param concurrentQueryCount applies on each planner
 * @param queueShare the number of ordinary users that this user counts as in each queue
 * @param waitsOnOverload whether a lasting backlog of the user's queries causes no refusal
 */
public record QueryLimits(
    Duration statementTimeout,
    int concurrentQueryCount,
    int queueShare,
    @Nullable TeamLimit team,
    boolean waitsOnOverload) {
  /** The limit that all members of {@code role} share across the cluster. */
  public record TeamLimit(String role, int queryCount) {}

  public static final int MAXIMUM_QUEUE_SHARE = 1000;

  /** Takes, for each limit, the highest value that one of {@code roles} sets. */
  static QueryLimits combineRoles(SortedMap<String, RoleEntry> rolesByName) {
    List<RoleEntry> roles = List.copyOf(rolesByName.values());
    Integer teamQueryCount = findHighest(roles, RoleEntry::teamQueries).orElse(0);
    TeamLimit team =
        rolesByName.entrySet().stream()
            .filter(
                role -> teamQueryCount > 0 && teamQueryCount.equals(role.getValue().teamQueries()))
            .map(role -> new TeamLimit(role.getKey(), teamQueryCount))
            .findFirst()
            .orElse(null);
    return new QueryLimits(
        findHighest(roles, RoleEntry::statementTimeout).orElse(Duration.ZERO),
        findHighest(roles, RoleEntry::concurrentQueries).orElse(0),
        findHighest(roles, RoleEntry::queueShare).orElse(1),
        team,
        findHighest(roles, RoleEntry::waitOnOverload).orElse(false));
  }

  private static <T extends Comparable<T>> Optional<T> findHighest(
      List<RoleEntry> roles, Function<RoleEntry, @Nullable T> getLimit) {
    return roles.stream().map(getLimit).filter(Objects::nonNull).max(Comparator.naturalOrder());
  }

  /** Fails with 53000 if {@code runningCount}, which includes a new query, exceeds the limit. */
  public void checkQueryCount(String userName, int runningCount) {
    if (concurrentQueryCount > 0 && runningCount > concurrentQueryCount) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "user \"%s\" has reached the limit of %d concurrent queries"
              .formatted(userName, concurrentQueryCount));
    }
  }

  /** Returns the timeout that applies under a session's {@code statement_timeout}. */
  public Duration limitTimeout(Duration requested) {
    boolean isAllowed =
        statementTimeout.isZero()
            || (!requested.isZero() && requested.compareTo(statementTimeout) < 0);
    return isAllowed ? requested : statementTimeout;
  }
}
