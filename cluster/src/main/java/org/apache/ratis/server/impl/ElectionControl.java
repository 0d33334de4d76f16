package org.apache.ratis.server.impl;

import org.apache.ratis.server.RaftServer;

/**
 * Pauses and starts a Ratis server's elections, which needs access to its package. The public API
 * cannot pause a server before it runs, and starts no election on resumption.
 */
public final class ElectionControl {
  private final RaftServerImpl server;
  private boolean isEnabled;

  /** Pauses the elections of {@code division}. */
  public ElectionControl(RaftServer.Division division) {
    server = (RaftServerImpl) division;
    server.getRole().setLeaderElectionPause(true);
  }

  /** Enabling starts an election at once, unless the server knows a leader. */
  public void setEnabled(boolean shouldEnable) {
    if (shouldEnable == isEnabled) {
      return;
    }
    isEnabled = shouldEnable;
    synchronized (server) {
      server.getRole().setLeaderElectionPause(!isEnabled);
      if (isEnabled && server.getInfo().isCandidate()) {
        try {
          server.getRole().startLeaderElection(server, false);
        } catch (IllegalStateException _) {
          // The election from before the pause still runs. It must not be replaced, since it may
          // have won, and would then make this server the leader of its replacement's term.
        }
      } else if (isEnabled
          && server.getInfo().isFollower()
          && server.getInfo().getLeaderId() == null) {
        server.changeToCandidate(false);
      }
    }
  }
}
