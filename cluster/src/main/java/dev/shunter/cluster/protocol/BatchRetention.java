package dev.shunter.cluster.protocol;

import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.ControlState;

/**
 * Keeps a trained batch on the disk until every member has a model that includes it. A forced
 * recovery may continue from any member's log, and then trains again what that log lacks. That also
 * holds for {@link ControlState#lostNames}; see journal/bugs/CORE110-batches-of-lost-members.md.
 */
final class BatchRetention {
  private final Peers peers;
  private final Environment environment;
  private ControlState awaited = ControlState.INITIAL;
  private BatchSet trainedByAll = BatchSet.EMPTY;

  BatchRetention(Peers peers, Environment environment) {
    this.peers = peers;
    this.environment = environment;
  }

  void handleNewVersion(ControlState state) {
    long holderCount =
        1
            + peers.getReachableMembers().values().stream()
                .filter(member -> member.appliedVersion() >= awaited.version())
                .count();
    // A view that a peer has sent may lack a member that state.lostNames does not have yet.
    boolean hasLostMember =
        !state.lostNames().isEmpty() || peers.getView().isNewerThan(state.view());
    if (!hasLostMember && holderCount >= peers.getView().members().size()) {
      trainedByAll = awaited.trained();
      awaited = state;
    }
    environment.truncateBatches(trainedByAll, state.trained());
  }
}
