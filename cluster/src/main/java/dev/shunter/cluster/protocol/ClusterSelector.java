package dev.shunter.cluster.protocol;

import dev.shunter.cluster.state.ClusterId;
import dev.shunter.cluster.state.Command.SetRivals;
import dev.shunter.cluster.state.View;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reacts to {@link ForeignNodes}: commits a conflict, and moves a node without Raft state. Only an
 * operator's command moves any other node.
 */
final class ClusterSelector {
  /** Outlasts the first exchange of heartbeats with every connected peer. */
  private static final int FIRST_CONTACT_TICKS = Ticks.convertMillis(1500);

  private final Peers peers;
  private final Environment environment;

  ClusterSelector(Peers peers, Environment environment) {
    this.peers = peers;
    this.environment = environment;
  }

  /**
   * Lets a node that knows no cluster take the id of a heartbeat. The members send it no view until
   * it has outbid the claims in their heartbeats.
   */
  void adoptFirstCluster(ClusterId clusterId) {
    View view = peers.getView();
    if (!view.getClusterId().isFounded() && peers.isForeignCluster(clusterId)) {
      peers.setView(View.createInitial(clusterId, view.members()), Map.of());
    }
  }

  void handleForeignView(String sender, View foreignView) {
    if (foreignView.getClusterId().isRelatedTo(peers.getView().getClusterId())
        && peers.getRaftStatus().isLogEmpty()
        && prefersCluster(sender, foreignView)) {
      environment.changeClusterIfLogEmpty(foreignView);
    }
  }

  /**
   * Prefers a cluster that serves, then one with a log, then one that lists this node, and then the
   * one that has removed the other's members.
   */
  private boolean prefersCluster(String sender, View foreignView) {
    if (peers.getTickCount() < FIRST_CONTACT_TICKS || peers.hasPeerWithMajority()) {
      return false;
    }
    List<String> logHolders =
        peers.getHeartbeats().entrySet().stream()
            .filter(peer -> !peer.getValue().raft().isLogEmpty())
            .map(Map.Entry::getKey)
            .toList();
    if (peers.getForeignNodes().listServingNames().contains(sender) || logHolders.isEmpty()) {
      return true;
    }
    View view = peers.getView();
    boolean isListed = foreignView.hasMember(peers.getLocalName());
    if (isListed != view.hasMember(peers.getLocalName())) {
      return isListed;
    }
    return foreignView.formerMembers().containsAll(logHolders)
        && !view.formerMembers().contains(sender);
  }

  /**
   * Commits the rivals, so that this cluster does not serve when the other one stops or is cut off.
   * Needs protocol format 3.
   */
  void recordRivals(ReplicaStatus status) {
    View view = peers.getView();
    Set<String> names = peers.getForeignNodes().listConfirmedRivalNames();
    names.addAll(view.rivalNames());
    if ((status.isContested() || peers.isClusterDisplaced()) && !names.equals(view.rivalNames())) {
      long counter = ForeignNodes.computeHigherCounter(status.foreignHeartbeats().values());
      peers.proposeCommand(new SetRivals(view.epoch(), names, counter));
    }
  }
}
