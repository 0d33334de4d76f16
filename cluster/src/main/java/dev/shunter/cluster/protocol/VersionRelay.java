package dev.shunter.cluster.protocol;

import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.protocol.Message.DeltaRequest;
import dev.shunter.cluster.protocol.Message.DeltaResponse;
import dev.shunter.cluster.state.AppliedState;
import dev.shunter.cluster.state.Command.Publish;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Fetches committed deltas from other members when Raft is slow to deliver them. Statements must
 * report the majority's version, and would otherwise wait for the leader's link or this node's
 * disk.
 */
final class VersionRelay<M> {
  private static final int REQUEST_TICKS = Ticks.convertMillis(250);
  static final int RETAINED_DELTA_COUNT = 32;

  private final Peers peers;
  private final Environment environment;
  private final ModelMachine<M> machine;
  private final VersionTracker<M> versions;
  private final NavigableMap<Long, Publish> deltasByBaseVersion = new TreeMap<>();
  private int behindTicks;
  private boolean isApplying;

  VersionRelay(
      Peers peers, Environment environment, ModelMachine<M> machine, VersionTracker<M> versions) {
    this.peers = peers;
    this.environment = environment;
    this.machine = machine;
    this.versions = versions;
  }

  void handleAppliedState(AppliedState<M> state) {
    if (state.publication() instanceof Publish publish) {
      deltasByBaseVersion.put(publish.baseVersion(), publish);
    }
    deltasByBaseVersion.headMap(state.getVersion() - RETAINED_DELTA_COUNT).clear();
  }

  void handleRequest(String sender, DeltaRequest request) {
    if (deltasByBaseVersion.get(request.baseVersion()) instanceof Publish publish) {
      peers.sendTo(sender, new DeltaResponse(publish));
    }
  }

  void handleResponse(String sender, DeltaResponse response) {
    AppliedState<M> base = versions.getNewestState();
    if (isApplying || response.publish().baseVersion() != base.getVersion()) {
      return;
    }
    isApplying = true;
    environment.computeInBackground(
        () -> base.applyCommand(response.publish(), machine),
        state -> {
          isApplying = false;
          behindTicks = 0;
          if (state.getVersion() > versions.getNewestState().getVersion()) {
            versions.stageState(state);
            peers.sendTo(sender, new DeltaRequest(state.getVersion()));
          }
        });
  }

  void handleTick() {
    AppliedState<M> newest = versions.getNewestState();
    List<String> holders =
        peers.getHeartbeats().entrySet().stream()
            .filter(peer -> peer.getValue().appliedVersion() > newest.getVersion())
            .map(Map.Entry::getKey)
            .toList();
    behindTicks = holders.isEmpty() ? 0 : behindTicks + 1;
    if (behindTicks > 0
        && behindTicks % REQUEST_TICKS == 0
        && !newest.control().formats().isOldestProtocol()) {
      peers.sendTo(
          holders.get(Math.floorMod(peers.getTickCount() / REQUEST_TICKS, holders.size())),
          new DeltaRequest(newest.getVersion()));
    }
  }
}
