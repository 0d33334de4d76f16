package org.apache.ratis.server.impl;

import java.util.List;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.LogAppender;

/**
 * A Ratis leader that completes a removal from an earlier term keeps its appender for the removed
 * node. Adding that node then throws, and so does every later change of voters in that term.
 */
public final class StaleAppenders {
  private StaleAppenders() {}

  /**
   * Stops the leader's appenders for nodes that are neither voters nor being added.
   *
   * @return whether there were any
   */
  public static boolean stopAppenders(RaftServer.Division division) {
    var server = (RaftServerImpl) division;
    List<LogAppender> appenders;
    synchronized (server) {
      LeaderStateImpl leader = server.getRole().getLeaderState().orElse(null);
      RaftConfigurationImpl configuration = server.getRaftConf();
      if (leader == null || leader.inStagingState() || !configuration.isStable()) {
        return false;
      }
      appenders =
          leader
              .getLogAppenders()
              .filter(appender -> !configuration.containsInConf(appender.getFollowerId()))
              .toList();
      // For a node outside the configuration, restart creates no new appender.
      appenders.forEach(leader::restart);
    }
    appenders.forEach(appender -> appender.stopAsync().join());
    return !appenders.isEmpty();
  }
}
