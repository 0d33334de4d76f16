package dev.shunter.cluster.node;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.protocol.Message.Status;
import java.util.List;

/** Reads the heartbeats that a node has received. {@link ClusterNode#getMembers} asks the peers. */
public final class NodeHeartbeats {
  private NodeHeartbeats() {}

  /** Returns the state in the latest heartbeat of each other reachable member. */
  public static List<State> listStates(ClusterNode<?> node) {
    return ((ReplicatedNode<?>) node)
        .getReplica().getStatus().reachableMembers().values().stream().map(Status::state).toList();
  }
}
