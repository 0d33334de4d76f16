package dev.shunter.server.security;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.function.Supplier;

/** Enforces each user's limit on concurrent queries. Thread-safe. */
public final class QueryCounter {
  private final Multiset<String> runningUsers = ConcurrentHashMultiset.create();

  public <T> T runQuery(User user, Supplier<T> query) {
    int limit = user.limits().concurrentQueryCount();
    if (limit == 0) {
      return query.get();
    }
    int runningCount = runningUsers.add(user.name(), 1);
    try {
      if (runningCount >= limit) {
        throw new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "user \"%s\" has reached the limit of %d concurrent queries"
                .formatted(user.name(), limit));
      }
      return query.get();
    } finally {
      runningUsers.remove(user.name());
    }
  }
}
