package dev.shunter.cluster.protocol;

import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.protocol.Message.DefinitionsResponse;
import dev.shunter.cluster.protocol.Message.DeltaRequest;
import dev.shunter.cluster.protocol.Message.DeltaResponse;
import dev.shunter.cluster.state.AppliedState;
import dev.shunter.cluster.state.Command;
import dev.shunter.cluster.state.Command.ChangeDefinitions;
import dev.shunter.cluster.state.Command.Publish;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Fetches committed deltas and definitions from other members when Raft is slow to deliver them.
 * Statements must report the majority's version, and would otherwise wait for the leader's link or
 * this node's disk.
 */
final class VersionRelay<M> {
  private static final int REQUEST_TICKS = Ticks.convertMillis(250);
  static final int RETAINED_DELTA_COUNT = 32;

  private final Peers peers;
  private final Environment environment;
  private final ModelMachine<M> machine;
  private final VersionTracker<M> versions;
  private final NavigableMap<Long, Command> deltasByBaseVersion = new TreeMap<>();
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
    if (state.publication() instanceof Command command) {
      deltasByBaseVersion.put(state.getVersion() - 1, command);
    }
    deltasByBaseVersion.headMap(state.getVersion() - RETAINED_DELTA_COUNT).clear();
  }

  void handleRequest(String sender, DeltaRequest request) {
    Command command = deltasByBaseVersion.get(request.baseVersion());
    if (command instanceof Publish publish) {
      peers.sendTo(sender, new DeltaResponse(publish));
    } else if (command instanceof ChangeDefinitions change && request.readsDefinitions()) {
      peers.sendTo(sender, new DefinitionsResponse(request.baseVersion(), change));
    }
  }

  void handleResponse(String sender, long baseVersion, Command command) {
    AppliedState<M> base = versions.getNewestState();
    if (isApplying || baseVersion != base.getVersion()) {
      return;
    }
    isApplying = true;
    environment.computeInBackground(
        () -> base.applyCommand(command, machine),
        state -> {
          isApplying = false;
          behindTicks = 0;
          if (state.getVersion() > versions.getNewestState().getVersion()) {
            versions.stageState(state);
            peers.sendTo(sender, new DeltaRequest(state.getVersion(), true));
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
          new DeltaRequest(newest.getVersion(), true));
    }
  }
}
