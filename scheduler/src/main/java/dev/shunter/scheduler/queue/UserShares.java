package dev.shunter.scheduler.queue;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The number of users that each user counts as in the queues of a node. Thread-safe. */
public final class UserShares {
  private final Map<String, Integer> shares = new ConcurrentHashMap<>();

  public void setShare(String user, int share) {
    checkArgument(share > 0, "share must be positive, but is %s", share);
    shares.compute(user, (_, _) -> share == 1 ? null : share);
  }

  public int getShare(String user) {
    return shares.getOrDefault(user, 1);
  }
}
