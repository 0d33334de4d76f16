package dev.shunter.cluster.protocol;

import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.ControlState;

/**
 * Keeps a trained batch on the disk until every member has a model that includes it. A forced
 * recovery may continue from any member's log, and then trains again what that log lacks.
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
    if (holderCount >= peers.getView().members().size()) {
      trainedByAll = awaited.trained();
      awaited = state;
    }
    environment.truncateBatches(trainedByAll, state.trained());
  }
}
