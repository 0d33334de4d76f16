package dev.shunter.server.query.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Counts a node's queries by user and size, and divides a concurrency limit among them: equally
 * among the users, and by weight among each user's sizes. Capacity that is free goes to anyone. Not
 * thread-safe.
 */
final class FairShares {
  /** A query's cost in relation to the node's typical query. */
  enum QuerySize {
    SMALL(4),
    MEDIUM(2),
    LARGE(1);

    private static final int TOTAL_WEIGHT = 7;
    private static final double MEDIUM_LOG_RATIO = Math.log(1.5);
    private static final double LARGE_LOG_RATIO = Math.log(6);

    private final int weight;

    QuerySize(int weight) {
      this.weight = weight;
    }

    /** Returns the weight as a fraction of the largest one. */
    double getRelativeWeight() {
      return (double) weight / SMALL.weight;
    }

    static QuerySize classifyCost(double relativeLogCost) {
      if (relativeLogCost < MEDIUM_LOG_RATIO) {
        return SMALL;
      }
      return relativeLogCost < LARGE_LOG_RATIO ? MEDIUM : LARGE;
    }
  }

  private static final class UserCounts {
    private final int[] countsBySize = new int[QuerySize.values().length];
    private int totalCount;
  }

  private final Map<String, UserCounts> countsByUser = new HashMap<>();
  private int queryCount;

  int getQueryCount() {
    return queryCount;
  }

  /**
   * Tests whether a query fits {@code limit}. One within its share may exceed the limit, at most
   * twofold, which keeps out those above their shares until they have fallen to them.
   */
  boolean canAdmit(String user, QuerySize size, int runningCount, double limit) {
    if (runningCount < limit) {
      return true;
    }
    UserCounts counts = countsByUser.get(user);
    double share = limit / countsByUser.size() * size.weight / QuerySize.TOTAL_WEIGHT;
    return (counts == null || counts.countsBySize[size.ordinal()] < share)
        && runningCount < limit * (1 + size.getRelativeWeight());
  }

  void addQuery(String user, QuerySize size) {
    changeCounts(countsByUser.computeIfAbsent(user, _ -> new UserCounts()), size, 1);
  }

  void removeQuery(String user, QuerySize size) {
    UserCounts counts = Objects.requireNonNull(countsByUser.get(user));
    changeCounts(counts, size, -1);
    if (counts.totalCount == 0) {
      countsByUser.remove(user);
    }
  }

  private void changeCounts(UserCounts counts, QuerySize size, int difference) {
    counts.countsBySize[size.ordinal()] += difference;
    counts.totalCount += difference;
    queryCount += difference;
  }
}
