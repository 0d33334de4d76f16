package dev.shunter.cluster.protocol;

import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.state.AppliedState;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Decides which applied version plans statements.
 *
 * <p>A version is staged when Raft applies it, and activated once every reachable member has staged
 * it. So a node that hears of a higher version already has that model, and never waits for Raft,
 * not even when the leader dies between telling two followers of a commit.
 */
final class VersionTracker<M> {
  /** How long a slow member can delay an activation. */
  private static final int STAGING_TIMEOUT_TICKS = Ticks.convertMillis(3000);

  /** Outlasts an election, during which statements wait for a missing version. */
  private static final int LAG_TIMEOUT_TICKS = Ticks.convertMillis(6000);

  private static final int MAXIMUM_STAGED_COUNT = 16;

  private final Peers peers;
  private final NavigableMap<Long, Staged<M>> staged = new TreeMap<>();
  private volatile AppliedState<M> active;
  private long floor;
  private int behindTicks;

  private record Staged<M>(AppliedState<M> state, long tick) {}

  VersionTracker(Peers peers, AppliedState<M> initialState) {
    this.peers = peers;
    active = initialState;
  }

  /** Thread-safe. */
  AppliedState<M> getActiveState() {
    return active;
  }

  AppliedState<M> getNewestState() {
    return staged.isEmpty() ? active : staged.lastEntry().getValue().state();
  }

  /** Returns the highest version that a client may have seen, as far as this node knows. */
  long getFloor() {
    return floor;
  }

  boolean isLagging() {
    long relayLimit = getNewestState().getVersion() + VersionRelay.RETAINED_DELTA_COUNT;
    return behindTicks > LAG_TIMEOUT_TICKS
        || peers.getHeartbeats().values().stream()
            .anyMatch(peer -> peer.appliedVersion() > relayLimit);
  }

  void stageState(AppliedState<M> state) {
    if (state.getVersion() == active.getVersion()) {
      active = state;
    } else if (state.getVersion() > active.getVersion()) {
      staged.putIfAbsent(state.getVersion(), new Staged<>(state, peers.getTickCount()));
      raiseFloor(staged.size() > MAXIMUM_STAGED_COUNT ? staged.firstKey() : floor);
    }
  }

  /** Activates the lowest version at or above the floor, or else the highest that is staged. */
  void raiseFloor(long version) {
    floor = Math.max(floor, version);
    while (active.getVersion() < floor && !staged.isEmpty()) {
      active = staged.pollFirstEntry().getValue().state();
    }
    floor = Math.max(floor, active.getVersion());
  }

  void handleTick() {
    behindTicks = active.getVersion() < floor ? behindTicks + 1 : 0;
    if (!staged.isEmpty()) {
      activateStagedVersion();
    }
  }

  /** A client waits for a change of the definitions, so its activation awaits no tick. */
  void activateChangedDefinitions() {
    if (getNewestState().control().definitions().getRevision()
        != active.control().definitions().getRevision()) {
      activateStagedVersion();
    }
  }

  private void activateStagedVersion() {
    Collection<Status> members = peers.getReachableMembers().values();
    for (Map.Entry<Long, Staged<M>> entry : staged.descendingMap().entrySet()) {
      long version = entry.getKey();
      long stagedCount =
          1 + members.stream().filter(peer -> peer.appliedVersion() >= version).count();
      boolean isAnyMemberBehind =
          members.stream().anyMatch(peer -> peer.isRecovered() && peer.appliedVersion() < version);
      // Without a leader the slow members cannot catch up, and activation would stall them.
      boolean isOverdue =
          peers.getTickCount() - entry.getValue().tick() > STAGING_TIMEOUT_TICKS
              && peers.findLeader() != null;
      if (stagedCount >= peers.getView().getMajority() && (!isAnyMemberBehind || isOverdue)) {
        raiseFloor(version);
        return;
      }
    }
  }
}
